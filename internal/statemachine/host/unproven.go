package host

import (
	"encoding/binary"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/mailbox"
)

// A group sends the messages of its own services, and passes on those for services that have left it. So it has had one end of
// every message on its streams, and a stolen key must not be believed beyond that.
//
// A message from a group that is not known to have had either end is unproven. It waits here until a row or a deed proves it
// (deeds.go). If it waits long, the group asks the registry, whose answer comes behind all its rows (lookups.go). A message that
// came before that question, and is unproven after the answer, is forged. Nothing else drops one, so no outage can lose a true one.
//
// The messages of one claim are proven at one moment, and so stay in order.

// A claim is that a group has had one of two services.
type claim struct {
	group    grid.GroupID
	from, to grid.ServiceID
}

func (h *Host) proves(c claim) bool { return h.hasHad(c.group, c.from) || h.hasHad(c.group, c.to) }

type unprovenMessage struct {
	claim
	since   grid.Time
	message []byte
	key     []byte // in keyspace.Deeds: the entry that brought it, and its number
	number  uint64 // one more than that of the message before it
}

// unproven messages are counted in Host.parkedBytes.
type unproven struct {
	messages []unprovenMessage // in order of arrival
	claims   map[claim]int     // counts them

	asked   map[claim]bool // those whose deeds were asked for in the entry askedIn. No later entry needs that, so it isn't saved
	askedIn uint64
}

// Receive implements machine.Receiver.
func (h *Host) Receive(group grid.GroupID, message []byte) {
	kind, to, _, rest := grid.Header(message)
	fields := wire.Read(rest)
	c := claim{group, grid.ServiceID(fields.Uint()), to}
	switch {
	case h.deeds.key == nil || h.proves(c):
		h.Deliver(message)
	case kind.Obsolete():
	case !mailbox.IsEncodedStub(message): // no group sends a stub, and dropping it later would erase the message that it names
		h.awaitProof(c, slices.Clone(h.fit(message, h.unpostedBytes(), h.waitingPool())))
	}
}

// askForDeeds asks once in each entry that brings a message of a claim, since the group may have got its deed after the last.
func (h *Host) askForDeeds(c claim) {
	u := &h.unproven
	if u.askedIn != h.env.Index {
		u.asked, u.askedIn = map[claim]bool{}, h.env.Index
	}
	if u.asked[c] {
		return
	}
	u.asked[c] = true
	for _, id := range [...]grid.ServiceID{c.from, c.to} {
		h.env.Tell(c.group, &control.Message{Kind: &control.Message_ShowDeed{ShowDeed: uint32(id)}})
	}
}

func (h *Host) awaitProof(c claim, message []byte) {
	h.env.Note("message unproven")
	h.askForDeeds(c)
	u := unprovenMessage{claim: c, since: h.env.Now, message: message}
	if all := h.unproven.messages; len(all) > 0 {
		u.number = all[len(all)-1].number + 1
	}
	u.key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(unprovenTag), h.env.Index), u.number)
	head := wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(nil, c.group), c.from), c.to), u.since), u.number)
	h.env.Store.Insert(keyspace.Deeds, u.key, append(head, message...))
	h.keepUnproven(u)
}

func (h *Host) loadUnproven(key, value []byte) {
	r := wire.Read(value)
	c := claim{grid.GroupID(r.Uint()), grid.ServiceID(r.Uint()), grid.ServiceID(r.Uint())}
	h.keepUnproven(unprovenMessage{claim: c, since: grid.Time(r.Uint()), number: r.Uint(), message: slices.Clone(r.Rest()), key: slices.Clone(key)})
}

func (h *Host) keepUnproven(u unprovenMessage) {
	h.unproven.messages = append(h.unproven.messages, u)
	h.unproven.claims[u.claim]++
	h.parkedBytes += mailbox.Charge(u.message)
}

// takeUnproven removes some messages, and returns them in order.
func (h *Host) takeUnproven(chosen func(*unprovenMessage) bool) (taken [][]byte) {
	h.unproven.messages = slices.DeleteFunc(h.unproven.messages, func(u unprovenMessage) bool {
		if !chosen(&u) {
			return false
		}
		if h.unproven.claims[u.claim]--; h.unproven.claims[u.claim] == 0 {
			delete(h.unproven.claims, u.claim)
		}
		h.parkedBytes -= mailbox.Charge(u.message)
		h.env.Store.Remove(keyspace.Deeds, u.key, len(u.message))
		taken = append(taken, u.message)
		return true
	})
	return taken
}

// deliverProven follows any news of owners.
func (h *Host) deliverProven() {
	for _, message := range h.takeUnproven(func(u *unprovenMessage) bool { return h.proves(u.claim) }) {
		h.Deliver(message)
	}
}

// dropForged follows the registry's answer to a question.
func (h *Host) dropForged(askedAt grid.Time) {
	if forged := h.takeUnproven(func(u *unprovenMessage) bool { return u.since < askedAt }); len(forged) > 0 {
		h.env.Note("forged message dropped")
		h.desk().discard(forged...)
		h.merge(h.desk())
	}
}

// proofDueAt returns when the registry is to be asked for the sake of the unproven messages.
func (h *Host) proofDueAt() grid.Time {
	if len(h.unproven.messages) == 0 || h.lookups.asked > h.lookups.answered {
		return grid.Never
	}
	return h.unproven.messages[0].since.Add(h.limits.LookupWait.Get())
}
