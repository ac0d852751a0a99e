package host

import (
	"maps"
	"slices"
	"time"

	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/store"
	"meridian/internal/wire"
)

// A departure is the source's side of a move.
//
// The copy needs no snapshot. From Begin on, every key that changes is noted in a journal. Destination
// replicas read the space from any source replica, at any later moment, page by page; whatever they catch
// half-changed is in the journal. Once they have their copies, the journal's keys follow with their present
// values, through the logs, a little in each entry. When the destination has caught up, one such batch is
// simply the last. So a freeze carries one entry's worth of changes, whatever the size of the state.
type departure struct {
	move        grid.MoveID
	service     *service
	destination grid.GroupID
	began       uint64 // the index of Begin
	stage       departureStage
	paused      bool
	frozenAt    grid.Time

	journal queue[string]
	noted   map[string]struct{}
	fresh   int // keys noted since the last batch

	// If the journal doesn't shrink, the service earns the right to write by what is sent.
	slowdown    int
	credit      int // in keys, times 1<<maxSlowdown
	badLooks    int
	lookAt      grid.Time
	lastJournal int
	sentKeys    int // since the last look
	sentBytes   int64
}

type departureStage uint8

const (
	queued    departureStage = iota // Begin has come, and waits for an entry with time for it
	copying                         // the destination's replicas are reading the space
	following                       // the journal is being sent
	checking                        // it has run dry once, and the destination is comparing digests
	level                           // the digests match: the next batch that empties the journal is the seal
	frozen                          // only the registry's decision ends this stage, never a timeout
)

func (s *service) frozen() bool { return s.leaving != nil && s.leaving.stage == frozen }

func (s *service) slowed() bool {
	d := s.leaving
	return d != nil && d.slowdown > 0 && d.credit < 0
}

func (d *departure) note(key []byte) {
	if _, ok := d.noted[string(key)]; !ok {
		k := string(key)
		d.noted[k] = struct{}{}
		d.journal.push(k)
		d.fresh++
		d.credit -= 1 << maxSlowdown // a key that is in the journal already adds nothing to send
	}
}

func (h *Host) onBegin(m *control.Begin) {
	id := grid.ServiceID(m.Service)
	if !h.knows(id) || h.rows[id].service == nil || h.rows[id].service.leaving != nil {
		h.giveUp(grid.MoveID(m.Move), "the source doesn't run the service")
		return
	}
	move := grid.MoveID(m.Move)
	h.departures[move] = &departure{move: move, service: h.rows[id].service, destination: grid.GroupID(m.Destination), noted: map[string]struct{}{}}
}

// begin starts the journal, and returns about how many records that has written or read.
func (h *Host) begin(d *departure) (records int) {
	h.env.Note("source began")
	s := d.service
	s.save()
	d.stage, d.began, d.lookAt = copying, h.env.Index, h.env.Now
	small := !h.limits.SmallBytes.Exceeded(s.sum.Bytes)
	if small {
		d.began = 0 // nobody will read its space
		h.env.Store.Scan(s.space, nil, nil, func(key, _ []byte) bool {
			d.note(key)
			return true
		})
	}
	s.leaving, h.choresChanged = d, true
	h.tellRegistry(&control.Message{Kind: &control.Message_Begun{Begun: &control.Begun{Move: uint64(d.move), Bytes: s.sum.Bytes, Small: small}}})
	return 16 + s.callers.len() + s.sessions.len() + s.pending.len() + d.journal.len()
}

func (h *Host) giveUp(move grid.MoveID, reason string) {
	h.tellRegistry(&control.Message{Kind: &control.Message_Failed{Failed: &control.Failed{Move: uint64(move), Reason: reason}}})
}

func (h *Host) onReady(from grid.GroupID, m *control.Ready) {
	switch d := h.departures[grid.MoveID(m.Move)]; {
	case d == nil || d.destination != from:
	case d.stage == copying && !m.Checked:
		h.env.Note("source following")
		d.stage, d.fresh, d.slowdown = following, 0, 0
		d.lookAt, d.lastJournal = h.env.Now.Add(paceInterval), d.journal.len()
		h.choresChanged = true
		h.report(d)
	case d.stage == checking && m.Checked:
		d.stage = level
	}
}

func (h *Host) paceDeparture(m *control.Pace) {
	if d := h.departures[grid.MoveID(m.Move)]; d != nil {
		d.paused = m.Paused
	}
}

