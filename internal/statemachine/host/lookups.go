package host

import (
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/keyspace"
)

// A deploy doesn't wait for a group that is down, and no group can tell that its table is old. So a handler that calls an unknown
// address is undone, and its service waits while the group asks the registry. The answer comes behind all rows that the registry has.
// The table is then new enough for all that the service had waiting before the question, and only those handlers are told "unknown".
// A message was sent before the question, however long it then waits. A timer has only the time that its handler sees, so it needs a recent answer.
// If the registry is silent, they are told that there is no room, which they may try again. See journal/unknown-addresses.md.

var lookupKey, lookupTimesKey = []byte("lookups"), []byte("times")

// lookups numbers the group's questions. At most one is unanswered.
type lookups struct {
	asked, answered         uint64
	askedAt                 grid.Time
	askedWall, answeredWall grid.Time  // the wall times at which those two were asked
	services                []*service // that may have a lookup
	unsaved                 bool
}

// A lookup says for which of a service's work a question speaks.
type lookup struct {
	question uint64 // or 0
	first    [2]int // so many messages of the mailboxes fromMail and fromClients
	ahead    int    // clients' calls that have since been put before those. It doesn't speak for them
	rerun    uint8  // a bit for the source whose handler was undone, until that has run again

	covered bool // it speaks for the message that this step has taken
	counted bool // that was one of first
	begun   bool // in this step
}

// take notes that a message has left a mailbox. One that came after the question may lead to any of the service's later work.
func (l *lookup) take(source int) {
	if l.first[source] > 0 {
		l.first[source]--
		l.covered, l.counted = true, true
	} else {
		*l = lookup{}
	}
}

// takeClient is take for a client's call. A later one that gets no handler leads to no work, so it leaves the lookup standing.
func (l *lookup) takeClient(endsUnrun bool) {
	switch {
	case l.ahead == 0 && l.first[fromClients] > 0:
		l.take(fromClients)
	case endsUnrun:
		l.ahead = max(0, l.ahead-1)
	default:
		*l = lookup{}
	}
}

// putAhead notes that a client's call goes before all for which the lookup speaks. It may have been one of them.
func (l *lookup) putAhead(wasFirst bool) {
	if l.first[fromClients] > 0 {
		l.ahead++
	}
	if wasFirst {
		l.first[fromClients]--
	}
}

// takeFromLine notes that a message of a line is tried. That has been through take, so a question which still stands speaks for it.
func (l *lookup) takeFromLine() { l.covered = true }

// trim precedes each new message, since some may have been taken from the back of a mailbox.
func (l *lookup) trim(s *service) {
	l.ahead = min(l.ahead, s.mail.Clients.Len())
	l.first = [2]int{min(l.first[fromMail], s.mail.Services.Len()), min(l.first[fromClients], s.mail.Clients.Len()-l.ahead)}
}

// denyAddress answers a call to an address that the table lacks, or hides from this service.
func (t *handler) denyAddress() error {
	s, l := t.service, &t.service.lookup
	h := s.shard.host
	switch {
	case l.question != 0 && l.question <= h.lookups.answered && (l.covered || l.rerun == 1<<t.source && !s.needsNewerAnswer()):
		h.env.Note("address denied")
		return sandbox.ErrUnknownAddress
	case h.lookupIsOverdue():
		h.env.Note("address left unsettled")
		return sandbox.ErrNoRoom
	}
	if !s.looksUp {
		s.looksUp, s.shard.lookingUp = true, append(s.shard.lookingUp, s)
	}
	*l = lookup{question: h.lookups.asked + 1, rerun: 1 << t.source, begun: true}
	return executor.ErrRunLater
}

// endLookupStep follows a step of a service that has a lookup. Any message that was undone is back in its mailbox by now.
func (w *shard) endLookupStep(s *service) {
	switch l := &s.lookup; {
	case l.begun:
		l.first = [2]int{s.mail.Services.Len(), s.mail.Clients.Len()}
	case l.counted && w.verdict == executor.CutShort:
		l.first[w.handler.source]++
	}
	for source, seed := range s.drawn {
		if seed == 0 { // no run of this source is waiting to be repeated
			s.lookup.rerun &^= 1 << source
		}
	}
	s.lookup.covered, s.lookup.counted, s.lookup.begun = false, false, false
}

func (s *service) waitsForLookup() bool {
	h := s.shard.host
	return s.looksUp && (s.lookup.question > h.lookups.answered || s.needsNewerAnswer()) && !h.lookupIsOverdue()
}

