package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// withOneOutcome returns a group whose service has replied to a call with that stamp, and has no room for outcomes that have had their time.
func withOneOutcome(t *testing.T) (g *bench, stamp grid.Time) {
	lower(t, &defaults.Host.HistoryBytes, 1)
	g = newBench(t)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error { return h.Reply([]byte("report")) }
	stamp = g.now
	g.expect(g.client(1, stamp, "read"), "1 replied report")
	return g, stamp
}

// S2120.
func TestAnOutcomeIsKeptWhileItsClientKeepsAskingForIt(t *testing.T) {
	g, stamp := withOneOutcome(t)
	for range 10 {
		g.passSeconds(grid.OutcomeTTL/2 - time.Second)
		g.restart()
		g.expect(g.client(1, stamp, "read"), "1 replied report")
	}
	g.passSeconds(grid.OutcomeTTL + 5*time.Second)
	g.expect(g.client(1, stamp, "read"), "1 expired")
}

func TestAnEarlyResendDoesNotKeepAnOutcomeLonger(t *testing.T) {
	g, stamp := withOneOutcome(t)
	g.passSeconds(time.Minute)
	g.expect(g.client(1, stamp, "read"), "1 replied report")
	g.passSeconds(grid.OutcomeTTL - time.Minute + 5*time.Second)
	g.expect(g.client(1, stamp, "read"), "1 expired")
}
