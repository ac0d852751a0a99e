package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// Group 1 is down. The calls to it are small, so their records fill the group's memory long before the stream is at its bound.
func TestSmallCallsToAGroupThatIsDownDoNotStopTheirCallersOtherCalls(t *testing.T) {
	for _, others := range []int{0, 12} {
		g := newBench(t)
		first, refused := g.addServices(others), false
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			switch {
			case m.Caller != "":
			case string(m.Body) == "b":
				return h.Call(m.Body, []byte("x"), nil, nil, nil, 0)
			default:
				for i := 0; i < 1000 && !refused; i++ {
					refused = h.Call(m.Body, []byte("x"), nil, nil, nil, 0) != nil
				}
			}
			return nil
		}
		callUntilRefused := func(id grid.ServiceID) {
			refused = false
			for n := uint64(1); !refused; n++ {
				g.clientOf(id, 1, n, []byte("far"))
				g.wait(10 * time.Millisecond)
			}
		}
		callUntilRefused(a)
		for id := range grid.ServiceID(others) {
			callUntilRefused(first + id)
		}
		g.passSeconds(time.Minute)
		g.restart()
		g.atMost("bytes of records", g.host.recordPool().Used, defaults.Host.RecordBytes.Get())
		g.wait(time.Millisecond)
		g.atMost("bytes of records that count against healthy calls", g.host.round.Records.Used, defaults.Host.RecordBytes.Get()/16)
		g.answers = nil
		g.clientOf(a, 2, 1, []byte("b"))
		g.settle()
		if told := g.told(); told != "1 replied" {
			t.Errorf("with %d other callers and %s on the stream, a call within the healthy group ended as %q",
				others, fmt.Sprint(g.host.env.Streams.Backlog(1)>>20, " MiB"), told)
		}
	}
}

// Group 1 takes the calls and then goes down, so there is nothing on the stream to it.
func TestCallsThatAGroupTookBeforeItWentDownAreStranded(t *testing.T) {
	g := newBench(t)
	for id := range uint32(200) {
		g.rows(&control.Row{Service: 10 + id, Address: fmt.Sprint("far", id), Owner: 1, Epoch: 1})
	}
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Caller != "" {
			return nil
		}
		return h.Call(m.Body, []byte("x"), make([]byte, 300_000), nil, nil, 0)
	}
	number := uint64(0)
	served := func(callee string) bool {
		number++
		g.clientOf(a, 1, number, []byte(callee))
		g.settle()
		return g.told() == fmt.Sprint(number, " replied")
	}
	for served(fmt.Sprint("far", number)) {
		g.acknowledgeAll(1)
	}
	for range 3 {
		g.wait(defaults.Host.Stalled.Get())
		g.acknowledgeAll(1)
	}
	g.expect(served("b"), "false") // while it answers, they count
	for range 2 {
		g.wait(defaults.Host.Stalled.Get())
	}
	g.expect(served("b"), "true")
	g.expect(served("far199"), "false")
}
