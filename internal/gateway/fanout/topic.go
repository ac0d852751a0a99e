package fanout

import (
	"slices"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A topicKey has all by which a group decides whether a read is allowed. So listeners of two tenants share nothing.
type topicKey struct {
	address, name, tenant string
	operator              bool
}

// A topic has one read under way at most. So each result is at least as new as the last.
type topic struct {
	topicKey
	hub       *Hub
	serial    uint64 // which orders topics
	caller    grid.Caller
	subject   uint32
	listeners int

	joining  station    // they wait for a read to begin
	admitted station    // they had joined when one began
	stations []*station // in the order in which they were made
	byID     map[events.ID]*station

	end       events.ID // as of the last read
	stale     bool      // the topic may have changed since that began
	busy      bool      // with a read, or the rest after a refusal
	levelTurn bool      // the next read is for the listeners that have kept up
	refusals  int       // in a row
	recent    []*batch  // oldest first
	aging     bool      // it is listed in the recentPool

	partition string // by which it is listed in Hub.byHeadline, or ""
	feed      *feed  // of the group that has last answered, or nil
}

// A station has the listeners that wait at one position.
type station struct {
	at        events.ID
	listeners []*Listener
	level     bool // one of them is
}

func (s *station) add(l *Listener) {
	l.station, l.place, s.listeners, s.level = s, len(s.listeners), append(s.listeners, l), s.level || l.level
}

func (s *station) remove(l *Listener) {
	last := len(s.listeners) - 1
	s.listeners[l.place], s.listeners[last].place = s.listeners[last], l.place
	s.listeners[last], s.listeners, l.station = nil, s.listeners[:last], nil
}

// empty returns those that it had.
func (s *station) empty() (all []*Listener) {
	all, s.listeners = s.listeners, nil
	for _, l := range all {
		l.station = nil
	}
	return all
}

func (h *Hub) topicOf(s *Subscription) *topic {
	key := topicKey{s.Address, s.Topic, string(s.Caller.Tenant()), s.Caller.Operator()}
	t := h.topics[key]
	if t == nil {
		h.serial++
		t = &topic{topicKey: key, hub: h, serial: h.serial, caller: s.Caller, subject: s.Subject, byID: map[events.ID]*station{}}
		h.topics[key] = t
		h.followed.Add(1)
	}
	return t
}

func (t *topic) join(l *Listener) {
	l.topic, t.listeners = t, t.listeners+1
	t.joining.add(l)
	t.read()
}

func (t *topic) leave(l *Listener) {
	if s := l.station; s != nil {
		if s.remove(l); len(s.listeners) == 0 && t.byID[s.at] == s {
			t.dropEmptyStations()
		}
	}
	if l.topic, t.listeners = nil, t.listeners-1; t.listeners == 0 {
		h := t.hub
		delete(h.topics, t.topicKey)
		h.followed.Add(-1)
		h.recent.drop(t, len(t.recent))
		h.list(t, "")
		h.unfollow(t)
	}
}

func (t *topic) dropEmptyStations() {
	t.stations = slices.DeleteFunc(t.stations, func(s *station) bool {
		if len(s.listeners) == 0 {
			delete(t.byID, s.at)
		}
		return len(s.listeners) == 0
	})
}

// serve gives a listener what follows its position, or has it wait for that.
func (t *topic) serve(l *Listener) {
	s := t.byID[l.at]
	if s == nil { // otherwise nothing that has been read follows it
		for _, b := range t.recent { // all in one write, or a listener that is behind would never catch up
			if b.continues(l.at) && !t.hub.limits.ReadBytes.Reached(l.due.Bytes) {
				b.give(l, false)
			}
		}
		if l.due.Events > 0 {
			l.deliver(l.due)
			return
		}
		s = &station{at: l.at}
		t.byID[l.at], t.stations = s, append(t.stations, s)
	}
	s.add(l)
	t.read()
}

// due returns the station for which to read next, or nil. Every second turn goes to those who have kept up, however many have not.
func (t *topic) due() (first *station) {
	for _, s := range t.stations {
		switch {
		case s.at == t.end && !t.stale:
		case s.level || !t.levelTurn:
			return s
		case first == nil:
			first = s
		}
	}
	return first
}

// read begins one, if somebody waits for it.
func (t *topic) read() {
	if t.busy || t.listeners == 0 {
		return
	}
	h, request := t.hub, events.Request{Topic: t.name, AtEnd: true}
	if s := t.due(); s != nil {
		request.After, request.AtEnd = s.at, false
	} else if len(t.joining.listeners)+len(t.admitted.listeners) == 0 {
		return
	}
	for _, l := range t.joining.empty() {
		t.admitted.add(l)
	}
	t.busy, t.stale, t.levelTurn = true, false, !t.levelTurn
	h.list(t, h.router.PartitionOf(t.address))
	h.reads.Add(1)
	query := router.Query{
		Address: []byte(t.address), Method: []byte(events.Method), Body: request.Append(nil),
		Caller: t.caller, Subject: t.subject, Timeout: h.limits.ReadTimeout.Use(),
	}
	h.router.Query([]router.Query{query}, func(o router.Outcome) { h.results.add(t.tenant, func() { t.take(request, o) }) })
}

// take ends a read.
func (t *topic) take(request events.Request, o router.Outcome) {
	switch page, err := events.DecodePage(o.Body); {
	case t.listeners == 0:
	case o.Code == outcome.Rejected || o.Code == outcome.UnknownAddress:
		t.fail(&o)
	case o.Code != outcome.Replied || err != nil || page.NotYet:
		if t.rest(o.RetryAfter); o.Code == outcome.Unavailable {
			t.hub.noteUnread(t)
		}
		return
	default:
		t.hub.follow(t, o.Route.Owner, page.Index)
		t.spread(request, &page)
	}
	t.busy, t.refusals = false, 0
	t.read()
}

// maxDoublings is how often the rest after a refusal doubles.
const maxDoublings = 3

// rest is uneven, so that topics which were refused together don't come back together.
func (t *topic) rest(atLeast time.Duration) {
	h := t.hub
	wait := max(atLeast, h.limits.Rest.Use()<<min(t.refusals, maxDoublings))
	t.stale, t.refusals = true, t.refusals+1
	h.lane.After(wait+time.Duration(h.world.Random()%uint64(wait)), func() {
		t.busy = false
		t.read()
	})
}

// fail ends the subscriptions that wait. Any other finds out when it next needs a read.
func (t *topic) fail(o *router.Outcome) {
	t.stale = true
	t.hub.recent.drop(t, len(t.recent))
	failed := t.admitted.empty()
	for _, s := range t.stations {
		failed = append(failed, s.empty()...)
	}
	t.dropEmptyStations()
	for _, l := range failed {
		t.leave(l)
		l.deliver(Delivery{Failure: o})
	}
}

// spread gives a page to all who wait for it.
func (t *topic) spread(request events.Request, page *events.Page) {
	if page.End.Life != t.end.Life || page.End.Number < t.end.Number { // what has been read may have been destroyed
		t.hub.recent.drop(t, len(t.recent))
	}
	t.end = page.End
	for _, l := range t.admitted.empty() {
		if l.atEnd {
			l.at = t.end
			l.add(events.AppendPosition(nil, t.end), 0)
		}
		l.level = l.at == t.end
		l.deliver(l.due)
	}
	if !page.Gap && len(page.Events) == 0 {
		return
	}
	b := newBatch(page)
	for _, s := range t.stations {
		gap := page.Gap && s.at == request.After
		if gap {
			t.hub.gaps.Add(uint64(len(s.listeners)))
		}
		if gap || b.continues(s.at) {
			for _, l := range s.empty() {
				b.give(l, gap)
				l.deliver(l.due)
			}
		}
	}
	if t.dropEmptyStations(); t.listeners > 1 {
		t.hub.recent.keep(t, b)
	}
}
