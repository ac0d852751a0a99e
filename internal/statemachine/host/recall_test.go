package host

import (
	"errors"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// After a move an outcome may come both by itself and as a copy. The second finds the first handled, or kept for a handler that fails.
func TestAnOutcomeThatComesTwiceIsHandledOnce(t *testing.T) {
	for _, failures := range []int{0, 1, 3} {
		g, heard := newBench(t), 0
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			if m.Kind == sandbox.KindCall {
				return h.Call([]byte("far"), []byte("get"), nil, []byte("heard"), nil, 0)
			} else if failures--; failures >= 0 {
				return errors.New("not yet")
			}
			heard++
			return nil
		}
		g.client(1, g.now, "ask")
		g.client(2, g.now, "ask") // so that the callee's record stays
		twice := outcomeFromFar(1, grid.Replied, []byte("body"))
		g.stream(1, twice, twice)
		for range 3 {
			g.restart()
			g.stream(1, twice)
			g.passSeconds(30 * time.Second)
		}
		s := g.host.rows[a].service
		g.expect([]int{heard, s.outgoing.Len(), s.outgoing.Unanswered().Calls, s.retries.Len()}, "[1 1 1 0]")
		g.expectShelvesCounted()
	}
}
