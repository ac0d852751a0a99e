package replica

import "meridian/internal/protocol/grid"

// A leader knows its followers' disks only as they were. If those fill just as it logs a large entry, a majority can't take that
// entry, nor any behind it that would free space. Raft has one way to take an entry back: a leader that lacks it. So the leader
// steps down, and those who hold the entry stand last. Its inputs are sent again, to a leader who knows better.

// large goes by the smallest disk that we know of in the group.
func (r *Replica) large(bytes int64) bool {
	return bytes > r.space.Usage().LargeEntry() || r.disk.leastLarge > 0 && bytes > r.disk.leastLarge
}

// noteLeastLarge outlasts the term, so that a leader with a larger disk than its followers' stands last too.
func (f *observations) noteLeastLarge() {
	least := f.r.space.Usage().LargeEntry()
	for _, s := range f.statuses {
		if s.GetDisk() != nil {
			least = min(least, usageOf(s.Disk).LargeEntry())
		}
	}
	f.r.disk.leastLarge = least
}

// burden returns the first large entry that isn't known to be committed, or 0.
func (r *Replica) burden() (index uint64, bytes int64) {
	for index = max(r.node.Commit(), r.node.Stable()) + 1; index <= r.log.Last(); index++ {
		if bytes = r.log.Bytes(index-1) - r.log.Bytes(index); r.large(bytes) {
			return index, bytes
		}
	}
	return 0, 0
}

func (r *Replica) burdened() bool {
	index, _ := r.burden()
	return index != 0
}

// blocked reports whether a majority has long had no space for an entry: those can elect one of their own. Or else there has been
// none for the next one, and the queue goes with the term.
func (l *leader) blocked() bool {
	r, now := l.r, l.r.world.Elapsed()
	index, bytes := r.burden()
	logged := index != 0 && l.observations.disksTooSmall(bytes, index) >= grid.Majority(r.cfg.Replicas)
	queued := r.large(int64(len(l.queue.next()))) && l.wouldBlock(len(l.queue.next()))
	if !logged && !queued {
		l.unblockedAt = now
	}
	return r.limits.SpaceTimeout.Reached(now - l.unblockedAt)
}

// disksTooSmall counts the replicas in touch that lack an entry, and have no space for it. One that has erased its state gives no
// figure, so it counts only beside one that does.
func (f *observations) disksTooSmall(bytes int64, index uint64) (n int) {
	stateless := 0
	for i, s := range f.statuses {
		switch {
		case s == nil || !f.r.node.Reaches(i) || !f.r.node.Lacks(i, index):
		case s.Disk == nil:
			stateless++
		case f.r.node.Live(i) && usageOf(s.Disk).Entries() < bytes:
			n++
		}
	}
	if n == 0 {
		return 0
	}
	return n + stateless
}
