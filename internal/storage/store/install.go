package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A Plan says how a delta is to be made.
type Plan struct {
	// Since is the peer's checkpoint from which it starts, or 0 if spaces that differ are to be sent whole.
	// Our own history must reach back to that index.
	Since uint64
	// Spared lists, in order, the copies that each replica keeps as it has them.
	Spared []SpaceID
	// Whole lists the spaces that did not add up in an earlier attempt.
	Whole []SpaceID
}

// An Install writes a peer's delta (delta.go) into tables beside the store's own, and then ingests them all at once. So after a
// crash the disk has either its old checkpoint or the peer's. It also keeps the cache warm. One lane at a time may use it.
type Install struct {
	store     *Store
	era       uint64
	old       *Snapshot
	oldPairs  *merger
	oldTotals map[SpaceID]keptTotal
	spaces    []oldSpace // that the pages have yet to pass
	spared    []SpaceID
	outline   outline
	arrived   []SpaceID // see noteArrival
	warmth    warmth

	next   []byte
	done   bool
	landed bool
	saved  savedTally
	index  uint64                // of the new checkpoint
	totals map[SpaceID]keptTotal // of its spaces that have yet to end. Any other must be empty, or a copy
	space  *newSpace             // that the pages have reached, or nil
	wrong  []SpaceID             // that were patched, and don't add up

	tables                 []*table // the first has the saved state
	stretch                stretch
	copies, owned, dropped []SpaceID
	bytes                  int64 // of all changes

	reusable []run  // the fetched tables that the changes have yet to pass, by their first keys
	reuse    *reuse // or nil
	failure  error  // to read one of those
}

type oldSpace struct {
	id     SpaceID
	isCopy bool
}

type newSpace struct {
	id     SpaceID
	how    treatment
	cached bool // it is a service's: see warmth
	apart  bool // it is or was a copy, so it shares no table
	sum    Sum
	passed []byte // the old keys below this one have been dealt with
}

// Install begins one. It forgets all that has been written since the last checkpoint, and supersedes every snapshot and ingest.
// The machine lane must be stopped until [Install.Close], and must then start again from whichever checkpoint the disk has.
func (s *Store) Install(plan Plan) (*Install, error) {
	lacking, err := s.rollBack()
	if err != nil {
		return nil, err
	}
	return s.install(plan, warmth{store: s, lacking: lacking, credit: s.room.budget / 2})
}

// Again begins another install after one that has landed and been closed. The machine lane must not have run since.
func (in *Install) Again(plan Plan) (*Install, error) {
	return in.store.install(plan, warmth{store: in.store})
}

func (s *Store) install(plan Plan, w warmth) (in *Install, err error) {
	in = &Install{store: s, spared: plan.Spared, warmth: w, totals: map[SpaceID]keptTotal{}}
	in.tables = []*table{s.newTable(CategoryIngest), s.newTable(CategoryIngest)}
	if in.old, err = s.pin(sharedRange, false); err != nil {
		return nil, err
	}
	in.era = in.old.era
	if in.oldTotals, err = in.old.keptTotals(); err == nil {
		err = in.describe(plan)
	}
	if err != nil {
		in.old.Close()
		return nil, err
	}
	in.oldPairs = in.old.newMerger()
	in.reusable = slices.SortedStableFunc(slices.Values(s.fetched.runs), func(a, b run) int { return bytes.Compare(a.keys.Start, b.keys.Start) })
	return in, nil
}

// Next returns the key at which the next page must start, and whether the last has come.
func (in *Install) Next() (key []byte, done bool) { return in.next, in.done }

// Index returns that of the peer's checkpoint, once the first page has come.
func (in *Install) Index() uint64 { return in.index }

// Bytes returns about how much of the disk the install has taken.
func (in *Install) Bytes() int64 { return in.bytes }

// Wrong returns the spaces whose changes have not led to their totals. Unless there are none, the delta must be fetched again.
func (in *Install) Wrong() []SpaceID { return in.wrong }

