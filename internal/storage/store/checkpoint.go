package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian/internal/platform/prefetch"
	"meridian/internal/storage/diskspace"
)

const (
	statePieceBytes = 256 << 10

	// A dropped space of this size is cut out of the tables at once. Doing so cancels the
	// compactions that overlap it, so smaller ones wait: see leftovers.
	exciseBytes = 4 << 20
)

// A Checkpoint is the store as it was at one log index, on its way to the disk.
type Checkpoint struct {
	store   *Store
	era     uint64
	index   uint64
	state   [][]byte
	drops   []SpaceID
	owns    []SpaceID
	tracked []Tracked
	parts   []frozenPart
	piles   []Pile
	totals  []Total
	census  *census // while it is being written
	written bool

	rangeDrops map[SpaceID][]Range

	items []sortItem // scratch
	key   []byte
	turns turns
}

// A frozenPart is what one part of the cache has for a checkpoint.
type frozenPart struct {
	changes *generation
	memory  chunkTable
}

// Cut starts a checkpoint of everything written so far, together with the caller's own state,
// whose parts must not change until Write returns. The last checkpoint must have been finished.
func (s *Store) Cut(index uint64, state [][]byte) *Checkpoint {
	if s.running != nil {
		panic("store: a checkpoint is already running")
	}
	s.running = &Checkpoint{store: s, era: s.era, index: index, state: state, drops: s.drops, owns: s.owns, tracked: s.tracked, turns: s.newTurns()}
	for _, in := range s.parts {
		s.running.parts = append(s.running.parts, frozenPart{in.cache.freeze(), chunkTable{slices.Clone(in.cache.chunks), in.cache.offsetBits}})
		clear(in.misses)
	}
	s.running.rangeDrops = s.rangeDrops
	s.drops, s.rangeDrops, s.owns = nil, nil, nil
	return s.running
}

// Index returns that of the log entry after which it was cut.
func (c *Checkpoint) Index() uint64 { return c.index }

// Finish ends a checkpoint whose Write has returned, and lets its records be evicted.
func (s *Store) Finish(c *Checkpoint) {
	if c != s.running {
		return // a restore has superseded it
	}
	s.running = nil
	if !c.written {
		s.fail(errors.New("a checkpoint was finished without being written"))
	}
	for _, in := range s.parts {
		in.closeIterators()
		in.cache.thaw()
	}
	s.releaseAdopted(c.drops)
}

// Write makes the checkpoint durable, all or nothing, while the machine lane goes on.
// After [ErrNoSpace] it may be called again. If it fails otherwise, so has the store.
func (c *Checkpoint) Write() error {
	s := c.store
	if err := s.enterEra(c.era); err != nil {
		return err
	}
	defer s.leave()
	s.reviewPostponement() // before its tables can start a compaction
	if err := c.write(); errors.Is(err, ErrNoSpace) && s.Err() == nil {
		return err
	} else if err != nil {
		return s.fail(fmt.Errorf("checkpoint %d: %w", c.index, err))
	}
	s.reviewPostponement()
	if s.compactions.retry(c.frees()); c.frees() {
		s.history.freed.Store(c.index)
	}
	c.written = true
	return nil
}

func (c *Checkpoint) frees() bool { return len(c.drops)+len(c.rangeDrops) > 0 }

// mustWiden reports whether the checkpoint's table is to reach back to the start of its first space. Pebble merges only tables
// that overlap, so a service that only appends would otherwise add a small file with each checkpoint, for ever.
func (c *Checkpoint) mustWiden() bool {
	const every = 8
	if space := c.store.compactions.space; space != nil && !space.Usage().Allows(diskspace.Compaction) {
		return false // nothing would be merged, and a dropped range frees only the tables that lie within it
	}
	if slices.ContainsFunc(c.parts, func(in frozenPart) bool { return in.changes.bytes >= longStretchBytes }) {
		return false
	}
	return c.store.smallCheckpoints.Add(1)%every == 0
}

