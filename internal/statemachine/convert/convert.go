// Package convert turns the checkpoint of an earlier release into one of this build's, so that all other code reads one layout.
// It serves a rollout, the rehearsal of one, and the restore of a backup.
//
// It has its own readers of the released layouts, which never change, and it shares no constant with the code that it converts for.
//
// It leaves alone what is in a service's space, since a service's digest covers that, and messages on their way. Their layouts
// only ever gain tags, kinds and fields. The recordings in testing/e2e/upgrade hold every release to all of this.
package convert

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/storage/store"
)

// A version is that of one part's layout, as the releases have it and as this package writes it.
type version struct{ old, new byte }

var machineFormat, hostFormat, registryFormat = version{7, 8}, version{19, 20}, version{6, 7}

// oldestEntryFormat is that of the first release with backups. Since then only checkpoints have changed their layout.
const oldestEntryFormat = 25

// hasLayouts compares the versions that follow an entry's in a set of formats.
func hasLayouts(set []int, machine, host, registry byte) bool {
	return len(set) > 3 && slices.Equal(set[1:4], []int{int(machine), int(host), int(registry)})
}

func isPresent(set []int) bool {
	return hasLayouts(set, machineFormat.new, hostFormat.new, registryFormat.new)
}

// Reads reports whether State takes the checkpoints of these formats.
func Reads(from []int) bool {
	released := hasLayouts(from, machineFormat.old, hostFormat.old, registryFormat.old) && from[0] >= oldestEntryFormat
	return released || isPresent(from)
}

// State is a machine.Converter.
func State(from []int, group grid.GroupID, s *store.Store, saved []byte) (converted []byte, digest uint64, err error) {
	if isPresent(from) { // only what an entry does has changed
		return saved, 0, nil
	}
	r := wire.Read(saved)
	if !Reads(from) || r.Uint() != uint64(machineFormat.old) {
		return nil, 0, errors.New("this build has no reader for the checkpoint")
	}
	head := same(&r, skipMachine)
	logic := r.Rest()
	if err := cmp.Or(r.Err(), convertCuts(s, head)); err != nil {
		return nil, 0, err
	}
	converted = append([]byte{machineFormat.new}, head...)
	if group == grid.Registry {
		return convertRegistry(converted, logic)
	}
	return convertHost(converted, s, logic)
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

func convertCuts(s *store.Store, machine []byte) error {
	const space, key = 340, "cuts"
	value, ok := s.Get(space, []byte(key))
	if !ok {
		return nil
	}
	r := wire.Read(value)
	cuts := &layout.Cuts{Last: r.Uint(), Losses: readRestore(&r, machine)}
	s.Set(space, []byte(key), control.Append(nil, cuts))
	return r.Err()
}

// readRestore returns nil for a grid that was never restored. One that was goes on trusting its clocks. If it still refuses the old grid's
// stamps, it refuses the same ones from now on.
func readRestore(r *wire.Reader, machine []byte) *control.Losses {
	const heededFor, stampLead = int64(5 * time.Minute), int64(time.Minute)
	lastStamp, steady, founder := int64(r.Uint()), int64(r.Uint()), r.More() && r.Bool()
	unwaited, losses := int64(0), new(control.Losses)
	if r.More() { // format 26 has added these
		unwaited, losses.EraSeries = int64(r.Uint()), r.Uint()
	}
	head := wire.Read(machine)
	_, now, _, wallOffset := head.Uint(), int64(head.Uint()), head.Fixed(), int64(head.Uint())
	if founder {
		lastStamp = max(lastStamp, steady+wallOffset)
	}
	if lastStamp != 0 && now-steady <= heededFor+unwaited {
		losses.Restore = &control.Loss{At: lastStamp + unwaited - stampLead, Steady: steady}
	}
	if losses.EraSeries == 0 && losses.Restore == nil {
		return nil
	}
	return losses
}

// convertRegistry needs no reader of its own: the registry has always saved messages of protobuf.
func convertRegistry(b, saved []byte) (converted []byte, digest uint64, err error) {
	state := new(record.State)
	if err := proto.Unmarshal(saved, state); err != nil {
		return nil, 0, err
	}
	if state.Format != uint32(registryFormat.old) {
		return nil, 0, fmt.Errorf("the registry's state has the format %d", state.Format)
	}
	state.Format, state.LossesUntold = uint32(registryFormat.new), true
	return control.Append(b, state), 0, nil
}