// needsNewerAnswer is for a timer that was undone. It goes by the wall time, which handlers see, and which also counts a pause of the whole group. An answer may take one
// LookupWait to come, and is then good for another. A deploy waits that long for a group that the registry can't reach.
func (s *service) needsNewerAnswer() bool {
	h := s.shard.host
	return s.lookup.rerun == 1<<fromTimers && h.env.Wall().Sub(h.lookups.answeredWall).Abs() > 2*h.limits.LookupWait.Get()
}

// rerunIsDue reports whether the registry has just answered for a handler that was undone. The answer would not survive a move.
// That handler may never run again, so this ends by itself.
func (s *service) rerunIsDue() bool {
	h := s.shard.host
	return s.lookup.rerun != 0 && s.lookup.question == h.lookups.answered && h.env.Now.Sub(h.lookups.askedAt) < h.limits.LookupWait.Get()
}

func (h *Host) lookupIsOverdue() bool {
	return h.lookups.asked > h.lookups.answered && h.limits.LookupWait.Reached(h.env.Now.Sub(h.lookups.askedAt))
}

func (h *Host) describeLookups() []string {
	if !h.lookupIsOverdue() {
		return nil
	}
	return []string{`the registry has not said whether an address exists, so handlers that call one which the group doesn't know are told "no room"`}
}

func (h *Host) onLookedUp(question uint64) {
	h.lookups.answered, h.lookups.unsaved = question, true
	if question == h.lookups.asked {
		h.lookups.answeredWall = h.lookups.askedWall
		h.dropForged(h.lookups.askedAt)
	}
}

// advanceLookups ends an entry.
func (h *Host) advanceLookups() {
	ls := &h.lookups
	for _, w := range h.shards {
		ls.services, w.lookingUp = append(ls.services, w.lookingUp...), nil
	}
	wantsProof := h.proofDueAt() <= h.env.Now
	if len(ls.services) == 0 && !ls.unsaved && !wantsProof {
		return
	}
	ls.services = slices.DeleteFunc(ls.services, func(s *service) bool {
		if !s.inTurns || s.lookup.question == 0 || h.rows[s.id].service != s {
			s.looksUp, s.lookup = false, lookup{}
		}
		return !s.looksUp
	})
	if wantsProof || ls.asked == ls.answered && slices.ContainsFunc(ls.services, func(s *service) bool { return s.lookup.question > ls.asked || s.needsNewerAnswer() }) {
		ls.asked, ls.askedAt, ls.askedWall = ls.asked+1, h.env.Now, h.env.Wall()
		h.tellRegistry(&control.Message{Kind: &control.Message_LookUp{LookUp: ls.asked}})
	}
	b := wire.Uint(wire.Uint(wire.Uint(nil, ls.asked), ls.answered), ls.askedAt)
	for _, s := range ls.services {
		l := &s.lookup
		b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, s.id), l.question), l.first[0]), l.first[1]), uint64(l.ahead)<<8|uint64(l.rerun))
	}
	h.env.Store.Set(keyspace.Lookups, lookupKey, b)
	h.env.Store.Set(keyspace.Lookups, lookupTimesKey, wire.Uint(wire.Uint(nil, ls.askedWall), ls.answeredWall))
	ls.unsaved = false
}

func (h *Host) loadLookups() {
	value, ok := h.env.Store.Get(keyspace.Lookups, lookupKey)
	if !ok {
		return
	}
	r := wire.Read(slices.Clone(value))
	h.lookups = lookups{asked: r.Uint(), answered: r.Uint(), askedAt: grid.Time(r.Uint())}
	if value, ok := h.env.Store.Get(keyspace.Lookups, lookupTimesKey); ok { // format 27 has none, so its answer is old
		times := wire.Read(value)
		h.lookups.askedWall, h.lookups.answeredWall = grid.Time(times.Uint()), grid.Time(times.Uint())
	}
	for r.More() {
		id, l := grid.ServiceID(r.Uint()), lookup{question: r.Uint(), first: [2]int{int(r.Uint()), int(r.Uint())}}
		packed := r.Uint()
		l.ahead, l.rerun = int(packed>>8), uint8(packed)
		if h.knows(id) && h.rows[id].service != nil {
			h.rows[id].service.looksUp, h.rows[id].service.lookup = true, l
			h.lookups.services = append(h.lookups.services, h.rows[id].service)
		}
	}
}
