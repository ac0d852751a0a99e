package host

import (
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/mailbox"
)

// A frozen service's messages are held at its source. The commit is three hops from the seal: the destination, the registry,
// and then every group. If the source forwarded the messages only when it heard of the commit, they would wait for a fourth
// hop, and for the log of a group that is often overloaded. So the source sends copies of them behind its last writes, and the
// destination runs those in the entry that brings the commit.
//
// Of a message and its copy exactly one is delivered, because both ends act on the registry's one decision:
//
//	           the source                                the destination
//	commit     drops the originals, and ends the copies  delivers the copies, also those that come later
//	abort      puts the originals back in the mailboxes  drops the copies, also those that come later
//
// So an abort needs nothing of the destination, which may be dead. A copy names its move and not an epoch, because the next
// attempt at an aborted move would give the service the same epoch. Nobody may answer a client's attempt until the decision,
// and then only the end that delivers it: a gateway takes Moved or Busy to mean that the attempt will never run.
//
// internal/testing/model checks these rules, and journal/held-calls.md has the figures.

// copyHeld ends an entry for a frozen service. It takes the oldest messages from its mailboxes, as far as the move's bound
// allows, and sends their copies. What is left in the mailboxes is forwarded after the commit.
func (e *sourceEnd) copyHeld(d *departure) {
	s, sent := d.service, len(d.copied.messages)
	queues := s.mail.Queues()
	if s.shutOutBytes() > 0 {
		slices.Reverse(queues[:]) // the clients' first
	}
	for _, box := range queues {
		for box.Len() > 0 && !e.limits.HeldCopyBytes.Exceeded(d.copied.bytes+mailbox.Charge(box.At(0))) && !isEncodedStub(box.At(0)) {
			d.copied.add(box.Borrow())
		}
	}
	if fresh := d.copied.messages[sent:]; len(fresh) > 0 {
		e.env.Note("held messages copied")
		e.env.Tell(d.destination, &control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: uint64(d.move), Messages: fresh}}})
	}
}

// shutOutBytes measures the waiting clients' calls up to the last whose resend would be refused, because the service has since been
// closed to its caller. Those must not be turned back.
func (s *service) shutOutBytes() (bytes int) {
	for i, sum := 0, 0; i < s.mail.Clients.Len(); i++ {
		call := s.mail.Clients.At(i)
		sum += mailbox.Charge(call)
		if _, _, _, fields := grid.Header(call); !s.shard.host.rows[s.id].access.admitsCaller(grid.CallerOf(fields)) && !s.hasRun(call) {
			bytes = sum
		}
	}
	return bytes
}

// wouldStrandCalls reports whether those are too large to be copied. No more can come, so the move waits until they have run.
func (e *sourceEnd) wouldStrandCalls(s *service) bool {
	return e.limits.HeldCopyBytes.Exceeded(s.shutOutBytes())
}

// dropOriginals is the source's part after a commit.
func (e *sourceEnd) dropOriginals(d *departure) {
	for _, message := range d.copied.messages {
		d.service.mail.Count(message, -1)
	}
	e.env.Tell(d.destination, &control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: uint64(d.move), Last: true}}})
}

// restoreOriginals is the source's part after an abort.
func (d *departure) restoreOriginals() {
	for _, message := range slices.Backward(d.copied.messages) {
		d.service.mail.Return(message)
	}
}

// heldCopies are what a destination has of one move's copies. It has this record from the first copy or the seal until the
// abort, or until it has both the commit and the last copy. So the move has been committed
// if the record has outlasted the arrival.
type heldCopies struct {
	source  grid.GroupID
	waiting parked // for the decision; they are counted in Host.parkedBytes
	ended   bool   // no more will come
}

func (e *destinationEnd) expectCopies(a *arrival) {
	if e.heldCopies[a.move] == nil {
		e.heldCopies[a.move] = &heldCopies{source: a.source}
	}
}

func (e *destinationEnd) onHeld(from grid.GroupID, m *control.Held) {
	if a := e.arrivals[grid.MoveID(m.Move)]; a != nil && a.source == from && a.state.IsFollowing() {
		e.expectCopies(a)
	}
	c := e.heldCopies[grid.MoveID(m.Move)]
	if c == nil || c.source != from {
		e.env.Note("copies of an aborted move dropped")
		return
	}
	for _, message := range m.Messages {
		e.keepCopy(c, message)
	}
	c.ended = m.Last
	e.deliverCopies(grid.MoveID(m.Move))
}

func (e *destinationEnd) keepCopy(c *heldCopies, message []byte) {
	if len(message) > 0 {
		c.waiting.add(message)
		e.host.parkedBytes += mailbox.Charge(message)
	}
}

// deliverCopies does nothing unless the move has been committed to this group. The service may since have left again.
func (e *destinationEnd) deliverCopies(move grid.MoveID) {
	c := e.heldCopies[move]
	if c == nil || e.arrivals[move] != nil {
		return
	}
	copies := c.waiting
	c.waiting, e.host.parkedBytes = parked{}, e.host.parkedBytes-copies.bytes
	for _, message := range copies.messages {
		if !isClientCall(message) {
			e.env.Note("copy delivered")
			e.host.Receive(c.source, message)
		} else if !e.strays(move, message) {
			e.env.Note("copy delivered")
			e.host.deliver(message, true)
		}
	}
	if c.ended {
		delete(e.heldCopies, move)
	}
}

// strays reports whether a copy could run in a service that the move has not brought. The source doesn't speak for the clients
// of those. If it is only that the service has left and come back, the gateway sends the call again.
func (e *destinationEnd) strays(move grid.MoveID, message []byte) bool {
	_, to, epoch, _ := grid.Header(message)
	if !e.host.knows(to) || epoch > e.host.rows[to].Epoch {
		return true
	}
	s := e.host.rows[to].service
	return s != nil && !arrivedBy(s.space, move)
}

// dropCopies is the destination's part after an abort.
func (e *destinationEnd) dropCopies(move grid.MoveID) {
	if c := e.heldCopies[move]; c != nil {
		e.host.parkedBytes -= c.waiting.bytes
		delete(e.heldCopies, move)
	}
}

// endCopiesFrom is for a source that has been retired, and so can't say which copy was its last. The registry has
// decided all its moves before that.
func (e *destinationEnd) endCopiesFrom(source grid.GroupID) {
	for _, move := range inOrder(e.heldCopies) {
		if e.heldCopies[move].source == source {
			e.onHeld(source, &control.Held{Move: uint64(move), Last: true})
		}
	}
}

// carriedBy returns the services' messages that one message on a stream stands for.
func carriedBy(message []byte) [][]byte {
	if m, err := control.Decode(message); err == nil {
		return m.GetHeld().GetMessages()
	}
	return [][]byte{message}
}
