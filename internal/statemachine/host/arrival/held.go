package arrival

import (
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// This file is the destination's part for the copies of a frozen service's messages. departure/held.go has the rules.

// heldCopies are what a destination has of one move's copies. It has this record from the first copy or the seal until the
// abort, or until it has both the commit and the last copy. So the move has been committed
// if the record has outlasted the arrival.
type heldCopies struct {
	source  grid.GroupID
	waiting mailbox.Pile // for the decision
	ended   bool         // no more will come
}

func (e *End) expectCopies(a *Arrival) {
	if e.heldCopies[a.move] == nil {
		e.heldCopies[a.move] = &heldCopies{source: a.source}
	}
}

// OnHeld takes copies from the source, and reports false if their move has been aborted.
func (e *End) OnHeld(from grid.GroupID, m *control.Held) bool {
	if a := e.arrivals[grid.MoveID(m.Move)]; a != nil && a.source == from && a.State.IsFollowing() {
		e.expectCopies(a)
	}
	c := e.heldCopies[grid.MoveID(m.Move)]
	if c == nil || c.source != from {
		e.env.Note("copies of an aborted move dropped")
		return false
	}
	for _, message := range m.Messages {
		e.keepCopy(c, message)
	}
	c.ended = m.Last
	return true
}

func (e *End) keepCopy(c *heldCopies, message []byte) {
	if len(message) > 0 {
		c.waiting.Add(message)
		e.heldBytes += mailbox.Charge(message)
	}
}

// TakeHeld returns the copies that are to be delivered. There are none unless the move has been committed to this group.
func (e *End) TakeHeld(move grid.MoveID) (source grid.GroupID, messages [][]byte) {
	c := e.heldCopies[move]
	if c == nil || e.arrivals[move] != nil {
		return 0, nil
	}
	copies := c.waiting
	c.waiting, e.heldBytes = mailbox.Pile{}, e.heldBytes-copies.Bytes
	if c.ended {
		delete(e.heldCopies, move)
	}
	return c.source, copies.Messages
}

// dropCopies is the destination's part after an abort.
func (e *End) dropCopies(move grid.MoveID) {
	if c := e.heldCopies[move]; c != nil {
		e.heldBytes -= c.waiting.Bytes
		delete(e.heldCopies, move)
	}
}

// HeldFrom returns, in order, the moves for which a source may still send copies, or has sent some that wait.
func (e *End) HeldFrom(source grid.GroupID) []grid.MoveID {
	return slices.DeleteFunc(movestate.InOrder(e.heldCopies), func(move grid.MoveID) bool { return e.heldCopies[move].source != source })
}

// AwaitsHeld reports whether the group that a space has come from may still have attempts that it has let in.
func (e *End) AwaitsHeld(space store.SpaceID) bool {
	for move := range e.heldCopies {
		if keyspace.ArrivedBy(space, move) {
			return true
		}
	}
	return false
}

// HeldBytes is the charge for the copies that wait.
func (e *End) HeldBytes() int { return e.heldBytes }

// HeldMessages counts them.
func (e *End) HeldMessages() (n int) {
	for _, c := range e.heldCopies {
		n += len(c.waiting.Messages)
	}
	return n
}
