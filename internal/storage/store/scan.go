package store

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"meridian/internal/storage/sst"
)

// maxUnsorted is how many of a space's changes one scan may have to sort, for each generation.
const maxUnsorted = 32 << 10

// sortedKeys orders the keys that one generation has changed in one space. Each scan first adds the changes made
// since the last, so only spaces that are scanned pay. But a write adds its own key if maxUnsorted are waiting.
type sortedKeys struct {
	keys  *btree.BTreeG[[]byte]
	seen  chain  // as it was when all of its changes had been added
	older uint32 // if writes have since added their own keys, the latest change before those

	// A handler scans once for each key, so all scans share an iterator, and each search begins where the last one ended.
	iter btree.IterG[[]byte]
	hint btree.PathHint
}

func (g *generation) sortedOf(sp SpaceID) *sortedKeys {
	sorted := g.sorted[sp]
	if sorted == nil {
		less := func(a, b []byte) bool { return bytes.Compare(a, b) < 0 }
		sorted = &sortedKeys{keys: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
		sorted.iter.Init(sorted.keys, false)
		if g.sorted == nil {
			g.sorted = map[SpaceID]*sortedKeys{}
		}
		g.sorted[sp] = sorted
	}
	return sorted
}

// sortAhead is given the key of a space's newest change, and adds it unless a scan can be left to.
func (g *generation) sortAhead(sp SpaceID, changes chain, key []byte) {
	if changes.length <= maxUnsorted {
		return
	}
	if sorted := g.sortedOf(sp); changes.length-sorted.seen.length > maxUnsorted {
		sorted.older = cmp.Or(sorted.older, g.changes[changes.head].previous)
		sorted.keys.Set(bytes.Clone(key))
	}
}

// sortedKeys returns nil if the generation hasn't changed the space.
func (c *cache) sortedKeys(g *generation, sp SpaceID) *sortedKeys {
	if g == nil || g.latest[sp].head == 0 {
		return nil
	}
	sorted := g.sortedOf(sp)
	for i := cmp.Or(sorted.older, g.latest[sp].head); i > sorted.seen.head; i = g.changes[i].previous {
		if a := g.changes[i].address; a != 0 {
			sorted.keys.Set(bytes.Clone(c.at(a).key()))
		}
	}
	sorted.seen, sorted.older = g.latest[sp], 0
	return sorted
}

// A keyCursor walks a generation's changed keys.
type keyCursor struct {
	iter  *btree.IterG[[]byte]
	valid bool
}

func (k *keyCursor) seek(sorted *sortedKeys, from []byte) {
	if sorted != nil {
		k.iter = &sorted.iter
		k.valid = k.iter.SeekHint(from, &sorted.hint)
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
	for _, r := range s.hiddenRanges(sp) {
		if !below(r.From, to) {
			break
		}
		if !s.scanThrough(sp, from, r.From, visit) {
			return
		}
		from = maxKey(from, r.To)
	}
	s.scanThrough(sp, from, to, visit)
}

// scanThrough is Scan for keys among which none is hidden. It reports whether it has visited them all.
func (s *Store) scanThrough(sp SpaceID, from, to []byte, visit func(key, value []byte) bool) bool {
	in := s.partOf(sp)
	if !below(from, to) {
		return true
	}
	m := merge{part: in, space: sp, to: to, gaps: in.cache.gaps.spaces[sp]}
	m.seek(from)
	key, value, ok := m.next()
	if s.Err() != nil {
		return false
	}
	if steps := m.steps(); steps >= worthwhileGap || m.jumps > 1 {
		firstLive := to
		if ok {
			firstLive = key
		}
		in.cache.gaps.add(sp, from, firstLive)
	}
	for ok && visit(key, value) {
		key, value, ok = m.next()
	}
	in.scanSteps += int64(m.steps())
	return !ok
}

// ScanSteps counts the work that scans have done, in keys and in blocks of the disk's tables that they have passed.
func (s *Store) ScanSteps() (n int64) {
	for _, in := range s.parts {
		n += in.scanSteps
	}
	return n
}

// ScanPage is [Store.ReadPage] through the cache, and so as of now. The page's Index is left to the caller.
func (s *Store) ScanPage(sp SpaceID, from []byte, maxBytes int) (page Page) {
	s.Scan(sp, from, nil, func(key, value []byte) bool { return page.add(key, value, true, maxBytes) })
	return page
}

// A merge walks the disk and the keys that have changed since, side by side, and jumps over the known gaps.
// Neither side looks beyond the other's next key, where there may be any number of deleted ones.
type merge struct {
	part  *part
	space SpaceID
	to    []byte
	gaps  *spaceGaps

	ended         bool
	ahead         gap // the next one, if gapAhead
	gapAhead      bool
	dirty, frozen keyCursor
	start         []byte      // of the last seek
	disk          *diskCursor // nil until it has been moved to there
	diskUsed      bool        // its key has been dealt with
	passed        []byte      // the last changed key, which hides the disk's, if anyPassed
	anyPassed     bool

	counted, jumps int
}

func (m *merge) seek(from []byte) {
	m.counted, m.disk, m.diskUsed, m.anyPassed = m.steps(), nil, false, false
	for m.ahead, m.gapAhead = m.gaps.next(from); m.gapAhead && bytes.Compare(m.ahead.from, from) <= 0; m.ahead, m.gapAhead = m.gaps.next(from) {
		m.jumps++
		if from = m.ahead.to; from == nil || !below(from, m.to) {
			m.ended = true
			return
		}
	}
	m.start, m.gapAhead = from, m.gapAhead && below(m.ahead.from, m.to)
	c := m.part.cache
	m.dirty.seek(c.sortedKeys(c.dirty, m.space), from)
	m.frozen.seek(c.sortedKeys(c.frozen, m.space), from)
}

// steps returns the work done so far. It counts the deleted keys that Pebble hid, and the size of their old values.
func (m *merge) steps() int {
	if m.disk == nil {
		return m.counted
	}
	stats := m.disk.Stats()
	return m.counted + stats.ForwardStepCount[pebble.InternalIterCall] + int(stats.InternalStats.BlockBytes/(4*sst.BlockBytes))
}

// next returns the next live pair, which is valid until it is called again.
func (m *merge) next() (key, value []byte, ok bool) {
	for !m.ended {
		changed, isChanged := m.dirty.least(m.frozen.least(nil, false))
		isChanged = isChanged && below(changed, m.to) && (!m.gapAhead || bytes.Compare(changed, m.ahead.from) < 0)
		limit := m.ahead.from
		if isChanged {
			limit = changed
		}
		switch {
		case m.diskBelow(limit, isChanged || m.gapAhead):
			m.diskUsed = true
			value, err := m.disk.ValueAndErr()
			return m.disk.Key()[dataPrefixBytes:], value, m.part.store.fail(err) == nil
		case m.ended:
		case isChanged:
			m.dirty.pass(changed)
			m.frozen.pass(changed)
			m.passed, m.anyPassed = changed, true
			m.counted++
			// A change that was undone may have been evicted since; the disk lacks that key too.
			if p := m.part.cache.find(m.space, changed); p.record != nil && !p.absent {
				return changed, p.value(), true
			}
		case m.gapAhead:
			m.seek(m.ahead.from)
		default:
			m.ended = true
		}
	}
	return nil, nil, false
}

// diskBelow moves to the disk's next key, and reports whether there is one, below the limit if there is a limit.
func (m *merge) diskBelow(limit []byte, limited bool) bool {
	in, stop := m.part, []byte(nil)
	if limited {
		in.limit = appendDataKey(in.limit[:0], m.space, limit)
		stop = in.limit
	}
	if m.disk == nil {
		if m.disk = in.seekDisk(m.space, m.start, m.to, stop); m.disk == nil {
			m.ended = true
			return false
		}
	} else if m.diskUsed || m.disk.state == pebble.IterAtLimit {
		m.disk.next(stop)
		m.diskUsed = false
	}
	if m.disk.state == pebble.IterValid && m.anyPassed && bytes.Equal(m.disk.Key()[dataPrefixBytes:], m.passed) {
		m.disk.next(stop)
	}
	if m.disk.state == pebble.IterExhausted {
		m.ended = in.store.fail(m.disk.Error()) != nil
	}
	return m.disk.state == pebble.IterValid && below(m.disk.Key(), stop)
}
