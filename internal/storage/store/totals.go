package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meridian/internal/protocol/wire"
)

// ErrWrongState reports a restore whose pairs are not those that the peer's own checkpoint says that it has.
// The store has come to no harm, but that restore can never be finished.
var ErrWrongState = errors.New("the peer's state doesn't add up")

// A Total is the sum of all pairs of a space.
//
// A copy of a state has that state's trace, so two that are wrong alike outvote a sound one. A trace covers only what was
// written, and not what the disk has made of it. So a checkpoint has the totals that its caller has kept, which come before the spaces
// in a restore, and a restore takes no page that ends a space with another sum.
type Total struct {
	Space SpaceID
	Sum   Sum
}

// Claim gives the checkpoint the totals of some spaces, before it is written. Those must not be copies.
func (c *Checkpoint) Claim(totals []Total) { c.totals = totals }

func (c *Checkpoint) writeTotals(t *table) {
	slices.SortFunc(c.totals, func(a, b Total) int { return cmp.Compare(a.Space, b.Space) })
	for _, total := range c.totals {
		t.set(totalKey(total.Space), encodeSum(total.Sum))
	}
}

func encodeSum(s Sum) []byte { return wire.Int(wire.Int(wire.Fixed(nil, s.Digest), s.Bytes), s.Keys) }

func decodeSum(value []byte) Sum { // what is malformed makes the sum wrong
	r := wire.Read(value)
	return Sum{Digest: r.Fixed(), Bytes: r.Int(), Keys: r.Int()}
}

// A tally follows the keys of a restore, in order.
type tally struct {
	due []Total // of the spaces that have yet to end
	sum Sum     // of the first of those, so far
}

func (t *tally) add(key, value []byte) error {
	if sp, is := cutTotalKey(key); is {
		t.due = append(t.due, Total{sp, decodeSum(value)})
		return nil
	}
	err := t.reach(key)
	if sp, in := spaceOfKey(key); in && len(t.due) > 0 && t.due[0].Space == sp && key[dataPrefixBytes-1] == inSpaceData {
		t.sum = t.sum.Plus(SumOf(key[dataPrefixBytes:], value))
	}
	return err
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
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: tallyKey, UpperBound: totalsRange.End})
	if err != nil {
		return t, s.fail(err)
	}
	if it.First() && bytes.Equal(it.Key(), tallyKey) {
		t.sum = decodeSum(it.Value())
	}
	for ok := it.SeekGE(totalsRange.Start); ok && bytes.Compare(it.Key(), next) < 0; ok = it.Next() {
		if sp, is := cutTotalKey(it.Key()); is && !endsBefore(sp, next) {
			t.due = append(t.due, Total{sp, decodeSum(it.Value())})
		}
	}
	return t, s.fail(it.Close())
}
