package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"
)

// sortedKeys orders the keys that one generation has changed in one space. Writes know nothing of
// it: each scan first adds the changes made since the last, so only spaces that are scanned pay.
type sortedKeys struct {
	keys *btree.BTreeG[[]byte]
	seen uint32 // the latest change that has been added
}

// sortedKeys returns nil if the generation hasn't changed the space.
func (c *cache) sortedKeys(g *generation, sp SpaceID) *btree.BTreeG[[]byte] {
	if g == nil || g.latest[sp] == 0 {
		return nil
	}
	sorted := g.sorted[sp]
	if sorted == nil {
		less := func(a, b []byte) bool { return bytes.Compare(a, b) < 0 }
		sorted = &sortedKeys{keys: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
		if g.sorted == nil {
			g.sorted = map[SpaceID]*sortedKeys{}
		}
		g.sorted[sp] = sorted
	}
	for i := g.latest[sp]; i > sorted.seen; i = g.changes[i].previous {
		if a := g.changes[i].address; a != 0 {
			sorted.keys.Set(bytes.Clone(c.at(a).key()))
		}
	}
	sorted.seen = g.latest[sp]
	return sorted.keys
}

// A keyCursor walks a generation's changed keys.
type keyCursor struct {
	iter  btree.IterG[[]byte]
	valid bool
}

func (k *keyCursor) seek(keys *btree.BTreeG[[]byte], from []byte) {
	if keys != nil {
		k.iter = keys.Iter()
		k.valid = k.iter.Seek(from)
	}
}

// least returns the lower of the cursor's key and the one given, if either exists.
func (k *keyCursor) least(key []byte, ok bool) ([]byte, bool) {
	if k.valid && (!ok || bytes.Compare(k.iter.Item(), key) < 0) {
		return k.iter.Item(), true
	}
	return key, ok
}

// pass steps over a key, if the cursor is at it.
func (k *keyCursor) pass(key []byte) bool {
	if !k.valid || !bytes.Equal(k.iter.Item(), key) {
		return false
	}
	k.valid = k.iter.Next()
	return true
}

// Scan visits a space's pairs in order, from one key up to but excluding another, until visit
// returns false. An empty to means no end. Visit must not call the store, or keep its arguments.
func (s *Store) Scan(sp SpaceID, from, to []byte, visit func(key, value []byte) bool) {
	if len(to) == 0 {
		to = nil
	}
	in := s.partOf(sp)
	start, known := from, in.cache.gaps.around(sp, from)
	if known != nil {
		if start = known.to; start == nil {
			return
		}
	}
	if to != nil && bytes.Compare(start, to) >= 0 {
		return
	}
	m := merge{part: in, space: sp, to: to}
	m.seek(start)
	key, value, ok := m.next()
	if s.Err() != nil {
		return
	}

	firstLive := to
	if ok {
		firstLive = key
	}
	if known != nil {
		known.to = bytes.Clone(firstLive)
	} else if m.steps() >= worthwhileGap {
		in.cache.gaps.add(sp, from, firstLive)
	}
	for ok && visit(key, value) {
		key, value, ok = m.next()
	}
}

// ScanPage is [Store.ReadPage] through the cache, and so as of now. The page's Index is left to the caller.
func (s *Store) ScanPage(sp SpaceID, from []byte, maxBytes int) (page Page) {
	s.Scan(sp, from, nil, func(key, value []byte) bool { return page.add(key, value, true, maxBytes) })
	return page
}

// A merge walks the disk and the keys that have changed since, side by side.
type merge struct {
	part          *part
	space         SpaceID
	to            []byte
	dirty, frozen keyCursor
	disk          *pebble.Iterator // nil if the store has failed
	diskUsed      bool             // its key has been dealt with
	changesPassed int
}

func (m *merge) seek(from []byte) {
	c := m.part.cache
	m.dirty.seek(c.sortedKeys(c.dirty, m.space), from)
	m.frozen.seek(c.sortedKeys(c.frozen, m.space), from)
	m.disk = m.part.seekDisk(m.space, from, m.to)
}

// steps returns the work done since the seek, counting the deleted keys that Pebble hid.
func (m *merge) steps() int {
	return m.changesPassed + m.disk.Stats().ForwardStepCount[pebble.InternalIterCall]
}

// next returns the next live pair, which is valid until it is called again.
func (m *merge) next() (key, value []byte, ok bool) {
	for m.disk != nil {
		if m.diskUsed {
			m.disk.Next()
		}
		var onDisk []byte
		if m.disk.Valid() {
			onDisk = m.disk.Key()[dataPrefixBytes:]
		} else if m.part.store.fail(m.disk.Error()) != nil {
			break
		}
		key, ok = m.dirty.least(m.frozen.least(onDisk, m.disk.Valid()))
		if !ok || m.to != nil && bytes.Compare(key, m.to) >= 0 {
			break
		}
		m.diskUsed = m.disk.Valid() && bytes.Equal(key, onDisk)
		if inDirty, inFrozen := m.dirty.pass(key), m.frozen.pass(key); !inDirty && !inFrozen {
			value, err := m.disk.ValueAndErr()
			return key, value, m.part.store.fail(err) == nil
		}
		m.changesPassed++
		// A change that was undone may have been evicted since; the disk lacks that key too.
		if p := m.part.cache.find(m.space, key); p.record != nil && !p.absent {
			return key, p.value(), true
		}
	}
	return nil, nil, false
}
