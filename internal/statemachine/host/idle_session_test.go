package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// P890.
func TestASessionIsIdleOnlyFromItsLastReply(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindOutcome {
			return h.ReplyTo(1, []byte("late"))
		} else if string(m.Method) != "relay" {
			return h.Reply([]byte("next"))
		}
		_, _ = h.Defer()
		return h.Call([]byte("far"), []byte("ask"), nil, []byte("heard"), nil, 0)
	}
	g.client(1, g.now, "relay")
	g.passSeconds(100 * time.Second)
	g.stream(1, outcomeFromFar(1, grid.Replied, nil))
	g.expect(g.told(), "1 replied late")
	g.passSeconds(grid.SessionTTL - 10*time.Second)
	g.expect(g.client(2, g.now, "get"), "2 replied next")
}
