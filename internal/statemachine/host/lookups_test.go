package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// S800.
func TestACallInALineIsToldThatAnAddressIsUnknown(t *testing.T) {
	const calls = 150
	g := askAndFallSilent(t, calls, 0)
	usual, denied := g.handler, 0
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) != "tell" {
			return usual(h, m)
		}
		err := h.Call([]byte("absent"), []byte("m"), nil, nil, nil, 0)
		if err == sandbox.ErrUnknownAddress {
			denied++
			return nil
		}
		return err
	}
	for n := uint64(calls); n < calls+3; n++ {
		g.stream(1, call(a, n+1, n, "tell"))
	}
	g.expect(g.host.rows[a].service.mail.LineOf(far) != nil, "true")
	for range 300 {
		g.acknowledgeAll(1)
		g.acknowledgeAll(grid.Registry)
		if g.wait(10 * time.Millisecond); g.host.lookups.asked > g.host.lookups.answered {
			g.answerLookup()
		}
	}
	g.expect([]int{denied, int(g.host.lookups.asked)}, "[3 1]")
	g.expectReplies(1, calls+3)
	g.expect(g.client(1, g.now, "set"), "1 replied")
}