// Add takes the next page. After an error the install can only be closed. [ErrWrongState] means that the peer's own
// pairs don't add up.
func (in *Install) Add(page Page) error {
	s := in.store
	if err := s.enterEra(in.era); err != nil {
		return err
	}
	defer s.leave()
	if in.done || page.Next != nil && bytes.Compare(page.Next, in.next) <= 0 {
		return fmt.Errorf("%w: it is out of order", ErrBadPage)
	}
	var failure error
	err := in.old.read(func(it *pebble.Iterator) {
		it.SetBounds(sharedRange.Start, sharedRange.End)
		old := &walker{it: it}
		failure = eachInOrder(page.Pairs, func(key, value []byte, present bool) error {
			if !contains(sharedRange, key) || bytes.Compare(key, in.next) < 0 || !below(key, page.Next) {
				return fmt.Errorf("%w: a key is out of range", ErrBadPage)
			}
			return cmp.Or(in.take(old, key, value, present), it.Error())
		})
		if failure == nil && page.Next == nil {
			failure = in.end(old)
		}
	})
	if err = cmp.Or(err, failure, in.failure); err == nil {
		in.next, in.done = bytes.Clone(page.Next), page.Next == nil
	}
	for _, t := range in.tables {
		err = cmp.Or(err, t.err)
	}
	return err
}

func (in *Install) take(old *walker, key, value []byte, present bool) (err error) {
	if contains(savedRange, key) {
		if sp, is := cutTotalKey(key); is {
			in.totals[sp] = decodeTotal(value)
		} else if bytes.Equal(key, savedKey) {
			in.index, _, err = decodeSaved(value)
		}
		in.tables[0].set(key, value)
		return cmp.Or(err, in.saved.add(key, value))
	}
	if sp, is := cutHeading(key); is && len(value) == 1 && treatment(value[0]) <= replacedByCopy {
		return in.beginSpace(old, sp, treatment(value[0]))
	}
	sp, _ := spaceOfKey(key)
	c := in.space
	if c == nil || c.id != sp || c.how == unchanged || !contains(spaceRange(sp), key) || !present && c.how != patched {
		return fmt.Errorf("%w: a key doesn't follow its heading", ErrBadPage)
	}
	if c.how == patched {
		return in.patch(key, value, present)
	}
	in.deleteOldKeys(old, key)
	c.passed = append(append(c.passed[:0], key...), 0)
	same := old.reach(key) && bytes.Equal(old.it.Key(), key) && bytes.Equal(old.it.Value(), value)
	if !same {
		in.write(key, value, true)
	}
	if c.how == replaced && isDataKey(key) {
		if c.sum = c.sum.Plus(SumOf(key[dataPrefixBytes:], value)); c.cached {
			in.warmth.add(key, value, !same, false)
		}
	}
	return nil
}

func isDataKey(key []byte) bool { return key[dataPrefixBytes-1] == inSpaceData }

// patch takes a change to a space whose sum is kept from that of the old checkpoint.
func (in *Install) patch(key, value []byte, present bool) error {
	if !isDataKey(key) {
		return fmt.Errorf("%w: a patch has a record", ErrBadPage)
	}
	before, known := in.warmth.sumOf(key)
	if !known {
		err := in.warmth.addUpTo(in.oldPairs, in.space.id, key)
		if err == nil {
			before, err = in.oldSum(key)
		}
		if err != nil {
			return in.store.failAsDamaged(err)
		}
	}
	var after Sum
	if present {
		after = SumOf(key[dataPrefixBytes:], value)
	}
	if in.space.sum = in.space.sum.Minus(before).Plus(after); after != before {
		in.write(key, value, present)
	}
	if present && in.space.cached {
		in.warmth.add(key, value, true, !in.warmth.passes)
	}
	return nil
}

func (in *Install) oldSum(key []byte) (Sum, error) {
	value, present, err := in.oldPairs.get(key)
	if !present {
		return Sum{}, err
	}
	return SumOf(key[dataPrefixBytes:], value), nil
}

