package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
)

// Clients wait for news, which comes as another client's call. A waiter may be refused, but the news must get through.
func TestDeferredRepliesDoNotKeepOutTheCallThatWouldGiveThem(t *testing.T) {
	for _, waiters := range []uint64{30_000, 35_000} {
		g, published := newBench(t), false
		g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
			if published = string(m.Method) == "set"; !published {
				_, err = h.Defer()
			}
			return err
		}
		var calls []byte
		for n := range waiters {
			c := grid.ClientCall{To: a, Epoch: 1, Session: grid.SessionID{1, n}, Number: 1, FirstSent: g.now, Method: []byte("await")}
			calls = wire.Bytes(calls, c.Append(nil))
		}
		g.apply(machine.Inputs{}.Calls(calls))
		g.settle()
		for began := g.now; !published && g.now.Sub(began) < grid.OverdueReply-10*time.Second; g.wait(time.Second) {
			g.answers = nil
			g.clientOf(a, 2, 1, nil)
		}
		if s := g.host.rows[a].service; !published {
			t.Errorf("for as long as %d replies are put off, with %d KiB of saved outcomes, the call that would give them is told %q",
				s.tickets.Len(), s.SavedBytes>>10, g.told())
		}
	}
}
