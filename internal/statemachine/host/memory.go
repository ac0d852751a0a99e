package host

import (
	"slices"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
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

// What each item is charged beyond its own bytes.
const (
	messageBytes = 48
	// holdBytes is for a client's early call. It is more than its memory, because each checkpoint has to sort those.
	holdBytes    = 1024
	peerBytes    = 128 // a caller or a callee
	sessionBytes = 128
	ticketBytes  = 128
	timerBytes   = 128
	// callBytes covers the call's record and a reply of up to keptReplyBytes, which never overflows.
	callBytes      = 256
	keptReplyBytes = 128
)

func (h *Host) pool(size *limits.Bytes, used int) admission.Pool {
	reserve := h.limits.ReserveBytes.Get()
	if most := &h.limits.ReservedServices; most.Exceeded(h.living) {
		reserve = max(sessionBytes, reserve*most.Get()/h.living)
	}
	return admission.Pool{Size: size.Get(), Reserve: reserve, Holders: h.living, Used: used}
}

// waitingPool is waitingMemory, or less on full disks: every checkpoint holds all that waits.
func (h *Host) waitingPool() admission.Pool {
	pool := h.waitingMemory()
	if room := int(h.disk.usage().Room()); room < pool.Size {
		return pool.Shrunk(room)
	}
	return pool
}

// waitingMemory must not be used during a round, in which the shards change their counts.
func (h *Host) waitingMemory() admission.Pool {
	used := h.parkedBytes
	for _, w := range h.shards {
		used += w.mailBytes
	}
	return h.pool(&h.limits.WaitingBytes, used)
}

func (h *Host) recordPool() admission.Pool {
	used := 0
	for _, w := range h.shards {
		used += w.recordBytes
	}
	return h.pool(&h.limits.RecordBytes, used)
}

func chargeFor(message []byte) int { return len(message) + messageBytes }

// countMail counts a message in (+1) or out (-1) of those that wait for the service.
func (s *service) countMail(message []byte, sign int) {
	s.mailBytes += sign * chargeFor(message)
	s.shard.mailBytes += sign * chargeFor(message)
	s.share.messages += sign
	if len(message) > 0 && grid.Kind(message[0]) == grid.KindOutcome {
		s.outcomeBytes += sign * chargeFor(message)
	}
}

// fullMailboxes returns the services that have work, and whose outcomes are over their share. Calls don't count, for they may
// be waiting for this very room. Usually all mailboxes
// together have less than one share, and none needs looking at.
func (h *Host) fullMailboxes(waiting admission.Pool) (full []*service) {
	if waiting.Admits(waiting.Used, 0) {
		return nil
	}
	for _, w := range h.shards {
		for _, s := range slices.AppendSeq(slices.Concat(w.resting, w.passed), w.turns.all) {
			if !waiting.Admits(s.outcomeBytes, 0) {
				full = append(full, s)
			}
		}
	}
	return full
}

// countHolds counts in or out so many of the clients' calls that wait for a lower number, apart from their attempts.
func (s *service) countHolds(n int) {
	s.earlyBytes += n * holdBytes
	s.mailBytes += n * holdBytes
	s.shard.mailBytes += n * holdBytes
}

// fit returns as much of a message as may wait beside so many bytes of others. It returns nil for a client's call that
// it has refused.
func (h *Host) fit(message []byte, held int, pool admission.Pool) []byte {
	kind := grid.Kind(message[0])
	if pool.Admits(held, chargeFor(message)) || kind != grid.KindClientCall && pool.Lends() {
		return message
	}
	h.limits.WaitingBytes.Use()
	h.limits.ReserveBytes.Use()
	var m grid.Message
	switch {
	case kind == grid.KindClientCall:
		h.desk().refuse(message, grid.Busy)
		return nil
	case m.Decode(message) != nil || kind != grid.KindCall && kind != grid.KindOutcome || len(m.Method)+len(m.Body) <= messageBytes:
		return message
	case kind == grid.KindOutcome: // it waits for a row
		if h.knows(m.From) {
			h.desk().refuseLargeReplies(&m)
		}
		return h.spill(m, message)
	case h.disk.usage().Spare(diskspace.Growth) >= int64(len(message)):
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
	return []byte(h.rows[s.id].address + " has more calls waiting than its group's disks have room for: try again later")
}

// mayHold reports whether a client's call may wait for one with a lower number. Such calls get half of the service's
// share. If they could fill it, the calls that they wait for would be refused for as long as they themselves were resent.
func (w *shard) mayHold(s *service, message []byte) bool {
	return w.host.round.waiting.Admits(2*(s.earlyBytes+holdBytes+chargeFor(message)), 0)
}

func (t tally) charge() int { return t.calls*callBytes + t.bytes }

func (t timer) charge(name timerName) int {
	return timerBytes + len(name.text) + len(t.method) + len(t.body) + t.failure.charge()
}

func (s *service) recordBytes() int {
	return s.unanswered.charge() + s.keptCharge + s.timerBytes + s.tickets.len()*ticketBytes + s.sessions.len()*sessionBytes + (s.callers.len()+s.callees.len())*peerBytes
}

// chargeRecords brings the group's total up to date with the service's records, or with none.
func (s *service) chargeRecords(bytes int) {
	s.shard.recordBytes += bytes - s.chargedBytes
	s.chargedBytes = bytes
}

// mayRecord reports whether the service may have more bytes of one kind of record, of which it has some already. Each
// kind has a reserve of its own. Beyond that, no part of the records may take more than half of the service's share, so
// that its sessions, or its calls to one callee that is stuck, leave room for all else that it does.
func (s *service) mayRecord(kind, part, more int) bool {
	return s.fitsIn(&s.shard.host.round.records, kind, s.recordBytes()-s.stranded()+part, more)
}

func (s *service) fitsIn(pool *admission.Pool, kind, held, more int) bool {
	if kind+more <= pool.Reserve || held < pool.Share() || held+more <= pool.EqualPart() {
		return true
	}
	s.shard.limits.RecordBytes.Use()
	return false
}

// Calls to a group that doesn't answer are stranded. They count against further calls to such a group, and against nothing
// else: a small call takes far more of the records than of the stream, so they could fill the pool before the stream's bound
// stopped them. The records may thus take up to twice as much while a group is down.

// stranded returns the charge for the service's stranded calls.
func (s *service) stranded() int { return min(s.strandedCharge, s.unanswered.charge()) }

// countStranded is called in each entry. It looks at every callee, so it counts only now and then, and only if that matters.
func (h *Host) countStranded() {
	if h.env.Now >= h.strandedAt && h.strandedMatters() {
		h.recountStranded(func(*service) int { return 0 })
	}
}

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
		charge := 0
		for id, c := range s.callees.rows.all {
			owner := h.rows[id].Owner
			if owes[owner] = true; h.desk().stalled(owner) {
				charge += c.charge()
			}
		}
		s.strandedCharge = max(charge, least(s))
		h.stranded += s.strandedCharge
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
	for id, c := range s.callees.rows.all {
		if h.rows[id].Owner != h.env.Group {
			abroad += c.charge()
		}
	}
	if abroad > h.recordPool().Reserve && h.strandedMatters() {
		s.strandedCharge = abroad
		h.recountStranded((*service).stranded)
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
func (h *Host) mayAdopt(recordBytes int) bool {
	pool := h.recordPool()
	pool.Reserve *= recordKinds
	for _, a := range h.arrivals {
		pool.Used += a.recordBytes
	}
	if pool.Adopts(recordBytes) {
		return true
	}
	h.limits.RecordBytes.Use()
	return false
}

// remembersCallers returns how long a caller's record lies idle before it may go. A call that has been accepted can't be
// refused for want of one, so a service that is over its share keeps them for a shorter time instead.
func (s *service) remembersCallers() time.Duration {
	l := s.shard.limits
	if held := s.callers.len() * peerBytes; !s.mayRecord(held, held, 0) {
		return min(l.ForgetAfter.Get(), l.SweepRest.Get())
	}
	return l.ForgetAfter.Get()
}

// mayDefer refuses only the call that would wait, and never the one that would end the waiting.
func (s *service) mayDefer(to *asker) bool {
	if to.service == 0 && s.shard.limits.MaxSavedBytes.Reached(s.promisedBytes()) && !s.savesLittle(to.session) {
		return false
	}
	held := s.tickets.len() * ticketBytes
	return s.mayRecord(held, held, ticketBytes)
}
