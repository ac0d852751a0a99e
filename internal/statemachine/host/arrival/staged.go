package arrival

import (
	"fmt"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/diskspace"
)

// A staged move is one that is copied ahead of its order. It always goes in rounds, and the destination withholds its word that
// little is left, so the source starts no mirror and neither log carries anything for it. The service runs only at the source, and
// nothing depends on the copy. So either end may give the move up at any time, and does so before its disks refuse anything else.
// See journal/staged-moves.md.

// announceStaged tells the source and the registry that enough replicas have verified a staged copy.
func (e *End) announceStaged(a *Arrival) {
	e.env.Note("destination staged")
	e.reach(a, movestate.KeepingFresh, control.Ready_STAGED)
	staged := &control.Progress{Move: uint64(a.move), Stage: control.Progress_STAGED, Bytes: a.bytes}
	e.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_Progress{Progress: staged}})
}

// reserveDisk reports whether the disks have room for another copy, and otherwise how much they have. Staged copies give way
// to one that has been ordered, newest first.
func (e *End) reserveDisk(m *control.Expect) (spare int64, ok bool) {
	rank, needed := diskspace.Growth, m.Bytes
	if m.Staged {
		rank = diskspace.KeptLog
	}
	spare = e.disk.Usage().Spare(rank)
	fits := func() bool { return needed+needed/4 <= spare } // a quarter more, for compactions and for what is written meanwhile
	var yielding []*Arrival
	for _, a := range e.arrivals {
		if a.State != movestate.KeepingFresh { // that is on the disks already
			needed += a.bytes
		}
	}
	if fits() {
		return spare, true
	}
	for _, move := range slices.Backward(movestate.InOrder(e.arrivals)) {
		switch a := e.arrivals[move]; {
		case m.Staged || fits():
		case a.State == movestate.KeepingFresh:
			yielding, spare = append(yielding, a), spare+a.bytes
		case a.State == movestate.FetchingAhead:
			yielding, needed = append(yielding, a), needed-a.bytes
		}
	}
	if !fits() {
		return spare, false
	}
	for _, a := range yielding {
		e.env.Note("staged copy gave way to a move")
		e.refuse(a, fmt.Sprintf("the staged copy was dropped, because move %d needed its disk space", m.Move))
	}
	return spare, true
}

// DropStaged gives up the moves that wait for their orders.
func (e *End) DropStaged(reason string) {
	for _, move := range movestate.InOrder(e.arrivals) {
		if a := e.arrivals[move]; a.State.IsStaged() {
			e.env.Note("staged copy gave way to a full disk")
			e.refuse(a, reason)
		}
	}
}
