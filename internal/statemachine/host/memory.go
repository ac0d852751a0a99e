package host

import (
	"slices"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/storage/diskspace"
)

// All the memory that services and their callers can make a group hold is charged to one service, in one of two pools
// (admission.Pool). So whoever fills a pool is refused first.
//
//   - Waiting messages are charged to the service that they are for. When it is over its share, its clients are refused
//     and its callers' groups are told to stop (backlog.go). Calls that were on their way are still taken, since
//     other groups may have held many while this one was down. When the pool is nearly used up, such a call waits on
//     the disk (spill.go), and so does an outcome (overflow.go). Only if the disks are full too is a call shed: it keeps its place
//     in the order, without its body, and is rejected in its turn. Overload is never pushed back, because two groups that did so
//     could wait for each other.
//   - Records are what a service remembers: its unanswered calls, with their bodies, and its deferred replies, sessions,
//     callers and timers. When it is over its share, it gets no new ones.
//
// The pools are separate so that a service whose mailbox has been flooded can still do its work.

// keptReplyBytes is the size of a reply that budgets.CallBytes covers, and that therefore never overflows.
const keptReplyBytes = 128

func (h *Host) pool(size *limits.Bytes, used int) admission.Pool {
	return admission.Pool{Size: size.Get(), Reserve: h.reserve(), Holders: h.living, Used: used, Tenants: h.tenants.living}
}

// reserve returns what each service may hold of a pool, whatever the others do.
func (h *Host) reserve() int {
	reserve := h.limits.ReserveBytes.Get()
	if most := &h.limits.ReservedServices; most.Exceeded(h.living) {
		return max(budgets.SessionBytes, reserve*most.Get()/h.living)
	}
	return reserve
}

// partOf returns a pool as it is for this service.
func (s *service) partOf(pool admission.Pool) admission.Pool { return pool.For(s.tenant.living) }

// waitingPool is waitingMemory, or less on full disks: every checkpoint holds all that waits.
func (h *Host) waitingPool() admission.Pool { return h.withinDisks(h.waitingMemory()) }

// waitingReserve returns how much may always wait for a service. It is asked for each message, and so builds no pool unless the disks are full.
func (h *Host) waitingReserve() int {
	if int(h.disk.Usage().Room()) >= h.limits.WaitingBytes.Get() {
		return h.reserve()
	}
	return h.withinDisks(h.pool(&h.limits.WaitingBytes, 0)).Reserve
}

func (h *Host) withinDisks(pool admission.Pool) admission.Pool {
	if room := int(h.disk.Usage().Room()); room < pool.Size {
		return pool.Shrunk(room)
	}
	return pool
}

// waitingMemory must not be used during a round, in which the shards change their counts.
func (h *Host) waitingMemory() admission.Pool {
	used := h.unpostedBytes()
	for _, w := range h.shards {
		used += w.mail.Bytes
	}
	return h.pool(&h.limits.WaitingBytes, used)
}

func (h *Host) recordPool() admission.Pool {
	used := 0
	for _, w := range h.shards {
		used += w.ledger.RecordBytes
	}
	return h.pool(&h.limits.RecordBytes, used)
}

// fullMailboxes returns the services that have work, and whose outcomes are over their share. Calls don't count, for they may
// be waiting for this very room. Usually all mailboxes
// together have less than one share, and none needs looking at.
func (h *Host) fullMailboxes(waiting admission.Pool) (full []*service) {
	if waiting.Admits(waiting.Used, 0) {
		return nil
	}
	for _, w := range h.shards {
		for _, s := range slices.AppendSeq(slices.Concat(w.resting, w.passed), w.turns.Listed.All) {
			if !waiting.Admits(s.mail.OutcomeBytes(), 0) {
				full = append(full, s)
			}
		}
	}
	return full
}

// fit returns as much of a message as may wait beside so many bytes of others. It returns nil for a client's call that
// it has refused.
func (h *Host) fit(message []byte, held int, pool admission.Pool) []byte {
	kind := grid.Kind(message[0])
	if pool.Admits(held, mailbox.Charge(message)) || kind != grid.KindClientCall && pool.Lends() {
		return message
	}
	h.limits.WaitingBytes.Use()
	h.limits.ReserveBytes.Use()
	var m grid.Message
	switch {
	case kind == grid.KindClientCall:
		h.desk().refuse(message, grid.Busy)
		return nil
	case m.Decode(message) != nil || kind != grid.KindCall && kind != grid.KindOutcome || len(m.Method)+len(m.Body) <= mailbox.MessageBytes:
		return message
	case kind == grid.KindOutcome: // it waits for a row
		if h.knows(m.From) {
			h.desk().refuseLargeReplies(&m)
		}
		return h.spill(m, message)
	case h.disk.Usage().Spare(diskspace.Growth) >= int64(len(message)):
		return h.spill(m, message)
	}
	h.env.Note("call shed")
	m.Method, m.Body, m.Deadline = nil, nil, shed
	h.desk().countRefusal(m.To, control.Refused_SHED)
	return m.Append(nil)
}

