package store

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

// An outline is what the receiver of a delta says of its own checkpoint, as pairs in order: the heading of each space that has a
// total, with that total, and then its keys that have been written lately, with digests. Any other space is to be sent whole.
type outline struct {
	pairs  []byte
	starts []int // of each
}

func (o *outline) add(key, value []byte) {
	o.starts, o.pairs = append(o.starts, len(o.pairs)), AppendPair(o.pairs, key, value)
}

// search returns the number of the first pair that isn't below a key.
func (o *outline) search(key []byte) int {
	return sort.Search(len(o.starts), func(i int) bool { return bytes.Compare(o.key(i), key) >= 0 })
}

func (o *outline) key(i int) []byte {
	key, _, _, _ := cutPair(o.pairs[o.starts[i]:])
	return key
}

// Outline returns about so many bytes of the outline, for the page that is due next and those after it.
func (in *Install) Outline(maxBytes int) (part Page) {
	o := &in.outline
	add := func(i int, maxBytes int) bool {
		key, value, _, _ := cutPair(o.pairs[o.starts[i]:])
		return part.add(key, value, true, maxBytes)
	}
	if sp, inside := spaceOfKey(in.next); inside {
		if i := o.search(heading(sp)); i < len(o.starts) && bytes.Equal(o.key(i), heading(sp)) {
			add(i, maxBytes)
		}
	}
	first := o.search(in.next)
	if first < len(o.starts) {
		add(first, len(o.pairs)) // whatever its size, so that the part ends after its start
	}
	for i := first + 1; i < len(o.starts) && add(i, maxBytes); {
		i++
	}
	return part
}

// describe lists the store's spaces, and makes its outline.
func (in *Install) describe(plan Plan) (err error) {
	s := in.store
	var runs []run
	if plan.Since != 0 {
		if runs, err = s.changesBetween(plan.Since, in.old.index); err != nil {
			return err
		}
	}
	written := s.newMerger(s.fs, runs, sharedRange)
	defer written.close()
	var failure error
	err = in.old.read(func(it *pebble.Iterator) {
		sp, more := firstSpace(it, savedRange.End)
		for more && failure == nil {
			isCopy := bytes.Equal(it.Key(), arrivalKey(sp))
			total, hasTotal := in.oldTotals[sp]
			switch in.spaces = append(in.spaces, oldSpace{sp, isCopy}); {
			case isCopy || slices.Contains(plan.Whole, sp):
			case hasTotal:
				in.outline.add(heading(sp), encodeSum(total.Sum))
				if failure = in.noteArrival(written, sp); failure == nil {
					failure = in.outline.addKeys(written, sp)
				}
			}
			if it.Error() != nil {
				return
			}
			sp, more = firstSpace(it, spaceRange(sp).End)
		}
	})
	return cmp.Or(err, forgotten(failure))
}

// noteArrival finds out whether a space has been a copy since the delta's start. A copy's keys are in no history, so the outline can't list them.
// One that the peer has never had on its disk, and that has gone since, is then missed. That is rare and the total shows it, whereas
// to list them all would cost both ends a reading of the whole service.
func (in *Install) noteArrival(written *merger, sp SpaceID) error {
	c, err := written.seek(arrivalKey(sp))
	if c != nil && bytes.Equal(c.key, arrivalKey(sp)) {
		in.arrived = append(in.arrived, sp)
	}
	return err
}

// Unexplained reports whether some space is [Install.Wrong], though the two histories should have had all of its changes.
func (in *Install) Unexplained() bool {
	return slices.ContainsFunc(in.wrong, func(sp SpaceID) bool { return !slices.Contains(in.arrived, sp) })
}

func (o *outline) addKeys(written *merger, sp SpaceID) error {
	keys := dataRange(sp, nil)
	if _, err := written.seek(keys.Start); err != nil {
		return err
	}
	return written.each(func(key, value []byte, present bool) bool {
		if !contains(keys, key) {
			return false
		}
		o.add(key, digestOf(value, present))
		return true
	})
}
