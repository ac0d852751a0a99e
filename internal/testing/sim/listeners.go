package sim

import (
	"bytes"
	"fmt"
	"time"

	"meridian/internal/gateway/fanout"
	"meridian/internal/protocol/events"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/testservice"
)

// A listener follows one topic for a whole run, as a client would: it reads the text of its stream, and knows only its last id.
type listener struct {
	topicID
	s      *simulation
	serial int
	pause  time.Duration // the longest before it is ready for more

	member     *fanout.Listener // or nil
	connection int              // counts those

	at       events.ID
	atEnd    bool            // it has no position yet
	last     string          // the name of the event at that position, or "" at the beginning
	anchored bool            // it knows that name
	had      map[string]bool // by name
}

func (l *listener) String() string {
	return fmt.Sprintf("listener %d of %s/%s", l.serial, l.address, l.topic)
}

func (s *simulation) listen(to topicID) *listener {
	a := s.audience
	l := &listener{topicID: to, s: s, serial: len(a.listeners), pause: pick(s.Rand, 0, 0, 5*time.Millisecond, 2*time.Second), had: map[string]bool{}}
	l.atEnd = s.Chance(0.5)
	l.anchored, a.listeners = !l.atEnd, append(a.listeners, l)
	l.connect()
	return l
}

// connect ends any earlier connection. It connects again once its gateway has ended.
func (l *listener) connect() {
	s, through := l.s, pick(l.s.Rand, l.s.gateways...)
	if l.member != nil {
		l.member.Leave()
	}
	l.connection++
	connection, life, seen := l.connection, through.life, s.audience.latest[l.topicID]
	subscription := fanout.Subscription{Address: l.address, Request: events.Request{Topic: l.topic, After: l.at, AtEnd: l.atEnd}}
	l.member = through.hub.Join(subscription, func(d fanout.Delivery) {
		if l.connection != connection {
			return
		} else if d.Failure != nil && d.Failure.Code == code.Unavailable {
			s.count("listener is let go")
			l.connection++
			s.After(0, l.connect)
			return
		}
		l.take(d, seen)
		s.After(time.Duration(s.Rand.Int64N(int64(l.pause)+1)), func() {
			if l.connection == connection {
				l.member.Next()
			}
		})
	})
	s.often(200*time.Millisecond, func() bool {
		if l.connection == connection && life.Ended() {
			s.count("listener has lost its gateway")
			l.connect()
		}
		return l.connection == connection
	})
}

// take is given the latest event that any listener had had when this one connected.
func (l *listener) take(d fanout.Delivery, seen events.ID) {
	s, a := l.s, l.s.audience
	if d.Failure != nil {
		s.fail("%v is told %v: %s", l, d.Failure.Code, d.Failure.Body)
	}
	wentBack := a.destroyed[l.address] || s.origin != nil || s.deadGroupRetired() || s.operator.reviving
	for stream := events.NewReader(bytes.NewReader(bytes.Join(d.Text, nil))); ; {
		block, err := stream.Next()
		if err != nil {
			return
		}
		id, _ := events.ParseID(block.ID)
		switch block.Kind {
		case events.Position:
			if id.Number < seen.Number && !wentBack {
				s.fail("%v begins at %v, and %v had been sent before it came", l, id, seen)
			}
		case events.Gap:
			if !wentBack && (!a.mayFallBehind || id.Number <= l.at.Number) {
				s.fail("%v is told of a gap from %v to %v", l, l.at, id)
			}
			l.anchored = false
			s.count(fmt.Sprint("gap within one life: ", id.Life == l.at.Life && id.Number > l.at.Number))
		default:
			l.check(id, block.Body)
		}
		l.at, l.atEnd = id, false
	}
}

func (l *listener) check(id events.ID, body []byte) {
	s, a := l.s, l.s.audience
	n, whole := testservice.ReadNotice(body)
	other, known := a.heard[eventID{l.topicID, id}]
	switch run, heardRun := a.heardRuns[n.Cry]; {
	case !whole:
		s.fail("%v has had the event %v as %q", l, id, body)
	case id.Number != l.at.Number+1:
		s.fail("%v has had %v after %v", l, id, l.at)
	case l.anchored && n.After != l.last:
		s.fail("%v has had %q, and then %q, which follows %q", l, l.last, n.Name, n.After)
	case l.had[n.Name]:
		s.fail("%v has had %q twice", l, n.Name)
	case known && other != n.Name:
		s.fail("%v has had %q as %v, which was also the id of %q", l, n.Name, id, other)
	case heardRun && run != n.Run:
		s.fail("listeners have had events of both %q and %q", run, n.Run)
	case !known:
		a.latest[l.topicID] = id
	}
	l.last, l.anchored, l.had[n.Name], a.heard[eventID{l.topicID, id}], a.heardRuns[n.Cry] = n.Name, true, true, n.Name, n.Run
	s.reached["events checked"]++
}