// shed is the deadline of a call whose body had no room, in memory or on the disks.
const shed grid.Time = -2

func (h *Host) reasonShed(s *service) []byte {
	return []byte(h.rows[s.id].Address + " has more calls waiting than its group's disks have room for: try again later")
}

// mayHold reports whether a client's call may wait for one with a lower number. Such calls get half of the service's
// share. If they could fill it, the calls that they wait for would be refused for as long as they themselves were resent.
func (w *shard) mayHold(s *service, message []byte) bool {
	return s.partOf(w.host.round.waiting).Admits(2*(s.mail.HeldBytes()+mailbox.HoldBytes+mailbox.Charge(message)), 0)
}

// countStranded is called in each entry (see budgets.Account.Stranded).
// It looks at every callee, so it counts only now and then, and only if that matters.
func (h *Host) countStranded() {
	if h.env.Now >= h.strandedAt && h.strandedMatters() {
		h.recountStranded(func(*service) int { return 0 })
	}
}

// strands reports whether calls to a service count as stranded. If it was lost with a dead group, its heir may take seconds to settle them.
func (w *shard) strands(callee *row) bool { return callee.Lost || w.stalled(callee.Owner) }

func (h *Host) strandedMatters() bool {
	pool := h.recordPool()
	return h.stranded > 0 || pool.Used >= pool.Size/strandedShare
}

// recountStranded leaves each service a charge of at least so much. The calls may be on the stream of their caller's last group,
// or have been taken, and an empty stream never stalls. So each group that owes outcomes gets something to acknowledge by the next count.
func (h *Host) recountStranded(least func(*service) int) {
	h.strandedAt, h.stranded = h.env.Now.Add(h.limits.Stalled.Get()), 0
	var owes [grid.Registry]bool
	for s := range h.services {
		// Only one overdue callee counts, or a service could fill its share anew for each that it can find.
		charge, overdue := 0, 0
		for id, c := range s.outgoing.Callees {
			r := &h.rows[id]
			if owes[r.Owner] = true; h.desk().strands(r) {
				charge += c.Charge()
			} else if c.Overdue(h.env.Now.Add(s.shift)) {
				overdue = max(overdue, c.Charge())
			}
		}
		s.account.StrandedBytes = max(charge+overdue, least(s))
		h.stranded += s.account.StrandedBytes
	}
	for group := range grid.Registry {
		if owes[group] && group != h.env.Group && h.env.Streams.Backlog(group) == 0 {
			h.env.Streams.Send(group, new(control.Message).Encode())
		}
	}
}

// presumeStranded is for a service that has arrived. Its calls to other groups count as stranded until those have had the
// time to answer this one. That puts off the next count, so this one ends no presumption for an earlier arrival.
func (h *Host) presumeStranded(s *service) {
	abroad := 0
	for id, c := range s.outgoing.Callees {
		if h.rows[id].Owner != h.env.Group {
			abroad += c.Charge()
		}
	}
	if abroad > h.recordPool().Reserve && h.strandedMatters() {
		s.account.StrandedBytes = abroad
		h.recountStranded(func(s *service) int { return s.account.Stranded() })
	}
}

// strandedShare is the part of the pool that must be used for that: one in this many.
const strandedShare = 16

// unstrandedPool is recordPool without the stranded calls.
func (h *Host) unstrandedPool() admission.Pool {
	pool := h.recordPool()
	pool.Used = max(0, pool.Used-h.stranded)
	return pool
}

// recordKinds counts those that have a reserve each: unanswered calls, deferred replies, sessions, callers and timers.
const recordKinds = 5

// mayAdopt reports whether the group has room for the records of a service that is arriving. They are counted only
// at its seal, because they may grow until then. There is always room for what its reserves would have let it make here.
func (h *Host) mayAdopt(recordBytes, promised int) bool {
	pool := h.recordPool()
	pool.Reserve *= recordKinds
	pool.Used += promised
	if pool.Adopts(recordBytes) {
		return true
	}
	h.limits.RecordBytes.Use()
	return false
}
