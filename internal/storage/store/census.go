package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A census gives a checkpoint the totals of the spaces that its caller doesn't claim, so that every space but a copy has one.
// Each is the last checkpoint's, less the pairs that this one replaces, plus those that it writes. So the machine lane pays nothing,
// and a pair that the disk has wrong stays out of the total. See journal/a-total-for-every-space.md.
type census struct {
	checkpoint *Checkpoint
	old        *pebble.Iterator // over the last checkpoint
	sums       map[SpaceID]Sum
	space      SpaceID // that the changes have reached
	counts     bool    // that one
	wasEmpty   bool
	err        error
}

// beginCensus needs the checkpoint's drops, owns and totals in order. The census must be closed.
func (c *Checkpoint) beginCensus() (*census, error) {
	it, err := c.store.view()
	if err != nil {
		return nil, err
	}
	n := &census{checkpoint: c, old: it, sums: map[SpaceID]Sum{}}
	complete := eachTotal(it, func(sp SpaceID, total keptTotal) {
		if !n.leavesOut(sp) {
			n.sums[sp] = total.Sum
		}
	})
	// An earlier build's checkpoint has totals only of services, so the rest is read once.
	for from := savedRange.End; !complete && n.ok(); {
		sp, more := firstSpace(it, from)
		if !more {
			break
		}
		if _, known := n.sums[sp]; !known && !n.leavesOut(sp) && !n.isCopy(sp) {
			n.sums[sp] = addUp(it, sp, nil)
		}
		from = spaceRange(sp).End
	}
	return n, nil
}

// ok keeps the iterator's error, which its next seek would clear.
func (n *census) ok() bool {
	n.err = cmp.Or(n.err, n.old.Error())
	return n.err == nil
}

func (n *census) leavesOut(sp SpaceID) bool {
	c := n.checkpoint
	_, claimed := slices.BinarySearchFunc(c.totals, sp, func(t Total, sp SpaceID) int { return cmp.Compare(t.Space, sp) })
	_, dropped := slices.BinarySearch(c.drops, sp)
	return claimed || dropped || c.store.copies.has(sp) && !c.takesOver(sp)
}

func (c *Checkpoint) takesOver(sp SpaceID) bool {
	_, owned := slices.BinarySearch(c.owns, sp)
	return owned
}

// isCopy finds a copy that a crash has left without its name.
func (n *census) isCopy(sp SpaceID) bool {
	if !n.ok() {
		return true
	}
	n.old.SetBounds(nil, nil)
	return !n.checkpoint.takesOver(sp) && n.old.SeekPrefixGE(arrivalKey(sp)) || !n.ok()
}

// begin comes before a space's changes.
func (n *census) begin(sp SpaceID) {
	c := n.checkpoint
	if n.space, n.counts = sp, !n.leavesOut(sp) && !n.isCopy(sp); !n.counts {
		return
	}
	if dropped := c.rangeDrops[sp]; len(dropped) > 0 || c.takesOver(sp) {
		if n.sums[sp] = addUp(n.old, sp, dropped); n.ok() {
			n.old.SetBounds(nil, nil)
		}
	}
	n.wasEmpty = n.sums[sp].Keys == 0
}

// addUp reads all of a space but some ranges.
func addUp(it *pebble.Iterator, sp SpaceID, except []Range) (sum Sum) {
	keys := dataRange(sp, nil)
	it.SetBounds(keys.Start, keys.End)
	for ok := it.First(); ok; ok = it.Next() {
		if own := it.Key()[dataPrefixBytes:]; !anyHas(except, own) {
			sum = sum.Plus(SumOf(own, it.Value()))
		}
	}
	return sum
}

// write puts a change to the present space in a table. Each key may come once.
func (n *census) write(t *table, key, value []byte, present bool) {
	if t.change(key, value, present); !n.counts || !n.ok() {
		return
	}
	sum, own := n.sums[n.space], key[dataPrefixBytes:]
	if !n.wasEmpty && n.old.SeekPrefixGE(key) {
		sum = sum.Minus(SumOf(own, n.old.Value()))
	}
	if present {
		sum = sum.Plus(SumOf(own, value))
	}
	n.sums[n.space] = sum
}

// finish closes the census, and writes its totals with the claimed ones. An empty space needs none.
func (n *census) finish(t *table, saved Sum) error {
	n.ok()
	if err := cmp.Or(n.err, n.old.Close()); err != nil {
		return err
	}
	claims := n.checkpoint.totals
	writeClaims := func(upTo SpaceID) {
		for ; len(claims) > 0 && claims[0].Space <= upTo; claims = claims[1:] {
			t.set(totalKey(claims[0].Space), keptTotal{claims[0].Sum, true}.encode())
		}
	}
	for _, sp := range slices.Sorted(maps.Keys(n.sums)) {
		if writeClaims(sp); n.sums[sp] != (Sum{}) {
			t.set(totalKey(sp), keptTotal{Sum: n.sums[sp]}.encode())
		}
	}
	writeClaims(^SpaceID(0))
	t.set(completeKey, encodeSum(saved))
	return nil
}
