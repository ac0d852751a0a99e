package store

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/protocol/wire"
)

// Progress says how far a bulk copy has come.
//
// A space is copied in rounds. The first has all its pairs, and each later one the keys that have changed since
// the round before. The pages of a round may come from different checkpoints of different replicas. So each key
// has a value that it had at some index of the source's log from Since to Newest, and replaying the source's
// writes from any index up to Since gives the source's exact state once the replay has passed Newest.
type Progress struct {
	Since  uint64 // the copy has every change up to this index; 0 during the first round
	Newest uint64 // the highest index of any page
	Bytes  int64  // of all pages

	Next   []byte // where the next page of this round starts, or nil between rounds
	Oldest uint64 // the lowest index of this round's pages, which becomes Since when it ends

	Done     bool // the last round has reached the index that was asked for
	Verified bool // see MarkVerified

	HasSum bool // see KeepSum
	Sum    Sum  // of the pairs that have landed
}

// After returns the progress with one more page.
func (p Progress) After(page Page, until uint64) Progress {
	if p.Next == nil || page.Index < p.Oldest {
		p.Oldest = page.Index
	}
	p.Next, p.Newest, p.Bytes = bytes.Clone(page.Next), max(p.Newest, page.Index), p.Bytes+int64(len(page.Pairs))
	if p.Next == nil {
		p.Since = p.Oldest
	}
	p.Done, p.Verified = p.Next == nil && p.Since >= until, false
	return p
}

// Covers reports whether the copy is done, and has every change up to an index. If it is done and doesn't, it can
// take further rounds.
func (p Progress) Covers(index uint64) bool { return p.Done && p.Since >= index }

func (p Progress) empty() bool { return p.Next == nil && p.Since == 0 && !p.Done }

// Exact reports whether the copy is the source's state at one index, which is Since.
func (p Progress) Exact() bool { return p.Next == nil && p.Since != 0 && p.Since == p.Newest }

// An ImageID names the [Snapshot] of a peer that a restore is reading.
type ImageID struct {
	Pin       uint64 // the peer's own number for it, never 0
	Index     uint64
	StateHash uint64 // of the state at Index, if other peers have pinned that state too; otherwise 0
}

// An Ingest writes a bulk copy straight into tables, past the cache. One lane at a time may use it.
type Ingest struct {
	store    *Store
	era      uint64
	whole    bool // a restore, not one space
	id       ImageID
	space    SpaceID
	progress Progress
	table    *table
	filled   []*table // before table and not yet ingested
	tableEnd []byte   // of a restore, the key at which the next table must start, if any
	tally    tally    // of a restore
	stretch  stretch
	waiting  waitingPages
	cutBytes int // of the filled tables that a stretch has ended
	room     *room
	cache    *cache // nil unless it is warming one
	caching  Caching
	unlanded Sum // what the pages that have yet to land add to Progress.Sum
	changes  []byte
	key      []byte
	err      error
}

// Ingest starts or resumes a bulk copy into a space that the machine lane hasn't touched.
func (s *Store) Ingest(sp SpaceID) (*Ingest, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	s.warm.drop(sp) // it would miss the further rounds of a copy that was done
	in := &Ingest{store: s, era: s.era, space: sp, room: s.room, table: s.newTable(CategoryIngest)}
	s.ingesting.Lock()
	defer s.ingesting.Unlock()
	if in.err = in.allowed(); in.err == nil {
		_, in.progress, _, in.err = s.readProgress(arrivalKey(sp))
	}
	if in.err != nil {
		return nil, in.err
	}
	return in, nil
}

// Arrived returns the durable progress of the ingest into a space. Any lane may ask.
func (s *Store) Arrived(sp SpaceID) (Progress, error) {
	if err := s.enter(); err != nil {
		return Progress{}, err
	}
	defer s.leave()
	if s.dropped.has(sp) {
		return Progress{}, nil
	}
	_, p, _, err := s.readProgress(arrivalKey(sp))
	return p, err
}

