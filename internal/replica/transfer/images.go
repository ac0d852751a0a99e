package transfer

import (
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/storage/store"
)

// An image is a checkpoint that stays pinned for as long as a catch-up or an export renews its lease.
//
// A shared image is one that all followers have cut after the same entry. Shared images with the same index
// and state hash are equivalent: a catch-up may take each space, and the saved state, from any one of them. Inside the
// spaces that are identical it may also change from one to another at any key. The rest is each replica's own:
// its copies of arriving services, and what the saved state says of them.
//
// journal/catch-up.md compares this with the designs that were rejected.
type image struct {
	*store.Snapshot
	id        store.ImageID
	identical []store.SpaceID // in order
	used      bool            // a catch-up has read it or renewed its lease
	readers   []exportReader  // that have yet to finish with it, and may be slow
	renewedAt time.Duration
}

type exportReader struct {
	name    uint64
	account string // see request.Account
}

func (m *image) readerNamed(name uint64) int {
	return slices.IndexFunc(m.readers, func(r exportReader) bool { return r.name == name })
}

func (m *image) isIdentical(space store.SpaceID) bool {
	_, found := slices.BinarySearch(m.identical, space)
	return found
}

// serveStore answers a fetch of the whole store.
func (s *Server) serveStore(f *fetch, shelf Shelf) page {
	m := s.pinned(f.image.Pin)
	switch {
	case m != nil:
	case shelf.Leading && !f.insist:
		return page{verdict: busy}
	case f.image.Pin != 0:
		return s.offerEquivalent(f)
	default:
		var v verdict
		if m, v = s.newImage(f, shelf); v != served {
			return page{verdict: v}
		}
	}
	s.renew(m)
	read, err := m.ReadPage(f.from, f.maxBytes)
	if err != nil {
		return page{verdict: unknown}
	}
	return page{image: m.id, Page: read}
}

// offerEquivalent answers a fetch of an image that another replica has begun to send. Ours needs no confirmation:
// it has the state hash of that one, which was confirmed.
func (s *Server) offerEquivalent(f *fetch) page {
	m := s.equivalentTo(f.image)
	if m == nil {
		return page{verdict: unknown}
	}
	s.renew(m)
	return page{verdict: equivalent, image: m.id, Page: store.Page{Next: store.ResumeKey(f.from, m.isIdentical)}}
}

// newImage chooses the image with which a catch-up begins: the newest shared one that is confirmed, if possible.
func (s *Server) newImage(f *fetch, shelf Shelf) (*image, verdict) {
	s.NeedWitnesses()
	// A lone replica that is past two takeovers can't have its state confirmed. But one that waits for the other copy has
	// a state with which the receiver may get past both.
	if w := shelf.Waits; w.Move != 0 && f.missed.Move != 0 && w.Move != f.missed.Move && w.Index >= f.missed.Index {
		return s.pinConfirmed(w.Index)
	}
	coming := shelf.Sharing
	for _, m := range slices.Backward(s.images) {
		if m.id.StateHash != 0 && m.id.Index >= f.atLeast {
			if coming = true; m.id.Index <= s.confirmed.Load() {
				return m, served
			}
		}
	}
	switch {
	case coming:
		return nil, soon
	case f.unshared:
		return s.pinConfirmed(f.atLeast)
	case shelf.Lacking || shelf.Leading || shelf.Declined && !f.insist:
		return nil, busy
	}
	return nil, soon
}

// pinConfirmed keeps to one image while it waits, as checkpoints may come faster than they are confirmed.
func (s *Server) pinConfirmed(atLeast uint64) (m *image, v verdict) {
	if m = s.pinned(s.waiting); m == nil || m.id.Index < atLeast {
		if m, v = s.pin("", atLeast); v != served {
			return nil, v
		}
	}
	s.renew(m)
	if s.waiting = m.id.Pin; m.id.Index > s.confirmed.Load() {
		return nil, soon
	}
	s.waiting = 0
	return m, served
}

// Pin pins the last checkpoint for an export, on Lane, if that is at an index or later. Otherwise it asks for one.
// A reader that has a name, and an image already, keeps to that.
func (s *Server) Pin(reader uint64, account string, atLeast uint64) (pin uint64, ok bool) {
	m := s.find(func(m *image) bool { return reader != 0 && m.readerNamed(reader) >= 0 })
	if m == nil {
		if m, _ = s.pin(account, atLeast); m == nil {
			return 0, false
		}
		m.readers = append(m.readers, exportReader{reader, account})
	}
	return m.id.Pin, true
}

// Release is for an export that has finished, on Lane. Its image stays until the room is needed, since the last
// page may have to be sent again.
func (s *Server) Release(reader, pin uint64) {
	if m := s.pinned(pin); m != nil {
		if i := m.readerNamed(reader); i >= 0 {
			m.readers = slices.Delete(m.readers, i, i+1)
		}
	}
}