func (c *Checkpoint) write() error {
	s := c.store
	if _, restoring := s.Restoring(); restoring {
		return ErrRestoring
	}
	if err := s.reviewPile(c.frees()); err != nil {
		return err
	}
	// The state gets a table of its own, which replaces the last one without ever being compacted.
	tables := []*table{s.newTable(CategoryCheckpoint), s.newTable(CategoryCheckpoint)}
	defer func() {
		for _, t := range tables {
			t.discard()
		}
	}()
	saved := c.writeState(tables[0])
	slices.SortFunc(c.totals, func(a, b Total) int { return cmp.Compare(a.Space, b.Space) })
	slices.Sort(c.drops)
	slices.Sort(c.owns)
	dropped, few, err := c.findDropped()
	if err != nil {
		return err
	}
	if c.census, err = c.beginCensus(); err != nil {
		return err
	}
	// tableFor is told each data key, and the first key of each space. It gives a long stretch a table of its own.
	var current stretch
	spare := s.compactions.spareTables()
	tableFor := func(key []byte, mayCut bool) *table {
		if current.endsTable(tables[len(tables)-1], key) && mayCut && spare > 0 {
			tables, spare = append(tables, s.newTable(CategoryCheckpoint)), spare-1
		}
		return tables[len(tables)-1]
	}
	own, widen := map[SpaceID]*table{}, c.mustWiden()
	for _, sp := range c.spaces(dropped) {
		shared := tableFor(arrivalKey(sp), true)
		switch _, gone := slices.BinarySearch(dropped, sp); {
		case gone && few[sp] != nil:
			few[sp].deleteIn(shared)
		case gone:
			shared.deleteRange(spaceRange(sp))
		case tracks(c.tracked, sp) || s.copies.has(sp) && !c.takesOver(sp):
			// A tracked space's table is also its increment, and a copy shares no table. The spaces after it need
			// a new one, since the tables of one ingest must not overlap.
			own[sp] = s.newTable(CategoryCheckpoint)
			tables = append(tables, own[sp], s.newTable(CategoryCheckpoint))
			c.writeChanges(own[sp], sp, func([]byte) *table { return own[sp] })
		default:
			// The deletion of a range may reach past a cut, and so overlap the next table.
			mayCut := len(c.rangeDrops[sp]) == 0
			c.writeChanges(shared, sp, func(key []byte) *table {
				if widen {
					tableFor(wideningKey(sp), mayCut).delete(wideningKey(sp))
					widen = false
				}
				return tableFor(key, mayCut)
			})
		}
	}
	for _, p := range c.piles { // each has its own table, which goes when its pieces have
		tables = append(tables, s.newTable(CategoryCheckpoint))
		p.write(tables[len(tables)-1], c.census)
	}
	if err := c.census.finish(tables[0], saved); err != nil {
		return err
	}
	if err := s.finishAll(tables); err != nil { // before any has a second name, which would outlast a lack of space
		return err
	}
	added, err := s.linkIncrements(c.tracked, own, c.index)
	if err != nil {
		return s.fail(err)
	}
	if err := s.ingestCheckpoint(c.index, func() error { return s.unlistCopies(c.owns) }, tables); err != nil {
		return err
	}
	dropped = slices.DeleteFunc(dropped, func(sp SpaceID) bool { return few[sp] != nil })
	// A compaction must not come upon damage in a dropped copy, so that is erased whatever its size.
	return errors.Join(s.keepIncrements(c.tracked, added), s.eraseCopies(c.drops), s.reclaim(dropped), c.reclaimRanges(), s.reclaimPieces(c.piles))
}

// spaces returns, in order, the dropped spaces that are given and the others that have changed, or whose records have.
func (c *Checkpoint) spaces(dropped []SpaceID) []SpaceID {
	spaces := slices.AppendSeq(slices.Clone(c.owns), maps.Keys(c.rangeDrops))
	for _, in := range c.parts {
		spaces = slices.AppendSeq(spaces, maps.Keys(in.changes.latest))
	}
	spaces = slices.DeleteFunc(spaces, func(sp SpaceID) bool {
		_, gone := slices.BinarySearch(c.drops, sp)
		return gone
	})
	spaces = append(spaces, dropped...)
	slices.Sort(spaces)
	return slices.Compact(spaces)
}

