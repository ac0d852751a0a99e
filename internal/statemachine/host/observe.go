package host

import (
	"cmp"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/tracing/timeline"
)

// What the host notes for its replica's timeline. None of it is replicated, and nothing here acts on it.

// observations are what one shard has noted in one entry.
type observations struct {
	heaviest     grid.ServiceID // the service with the longest turn
	heaviestFuel int64
	calls        []TimedCall
	moved        []timeline.Span
	held         []delay // of clients' calls, which are no longer held
	late         []delay // of timers
}

// A TimedCall is a sampled call between services that has had its outcome.
type TimedCall struct {
	Caller, Callee grid.ServiceID
	SentIn         uint64        // the index of the entry
	Wait           time.Duration // by the entries' stamps
	Deferred       time.Duration // the part of that for which the callee put off its reply
}

// A sampledCall is the one unanswered call of a service that is being timed. When it has its outcome, the
// service's next call takes its place.
type sampledCall struct {
	number       uint64
	sentIn       uint64
	sentAt       grid.Time
	calleesEpoch grid.Epoch
}

func (w *shard) observeCall(s *service, callee grid.ServiceID) {
	if s.sampled.number == 0 {
		s.sampled = sampledCall{s.lastCall, w.env.Index, w.env.Now, w.host.rows[callee].Epoch}
	}
}

func (w *shard) observeOutcome(s *service, m *grid.Message) {
	if m.Number != s.sampled.number {
		return
	}
	// A callee's clock stands still in a freeze, which would so look like a wait. What a freeze does hold up is recorded at its source.
	deferredAcrossMove := m.Deferred > 0 && w.host.rows[m.From].Epoch != s.sampled.calleesEpoch
	if w.env.Leading() && !deferredAcrossMove {
		w.observed.calls = append(w.observed.calls, TimedCall{s.id, m.From, s.sampled.sentIn, w.env.Now.Sub(s.sampled.sentAt), m.Deferred})
	}
	s.sampled = sampledCall{}
}

func (w *shard) observeStep(s *service, fuel int64) {
	if o := &w.observed; fuel > o.heaviestFuel {
		o.heaviest, o.heaviestFuel = s.id, fuel
	}
}

// A delay is a time for which some of a service's work has waited.
type delay struct {
	service grid.ServiceID
	time    time.Duration
}

// turnTimes are a service's clock and calendar at its last turn on this replica, or zero.
type turnTimes struct{ clock, calendar grid.Time }

// observeTimer notes how late a timer runs, if a deferred reply waits for it. A calendar can jump, as when the next owner's
// clocks are ahead. So the time is taken by the service's clock, from where the two stood at its last turn.
func (w *shard) observeTimer(s *service, name timers.Name, timer *timers.Timer) {
	if !w.env.Leading() || s.lastTurn.clock == 0 || timer.Failure != nil || s.tickets.Find(cmp.Or(name.Ticket, timer.Serves)) == nil {
		return
	}
	late := min(s.calendar.Sub(timer.DueAt()), s.clock.Sub(s.lastTurn.clock)+s.lastTurn.calendar.Sub(timer.DueAt()))
	if late >= timeline.SlowWait {
		w.observed.late = append(w.observed.late, delay{s.id, late})
	}
}

// observeHold is called after each turn, with whether the service held its clients in that.
func (w *shard) observeHold(s *service, held bool) {
	s.lastTurn = turnTimes{s.clock, s.calendar}
	switch {
	case held && s.heldSince == 0:
		w.env.Note("clients held")
		s.heldSince = w.env.Now
	case !held && s.heldSince != 0:
		if w.env.Leading() {
			w.observed.held = append(w.observed.held, delay{s.id, w.env.Now.Sub(s.heldSince)})
		}
		s.heldSince = 0
	}
}

// observeRow is called before a row changes.
func (h *Host) observeRow(id grid.ServiceID, route grid.Route, move grid.MoveID) {
	if !h.knows(id) || route.Epoch <= h.rows[id].Epoch {
		return
	}
	o := &h.desk().observed
	o.moved = append(o.moved, timeline.Span{
		Kind: timeline.Moved, Entry: h.env.Index, Service: id, Peer: h.rows[id].Owner, Number: uint64(route.Epoch),
	})
	if route.Owner == h.env.Group && move != 0 && h.env.Leading() {
		o.moved = append(o.moved, timeline.Span{Kind: timeline.TookOver, Entry: uint64(move), Service: id})
	}
}

// An Observer is told what an entry did to calls' waits.
type Observer interface {
	// Moved takes a timeline.Moved or TookOver span, without its times.
	Moved(timeline.Span)
	Answered(TimedCall)
	// Held says for how long a service had held its clients' calls.
	Held(grid.ServiceID, time.Duration)
	// Late says how late a timer ran for which a deferred reply was waiting.
	Late(grid.ServiceID, time.Duration)
	Waiting(timeline.Mailbox)
}

// Observe reports what has been noted since it was last called, and on a leader which mailboxes are still
// waiting. It returns the service that had the longest handler, and about how long that ran by its fuel.
func (h *Host) Observe(to Observer) (address string, ran time.Duration) {
	var fuel int64
	for _, w := range h.shards {
		o := &w.observed
		for _, span := range o.moved {
			to.Moved(span)
		}
		for _, call := range o.calls {
			to.Answered(call)
		}
		for _, held := range o.held {
			to.Held(held.service, held.time)
		}
		for _, late := range o.late {
			to.Late(late.service, late.time)
		}
		if o.heaviestFuel > fuel {
			address, fuel = h.rows[o.heaviest].Address, o.heaviestFuel
		}
		*o = observations{calls: o.calls[:0], held: o.held[:0], late: o.late[:0]}
	}
	if h.env.Leading() {
		h.observeMailboxes(to)
	}
	return address, time.Duration(fuel/sandbox.FuelPerMicrosecond) * time.Microsecond
}

func (h *Host) observeMailboxes(to Observer) {
	for _, w := range h.shards {
		for s := range w.turns.Listed.All {
			box := timeline.Mailbox{Service: s.id, Why: timeline.Backlog, Handled: s.handled, Waiting: s.mail.Queued()}
			if s.slowed() {
				box.Why = timeline.Slowed
			}
			if s.heldSince != 0 {
				box.Waiting = s.mail.Services.Len()
			}
			if box.Waiting > 0 {
				to.Waiting(box)
			}
		}
	}
	for d := range h.departures.Frozen {
		s := h.rows[d.Service.ID()].service
		box := timeline.Mailbox{Service: s.id, Why: timeline.Frozen, Entry: h.env.Index, Peer: d.Destination, Move: d.Move}
		box.Work, box.DueIn = s.firstWork()
		to.Waiting(box)
	}
}

// firstWork returns what a frozen service would do first. Clients' calls are left out, since their gateways time those. So are its
// timers if no caller waits for a reply.
func (s *service) firstWork() (work string, dueIn time.Duration) {
	fromService := func(message []byte) bool { return !isClientCall(message) }
	if s.mail.Services.Len() > 0 || slices.ContainsFunc(s.leaving.Copied.Messages, fromService) {
		return timeline.Message, 0
	}
	if s.tickets.Len() == 0 || s.nextTimer() == grid.Never {
		return "", 0
	}
	_, calendar := s.times()
	return timeline.Timer, min(max(s.nextTimer().Sub(calendar), 0), grid.MaxSpan)
}
