package client

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

func TestRefusedNumbersAreTakenBackOnceNoneOfThemCanRun(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a", "b", "c", "d")
	a, b, c, last := d.next("a 0/1/0"), d.next("b 0/2/0"), d.next("c 0/3/0"), d.next("d 0/4/0")
	b.answer(outcome.Overloaded)
	d.ended("b refused overloaded")
	d.call("e")
	last.answer(outcome.Overloaded)
	d.ended("d refused overloaded")
	c.answer(outcome.Gap)
	d.next("c 0/2/0").answer(outcome.Replied)
	d.next("e 0/3/0").answer(outcome.Overloaded)
	a.answer(outcome.Replied)
	d.ended("c", "e refused overloaded", "a")
	d.call("f")
	d.next("f 0/3/2")
}

func TestADoubtBehindARefusedNumberEndsTheSession(t *testing.T) {
	for _, doubt := range []func(attempt){
		func(a attempt) { a.answer(outcome.Timeout) },
		func(a attempt) { a.conn.Close() },
	} {
		d := newDesk(t, Config{})
		d.call("a", "b")
		a, b := d.next("a 0/1/0"), d.next("b 0/2/0")
		a.answer(outcome.Overloaded)
		d.ended("a refused overloaded")
		doubt(b)
		d.next("b 1/1/0").answer(outcome.Replied)
		d.ended("b")
	}
}

func TestACallInDoubtIsNotRefusedAsOverloaded(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	d.next("a 0/1/0").answer(outcome.Timeout)
	d.next("a 0/1/0").answer(outcome.Overloaded)
	d.next("a 0/1/0").answer(outcome.Replied)
	d.ended("a")
}

func TestTheGatewayIsToldWhichCallsAreInDoubt(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	first := d.next("a 0/1/0")
	first.conn.Close()
	if again := d.next("a 0/1/0"); first.InDoubt || !again.InDoubt {
		t.Errorf("the attempts were %+v and %+v", first.Call, again.Call)
	}
}

func TestTheGatewayIsToldTheDeadlineAndTheWholeTimeoutAndSaysWhenToTryAgain(t *testing.T) {
	d := newDesk(t, Config{Timeout: time.Hour})
	deadline, errs := time.UnixMilli(12345), make(chan error, 1)
	d.session.GoBy(deadline, "service", "a", nil, func(_ Reply, err error) { errs <- err })
	a := d.next("a 0/1/0")
	if a.Deadline != 12345 || a.Timeout != uint64(attemptTimeout.Milliseconds()) || a.Patience < uint64(time.Hour.Milliseconds()/2) {
		t.Errorf("sent %+v", a.Call)
	}
	var batch pipeline.Batch
	batch.AddOutcome(&pipeline.Outcome{Tag: a.Tag, Code: outcome.Overloaded, RetryAfter: time.Second, Body: []byte("whose")})
	batch.Flush(a.conn)
	err := <-errs
	if e, _ := errors.AsType[*Error](err); !errors.Is(err, ErrRefused) || !e.Retryable || e.RetryAfter != time.Second || e.Detail != "whose" {
		t.Errorf("got %#v", err)
	}
}

// BenchmarkTend takes the same time for any number of calls that wait, whether or not their callers still do. Each round
// is a sweep, and the resend of one refused call.
func BenchmarkTend(b *testing.B) {
	for _, c := range []struct{ services, calls int }{{1, 100}, {1, 100_000}, {2500, 5000}, {2500, 200_000}} {
		for _, overdue := range []bool{false, true} {
			b.Run(fmt.Sprintf("services=%d/calls=%d/overdue=%v", c.services, c.calls, overdue), func(b *testing.B) {
				client, _ := New(Config{Gateways: []string{"http://localhost:1"}, Connections: 1})
				defer client.Close()
				socket, _ := net.Pipe()
				l := client.links[0]
				l.started, l.conn = true, &connection{Conn: socket, socket: socket} // the benchmark plays the link's goroutines
				for i := range c.calls {
					client.session.Go(fmt.Sprint(i%c.services), "method", nil, func(Reply, error) {})
				}
				if overdue {
					l.now += 2 * client.cfg.Timeout
					l.sweepAll()
				}
				refused := l.busy[0].last
				for refused.doubted = true; b.Loop(); l.batch = (pipeline.Batch{}) {
					l.settle(refused, &pipeline.Outcome{Code: outcome.Busy})
					refused.flow.retryAt = l.now
					l.retry()
					l.sweepAll()
				}
			})
		}
	}
}
