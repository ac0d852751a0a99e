// Package fanout follows topics for a gateway's listeners: each topic once, however many listen.
//
// Events are read by queries, so they are committed and verified, and a read follows its service through elections and moves. A listener
// is only a position. It asks for what comes next whenever it is ready, so a slow one holds up nobody, and has no queue. Whether
// that continues its position or has a gap is decided by the topic's own record, so nothing here can lose or repeat an event.
//
// What remains is to know when to read. Each group's leader says which of its topics have changed (news.go), so an idle topic costs
// nothing. It is written against a world.World, and does its work on a lane of its own. journal/pushes.md has the reasons.
package fanout

import (
	"sync/atomic"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
)

// A Router is the part of a router.Router that a Hub uses.
type Router interface {
	Query([]router.Query, func(router.Outcome))
	Ask(grid.GroupID, *control.Question, time.Duration, func(*control.Report, error))
	PartitionOf(address string) string
	CutOff(time.Duration, func(bool))
}

// A Hub has all of a gateway's listeners. Its methods, and theirs, may be called from any goroutine.
type Hub struct {
	router Router
	world  world.World
	lane   world.Lane
	limits *limits.Fanout

	topics     map[topicKey]*topic
	byHeadline map[events.Headline]topicSet
	feeds      map[grid.GroupID]*feed
	unread     topicSet // see stranded.go
	recent     recentPool
	results    results
	serial     uint64 // of the last topic

	followed    atomic.Int64
	reads, gaps atomic.Uint64
}

// New starts a hub. The limits may be nil.
func New(r Router, w world.World, l *limits.Set) *Hub {
	h := &Hub{
		router: r, world: w, lane: w.NewLane("fanout", world.Query), limits: &l.OrDefault().Fanout,
		topics: map[topicKey]*topic{}, byHeadline: map[events.Headline]topicSet{}, feeds: map[grid.GroupID]*feed{}, unread: topicSet{},
	}
	h.recent = recentPool{lane: h.lane, limits: h.limits, byTenant: map[string]int{}}
	h.results.lane = h.lane
	return h
}

// Stats describes a hub.
type Stats struct {
	Topics int64  // that it follows
	Reads  uint64 // so far
	Gaps   uint64 // that listeners have been told of
}

// Stats doesn't wait for the lane.
func (h *Hub) Stats() Stats { return Stats{h.followed.Load(), h.reads.Load(), h.gaps.Load()} }

// A Subscription says who listens to what. Its names must be valid.
type Subscription struct {
	Address string
	events.Request
	Caller  grid.Caller // is kept, and must never change
	Subject uint32      // see router.Query
}

// A Delivery is what a listener is to send on.
type Delivery struct {
	Text          [][]byte // server-sent events, in parts. Listeners share those, so they must not be changed. It is valid until Next
	Bytes, Events int      // in that
	// Failure, if it is set, ends the subscription: the service is unknown, deleted, or closed to the caller.
	// If it is Unavailable, the listener should go on at another gateway.
	Failure *router.Outcome
}

// A Listener is one subscription.
type Listener struct {
	hub     *Hub
	topic   *topic // nil once it has left
	deliver func(Delivery)
	next    func()
	due     Delivery // that is being made, or else the last

	at    events.ID // it has been given all up to this
	atEnd bool      // it has no position yet, and begins at the end
	level bool      // its last delivery has reached the end of the topic

	station *station // at which it waits, or nil
	place   int      // there
}

// Join calls deliver once the topic has been read anew, for the caller's tenant. If the subscription begins at the end, the text then says
// where that is. The hub tries for as long as it takes, unless it is cut off. It calls deliver on its lane, and that must not block.
func (h *Hub) Join(s Subscription, deliver func(Delivery)) *Listener {
	l := &Listener{hub: h, deliver: deliver, at: s.After, atEnd: s.AtEnd}
	l.next = func() {
		clear(l.due.Text)
		if l.due = (Delivery{Text: l.due.Text[:0]}); l.topic != nil {
			l.topic.serve(l)
		}
	}
	h.lane.Do(func() { h.topicOf(&s).join(l) })
	return l
}

func (l *Listener) add(text []byte, events int) {
	l.due.Text, l.due.Bytes, l.due.Events = append(l.due.Text, text), l.due.Bytes+len(text), l.due.Events+events
}

// Next asks for one more delivery, after each that is no failure.
func (l *Listener) Next() { l.hub.lane.Do(l.next) }

// Leave ends the subscription. A delivery that is due may still come.
func (l *Listener) Leave() {
	l.hub.lane.Do(func() {
		if l.topic != nil {
			l.topic.leave(l)
		}
	})
}
