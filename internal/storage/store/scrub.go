package store

import "github.com/cockroachdb/pebble/v2"

// A Scrub reads every block of a copy's tables, a few tables at a time, so that the store fails if one is damaged.
// Until the first checkpoint after [Store.Own], damage costs only that copy.
//
// Which tables a copy has depends on how far Pebble's goroutines have come. So Bytes alone decides the number of steps, or a
// simulation would not replay.
type Scrub struct {
	Store *Store
	Space SpaceID
	Bytes int64 // of the copy's pairs. If that is wrong, only the steps' length is

	snapshot *Snapshot
	left     []run
	stepped  int64 // of Bytes

	tableBytes, readBytes int64
}

// Scrub begins one as of the snapshot, in a single step which closes that. Any other is as of its first step.
func (p *Snapshot) Scrub(sp SpaceID) *Scrub {
	c := &Scrub{Store: p.store, Space: sp}
	c.begin(p)
	return c
}

func (c *Scrub) begin(p *Snapshot) {
	c.snapshot, c.left, c.tableBytes = p, p.runs, c.Store.fileBytes(p.runs)
}

// Step reads the same share of the tables as maxBytes is of the pairs, and reports whether a step is left. A scrub must be stepped until none is.
func (c *Scrub) Step(maxBytes int64) (more bool, err error) {
	s := c.Store
	if c.snapshot == nil {
		if !s.copies.has(c.Space) {
			return false, s.Err()
		}
		snapshot, err := s.PinSpace(c.Space)
		if err != nil {
			return false, err
		}
		c.begin(snapshot)
	}
	c.stepped += min(maxBytes, c.Bytes-c.stepped)
	err = c.snapshot.read(func(*pebble.Iterator) {
		for len(c.left) > 0 && c.behind() && s.Err() == nil {
			c.readNext()
		}
	})
	if more = err == nil && c.stepped < c.Bytes; !more {
		c.snapshot.Close()
	}
	return more, err
}

// behind reports whether the steps so far call for more tables than have been read.
func (c *Scrub) behind() bool {
	return c.stepped == c.Bytes || float64(c.readBytes) < float64(c.tableBytes)*float64(c.stepped)/float64(c.Bytes)
}

// manyTables is how many must be left for four to be read at once. A large move isn't done until they all are.
const manyTables = 16

// readNext reads the next two or four tables.
func (c *Scrub) readNext() {
	next := c.left[:min(2, len(c.left))]
	if len(c.left) >= manyTables {
		next = c.left[:4]
	}
	c.readSideBySide(next)
	c.left, c.readBytes = c.left[len(next):], c.readBytes+c.Store.fileBytes(next)
}

// readSideBySide leaves its failure with the store.
func (c *Scrub) readSideBySide(runs []run) {
	s, keys := c.Store, spaceRange(c.Space)
	if half := len(runs) / 2; half > 0 {
		s.beside(func() { c.readSideBySide(runs[:half]) }, func() { c.readSideBySide(runs[half:]) })
	} else {
		_ = s.failAsDamaged(s.checkTables(fuse{s.pebbleFS, s}, runs, keys, keys))
	}
}

// fileBytes counts a table that can't be found as empty. Reading it meets the error again.
func (s *Store) fileBytes(runs []run) (total int64) {
	for _, r := range runs {
		if info, err := s.pebbleFS.Stat(r.path); err == nil {
			total += info.Size()
		}
	}
	return total
}
