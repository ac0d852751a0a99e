package departure

import (
	"slices"

	"meridian/internal/protocol/control"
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
func (e *End) copyHeld(d *Departure) {
	s, sent := d.Service, len(d.Copied.Messages)
	queues := s.Mail().Queues()
	if s.ShutOutBytes() > 0 {
		slices.Reverse(queues[:]) // the clients' first
	}
	for _, box := range queues {
		for box.Len() > 0 && !e.limits.HeldCopyBytes.Exceeded(d.Copied.Bytes+mailbox.Charge(box.At(0))) && !mailbox.IsEncodedStub(box.At(0)) {
			d.Copied.Add(box.Borrow())
		}
	}
	if fresh := d.Copied.Messages[sent:]; len(fresh) > 0 {
		e.env.Note("held messages copied")
		e.env.Tell(d.Destination, &control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: uint64(d.Move), Messages: fresh}}})
	}
}

// wouldStrandCalls reports whether the calls that are shut out are too large to be copied. No more can come, so the move waits until they have run.
func (e *End) wouldStrandCalls(s Service) bool {
	return e.limits.HeldCopyBytes.Exceeded(s.ShutOutBytes())
}

// DropOriginals is the source's part after a commit.
func (d *Departure) DropOriginals() {
	for _, message := range d.Copied.Messages {
		d.Service.Mail().Count(message, -1)
	}
	d.env.Tell(d.Destination, &control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: uint64(d.Move), Last: true}}})
}

// restoreOriginals is the source's part after an abort.
func (d *Departure) restoreOriginals() {
	for _, message := range slices.Backward(d.Copied.Messages) {
		d.Service.Mail().Return(message)
	}
}