// writeState returns the sum of the pairs that it has written.
func (c *Checkpoint) writeState(t *table) (sum Sum) {
	set := func(key, value []byte) {
		t.set(key, value)
		sum = sum.Plus(SumOf(key, value))
	}
	var length uint64
	for _, part := range c.state {
		length += uint64(len(part))
	}
	set(savedKey, be.AppendUint64(be.AppendUint64(nil, c.index), length))

	var number uint32
	piece := make([]byte, 0, min(length, statePieceBytes))
	for _, part := range c.state {
		for len(part) > 0 {
			n := min(len(part), statePieceBytes-len(piece))
			piece, part, length = append(piece, part[:n]...), part[n:], length-uint64(n)
			if len(piece) == statePieceBytes || length == 0 {
				set(be.AppendUint32([]byte{tagSaved}, number), piece)
				piece, number = piece[:0], number+1
			}
		}
	}
	return sum
}

// A sortItem lets most comparisons be made without visiting the records.
type sortItem struct {
	abbreviation uint64
	address      address
}

// writeChanges puts a space's records in t, and each pair in the table that is given for its key.
func (c *Checkpoint) writeChanges(t *table, sp SpaceID, tableFor func(key []byte) *table) {
	if c.census.begin(sp); c.takesOver(sp) {
		t.delete(arrivalKey(sp))
	}
	c.writeRangeDrops(t, sp)
	i := slices.IndexFunc(c.parts, func(in frozenPart) bool { return in.changes.latest[sp].head != 0 })
	if i < 0 {
		return
	}
	in := &c.parts[i]
	c.items = in.sortSpace(sp, c.items[:0], &c.turns)
	dropped := c.rangeDrops[sp]
	for i, item := range c.items {
		r := in.memory.at(item.address)
		c.turns.count()
		in.prefetchAhead(c.items, i, r.needed())
		if anyHas(dropped, r.key()) { // the deletion of a range spares the keys of its own table
			continue
		}
		if c.key = appendDataKey(c.key[:0], sp, r.key()); r.absent {
			c.census.write(tableFor(c.key), c.key, nil, false)
		} else {
			c.census.write(tableFor(c.key), c.key, r.value(), true)
		}
	}
}

// sortSpace abbreviates each key to the eight bytes after the prefix that they all share.
func (c *frozenPart) sortSpace(sp SpaceID, items []sortItem, turns *turns) []sortItem {
	g := c.changes
	items = slices.Grow(items, int(g.latest[sp].length))
	for i := g.latest[sp].head; i != 0; i = g.changes[i].previous {
		if a := g.changes[i].address; a != 0 {
			items = append(items, sortItem{address: a})
		}
	}
	var shared []byte
	for i, item := range items {
		turns.count()
		c.prefetchAhead(items, i, recordHeader+recordAlignment)
		if key := c.memory.at(item.address).key(); i == 0 {
			shared = key
		} else {
			shared = commonPrefix(shared, key)
		}
	}
	for i := range items {
		turns.count()
		c.prefetchAhead(items, i, recordHeader+recordAlignment)
		var word [8]byte
		copy(word[:], c.memory.at(items[i].address).key()[len(shared):])
		items[i].abbreviation = be.Uint64(word[:])
	}
	slices.SortFunc(items, func(a, b sortItem) int {
		if turns.count(); a.abbreviation != b.abbreviation {
			return cmp.Compare(a.abbreviation, b.abbreviation)
		}
		return bytes.Compare(c.memory.at(a.address).key(), c.memory.at(b.address).key())
	})
	return items
}

// prefetchAhead asks the processor for a record that a loop will soon come to.
func (c *frozenPart) prefetchAhead(items []sortItem, at, bytes int) {
	const ahead = 8
	if at+ahead < len(items) {
		prefetch.Start(c.memory.at(items[at+ahead].address), uintptr(min(bytes, fetchedBytes)))
	}
}

func commonPrefix(a, b []byte) []byte {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

// Saved returns the last checkpoint's index and state. They are zero for a new store,
// and from the start of a restore until its last page.
func (s *Store) Saved() (index uint64, state []byte, err error) {
	snap, err := s.Pin()
	if errors.Is(err, ErrRestoring) {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, err
	}
	defer snap.Close()
	if state, err = snap.State(); err != nil {
		return 0, nil, err
	}
	return snap.Index(), state, nil
}
