package store

import (
	"bytes"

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
	if len(to) > 0 && bytes.Compare(from, to) >= 0 {
		return
	}
	disk := s.seekDisk(sp, from, to)
	if disk == nil {
		return
	}
	var dirty, frozen keyCursor
	dirty.seek(s.cache.sortedKeys(s.cache.dirty, sp), from)
	frozen.seek(s.cache.sortedKeys(s.cache.frozen, sp), from)
	for s.fail(disk.Error()) == nil {
		var onDisk []byte
		if disk.Valid() {
			onDisk = disk.Key()[dataPrefixBytes:]
		}
		key, ok := dirty.least(frozen.least(onDisk, disk.Valid()))
		if !ok || len(to) > 0 && bytes.Compare(key, to) >= 0 {
			return
		}
		if inDirty, inFrozen := dirty.pass(key), frozen.pass(key); inDirty || inFrozen {
			// A change that was undone may have been evicted since; the disk lacks that key too.
			if p := s.cache.find(sp, key); p.record != nil && !p.absent && !visit(key, p.value()) {
				return
			}
		} else if value, err := disk.ValueAndErr(); s.fail(err) != nil || !visit(key, value) {
			return
		}
		if disk.Valid() && bytes.Equal(key, onDisk) {
			disk.Next()
		}
	}
}