func (in *Install) write(key, value []byte, present bool) {
	in.warmth.forget(key)
	if in.bytes += int64(len(key) + len(value)); !in.reuses(key, value, present) {
		in.tableFor(key).change(key, value, present)
	}
}

func (in *Install) tableFor(key []byte) *table {
	in.writeReused()
	if t := in.tables[len(in.tables)-1]; t.bytes >= in.store.ingestBytes || in.stretch.endsTable(t, key) {
		in.nextTable()
	}
	return in.tables[len(in.tables)-1]
}

func (in *Install) nextTable() {
	in.writeReused()
	if t := in.tables[len(in.tables)-1]; hasFile(t) {
		_ = t.finish() // the table keeps its error
		in.store.keepFetched(t)
		in.tables, in.stretch = append(in.tables, in.store.newTable(CategoryIngest)), stretch{}
	}
}

// deleteOldKeys deletes the present space's keys up to one. The deletion of a range would be cheaper, but bulk reads would not see it.
func (in *Install) deleteOldKeys(old *walker, upTo []byte) {
	c := in.space
	for ok := old.reach(c.passed); ok && bytes.Compare(old.it.Key(), upTo) < 0; ok = old.it.Next() {
		if !bytes.Equal(old.it.Key(), holesKey(c.id)) {
			in.write(old.it.Key(), nil, false)
		}
	}
}

// A walker looks up keys in ascending order.
type walker struct {
	it      *pebble.Iterator
	started bool
}

// reach goes to the first key that isn't below this one, and reports whether there is any.
func (w *walker) reach(key []byte) bool {
	const nearSteps = 4 // cost about as much as a seek
	for steps := 0; w.started && steps < nearSteps; steps++ {
		if !w.it.Valid() || bytes.Compare(w.it.Key(), key) >= 0 {
			return w.it.Valid()
		}
		w.it.Next()
	}
	w.started = true
	return w.it.Error() == nil && w.it.SeekGE(key)
}

func (in *Install) beginSpace(old *walker, sp SpaceID, how treatment) error {
	if err := in.endSpace(old); err != nil {
		return err
	}
	for len(in.spaces) > 0 && in.spaces[0].id < sp {
		in.dropSpace(old)
	}
	wasCopy := false
	if len(in.spaces) > 0 && in.spaces[0].id == sp {
		wasCopy, in.spaces = in.spaces[0].isCopy, in.spaces[1:]
	}
	c := &newSpace{id: sp, how: how, passed: arrivalKey(sp), apart: how == replacedByCopy || how == replaced && wasCopy}
	c.cached = in.totals[sp].claimed
	oldTotal, hadTotal := in.oldTotals[sp]
	_, spared := slices.BinarySearch(in.spared, sp)
	switch how {
	case unchanged, patched:
		c.sum = oldTotal.Sum
	case replacedByCopy:
		in.copies = append(in.copies, sp)
	case replaced:
		in.owned = append(in.owned, sp)
	}
	if !hadTotal && (how == patched || how == unchanged && !spared) {
		return fmt.Errorf("%w: a space can't be checked", ErrBadPage)
	}
	if in.space = c; c.apart {
		in.nextTable()
	}
	in.warmth.begin(sp, how, c.cached)
	if how == patched {
		_, err := in.oldPairs.seek(dataRange(sp, nil).Start)
		return in.store.failAsDamaged(err)
	}
	return nil
}

func (in *Install) endSpace(old *walker) error {
	c := in.space
	if c == nil {
		return nil
	}
	if c.how >= replaced {
		in.deleteOldKeys(old, spaceRange(c.id).End)
	} else if c.how == patched {
		if err := in.warmth.addUpTo(in.oldPairs, c.id, spaceRange(c.id).End); err != nil {
			return in.store.failAsDamaged(err)
		}
	}
	if c.apart {
		in.nextTable()
	}
	total := in.totals[c.id].Sum
	delete(in.totals, c.id)
	switch in.space = nil; {
	case c.sum == total:
	case c.how == patched:
		in.wrong = append(in.wrong, c.id)
	default:
		return fmt.Errorf("%w: space %x has %+v, not %+v", ErrWrongState, c.id, c.sum, total)
	}
	return nil
}

