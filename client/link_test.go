package client

import (
	"net"
	"testing"
	"time"

	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

// Whatever a gateway sends, each caller is told exactly once, and only unfinished calls take room.
func FuzzOutcomes(f *testing.F) {
	for first := range outcome.Code(outcome.Codes + 1) {
		var frames []byte
		for tag, code := range []outcome.Code{first, outcome.Busy, outcome.Replied, outcome.Timeout, outcome.Gap, first, first} {
			frames = wire.Bytes(frames, (&pipeline.Outcome{Tag: uint64(tag + 1), Code: code, Body: []byte("body")}).Append(nil))
		}
		f.Add(frames)
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		c, err := New(Config{Gateways: []string{"http://localhost:1"}, Connections: 1})
		if err != nil {
			t.Fatal(err)
		}
		socket, _ := net.Pipe()
		l, conn := c.links[0], &connection{Conn: socket, socket: socket}
		l.started, l.conn = true, conn // the test plays the link's goroutines

		var told [5]int
		for i, address := range [len(told)]string{"a", "a", "a", "a", "b"} {
			c.session.Go(address, "method", nil, func(Reply, error) { told[i]++ })
		}
		for r := wire.Read(frames); r.More(); {
			if err := l.takeFrame(r.Bytes()); err != nil {
				l.disconnected(err)
			}
			l.lock()
			l.conn = conn
			for _, f := range l.busy {
				l.resend(f)
			}
			l.unlock()
		}
		held := 0
		for _, f := range l.flows {
			for call := f.first; call != nil; call = call.next {
				held++
			}
		}
		if reserved := c.inFlight.Load(); reserved != int64(held) {
			t.Errorf("there is room reserved for %d calls, and %d are unfinished", reserved, held)
		}
		if c.Close(); told != [...]int{1, 1, 1, 1, 1} {
			t.Errorf("the callers were told %v times", told)
		}
	})
}

// L434. The resend that a refusal brings is not written if that refusal also ends the connection.
func TestLeavingAGatewayThatHasRefusedACallPutsItInNoDoubt(t *testing.T) {
	c, err := New(Config{Gateways: []string{"http://localhost:1", "http://localhost:2"}, Connections: 1, Timeout: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	socket, _ := net.Pipe()
	l := c.links[0]
	l.started, l.conn = true, &connection{Conn: socket, socket: socket} // the test plays the link's goroutines
	c.session.Go("a", "method", nil, func(Reply, error) {})
	call := l.attempts[1]
	l.batch, l.fruitful, call.sentAt = pipeline.Batch{}, -attemptTimeout, -attemptTimeout

	err = l.takeFrame((&pipeline.Outcome{Tag: 1, Code: outcome.Unavailable}).Append(nil))
	unwritten := l.batch.Len()
	if l.disconnected(err); err != errBarren || unwritten > 0 || call.mayRun() {
		t.Fatalf("%v; %d bytes could still be written, and the call may run: %v", err, unwritten, call.mayRun())
	}
}
