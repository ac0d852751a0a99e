package client

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/testing/knownbug"
)

// readBehindAPoll makes a call that never ends, and then takes 128 MiB of replies, with so many calls open at a time.
func readBehindAPoll(t *testing.T, open int) {
	c := clientOf(t, "http://localhost:1")
	socket, _ := net.Pipe()
	l := c.links[0]
	l.started, l.conn = true, &connection{Conn: socket, socket: socket} // the test plays the link's goroutines
	type identity struct {
		session string
		number  uint64
	}
	used, names := map[identity]bool{}, map[string]int{}
	start := func() *call {
		_, call := c.session.start(time.Time{}, "a", "m", nil, func(Reply, error) {})
		id := identity{string(call.flow.name), call.number}
		if used[id] {
			t.Fatalf("%v is used twice", id)
		}
		used[id] = true
		return call
	}
	poll, reply := start(), make([]byte, 1<<20)
	pollName := string(poll.flow.name)
	var calls []*call
	for range 128 {
		for len(calls) < open {
			if calls = append(calls, start()); calls[0].flow != calls[len(calls)-1].flow {
				t.Fatal("a call could overtake one that may not have begun")
			}
		}
		names[string(calls[0].flow.name)] += len(reply)
		l.lock()
		l.settle(calls[0], &pipeline.Outcome{Code: outcome.Replied, Body: reply})
		l.unlock()
		calls = calls[1:]
	}
	if string(poll.flow.name) != pollName || poll.number != 1 || len(names) > 2 {
		t.Errorf("the poll is now %s/%d, and the sessions are %v", poll.flow.name, poll.number, names)
	}
	if kept := names[pollName]; kept > 2*mostPinnedBytes {
		t.Errorf("the service must keep %d MiB behind the poll", kept>>20)
	}
}

// S1525.
func TestALongPollPinsFewOfTheRepliesBehindIt(t *testing.T) { readBehindAPoll(t, 1) }

func TestALongPollPinsFewRepliesThoughCallsAlwaysOverlap(t *testing.T) {
	if knownbug.Open(t, "S1525", `the service must keep 128 MiB`) {
		return
	}
	readBehindAPoll(t, 2)
}

// unreadLink returns a link whose gateway reads nothing, and what starts a call of one session on it.
func unreadLink(t *testing.T) (l *link, start func() *call) {
	c := clientOf(t, "http://localhost:1")
	socket, _ := net.Pipe()
	l = c.links[0]
	l.started, l.conn = true, &connection{Conn: socket, socket: socket}
	return l, func() *call {
		_, call := c.session.start(time.Time{}, "a", "m", nil, func(Reply, error) {})
		return call
	}
}

// S1650. The poll was alone when it was sent, but acknowledged only what came before it.
func TestRepliesBehindAPollAreAcknowledgedOnceItHasEnded(t *testing.T) {
	for _, replies := range []int{2, mostPinnedBytes >> 20} {
		l, start := unreadLink(t)
		poll := start()
		f := poll.flow
		answer := func(call *call, bytes int) {
			l.lock()
			defer l.unlock()
			l.settle(call, &pipeline.Outcome{Code: outcome.Replied, Body: make([]byte, bytes)})
			l.sweep(f)
		}
		for range replies {
			answer(start(), 1<<20)
		}
		if answer(poll, 0); f.acked != f.number {
			t.Errorf("%d of %d outcomes are acknowledged", f.acked, f.number)
		}
	}
}

// closeBehindAPoll closes a flow whose first call is a long poll, and returns that and the session's next two calls.
// If proven, a call behind the poll has had its reply by then.
func closeBehindAPoll(t *testing.T, why outcome.Code, proven bool) (poll, second, third *call) {
	l, start := unreadLink(t)
	answer := func(call *call, o pipeline.Outcome) {
		l.lock()
		defer l.unlock()
		l.settle(call, &o)
	}
	poll = start()
	name := string(poll.flow.name)
	if answer(poll, pipeline.Outcome{Code: outcome.Timeout, Route: grid.Route{Epoch: 1}}); proven {
		answer(start(), pipeline.Outcome{Code: outcome.Replied})
	}
	refused, behind := start(), start()
	if answer(refused, pipeline.Outcome{Code: why}); behind.flow != nil {
		answer(behind, pipeline.Outcome{Code: outcome.Expired})
	}
	second = start()
	l.lock()
	l.sweepAll()
	l.unlock()
	if third = start(); string(poll.flow.name) != name || poll.number != 1 {
		t.Errorf("the poll is now %s/%d", poll.flow.name, poll.number)
	}
	return poll, second, third
}

func wantSentInOrder(t *testing.T, poll, second, third *call) {
	t.Helper()
	if second.tag == 0 || third.tag == 0 {
		t.Fatal("the session's calls wait for its poll")
	}
	if string(second.flow.name) == string(poll.flow.name) || second.flow != third.flow || second.number != 1 || third.number != 2 {
		t.Errorf("the next calls are %s/%d and %s/%d", second.flow.name, second.number, third.flow.name, third.number)
	}
}

// S2023.
func TestAClosedFlowDoesNotWaitForAPollThatHasBegun(t *testing.T) {
	for _, why := range []outcome.Code{outcome.UnknownAddress, outcome.Expired} {
		synctest.Test(t, func(t *testing.T) {
			poll, second, third := closeBehindAPoll(t, why, true)
			wantSentInOrder(t, poll, second, third)
		})
	}
}

func TestAClosedFlowDoesNotWaitForAPollThatNoReplyHasFollowed(t *testing.T) {
	if knownbug.Open(t, "S2023", `calls wait for its poll`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		poll, second, third := closeBehindAPoll(t, outcome.Expired, false)
		wantSentInOrder(t, poll, second, third)
	})
}