// dropSpace deals with the next of our spaces, of which the peer has no key.
func (in *Install) dropSpace(old *walker) {
	gone := in.spaces[0]
	in.spaces = in.spaces[1:]
	_, spared := slices.BinarySearch(in.spared, gone.id)
	_, hasTotal := in.totals[gone.id]
	switch keys := spaceRange(gone.id); {
	case spared:
	case gone.isCopy || in.oldTotals[gone.id].claimed && !hasTotal: // a service's space is never used again
		in.tableFor(keys.Start).deleteRange(keys)
		if in.dropped = append(in.dropped, gone.id); gone.isCopy {
			in.copies = append(in.copies, gone.id) // it may be fetched again, so its name must stay until it is cut out
		}
	default: // it may only be empty for now
		in.space = &newSpace{id: gone.id, passed: keys.Start}
		in.deleteOldKeys(old, keys.End)
		in.space = nil
	}
}

func (in *Install) end(old *walker) error {
	if err := in.endSpace(old); err != nil {
		return err
	}
	for len(in.spaces) > 0 {
		in.dropSpace(old)
	}
	in.writeReused()
	for _, sp := range slices.Sorted(maps.Keys(in.totals)) {
		if in.totals[sp].Sum != (Sum{}) {
			return fmt.Errorf("%w: space %x is missing", ErrWrongState, sp)
		}
	}
	if !in.saved.complete {
		return fmt.Errorf("%w: it has no total of its saved state", ErrBadPage)
	}
	if in.index <= in.old.index {
		return fmt.Errorf("%w: its checkpoint is no later than ours", ErrBadPage)
	}
	return nil
}

// Land makes the peer's checkpoint the store's, in one durable step. After an error the store has its old one, unless it has failed.
func (in *Install) Land() error {
	s := in.store
	if !in.done || len(in.wrong) > 0 {
		panic("store: an install is landed that is unfinished, or wrong")
	}
	if err := s.enterEra(in.era); err != nil {
		return err
	}
	defer s.leave()
	in.closeOld()
	if err := s.finishAll(in.tables); err != nil {
		return err
	}
	if err := s.fail(s.keepIncrements(nil, nil)); err != nil { // they would have a gap
		return err
	}
	if err := s.listCopies(in.copies...); err != nil {
		return errors.Join(err, s.fail(s.reviewCopies()))
	}
	if err := s.ingestCheckpoint(in.index, func() error { return s.unlistCopies(in.owned) }, in.tables); err != nil {
		return s.fail(err)
	}
	if in.landed = true; len(in.dropped) > 0 {
		s.history.freed.Store(in.index)
	}
	services := slices.DeleteFunc(slices.Clone(in.dropped), s.copies.has)
	defer s.compactions.retry(len(in.dropped) > 0)
	return s.fail(errors.Join(s.eraseCopies(in.dropped), s.reclaim(services), s.forgetFetched()))
}

// Close ends an install. Unless that has landed, it empties the cache, and leaves its finished tables to the next (fetched.go).
func (in *Install) Close() {
	in.endReuse()
	in.closeOld()
	for _, t := range in.tables {
		t.discard()
	}
	if !in.landed {
		_ = in.store.Rewind() // it fails only with the store
	}
}

func (in *Install) closeOld() {
	if in.oldPairs != nil {
		in.oldPairs.close()
		in.oldPairs = nil
	}
	in.old.Close()
}

// Pinned reports whether something is reading a snapshot, which an install would close. Any lane may ask.
func (s *Store) Pinned() bool { return s.compactions.images.Load() > 0 }