// advanceDepartures sends each move's next batch, and returns when it wants the next entry.
func (h *Host) advanceDepartures(facts *control.Facts) grid.Time {
	wake := grid.Never
	spare := int(min(h.env.Now.Sub(h.pumpedAt), 16*time.Millisecond) * changesPerMs / time.Millisecond)
	h.pumpedAt = h.env.Now
	begun := 0
	for _, move := range inOrder(h.departures) {
		d := h.departures[move]
		if d.stage == queued && begun >= beginRecords {
			wake = min(wake, h.env.Now.Add(time.Millisecond))
			continue
		}
		if d.stage == queued {
			begun += h.begin(d)
		}
		if d.stage == frozen {
			continue
		}
		looks := d.lookAt <= h.env.Now
		if looks {
			h.look(d)
		}
		wake = min(wake, d.lookAt)
		if d.stage == copying || d.paused {
			d.credit = 0 // if slowed, it gets one message in each entry
			continue
		}
		if h.limits.WindowBytes.Reached(h.env.Streams.Backlog(d.destination)) {
			continue
		}
		// The freeze ends only when both have answered, so it starts only if both have lately been heard.
		reachable := facts.GetReachable()
		mayFreeze := slices.Contains(reachable, uint32(grid.Registry)) && slices.Contains(reachable, uint32(d.destination))
		spare -= h.sendChanges(d, max(spare, 1), mayFreeze, looks)
		if d.journal.len() > 0 {
			wake = min(wake, h.env.Now.Add(2*time.Millisecond))
		} else if d.stage == level {
			wake = min(wake, h.env.Now.Add(20*time.Millisecond))
		}
	}
	return wake
}

// sendChanges sends as many keys as have been noted since it last did, and as many more as it can spare. It
// returns what it spent on those, counting a large value as several keys.
//
// A check that has no answer is repeated now and then: a copy that was fetched after it can only match a later one.
func (h *Host) sendChanges(d *departure, spare int, mayFreeze, checkAgain bool) (spent int) {
	s, sent := d.service, 0
	changes := &control.Changes{Move: uint64(d.move)}
	for ; d.journal.len() > 0 && spent < spare && len(changes.Pairs) < changesBytes; sent++ {
		key, before := d.journal.pop(), len(changes.Pairs)
		delete(d.noted, key)
		if key[0] != tagHead {
			changes.Pairs = s.appendChange(changes.Pairs, []byte(key))
		}
		if sent >= d.fresh {
			spent += 1 + (len(changes.Pairs)-before)>>10
		}
	}
	d.fresh, d.sentKeys, d.sentBytes = 0, d.sentKeys+sent, d.sentBytes+int64(len(changes.Pairs))
	earned := sent << maxSlowdown >> d.slowdown
	d.credit = min(d.credit+earned, 4*earned)
	if d.journal.len() == 0 {
		d.credit, d.lastJournal = max(0, d.credit), maxJournalKeys
		switch {
		case d.stage == following, d.stage == checking && checkAgain:
			d.stage, changes.Check = checking, h.describe(s, changes)
		case d.stage == level && mayFreeze:
			h.env.Note("source frozen")
			d.stage, d.frozenAt, changes.Seal = frozen, h.env.Now, h.describe(s, changes)
			s.delist()
			h.report(d)
		}
	}
	m := &control.Message{Kind: &control.Message_Changes{Changes: changes}}
	switch {
	case changes.Check != nil || changes.Seal != nil:
		h.env.Tell(d.destination, m)
	case len(changes.Pairs) > 0:
		h.env.Streams.Send(d.destination, m.Encode()) // in no hurry
	}
	return spent
}

func (s *service) appendChange(pairs, key []byte) []byte {
	value, present := s.crew.store.Get(s.space, key)
	return wire.Bytes(wire.Bool(wire.Bytes(pairs, key), present), value)
}

// describe adds the head to a batch that has emptied the journal, and says what the copy must then be.
func (h *Host) describe(s *service, changes *control.Changes) *control.Seal {
	s.updateTimes()
	s.saveHead()
	changes.Pairs = s.appendChange(changes.Pairs, headKey)
	return &control.Seal{SourceIndex: h.env.Index, Digest: s.sum.Digest, Bytes: s.sum.Bytes, Keys: s.sum.Keys}
}

