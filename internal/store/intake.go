package store

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Progress says how far a bulk copy has come.
type Progress struct {
	Next []byte // where the next page starts
	Sum  Sum    // of the pairs so far
	Done bool
}

// An Intake writes a bulk copy straight into tables, past the cache. One lane at a time may use it.
type Intake struct {
	store    *Store
	era      uint64
	whole    bool // a restore, not one space
	id       uint64
	space    SpaceID
	progress Progress
	table    *table
	key      []byte
	err      error
}

// Intake starts or resumes a bulk copy into a space that the machine lane hasn't touched.
func (s *Store) Intake(sp SpaceID) (*Intake, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	in := &Intake{store: s, era: s.era, space: sp, table: s.newTable(CategoryIntake)}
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

// Arrived returns the durable progress of the intake into a space. Any lane may ask.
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
// the restore with this id is unfinished. It supersedes every snapshot, intake and checkpoint.
// The machine lane must be stopped from before this call until the last page is in.
func (s *Store) Restore(id uint64) (*Intake, error) {
	s.life.Lock()
	defer s.life.Unlock()
	if err := s.usable(); err != nil {
		return nil, err
	}
	s.forget()
	s.machine = s.newMachine(s.parts[0].cache.room.budget)
	in := &Intake{store: s, era: s.era, whole: true, id: id, table: s.newTable(CategoryIntake)}

	unfinished, progress, found, err := s.readProgress(restoreKey)
	if err != nil {
		return nil, err
	}
	if found && unfinished == id {
		in.progress = progress
		return in, nil
	}
	record := s.newTable(CategoryIntake)
	defer record.discard()
	record.set(restoreKey, encodeProgress(id, Progress{}))
	if err := s.ingest(wholeRange, nil, record); err != nil {
		return nil, s.fail(err) // the cache is gone, so there is no carrying on as before
	}
	s.restore.Store(&id)
	return in, nil
}

// Restoring returns the id of the unfinished restore, if there is one. Any lane may ask.
func (s *Store) Restoring() (id uint64, ok bool) {
	if id := s.restore.Load(); id != nil {
		return *id, true
	}
	return 0, false
}

// Progress counts every page that has been added. It is durable when the intake is new or done.
func (in *Intake) Progress() Progress { return in.progress }

// Add takes the page that starts at Progress().Next, and the start of the one after it, which is
// nil at the end. [ErrBadPage] leaves the intake as it was; any other error ends it.
func (in *Intake) Add(page, next []byte) error {
	if in.err != nil {
		return in.err
	}
	if err := in.check(page, next); err != nil {
		return err
	}
	if in.err = in.store.enterEra(in.era); in.err != nil {
		return in.err
	}
	defer in.store.leave()
	in.err = in.add(page, next)
	return in.err
}

func (in *Intake) check(page, next []byte) error {
	if in.progress.Done {
		return fmt.Errorf("%w: the copy is complete", ErrBadPage)
	}
	last, empty := in.progress.Next, true
	err := EachPair(page, func(key, _ []byte) error {
		if empty && bytes.Compare(key, last) < 0 || in.whole && !contains(sharedRange, key) {
			return fmt.Errorf("%w: a key is out of range", ErrBadPage)
		}
		last, empty = key, false
		return nil
	})
	if order := bytes.Compare(next, last); err == nil && next != nil && (order < 0 || order == 0 && !empty) {
		return fmt.Errorf("%w: the next page would overlap it", ErrBadPage)
	}
	return err
}

func (in *Intake) add(page, next []byte) error {
	if err := in.allowed(); err != nil {
		return err
	}
	p := Progress{Next: bytes.Clone(next), Sum: in.progress.Sum, Done: next == nil}
	err := EachPair(page, func(key, value []byte) error {
		p.Sum = p.Sum.Plus(SumOf(key, value))
		if !in.whole {
			in.key = appendDataKey(in.key[:0], in.space, key)
			key = in.key
		}
		in.table.set(key, value)
		return in.table.err
	})
	if err == nil && (p.Done || in.table.bytes >= in.store.intakeBytes) {
		err = in.land(p)
	}
	if err == nil {
		in.progress = p
	}
	return err
}

// land ingests the pairs so far with the record of them. The record has a table of its own, so that
// the pairs' table overlaps no earlier one and can go straight to the last level.
func (in *Intake) land(p Progress) error {
	s := in.store
	record := s.newTable(CategoryIntake)
	defer record.discard()
	if !in.whole {
		record.set(arrivalKey(in.space), encodeProgress(0, p))
		return s.ingest(pebble.KeyRange{}, in.allowed, record, in.table)
	}
	if !p.Done {
		record.set(restoreKey, encodeProgress(in.id, p))
	}
	err := s.ingest(restoreRange, nil, record, in.table)
	if err == nil && p.Done {
		s.restore.Store(nil)
	}
	return err
}

func (in *Intake) allowed() error {
	if in.whole {
		return nil
	}
	if _, restoring := in.store.Restoring(); restoring {
		return ErrRestoring
	}
	if in.store.dropped.has(in.space) {
		return ErrDropped
	}
	return nil
}

// Close abandons the pages that aren't durable yet.
func (in *Intake) Close() {
	in.table.discard()
	in.err = ErrClosed
}

// A progress record is id:8 digest:8 bytes:8 keys:8 done:8 next.
const progressBytes = 40

func encodeProgress(id uint64, p Progress) []byte {
	var record []byte
	var done uint64
	if p.Done {
		done = 1
	}
	for _, word := range []uint64{id, p.Sum.Digest, uint64(p.Sum.Bytes), uint64(p.Sum.Keys), done} {
		record = be.AppendUint64(record, word)
	}
	return append(record, p.Next...)
}

func decodeProgress(record []byte) (id uint64, p Progress, err error) {
	if len(record) < progressBytes {
		return 0, p, fmt.Errorf("%w: a copy's record is cut short", ErrDamaged)
	}
	p.Sum = Sum{be.Uint64(record[8:]), int64(be.Uint64(record[16:])), int64(be.Uint64(record[24:]))}
	p.Done = be.Uint64(record[32:]) != 0
	p.Next = append(p.Next, record[progressBytes:]...)
	return be.Uint64(record), p, nil
}

func (s *Store) readProgress(key []byte) (id uint64, p Progress, found bool, err error) {
	record, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, p, false, nil
	} else if err != nil {
		return 0, p, false, s.fail(err)
	}
	defer closer.Close()
	id, p, err = decodeProgress(record)
	return id, p, err == nil, s.fail(err)
}

// rememberedDrops is far more than can happen while a background lane gets round to an intake.
const rememberedDrops = 1 << 15

// recentDrops stops an intake that is late for its space from leaving pairs that nobody will drop.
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