// Restore starts to replace the whole store with the pages of a peer's [Snapshot], or resumes if
// the restore with this id is unfinished. It supersedes every snapshot, ingest and checkpoint.
// The machine lane must be stopped from before this call until the last page is in.
func (s *Store) Restore(id ImageID) (*Ingest, error) {
	s.life.Lock()
	defer s.life.Unlock()
	if err := s.usable(); err != nil {
		return nil, err
	}
	s.rewind()
	in := &Ingest{store: s, era: s.era, whole: true, id: id, table: s.newTable(CategoryIngest)}

	unfinished, progress, found, err := s.readProgress(restoreKey)
	if err != nil {
		return nil, err
	}
	if found && unfinished == id {
		in.progress = progress
		if in.tally, err = s.readTally(progress.Next); err != nil {
			return nil, err
		}
		return in, nil
	}
	if err := errors.Join(s.keepIncrements(nil, nil), s.trimHistory(allSteps), s.forgetFetched()); err != nil { // the state that made them may have diverged
		return nil, s.fail(err)
	}
	if err := s.unlistCopies(s.copies.list()); err != nil { // the peer may own them
		return nil, s.fail(err)
	}
	record := s.newTable(vfs.WriteCategoryUnspecified) // it frees the whole store, so it is never refused space
	defer record.discard()
	record.set(restoreKey, encodeProgress(id, Progress{}))
	if err := s.ingest(wholeRange, nil, record); err != nil {
		return nil, s.fail(err) // the cache is gone, so there is no carrying on as before
	}
	s.restore.Store(&id)
	s.compactions.retry(true) // the one that was too large has gone with its tables
	return in, nil
}

// Erase frees the whole store, which is then as it is after the start of a restore that can't be resumed.
func (s *Store) Erase() error {
	in, err := s.Restore(ImageID{})
	if err == nil {
		in.Close()
	}
	return err
}

// Restoring returns the id of the unfinished restore, if there is one. Any lane may ask.
func (s *Store) Restoring() (id ImageID, ok bool) {
	if id := s.restore.Load(); id != nil {
		return *id, true
	}
	return ImageID{}, false
}

// Progress counts every page that has been added. It is durable when the ingest is new or done.
func (in *Ingest) Progress() Progress { return in.progress }

// Add takes the page that starts at Progress().Next. If that ends a round which brings the copy up to the index
// until, the copy is done. [ErrBadPage] leaves the ingest as it was; any other error ends it.
func (in *Ingest) Add(page Page, until uint64) error {
	if err := in.Hold(page, until); err != nil || in.whole || !in.progress.Done {
		return err
	}
	return in.store.Land(in)[0]
}

// StartOver erases what has been copied into a space, so that the next page is the first of a first round. It needs no disk space.
func (in *Ingest) StartOver() error {
	return in.do(func() error {
		in.discardTables()
		in.progress, in.unlanded = Progress{HasSum: in.progress.HasSum}, Sum{}
		in.dropCache()
		in.store.ingesting.Lock()
		defer in.store.ingesting.Unlock()
		if err := in.allowed(); err != nil {
			return err
		}
		return in.store.erase(in.space)
	})
}

// ContinueWith makes a restore go on with another peer's snapshot of the same index, from the key that
// [ResumeKey] has given. It erases what has been copied from that key on, in one step with the change of id.
// If that is any of a space with a total, it is all of that space: Progress says where to go on.
func (in *Ingest) ContinueWith(id ImageID, from []byte) error {
	if bytes.Compare(from, in.progress.Next) > 0 || from != nil && !contains(sharedRange, from) {
		return fmt.Errorf("%w: the copy has not reached that key", ErrBadPage)
	}
	return in.do(func() error {
		s, erase := in.store, sharedRange
		if err := in.landRestore(in.progress); err != nil {
			return err
		}
		if !bytes.Equal(from, in.progress.Next) {
			var err error
			if in.tally, err = s.readTally(from); err != nil {
				return err
			}
			in.tally.sum = Sum{}
			if sp, inSpace := spaceOfKey(from); inSpace && len(in.tally.due) > 0 && in.tally.due[0].Space == sp {
				from = arrivalKey(sp)
			}
		}
		if from != nil {
			erase.Start = from
		}
		in.id, in.progress.Next = id, bytes.Clone(from)
		record := s.newTable(CategoryIngest)
		defer record.discard()
		in.record(record, in.progress)
		if err := s.ingest(erase, nil, record); err != nil {
			return err
		}
		s.restore.Store(&id)
		return nil
	})
}

// MarkVerified records that a space whose copy is done has been read back and found whole, so that a replica
// which restarts need not read it again. It does nothing if the store has been rewound since the snapshot in which the
// copy was read, since the space may hold another copy by now.
func (p *Snapshot) MarkVerified(sp SpaceID) error {
	s := p.store
	in, err := s.Ingest(sp)
	if err != nil || !in.progress.Done || in.era != p.era {
		return err
	}
	in.progress.Verified = true
	defer in.Close()
	return in.do(func() error {
		in.writeRecord(in.progress)
		return s.landCopies(in)
	})
}

