package router

import (
	"slices"
	"time"

	"meridian/internal/tracing/timeline"
)

const (
	// SpellLength is the grain of the history of waits.
	SpellLength = 100 * time.Millisecond

	busySpell = 3                // calls in one spell, from which a service counts as busy
	watchTTL  = 30 * time.Second // for which a service counts as moving, once it has moved or been asked about
	maxSpells = 256 << 10        // of all services together: 8 MiB

	maxSpellsShown = 6000 // of one service: ten minutes' worth
)

// A Spell sums up the waits of the calls to one service that ended within one SpellLength.
type Spell struct {
	Age     time.Duration // of its start
	Calls   int
	Longest time.Duration // from a call's arrival at this router until its outcome or its deferral, resends included
}

// history shows what a move has cost a service's callers.
//
// A call only adds to its service's open spell. When that is over, it is kept if the service is busy or
// moving, in one ring for all services, linked to the service's previous one. So nothing is allocated, swept
// or searched, and a busier gateway remembers a shorter time.
type history struct {
	ring []spell
	kept uint64 // spells so far; they are numbered from 1
}

type spell struct {
	start, longest time.Duration
	calls          int
	previous       uint64 // the number of the service's last kept spell before this one, or 0
}

// waits is one service's part of the history.
type waits struct {
	open         spell
	watchedUntil time.Duration
	lastHeld     time.Duration // when the last call came whose hold was recorded
}

func (w *waits) watch(now time.Duration) { w.watchedUntil = now + watchTTL }

func (h *history) record(w *waits, now, wait time.Duration) {
	if now-w.open.start >= SpellLength {
		previous := w.open.previous
		if w.open.calls >= busySpell || w.open.calls > 0 && w.open.start < w.watchedUntil {
			previous = h.keep(w.open)
		}
		w.open = spell{start: now - now%SpellLength, previous: previous}
	}
	w.open.calls++
	w.open.longest = max(w.open.longest, wait)
}

func (h *history) keep(s spell) uint64 {
	if len(h.ring) < maxSpells {
		h.ring = append(h.ring, s)
	} else {
		h.ring[h.kept%maxSpells] = s
	}
	h.kept++
	return h.kept
}

// spells returns a service's spells that started after since, oldest first.
func (h *history) spells(w *waits, now, since time.Duration) (spells []Spell) {
	for s := w.open; s.calls > 0 && s.start > since && len(spells) < maxSpellsShown; s = h.ring[(s.previous-1)%maxSpells] {
		spells = append(spells, Spell{now - s.start, s.calls, s.longest})
		if s.previous == 0 || h.kept-s.previous >= maxSpells {
			break
		}
	}
	slices.Reverse(spells)
	return spells
}

// shortestHold is the time below which it is not worth recording that a call was held.
const shortestHold = time.Millisecond

// recordAttempt tells the timeline why a call is sent only now.
func (t *tracker) recordAttempt(c *call) {
	if c.state == held {
		c.waitingFrom = min(c.waitingFrom, t.now)
	}
	s, spans, late := c.service, t.cfg.Timeline, t.now-c.waitingFrom
	if late <= shortestHold {
		return
	}
	sampled := (c.waitingFrom - s.waits.lastHeld).Abs() >= max(late/timeline.HeldBackGrain, shortestHold)
	if sampled {
		s.waits.lastHeld = c.waitingFrom
	}
	if oldest := s.calls.first; c == oldest || sampled && oldest.wasTaken {
		spans.Add(timeline.Span{Kind: timeline.Resent, Start: spans.Now().Add(-late), Service: s.id})
	}
	if sampled && s.window.Limited() && c.needsTurn() {
		inBacklog := min(late, t.now-s.queue.Since) // before that it may have waited for a leader
		spans.Add(timeline.Span{Kind: timeline.HeldBack, Start: spans.Now().Add(-inBacklog), Number: uint64(late - inBacklog), Service: s.id})
	}
}

// A call waits until its service takes it. If the reply is deferred, the time that follows is the service's own. The call waits
// again only if that reply can't reach it: from when the router has to drop it, or sends the call to a new owner or leader.

// longDeferral is the time from which a deferred reply is recorded, so that nothing else is blamed for it.
const longDeferral = 500 * time.Millisecond

// recordTaken ends a call's wait. If a resend finds it still deferred, then that has delayed nothing.
func (t *tracker) recordTaken(c *call) {
	if !c.wasTaken {
		t.recordWait(c)
	}
	c.waitingFrom = never
}

func (t *tracker) recordEnd(c *call) {
	if c.waitingFrom != never {
		t.recordWait(c)
	}
	if spans := t.cfg.Timeline; c.takenAt != 0 && t.now-c.takenAt >= longDeferral {
		spans.Add(timeline.Span{Kind: timeline.Deferred, Start: spans.Now().Add(c.arrived - t.now), Number: uint64(c.takenAt - c.arrived), Service: c.service.id})
	}
}

func (t *tracker) recordWait(c *call) {
	wait := t.now - c.waitingFrom
	if c.eras == AsksForEra && wait <= t.limits.QueueTarget.Get() { // only a slow question delays a call
		return
	}
	t.history.record(&c.service.waits, t.now, wait)
	t.cfg.Timeline.Call(0, c.service.id, wait, 0)
}

// Waits gives done what is remembered of the calls to a service over the last while. All of the service's
// spells are then kept for some time, busy or not.
func (r *Router) Waits(address string, last time.Duration, done func([]Spell)) {
	r.do(func() {
		s := r.resolver.byAddress[address]
		if s == nil {
			done(nil)
			return
		}
		s.waits.watch(r.now)
		done(r.tracker.history.spells(&s.waits, r.now, r.now-last))
	})
}
