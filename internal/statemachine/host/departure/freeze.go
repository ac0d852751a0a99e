package departure

import (
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
)

// Once its seal is out, only the registry can end a service's freeze. So a service whose copies are verified goes on running until an
// entry says that the registry has just answered. That entry freezes and seals it, with all others that are ready. They stay together
// from then on: one entry of the destination takes their seals, one of the registry commits them, and one takes them over.
// The leader spaces those answers (replica/freezes.go), so an order of thousands pays for those entries once for each wave.
// See journal/waves-of-moves.md.

// WantsToFreeze reports whether any service waits for an answer from the registry.
func (e *End) WantsToFreeze() bool {
	return slices.ContainsFunc(e.mirroring, func(d *Departure) bool {
		return d.State == movestate.Verified && !d.paused || d.State == movestate.Frozen
	})
}

// mayFreeze is given the groups that have lately been heard. A freeze ends only when the registry and the
// destination have both answered, so it starts only if both are among them.
func (d *Departure) mayFreeze(reachable []uint32) bool {
	return d.State == movestate.Verified && !d.paused && slices.Contains(reachable, uint32(grid.Registry)) && slices.Contains(reachable, uint32(d.Destination))
}

// freeze is called just before the last batch is sent.
func (e *End) freeze(d *Departure) {
	e.env.Note("source frozen")
	d.State.Enter(movestate.Frozen)
	d.since = e.env.Now
	d.Service.Freeze()
	e.report(d)
}

// endFreezes ends an entry for the frozen services, behind all its last batches. A seal leaves only once a majority has run this
// entry to the same hash, so its digest is theirs, even if the leader has diverged.
func (e *End) endFreezes(registryAnswered bool) {
	for _, d := range e.mirroring {
		if d.State.IsFrozen() {
			e.copyHeld(d)
		}
		if d.State == movestate.Frozen && registryAnswered {
			d.State.Enter(movestate.Sealed)
			sum := d.Service.Save()
			_, recordBytes := d.Service.Records()
			seal := &control.Changes{Move: uint64(d.Move), Through: e.env.Index, Seal: e.describe(sum), RecordBytes: int64(recordBytes)}
			e.env.Tell(d.Destination, &control.Message{Kind: &control.Message_Changes{Changes: seal}})
		}
	}
}

// WillFreeze reports whether this entry is likely to freeze some service.
func (e *End) WillFreeze(observations *control.Observations) bool {
	return observations.GetMayFreeze() && slices.ContainsFunc(e.mirroring, func(d *Departure) bool {
		return d.mayFreeze(observations.Reachable) && !d.mirror.hasFull()
	})
}

// Frozen yields the departures whose services are.
func (e *End) Frozen(yield func(*Departure) bool) {
	for _, d := range e.mirroring {
		if d.State.IsFrozen() && !yield(d) {
			return
		}
	}
}
