package host

import (
	"math"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/movestate"
)

// Builds that had no staged moves saved departures and arrivals in the layout that this file reads. No move is under way when a
// rollout switches builds, but its rehearsal opens any checkpoint. Today's records begin with a 0, where those have their move's id.

var (
	unstagedSources = [...]movestate.Source{
		movestate.Offering, movestate.Near, movestate.Mirroring, movestate.Draining, movestate.Verified, movestate.Frozen, movestate.Abandoned,
	}
	unstagedDestinations = [...]movestate.Destination{
		movestate.Fetching, movestate.AwaitingMirror, movestate.FinishingCopy, movestate.Verifying, movestate.AwaitingSeal, movestate.Prepared, movestate.Refused,
	}
)

func readOneOf[S any](r *wire.Reader, states []S) S {
	return states[min(r.Uint(), uint64(len(states)-1))]
}

func (h *Host) readUnstagedDeparture(move grid.MoveID, r *wire.Reader) {
	d := &departure{
		move: move, service: h.readService(r), destination: grid.GroupID(r.Uint()), state: readOneOf(r, unstagedSources[:]), since: grid.Time(r.Uint()), paused: r.Bool(),
	}
	if r.Bool() {
		d.state = movestate.Sealed
	}
	d.offer, d.credit, d.slowed, d.sentBytes, d.reportAt = readOffer(r), r.Int(), r.Bool(), int64(r.Uint()), grid.Time(r.Uint())
	if caughtUp := r.Bool(); caughtUp && d.state == movestate.Draining {
		d.state = movestate.Following
	}
	d.unacked, d.mark, d.mirroredAt = int64(r.Uint()), r.Uint(), grid.Time(r.Uint())
	if h.loadDeparture(d, r) && r.Bool() {
		d.mirror = readBatches(r, backlogSpace(d))
	}
}

func (h *Host) readUnstagedArrival(move grid.MoveID, r *wire.Reader) {
	h.loadArrival(&arrival{
		move: move, source: grid.GroupID(r.Uint()), bytes: int64(r.Uint()), bytesPerSecond: int64(r.Uint()), load: math.Float64frombits(r.Fixed()),
		paused: r.Bool(), inRounds: r.Bool(), state: readOneOf(r, unstagedDestinations[:]), inLog: r.Bool(), through: r.Uint(),
	}, r)
}
