package host

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/tracing/timeline"
)

// What the host notes for its replica's timeline. None of it is replicated, and nothing here acts on it.

// observations are what one shard has noted in one entry.
type observations struct {
	heaviest     grid.ServiceID // the service with the longest turn
	heaviestFuel int64
	calls        []TimedCall
	moved        []timeline.Span
	held         []heldClients
}

// A TimedCall is a sampled call between services that has had its outcome.
type TimedCall struct {
	Caller, Callee grid.ServiceID
	SentIn         uint64        // the index of the entry
	Wait           time.Duration // by the entries' stamps
}

// A sampledCall is the one unanswered call of a service that is being timed. When it has its outcome, the
// service's next call takes its place.
type sampledCall struct {
	number uint64
	sentIn uint64
	sentAt grid.Time
}

func (w *shard) observeCall(s *service) {
	if s.sampled.number == 0 {
		s.sampled = sampledCall{s.lastCall, w.env.Index, w.env.Now}
	}
}

func (w *shard) observeOutcome(s *service, m *grid.Message) {
	if m.Number != s.sampled.number {
		return
	}
	if w.env.Leading() {
		w.observed.calls = append(w.observed.calls, TimedCall{s.id, m.From, s.sampled.sentIn, w.env.Now.Sub(s.sampled.sentAt)})
	}
	s.sampled = sampledCall{}
}

func (w *shard) observeStep(s *service, fuel int64) {
	if o := &w.observed; fuel > o.heaviestFuel {
		o.heaviest, o.heaviestFuel = s.id, fuel
	}
}

// heldClients says for how long a service has held its clients' calls, which it no longer does.
type heldClients struct {
	service grid.ServiceID
	time    time.Duration
}

// observeHold is called after each turn, with whether the service held its clients in that.
func (w *shard) observeHold(s *service, held bool) {
	switch {
	case held && s.heldSince == 0:
		w.env.Note("clients held")
		s.heldSince = w.env.Now
	case !held && s.heldSince != 0:
		if w.env.Leading() {
			w.observed.held = append(w.observed.held, heldClients{s.id, w.env.Now.Sub(s.heldSince)})
		}
		s.heldSince = 0
	}
}

// observeRow is called before a row changes.
func (h *Host) observeRow(id grid.ServiceID, route grid.Route) {
	if o := &h.desk().observed; h.knows(id) && route.Epoch > h.rows[id].Epoch {
		o.moved = append(o.moved, timeline.Span{
			Kind: timeline.Moved, Entry: h.env.Index, Service: id, Peer: h.rows[id].Owner, Number: uint64(route.Epoch),
		})
	}
}

// An Observer is told what an entry did to calls' waits.
type Observer interface {
	// Moved takes a timeline.Moved span, without its times.
	Moved(timeline.Span)
	Answered(TimedCall)
	// Held says for how long a service had held its clients' calls.
	Held(grid.ServiceID, time.Duration)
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
		if o.heaviestFuel > fuel {
			address, fuel = h.rows[o.heaviest].Address, o.heaviestFuel
		}
		*o = observations{calls: o.calls[:0], held: o.held[:0]}
	}
	if h.env.Leading() {
		h.observeMailboxes(to)
	}
	return address, time.Duration(fuel/sandbox.FuelPerMicrosecond) * time.Microsecond
}

func (h *Host) observeMailboxes(to Observer) {
	for _, w := range h.shards {
		for s := range w.turns.all {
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
	for _, d := range h.departures {
		if s := d.service; s.frozen() {
			to.Waiting(timeline.Mailbox{Service: s.id, Why: timeline.Frozen, Entry: h.env.Index, Peer: d.destination})
		}
	}
}