// do runs a step as background work. An error ends the ingest.
func (in *Ingest) do(step func() error) error {
	if in.err == nil {
		in.err = in.store.enterEra(in.era)
	}
	if in.err != nil {
		return in.err
	}
	defer in.store.leave()
	in.err = step()
	return in.err
}

func (in *Ingest) check(page Page, until uint64) error {
	if in.progress.Covers(until) {
		return fmt.Errorf("%w: the copy is complete", ErrBadPage)
	}
	last, empty := in.progress.Next, true
	err := eachInOrder(page.Pairs, func(key, _ []byte, _ bool) error {
		if empty && bytes.Compare(key, last) < 0 || in.whole && !contains(sharedRange, key) {
			return fmt.Errorf("%w: a key is out of range", ErrBadPage)
		}
		last, empty = key, false
		return nil
	})
	if order := bytes.Compare(page.Next, last); err == nil && page.Next != nil && (order < 0 || order == 0 && !empty) {
		return fmt.Errorf("%w: the next page would overlap it", ErrBadPage)
	}
	return err
}

func (in *Ingest) add(page Page, until uint64) error {
	if err := in.allowed(); err != nil {
		return err
	}
	after := in.progress.After(page, until)
	p := after // with its sum, once it is written
	if p.HasSum && in.progress.Since != 0 && len(page.Pairs) > 0 {
		var err error
		if page.Pairs, err = in.withoutReplaced(page); err != nil {
			return err
		}
	}
	var err error
	waits, oneTable := in.wait(page, until), false
	write := func() {
		if oneTable = p.Done && in.untouched(); oneTable {
			err = in.writeOneTable(page.Pairs, &p)
		} else if !waits {
			err = in.writeWithWaiting(page.Pairs, true)
		}
	}
	if in.cache == nil {
		write()
	} else {
		in.store.beside(write, func() { in.cachePage(page.Pairs, after) })
	}
	if err == nil && in.whole {
		err = in.tally.reach(p.Next)
	}
	switch {
	case err != nil || waits || oneTable:
	case p.Next != nil && in.cutBytes+in.table.bytes < in.landingBytes():
		if in.table.bytes >= in.store.ingestBytes {
			in.cutBytes += in.table.bytes
			err = in.nextTable()
		}
	case in.whole:
		err = in.landRestore(p)
	default:
		if err = in.closeTables(&p); err == nil && !p.Done {
			err = in.store.landCopies(in)
		}
	}
	if err == nil {
		in.progress = p
	}
	return err
}

// landingBytes is how much is made durable at a time. The copy stands still for the three flushes of a landing, so a long one lands
// several tables together. A crash then loses no more than a fifth of it. A restore's owner counts on each table: see replica/squeeze.go.
func (in *Ingest) landingBytes() int {
	const mostTables, shareOfLanded = 8, 4
	one := in.store.ingestBytes
	if in.whole {
		return one
	}
	landed := int(in.progress.Bytes) - in.cutBytes - in.table.bytes
	return one * min(max(landed/shareOfLanded/one, 1), mostTables)
}

// write adds changes to the tables that have yet to land.
func (in *Ingest) write(pairs []byte, mayCut bool) error {
	turns := in.store.newTurns()
	return EachChange(pairs, func(key, value []byte, present bool) error {
		turns.count()
		own := key
		if !in.whole {
			in.key = appendDataKey(in.key[:0], in.space, key)
			key = in.key
		} else if err := in.tally.add(key, value); err != nil {
			return err
		} else if err := in.separateCopies(key); err != nil {
			return err
		}
		if mayCut && in.stretch.endsTable(in.table, key) {
			in.cutBytes += in.table.bytes
			if err := in.nextTable(); err != nil {
				return err
			}
		}
		if !present {
			in.table.delete(key)
		} else if stored := in.table.set(key, value); in.progress.HasSum {
			in.unlanded = in.unlanded.Plus(SumOf(own, stored))
		}
		return in.table.err
	})
}

// landRestore ingests the pairs so far with the record of them.
func (in *Ingest) landRestore(p Progress) error {
	s := in.store
	in.cutBytes = 0
	record := s.newTable(CategoryIngest)
	defer record.discard()
	if !p.Done {
		in.record(record, p)
	}
	if err := s.ingest(restoreRange, nil, append(in.filled, in.table, record)...); err != nil {
		return err
	}
	if in.filled = nil; p.Done {
		s.restore.Store(nil)
	}
	return nil
}

