package store

import "bytes"

// A Pager reads a space page by page. Opening the tables costs more than reading a page of them, so it keeps them open for the
// page that follows, unless the store has changed by then. Their files stay on the disk until it is closed, or has read a stripe's
// last page. It may be used again after that, by one lane at a time.
type Pager struct {
	Store *Store
	// Unwritten, if set, is laid over the pages of older checkpoints.
	Unwritten *Unwritten

	snapshot *Snapshot // or nil
	changes  uint64    // of the store, before that was pinned
	space    SpaceID
	next     []byte
}

// ReadStripe is [Store.ReadPage] for the pairs before the key end. If the page reaches that, its Next is end.
// A nil end is the end of the space.
func (r *Pager) ReadStripe(sp SpaceID, from, end []byte, maxBytes int) (page Page, err error) {
	s := r.Store
	if err := s.enter(); err != nil {
		return page, err
	}
	changes := s.Changes()
	s.leave()
	if r.snapshot == nil || r.changes != changes || r.space != sp || !bytes.Equal(r.next, from) {
		r.Close()
		if r.snapshot, err = s.pin(dataRange(sp, from), false); err != nil {
			return page, err
		}
	}
	page.Index = r.snapshot.index
	add := func(key, value []byte) bool {
		return !page.endsBefore(key, end) && page.add(key, value, true, maxBytes)
	}
	o := layer{add: func(key, value []byte) bool { return value == nil || add(key, value) }}
	if u := r.Unwritten; u != nil && page.Index < u.Index {
		o.changes, page.Index = u.between(from, nil), u.Index
	}
	err = r.snapshot.scanOn(sp, from, func(key, value []byte) bool {
		if len(o.changes) == 0 || bytes.Compare(key, o.changes[0].key) < 0 {
			return add(key, value)
		} else if value == nil { // which is empty here, and no deletion
			value = []byte{}
		}
		return o.visit(key, value)
	})
	if err == nil && page.Next == nil {
		o.finish()
	}
	if r.changes, r.space, r.next = changes, sp, page.Next; err != nil || page.Next == nil || bytes.Equal(page.Next, end) {
		r.Close()
	}
	return page, err
}

// IsOpen reports whether the pager keeps any tables.
func (r *Pager) IsOpen() bool { return r.snapshot != nil }

// Close lets go of them.
func (r *Pager) Close() {
	if r.snapshot != nil {
		r.snapshot.Close()
		r.snapshot = nil
	}
}
