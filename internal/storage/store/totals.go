package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"meridian/internal/protocol/wire"
)

// ErrWrongState reports a restore whose pairs are not those that the peer's own checkpoint says that it has.
// The store has come to no harm, but that restore can never be finished.
var ErrWrongState = errors.New("the peer's state doesn't add up")

// A Total is the sum of all pairs of a space.
//
// A copy of a state has that state's hash, so two that are wrong alike outvote a sound one. The hash covers only what was
// written, and not what a disk or a catch-up has made of it. So a checkpoint has a total of every space but a copy: its caller claims
// those of services, and it counts the others itself (census.go). They come before the spaces in a restore and in a delta, and neither
// takes a page that ends a space with another sum.
type Total struct {
	Space SpaceID
	Sum   Sum
}

// Claim gives the checkpoint the totals of some spaces, before it is written. Those must not be copies.
func (c *Checkpoint) Claim(totals []Total) { c.totals = totals }

// A keptTotal is a total as a checkpoint has it.
type keptTotal struct {
	Sum
	claimed bool // the space is a service's, so it is never used again once it has no total
}

func (t keptTotal) encode() []byte {
	if t.claimed { // as all were in earlier builds
		return encodeSum(t.Sum)
	}
	return append(encodeSum(t.Sum), 0)
}

func decodeTotal(value []byte) keptTotal {
	r := wire.Read(value)
	return keptTotal{Sum{Digest: r.Fixed(), Bytes: r.Int(), Keys: r.Int()}, !r.More()}
}

// eachTotal visits a checkpoint's totals in order, and reports whether they are complete.
func eachTotal(it *pebble.Iterator, visit func(SpaceID, keptTotal)) (complete bool) {
	it.SetBounds(totalsRange.Start, totalsRange.End)
	for ok := it.First(); ok; ok = it.Next() {
		if sp, is := cutTotalKey(it.Key()); is {
			visit(sp, decodeTotal(it.Value()))
		}
		complete = bytes.Equal(it.Key(), completeKey)
	}
	return complete
}

func (p *Snapshot) keptTotals() (map[SpaceID]keptTotal, error) {
	totals := map[SpaceID]keptTotal{}
	return totals, p.read(func(it *pebble.Iterator) { eachTotal(it, func(sp SpaceID, t keptTotal) { totals[sp] = t }) })
}

// Totals returns what the checkpoint says that its spaces add up to.
func (p *Snapshot) Totals() (map[SpaceID]Sum, error) {
	totals := map[SpaceID]Sum{}
	return totals, p.read(func(it *pebble.Iterator) { eachTotal(it, func(sp SpaceID, t keptTotal) { totals[sp] = t.Sum }) })
}

func encodeSum(s Sum) []byte { return wire.Int(wire.Int(wire.Fixed(nil, s.Digest), s.Bytes), s.Keys) }

// decodeSum gives a wrong sum for what is malformed.
func decodeSum(value []byte) Sum { return decodeTotal(value).Sum }

// A savedTally follows the keys that come before the spaces.
type savedTally struct {
	sum      Sum
	complete bool // see completeKey. An earlier build's checkpoint isn't
}

func (t *savedTally) add(key, value []byte) error {
	if bytes.Compare(key, totalsRange.Start) < 0 {
		t.sum = t.sum.Plus(SumOf(key, value))
	} else if bytes.Equal(key, completeKey) {
		if t.complete = true; t.sum != decodeSum(value) {
			return fmt.Errorf("%w: its saved state has %+v, not %+v", ErrWrongState, t.sum, decodeSum(value))
		}
	}
	return nil
}

// A tally follows the keys of a restore, in order.
type tally struct {
	due     []Total    // of the spaces that have yet to end
	sum     Sum        // of the first of those, so far
	saved   savedTally // once that is complete, no other space may have pairs unless it is a copy
	copyEnd []byte     // the key at which the last copy ends
}

func (t *tally) add(key, value []byte) error {
	if sp, is := cutTotalKey(key); is {
		t.due = append(t.due, Total{sp, decodeSum(value)})
		return nil
	} else if contains(savedRange, key) {
		return t.saved.add(key, value)
	}
	if err := t.reach(key); err != nil {
		return err
	}
	switch sp, own, isData := cutDataKey(key); {
	case !isData:
		t.noteRecord(key)
	case len(t.due) > 0 && t.due[0].Space == sp:
		t.sum = t.sum.Plus(SumOf(own, value))
	case t.saved.complete && bytes.Compare(key, t.copyEnd) >= 0:
		return fmt.Errorf("%w: space %x has pairs, and should be empty", ErrWrongState, sp)
	}
	return nil
}

func (t *tally) noteRecord(key []byte) {
	if sp, in := spaceOfKey(key); in && bytes.Equal(key, arrivalKey(sp)) {
		t.copyEnd = spaceRange(sp).End
	}
}

// reach checks the spaces that end before a key, or for nil all of them.
func (t *tally) reach(key []byte) error {
	for ; len(t.due) > 0 && (key == nil || endsBefore(t.due[0].Space, key)); t.due, t.sum = t.due[1:], (Sum{}) {
		if want := t.due[0]; t.sum != want.Sum {
			return fmt.Errorf("%w: space %x has %+v, not %+v", ErrWrongState, want.Space, t.sum, want.Sum)
		}
	}
	return nil
}

func endsBefore(sp SpaceID, key []byte) bool {
	of, in := spaceOfKey(key)
	return in && sp < of
}

// readTally returns that of an unfinished restore, which goes on at a key.
func (s *Store) readTally(next []byte) (t tally, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: tallyKey})
	if err != nil {
		return t, s.fail(err)
	}
	if it.First() && bytes.Equal(it.Key(), tallyKey) {
		t.sum = decodeSum(it.Value())
	}
	for ok := it.SeekGE(savedKey); ok && bytes.Compare(it.Key(), minKey(next, totalsRange.End)) < 0; ok = it.Next() {
		_ = t.saved.add(it.Key(), it.Value()) // it has passed once
		if sp, is := cutTotalKey(it.Key()); is && !endsBefore(sp, next) {
			t.due = append(t.due, Total{sp, decodeSum(it.Value())})
		}
	}
	if sp, in := spaceOfKey(next); in && it.Error() == nil && it.SeekPrefixGE(arrivalKey(sp)) && bytes.Compare(it.Key(), next) < 0 {
		t.noteRecord(it.Key())
	}
	return t, s.fail(it.Close())
}
