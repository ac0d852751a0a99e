package client

import (
	"net"
	"testing"
	"time"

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

// S1650. The poll was alone when it was sent, but acknowledged only what came before it.
func TestRepliesBehindAPollAreAcknowledgedOnceItHasEnded(t *testing.T) {
	for _, replies := range []int{2, mostPinnedBytes >> 20} {
		c := clientOf(t, "http://localhost:1")
		socket, _ := net.Pipe()
		l := c.links[0]
		l.started, l.conn = true, &connection{Conn: socket, socket: socket}
		start := func() *call {
			_, call := c.session.start(time.Time{}, "a", "m", nil, func(Reply, error) {})
			return call
		}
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
