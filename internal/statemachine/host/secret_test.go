package host

import (
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/sandbox"
)

// H802.
func TestHandlersGetTheLastLeadersSecretThroughARestart(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error { return h.Reply([]byte(m.Secret)) }
	g.observations = &control.Observations{Secret: []byte("first")}
	g.expect(g.client(1, g.now, "draw"), "1 replied first")
	g.observations = new(control.Observations)
	g.restart()
	g.expect(g.client(2, g.now, "draw"), "2 replied first")
	g.observations.Secret = []byte("second")
	g.expect(g.client(3, g.now, "draw"), "3 replied second")
}
