package host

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
func (e *sourceEnd) WantsToFreeze() bool {
	return slices.ContainsFunc(e.mirroring, func(d *departure) bool {
		return d.state == movestate.Verified && !d.paused || d.state == movestate.Frozen
	})
}

// mayFreeze is given the groups that have lately been heard. A freeze ends only when the registry and the
// destination have both answered, so it starts only if both are among them.
func (d *departure) mayFreeze(reachable []uint32) bool {
	return d.state == movestate.Verified && !d.paused && slices.Contains(reachable, uint32(grid.Registry)) && slices.Contains(reachable, uint32(d.destination))
}

// freeze is called just before the last batch is sent.
func (e *sourceEnd) freeze(d *departure) {
	e.env.Note("source frozen")
	d.state.Enter(movestate.Frozen)
	d.since = e.env.Now
	d.service.shard.host.announce(d.service) // it may never hear that it has lost the service
	d.service.delist()
	d.service.mail.EndLines()
	e.report(d)
}

// endFreezes ends an entry for the frozen services, behind all its last batches. A seal leaves only once a majority has run this
// entry to the same hash, so its digest is theirs, even if the leader has diverged.
func (e *sourceEnd) endFreezes(registryAnswered bool) {
	for _, d := range e.mirroring {
		if d.state.IsFrozen() {
			e.copyHeld(d)
		}
		if d.state == movestate.Frozen && registryAnswered {
			d.state.Enter(movestate.Sealed)
			seal := &control.Changes{Move: uint64(d.move), Through: e.env.Index, Seal: e.describe(d.service.savedSum()), RecordBytes: int64(d.service.account.Total())}
			e.env.Tell(d.destination, &control.Message{Kind: &control.Message_Changes{Changes: seal}})
		}
	}
}

// hurries reports whether this entry is to run no handlers, because it sends or takes a seal, and a frozen service waits for its output.
// Their calls run in the next, which follows at once. While seals keep coming, most entries run their handlers all the same.
func (h *Host) hurries(observations *control.Observations) bool {
	freezes := observations.GetMayFreeze() && slices.ContainsFunc(h.mirroring, func(d *departure) bool {
		return d.mayFreeze(observations.Reachable) && !d.mirror.hasFull()
	})
	if !freezes && h.sealedAt != h.env.Index || h.hurriedAt == h.env.Before || !h.moves.HurryInterval.Reached(h.env.Now.Sub(h.hurriedAt)) {
		return false
	}
	h.hurriedAt = h.env.Now
	return true
}
