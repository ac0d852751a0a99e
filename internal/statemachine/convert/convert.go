// Package convert turns the checkpoint of an earlier release into one of this build's, so that all other code reads one layout.
// It serves a rollout, the rehearsal of one, and the restore of a backup.
//
// It has its own readers of the released layouts, which never change, and it shares no constant with the code that it converts for.
//
// It leaves alone what is in a service's space, since a service's digest covers that, and messages on their way. Their layouts
// only ever gain tags, kinds and fields. The recordings in testing/e2e/upgrade hold every release to all of this.
package convert

import (
	"errors"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

// layouts has the versions of a machine's, a host's and the registry's checkpoint. They follow an entry's in a set of formats.
type layouts struct{ machine, host, registry byte }

var (
	format26 = layouts{7, 19, 6} // and 25
	format27 = layouts{8, 20, 7}
	present  = layouts{8, 21, 8}
)

// oldestEntryFormat is that of the first release with backups. Since then only checkpoints have changed their layout.
const oldestEntryFormat = 25

func (l layouts) areOf(set []int) bool {
	return len(set) > 3 && set[0] >= oldestEntryFormat && slices.Equal(set[1:4], []int{int(l.machine), int(l.host), int(l.registry)})
}

// A checkpoint is a group's saved state, on its way from one release's layouts to the next.
type checkpoint struct {
	group   grid.GroupID
	store   *store.Store
	machine []byte // without its format
	logic   []byte // the host's or the registry's
	digest  uint64 // of what the steps have made that replicas must agree on
}

// A step takes a checkpoint to the layouts of the next step, and the last takes it to the present ones.
type step struct {
	from    layouts
	convert func(*checkpoint) error
}

var steps = []step{{format26, from26}, {format27, from27}}

func firstStep(from []int) int {
	return slices.IndexFunc(steps, func(s step) bool { return s.from.areOf(from) })
}

// Reads reports whether State takes the checkpoints of these formats.
func Reads(from []int) bool { return firstStep(from) >= 0 || present.areOf(from) }

// State is a machine.Converter.
func State(from []int, group grid.GroupID, s *store.Store, saved []byte) (converted []byte, digest uint64, err error) {
	if present.areOf(from) { // only what an entry does has changed
		return saved, 0, nil
	}
	r, first := wire.Read(saved), firstStep(from)
	if first < 0 || r.Uint() != uint64(steps[first].from.machine) {
		return nil, 0, errors.New("this build has no reader for the checkpoint")
	}
	c := &checkpoint{group: group, store: s, machine: same(&r, skipMachine)}
	if c.logic = r.Rest(); r.Err() != nil {
		return nil, 0, r.Err()
	}
	for _, step := range steps[first:] {
		if err := step.convert(c); err != nil {
			return nil, 0, err
		}
	}
	return slices.Concat([]byte{present.machine}, c.machine, c.logic), c.digest, nil
}

// same returns the bytes that skip has read: those of fields whose layout has not changed.
func same(r *wire.Reader, skip func(*wire.Reader)) []byte {
	before := *r
	skip(r)
	after := *r
	all := before.Rest()
	return all[:len(all)-len(after.Rest())]
}

// skipNumbers passes over varints, signed or not, and flags.
func skipNumbers(r *wire.Reader, count int) {
	for range count {
		r.Uint()
	}
}

// skipMachine passes over the term, the time, the state's hash, the wall time and the streams.
func skipMachine(r *wire.Reader) {
	skipNumbers(r, 2)
	r.Fixed()
	skipNumbers(r, 4)
	for range r.Count() {
		skipStream(r)
	}
}

func skipStream(r *wire.Reader) {
	skipNumbers(r, 6) // its peer and its counters
	inPieces := r.Bool()
	skipPiece := func() {
		r.Uint()
		if inPieces {
			r.Uint()
		} else {
			r.Bytes()
		}
	}
	for range r.Count() { // unacknowledged slices
		r.Uint()
		skipPiece()
	}
	skipNumbers(r, 2)           // the senders' round
	skipNumbers(r, 2*r.Count()) // what each has passed in it
	for range r.Count() {       // their queues
		r.Uint()
		for range r.Count() {
			skipPiece()
		}
	}
}
