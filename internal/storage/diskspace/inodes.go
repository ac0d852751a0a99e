package diskspace

// A file system can run out of inodes while it has bytes to spare, and then refuses every new file. So the reserve holds some
// of those too, and each that is available is worth its share of the reserve's bytes. The ranks then apply to whichever runs out first.

// reserveInodes has room for the segments of a log on a full disk, and the tables that wait for a compaction.
const reserveInodes = 256

// An InodeBallast is a Ballast that can hold inodes too.
type InodeBallast interface {
	// Inodes returns how many it holds, and how many more are free. It reports false if the file system names no limit.
	Inodes() (held, free int64, limited bool)
	// HoldInodes takes or frees some. It may stop short if it fails.
	HoldInodes(count int64) error
}

func (s *Space) inodes() (ballast InodeBallast, held, free int64) {
	if ballast, ok := s.ballast.(InodeBallast); ok {
		if held, free, limited := ballast.Inodes(); limited {
			return ballast, held, free
		}
	}
	return nil, 0, 0
}

// limitByInodes needs the lock. XFS makes inodes from its free bytes, so a lack of them says nothing on a disk that has none.
func (s *Space) limitByInodes(m *measurement) {
	ballast, held, free := s.inodes()
	if ballast == nil || m.free < m.share(1) {
		return
	}
	if each := max(m.Reserve/reserveInodes, 1); held+free < m.Available/each {
		m.Available, m.StateOnly, m.fewInodes = (held+free)*each, 0, true
	}
}

// refillInodes needs the lock.
func (s *Space) refillInodes() {
	if ballast, held, free := s.inodes(); held < reserveInodes && free > 0 {
		_ = ballast.HoldInodes(min(held+free, reserveInodes)) // or at the next measurement
	}
}

// releaseInode frees one if there is none, and reports whether it did. It needs the lock.
func (s *Space) releaseInode() bool {
	ballast, held, free := s.inodes()
	return held > 0 && free == 0 && ballast.HoldInodes(held-1) == nil
}

// FewInodes reports whether it was the inodes, and not the bytes, that limited what was last measured.
func (s *Space) FewInodes() bool { return s.last.Load().fewInodes }
