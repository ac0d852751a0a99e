package registry

import (
	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
)

// Admission keeps moves from swamping a group. Each group has a lane for each size of move, so
// that small ones pass large ones. A move takes its room at both ends in one step, and gives it up when it is
// decided, without waiting for any other move: so swaps and cycles can't deadlock. A pause may last for ever, so that
// gives the room up too, and the move waits for it again when it is resumed.
//
// Later moves may pass one that has to wait, but not use the room that it is waiting for. Only one waiter
// reserves room in each lane; if all did, a long queue at one group would close every other. The oldest waiter
// always can, so none starves.
//
// A move that brings far more relief for each byte than all those that run in a lane starts even if the lane is
// full, so that a hot service never waits for idle ones. The replicas then give it the bandwidth first. Each
// move that gets in so raises the bar for the next, and that keeps their number small.

// passingRelief is how many times the relief of the running moves such a move must bring.
const passingRelief = 4

func reliefOf(m *record.Move) float64 { return grid.Relief(m.Load, m.View.Bytes) }

// A laneID names one lane of one group.
type laneID struct {
	group uint32
	size  moveSize
}

type moveSize int

const (
	smallMove moveSize = iota
	mediumMove
	largeMove
)

type lane struct {
	maxMoves *limits.Count
	maxBytes *limits.DiskBytes // nil if there is no limit
	moves    int
	bytes    int64
	reserved bool
	relief   float64 // the highest of the moves that run in it
}

// lanes is worked out afresh from the moves, so it can't drift from them.
type lanes struct {
	limits *limits.Registry
	byID   map[laneID]*lane
}

func sizeOf(l *limits.Registry, bytes int64) moveSize {
	switch {
	case !l.SmallMoveBytes.Exceeded(bytes):
		return smallMove
	case !l.MediumMoveBytes.Exceeded(bytes):
		return mediumMove
	}
	return largeMove
}

// of returns the lanes that a move needs.
func (ls lanes) of(v *apiv1.Move) (source, destination *lane) {
	size := sizeOf(ls.limits, v.Bytes)
	return ls.get(laneID{v.Source, size}), ls.get(laneID{v.Destination, size})
}

func (ls lanes) get(id laneID) *lane {
	if ls.byID[id] == nil {
		ls.byID[id] = ls.empty(id.size)
	}
	return ls.byID[id]
}

func (ls lanes) empty(size moveSize) *lane {
	switch l := ls.limits; size {
	case smallMove:
		return &lane{maxMoves: &l.SmallMoves, maxBytes: &l.SmallMovesBytes}
	case mediumMove:
		return &lane{maxMoves: &l.MediumMoves, maxBytes: &l.MediumMovesBytes}
	}
	return &lane{maxMoves: &ls.limits.LargeMoves}
}

func (l *lane) fits(m *record.Move) bool {
	full := l.maxMoves.Reached(l.moves) || l.moves > 0 && l.maxBytes != nil && l.maxBytes.Exceeded(l.bytes+m.View.Bytes)
	return !full || m.Load > 0 && l.relief > 0 && reliefOf(m) > passingRelief*l.relief
}

func (l *lane) run(m *record.Move) {
	l.take(m.View.Bytes)
	l.relief = max(l.relief, reliefOf(m))
}

func (l *lane) take(bytes int64) {
	l.moves++
	l.bytes += bytes
}

// admit starts the waiting moves for which there is room, oldest first.
func (r *Registry) admit() {
	var waiting []*record.Move
	room := lanes{r.limits, map[laneID]*lane{}}
	for _, m := range r.moves.Values() {
		switch {
		case !undecided(m):
		case m.Admitted:
			source, destination := room.of(m.View)
			source.run(m)
			destination.run(m)
		case r.obstacle(m) == noObstacle:
			waiting = append(waiting, m)
		}
	}
	for _, m := range waiting {
		bytes := m.View.Bytes
		switch source, destination := room.of(m.View); {
		case source.fits(m) && destination.fits(m):
			source.run(m)
			destination.run(m)
			r.start(m)
		case !source.reserved && !destination.reserved:
			source.take(bytes)
			destination.take(bytes)
			source.reserved, destination.reserved = true, true
		}
	}
}

// An obstacle keeps a move from starting, whatever room there is.
type obstacle int

const (
	noObstacle obstacle = iota
	pausedByOperator
	heldForRollout
	silentSource
	silentDestination
	moduleNotCompiled
)

// obstacle keeps moves that can't get on from holding room that others could use.
func (r *Registry) obstacle(m *record.Move) obstacle {
	switch v, s := m.View, r.services[m.Service-1]; {
	case v.Paused:
		return pausedByOperator
	case v.Phase == apiv1.Phase_PHASE_QUEUED && r.state.Rollout.GetHoldsMoves():
		return heldForRollout
	case r.silent(v.Source):
		return silentSource
	case r.silent(v.Destination):
		return silentDestination
	case !s.Deleted && !r.compiled(v.Destination, s.Module):
		return moduleNotCompiled
	}
	return noObstacle
}
