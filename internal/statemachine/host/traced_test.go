package host

import (
	"testing"

	"meridian/internal/sandbox"
)

// A checkpoint is written once a majority has had the same state hash. A call may wait for its place on a stream for hours, and
// its context for as long, so a replica that had either wrong would give that to every peer that caught up from it.
func TestTheTraceCoversACallThatWaitsAndItsContext(t *testing.T) {
	lower(t, &defaults.Machine.LongStreamBytes, 1<<10)
	stateHash := func(body, context string) uint64 {
		g := newBench(t)
		g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
			for range 8 {
				_ = h.Call([]byte("far"), []byte("set"), make([]byte, 1<<10), nil, nil, 0)
			}
			return h.Call([]byte("far"), []byte("set"), []byte(body), []byte("heard"), []byte(context), 0)
		}
		g.expect(g.client(1, g.now, "ask"), "1 replied")
		g.expect(g.host.env.Streams.Waiting(a, 1) > 0, "true")
		return g.machine.StateHash()
	}
	sound := stateHash("right", "right")
	g := &bench{t: t}
	g.expect([]bool{stateHash("right", "right") == sound, stateHash("wrong", "right") == sound, stateHash("right", "wrong") == sound}, "[true false false]")
}