// record writes how far a restore has come.
func (in *Ingest) record(t *table, p Progress) {
	t.set(restoreKey, encodeProgress(in.id, p))
	t.set(tallyKey, encodeSum(in.tally.sum))
}

// separateCopies is called before a restore adds a key. It lists the peer's copies, which it knows by their records,
// and starts a new table at each end of one.
func (in *Ingest) separateCopies(key []byte) error {
	s := in.store
	if len(key) == dataPrefixBytes && key[0] == tagSpaces && key[dataPrefixBytes-1] == inSpaceArrival {
		if err := s.listCopies(SpaceID(be.Uint64(key[1:]))); err != nil {
			return err
		}
	} else if in.table.path != "" && (in.tableEnd == nil || bytes.Compare(key, in.tableEnd) < 0) {
		return nil
	}
	in.tableEnd = s.copies.tableEnd(key)
	return in.nextTable()
}

func (in *Ingest) nextTable() error {
	full := in.table
	in.filled, in.table = append(in.filled, full), in.store.newTable(CategoryIngest)
	return full.end()
}

// tables returns those that have yet to land.
func (in *Ingest) tables() []*table { return append(in.filled, in.table) }

func (in *Ingest) discardTables() {
	for _, t := range in.tables() {
		t.discard()
	}
	in.filled, in.cutBytes = nil, 0
	in.dropWaiting()
}

func (in *Ingest) allowed() error {
	if in.whole {
		return nil
	}
	return in.store.mayTakeIn(in.space)
}

func (s *Store) mayTakeIn(sp SpaceID) error {
	if _, restoring := s.Restoring(); restoring {
		return ErrRestoring
	}
	if s.dropped.has(sp) || s.owned.has(sp) {
		return ErrDropped
	}
	return nil
}

// Close abandons the pages that aren't durable yet.
func (in *Ingest) Close() {
	in.discardTables()
	in.dropCache()
	in.err = ErrClosed
}

const (
	flagVerified = 1 << iota
	flagSum
)

func encodeProgress(id ImageID, p Progress) []byte {
	b := wire.Fixed(wire.Uint(wire.Fixed(nil, id.Pin), id.Index), id.StateHash)
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, p.Since), p.Newest), p.Oldest), p.Bytes)
	flags := 0
	if p.Verified {
		flags = flagVerified
	}
	if b = wire.Bool(b, p.Done); p.HasSum {
		return append(wire.Bytes(wire.Uint(b, flags|flagSum), encodeSum(p.Sum)), p.Next...)
	}
	return append(wire.Uint(b, flags), p.Next...)
}

func decodeProgress(record []byte) (id ImageID, p Progress, err error) {
	r := wire.Read(record)
	id = ImageID{r.Fixed(), r.Uint(), r.Fixed()}
	p.Since, p.Newest, p.Oldest, p.Bytes = r.Uint(), r.Uint(), r.Uint(), int64(r.Uint())
	p.Done = r.Bool()
	flags := r.Uint()
	if p.Verified, p.HasSum = flags&flagVerified != 0, flags&flagSum != 0; p.HasSum {
		p.Sum = decodeSum(r.Bytes())
	}
	if p.Next = append(p.Next, r.Rest()...); r.Err() != nil {
		return ImageID{}, Progress{}, fmt.Errorf("%w: a copy's record is cut short", ErrDamaged)
	}
	return id, p, nil
}

func (s *Store) readProgress(key []byte) (id ImageID, p Progress, found bool, err error) {
	record, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return id, p, false, nil
	} else if err != nil {
		return id, p, false, s.fail(err)
	}
	defer closer.Close()
	id, p, err = decodeProgress(record)
	return id, p, err == nil, s.fail(err)
}

// rememberedDrops is far more than can happen while a background lane gets round to an ingest.
const rememberedDrops = 1 << 15

// recentDrops stops an ingest that is late for its space from leaving pairs that nobody will drop, or a record
// that calls an owned space a copy.
type recentDrops struct {
	mu           sync.Mutex
	newer, older map[SpaceID]bool
}

func (d *recentDrops) add(sp SpaceID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.newer == nil || len(d.newer) >= rememberedDrops {
		d.newer, d.older = map[SpaceID]bool{}, d.newer
	}
	d.newer[sp] = true
}

func (d *recentDrops) has(sp SpaceID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.newer[sp] || d.older[sp]
}

func (d *recentDrops) clear() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.newer, d.older = nil, nil
}