// look slows a service by one more step if its journal isn't shrinking.
func (h *Host) look(d *departure) {
	keys := d.journal.len()
	d.badLooks++
	if keys < d.lastJournal || d.sentKeys == 0 {
		d.badLooks = 0
	}
	switch {
	case keys > maxJournalKeys || d.slowdown > maxSlowdown:
		h.giveUp(d.move, "the service writes faster than it can be copied, even when slowed")
		d.slowdown = 0
	case d.stage == copying && keys > maxJournalKeys/2:
		d.slowdown = 1
	case d.sentKeys == 0:
		d.slowdown = 0 // the hold-up is elsewhere, and the callers need not suffer for it
	case d.badLooks >= 2: // one may be a hiccup
		h.env.Note("slowed")
		d.slowdown, d.credit, d.badLooks = d.slowdown+1, 0, 0
	}
	if d.stage == following && d.sentKeys > 0 {
		h.report(d)
	}
	d.lookAt, d.lastJournal, d.sentKeys = h.env.Now.Add(paceInterval), keys, 0
	if keys == 0 {
		d.lastJournal = maxJournalKeys
	}
}

func (h *Host) report(d *departure) {
	p := &control.Progress{
		Move: uint64(d.move), Stage: control.Progress_FOLLOWING,
		Bytes: d.sentBytes, JournalKeys: int64(d.journal.len()), Slowdown: uint32(d.slowdown),
	}
	if d.stage == frozen {
		p.Stage = control.Progress_FROZEN
	}
	h.tellRegistry(&control.Message{Kind: &control.Message_Progress{Progress: p}})
}

func (h *Host) abortDeparture(move grid.MoveID) {
	d := h.departures[move]
	if d == nil {
		return
	}
	if d.stage == frozen {
		h.env.Note("source thawed")
	}
	delete(h.departures, move)
	d.service.leaving, h.choresChanged = nil, true
	d.service.enlist()
}

// An oldCopy is the space of a service that has left. Replicas of the destination that missed the copy
// can still read it, and it is the way back should the destination lose all of its own.
type oldCopy struct {
	space  store.SpaceID
	began  uint64
	freeAt grid.Time
}

// depart acts on the commit: it sends on all that was held, oldest first.
func (h *Host) depart(s *service) {
	if !s.frozen() {
		panic("host: the registry gave away a service that was not frozen")
	}
	h.env.Note("source left")
	d, r := s.leaving, &h.rows[s.id]
	r.service = nil
	h.countOwed(s, -1)
	h.setAlarm(s, alarm{})
	s.countMail(-s.mailBytes)
	for _, key := range slices.SortedFunc(maps.Keys(s.early), earlyKey.compare) {
		h.forward(r, s.early[key])
	}
	for _, id := range slices.SortedFunc(maps.Keys(s.earlyClients), clientCallID.compare) {
		for _, attempt := range s.earlyClients[id].attempts {
			h.forward(r, attempt)
		}
	}
	for message := range s.lobby.all {
		h.forward(r, message)
	}
	for message := range s.mail.all {
		h.forward(r, message)
	}
	delete(h.departures, d.move)
	h.oldCopies[d.move] = &oldCopy{space: s.space, began: d.began, freeAt: grid.Never}
	h.choresChanged = true
	left := &control.Left{Move: uint64(d.move), FreezeNanos: int64(h.env.Now.Sub(d.frozenAt))}
	h.tellRegistry(&control.Message{Kind: &control.Message_Left{Left: left}})
}

func (h *Host) onRelease(m *control.Release) {
	if old := h.oldCopies[grid.MoveID(m.Move)]; old != nil {
		old.freeAt = h.env.Now
		if !m.AtOnce && old.began != 0 {
			old.freeAt = h.env.Now.Add(lingerTime)
		}
	}
}

// freeOldCopies returns when the next is due. The store frees a space only with the checkpoint that
// records this, so a restart never replays calls against nothing.
func (h *Host) freeOldCopies() grid.Time {
	next := grid.Never
	for move, old := range h.oldCopies {
		if old.freeAt > h.env.Now {
			next = min(next, old.freeAt)
			continue
		}
		h.env.Note("old copy freed")
		h.env.Store.Drop(old.space)
		delete(h.oldCopies, move)
		h.choresChanged = true
	}
	return next
}
