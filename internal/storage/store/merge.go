package store

import (
	"bytes"
	"cmp"
	"container/heap"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/sst"
)

// A long scan through one of Pebble's iterators puts every block in the block cache, and so evicts the filters and
// indices that a call needs when it misses the write-back cache. Each such miss then reads them again, for every
// level. Pebble has no way to turn that off, so bulk reads open the tables themselves, and merge them here.

// A run is the part of a table's file that counts. Pebble may have cut the rest off.
type run struct {
	path string
	keys pebble.KeyRange
}

func (r run) equal(o run) bool {
	return r.path == o.path && bytes.Equal(r.keys.Start, o.keys.Start) && bytes.Equal(r.keys.End, o.keys.End)
}

// A merger reads the newest change of each key in a range, in order.
type merger struct {
	tables  *tablePool
	cursors cursorHeap
	sought  []byte
	visited []byte // the last key that each has passed, of those that several cursors may have
}

// newMerger is given the runs newest first. They must have no deletion of a range that covers any of the keys.
func (s *Store) newMerger(fsys vfs.FS, runs []run, keys pebble.KeyRange) *merger {
	return (&tablePool{fs: fsys, options: s.readOptions}).newMerger(runs, keys)
}

func (p *tablePool) newMerger(runs []run, keys pebble.KeyRange) *merger {
	m := &merger{tables: p}
	for age, r := range runs {
		start, end := maxKey(r.keys.Start, keys.Start), minKey(r.keys.End, keys.End)
		if bytes.Compare(start, end) < 0 {
			m.cursors = append(m.cursors, &cursor{path: r.path, age: age, key: start, end: end})
		}
	}
	heap.Init(&m.cursors)
	return m
}

func (m *merger) close() {
	for _, c := range m.cursors {
		c.close()
	}
}

// moved restores the heap after its top cursor has moved, or has failed to.
func (m *merger) moved(err error) error {
	switch {
	case err != nil:
		return &tableError{m.cursors[0].path, err}
	case m.cursors[0].key == nil:
		heap.Pop(&m.cursors).(*cursor).close()
	default:
		heap.Fix(&m.cursors, 0)
	}
	return nil
}

// seek goes forward to the newest change of the first key that isn't below this one. It returns nil at the end.
func (m *merger) seek(key []byte) (*cursor, error) {
	for len(m.cursors) > 0 {
		var err error
		switch c := m.cursors[0]; {
		case c.iter != nil && bytes.Compare(c.key, key) >= 0:
			return c, nil
		case bytes.Compare(c.end, key) <= 0:
			c.key = nil
		case c.iter == nil:
			c.key = maxKey(c.key, key)
			err = c.open(m.tables)
		default:
			err = c.seek(key)
		}
		if err := m.moved(err); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// merge visits all that a merger would read, until visit returns false.
func (s *Store) merge(fsys vfs.FS, runs []run, keys pebble.KeyRange, visit func(key, value []byte, present bool) bool) error {
	return s.newMerger(fsys, runs, keys).visitAll(visit)
}

// visitAll also closes the merger.
func (m *merger) visitAll(visit func(key, value []byte, present bool) bool) error {
	defer m.close()
	return m.each(visit)
}

// each goes on until visit returns false. The next call begins with that key again.
func (m *merger) each(visit func(key, value []byte, present bool) bool) error {
	for len(m.cursors) > 0 {
		var err error
		switch c := m.cursors[0]; {
		case c.iter == nil:
			err = c.open(m.tables)
		case bytes.Equal(c.key, m.visited):
			err = c.next()
		case visit(c.key, c.value, c.present):
			m.visited = append(m.visited[:0], c.key...)
			var stopped bool
			if stopped, err = c.visitBelow(m.cursors.secondKey(c.end), visit); stopped {
				return nil
			}
		default:
			return nil
		}
		if err := m.moved(err); err != nil {
			return err
		}
	}
	return nil
}

func maxKey(a, b []byte) []byte {
	if bytes.Compare(a, b) > 0 {
		return a
	}
	return b
}

func minKey(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return a
	}
	return b
}

// A cursor is a position in a run. Its file is opened only when the merge reaches it: until then its key is the
// lowest that it may have. At the end its key is nil.
type cursor struct {
	path       string
	age        int
	end        []byte
	key, value []byte
	present    bool

	tables *tablePool
	reader *sstable.Reader
	iter   *sst.Cursor
}

func (c *cursor) open(tables *tablePool) (err error) {
	if c.reader, err = tables.get(c.path); err != nil {
		return err
	}
	c.tables = tables
	if c.iter, err = sst.Open(c.reader); err != nil {
		return err
	}
	return c.seek(c.key)
}

func (c *cursor) seek(key []byte) error { return c.take(c.iter.Seek(key)) }
func (c *cursor) next() error           { return c.take(c.iter.Next()) }

// visitBelow moves on, and visits the keys that are below any other cursor's. One table has most of a range's keys, so this is the usual case.
func (c *cursor) visitBelow(limit []byte, visit func(key, value []byte, present bool) bool) (stopped bool, err error) {
	it := c.iter
	for err = it.Next(); it.Key != nil && bytes.Compare(it.Key, limit) < 0; err = it.Next() {
		if !visit(it.Key, it.Value, it.Present) {
			return true, c.take(nil)
		}
	}
	return false, c.take(err)
}

func (c *cursor) take(err error) error {
	if c.key, c.value, c.present = c.iter.Key, c.iter.Value, c.iter.Present; bytes.Compare(c.key, c.end) >= 0 {
		c.key = nil
	}
	return err
}

func (c *cursor) close() {
	if c.iter != nil {
		c.iter.Close()
	}
	if c.reader != nil {
		c.tables.put(c.path, c.reader)
	}
}

// A cursorHeap has the lowest key at its top, and of those the newest change.
type cursorHeap []*cursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursorHeap) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].key, h[j].key), h[i].age-h[j].age) < 0
}

// secondKey returns the lowest key of all cursors but the top one, or the end if that is lower.
func (h cursorHeap) secondKey(end []byte) []byte {
	for _, c := range h[1:min(3, len(h))] {
		end = minKey(end, c.key)
	}
	return end
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