func (s *Server) pin(account string, atLeast uint64) (*image, verdict) {
	shelf := s.stocked()
	if shelf.Checkpoint < atLeast {
		if shelf.Lacking && shelf.Waits.Index < atLeast {
			return nil, busy
		}
		s.NeedCheckpoint(atLeast)
		return nil, soon
	}
	if m := s.find(func(m *image) bool { return m.id.Index == shelf.Checkpoint }); m != nil {
		return m, served
	}
	if !s.makeRoom(account) {
		return nil, busy
	}
	snapshot, err := s.Store.Pin()
	if err != nil {
		return nil, busy
	}
	if snapshot.Index() != shelf.Checkpoint { // a newer one has just landed, of which we know nothing
		snapshot.Close()
		return nil, soon
	}
	return s.keep(&image{Snapshot: snapshot}), served
}

// Share takes over a snapshot of a checkpoint that the other followers have cut too, on Lane. It is given a
// digest of the state, and in order the spaces that are identical on all replicas.
func (s *Server) Share(snapshot *store.Snapshot, stateHash uint64, identical []store.SpaceID) {
	if !s.makeRoom("") {
		snapshot.Close()
		return
	}
	s.keep(&image{Snapshot: snapshot, id: store.ImageID{StateHash: max(stateHash, 1)}, identical: identical})
}

// makeRoom reports whether another image may be pinned for an account. One that no catch-up has used, and no export is reading, gives way.
func (s *Server) makeRoom(account string) bool {
	if !s.Limits.MaxImages.Reached(len(s.images)) {
		return true
	}
	unused := s.find(func(m *image) bool { return !m.used && len(m.readers) == 0 })
	if unused == nil {
		unused = s.surplus(account)
	}
	if unused != nil {
		s.unpin(unused)
	}
	return unused != nil
}

// surplus returns the image whose exports must end so that an account can have one, or nil. That is the newest of the account
// that reads most, if this leaves it no fewer than the other. Catch-ups and operators come before all accounts.
func (s *Server) surplus(account string) (chosen *image) {
	reads := func(account string) (n int) {
		for _, m := range s.images {
			if account != "" && slices.ContainsFunc(m.readers, func(r exportReader) bool { return r.account == account }) {
				n++
			}
		}
		return n
	}
	most := reads(account) + 2
	if account == "" {
		most = 1
	}
	for _, m := range s.images {
		least := len(s.images) // that any of its readers has
		for _, r := range m.readers {
			least = min(least, reads(r.account))
		}
		if !m.used && least >= most {
			chosen, most = m, least
		}
	}
	return chosen
}

func (s *Server) keep(m *image) *image {
	// The low byte says whose the image is, so that a receiver that restarts knows where to resume.
	m.id.Pin = s.World.Random()<<8 | 1<<63 | uint64(s.Self.Index)
	m.id.Index, m.renewedAt = m.Index(), s.World.Elapsed()
	s.images = append(s.images, m)
	s.expireLater(m)
	return m
}

func ownerOf(pin uint64) int { return int(pin & 0xff) }

func (s *Server) find(matches func(*image) bool) *image {
	if i := slices.IndexFunc(s.images, matches); i >= 0 {
		return s.images[i]
	}
	return nil
}

func (s *Server) pinned(pin uint64) *image {
	return s.find(func(m *image) bool { return m.id.Pin == pin })
}

func (s *Server) equivalentTo(id store.ImageID) *image {
	return s.find(func(m *image) bool {
		return id.StateHash != 0 && m.id.StateHash == id.StateHash && m.id.Index == id.Index
	})
}

// Image returns a pinned image and renews its lease, on Lane. It returns nil if the lease has run out.
func (s *Server) Image(pin uint64) *store.Snapshot {
	m := s.pinned(pin)
	if m == nil {
		return nil
	}
	m.renewedAt = s.World.Elapsed()
	return m.Snapshot
}

// renew renews an image's lease. It does nothing with nil.
func (s *Server) renew(m *image) {
	if m != nil {
		m.used, m.renewedAt = true, s.World.Elapsed()
	}
}

func (s *Server) expireLater(m *image) {
	s.Lane.After(s.Limits.ImageLease.Get()/4, func() {
		switch {
		case !slices.Contains(s.images, m):
		case s.Limits.ImageLease.Reached(s.World.Elapsed() - m.renewedAt):
			s.unpin(m)
		default:
			s.expireLater(m)
		}
	})
}

// UnpinIdle ends the leases of the catch-ups' images that nobody has asked for lately, on Lane. An image keeps
// what has been deleted since, so this is for a disk that is low on space, or a group that has shrunk.
func (s *Server) UnpinIdle(idle *limits.Duration) {
	for _, m := range slices.Clone(s.images) {
		if len(m.readers) == 0 && idle.Reached(s.World.Elapsed()-m.renewedAt) {
			s.unpin(m)
		}
	}
}

func (s *Server) unpin(m *image) {
	m.Close()
	s.images = slices.DeleteFunc(s.images, func(other *image) bool { return other == m })
}

// Close unpins every image, on Lane or after that has stopped.
func (s *Server) Close() {
	for _, m := range s.images {
		m.Close()
	}
	s.images = nil
}
