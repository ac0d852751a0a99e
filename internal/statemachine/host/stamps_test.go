package host

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
)

// overflowAhead has a service with no room for marks called once a day, and then for an hour in which all clocks are three hours
// ahead. One session spans the jump, and half have eras. It returns a function that sends all those calls again.
func overflowAhead(t *testing.T) (g *bench, resendAll func()) {
	lower(t, &defaults.Host.HistoryBytes, 1)
	g = newBench(t)
	var calls [][]byte
	send := func(session, number uint64, ahead time.Duration) {
		c := grid.ClientCall{To: a, Epoch: 1, Session: grid.SessionID{session}, Number: number, FirstSent: g.now.Add(ahead), Method: []byte("set")}
		if session%2 == 0 {
			c.Era = g.host.rows[a].service.sessions.Era()
		}
		calls = append(calls, wire.Bytes(nil, c.Append(nil)))
		g.apply(machine.Inputs{}.Calls(calls[len(calls)-1]))
		g.expect(g.told(), fmt.Sprint(number, " replied"))
	}
	for session := range uint64(100) {
		g.wait(24 * time.Hour)
		send(session, 1, 0)
	}
	g.setWall(3 * time.Hour) // the first that is logged, so it counts as settled
	send(99, 2, 3*time.Hour)
	for session := range uint64(120) {
		g.wait(30 * time.Second)
		send(100+session, 1, 3*time.Hour)
	}
	g.passSeconds(2 * grid.SessionTTL)
	g.expect(g.host.rows[a].service.sessions.Len(), "0")
	g.setWall(0)
	g.expectShelvesCounted()
	return g, func() {
		g.ran = nil
		for _, call := range calls {
			g.apply(machine.Inputs{}.Calls(call))
		}
		g.expect(g.ran, "[]")
		g.told()
	}
}

func TestForgottenStampsFromTheFutureStopNoEarlierCall(t *testing.T) {
	g, resendAll := overflowAhead(t)
	for minute := range uint64(90) {
		resendAll()
		g.expect(g.firstOf(1000+minute, g.now)[:len("1 replied")], "1 replied")
		g.wait(time.Minute)
	}
	for range 90 { // the true time passes through those stamps
		resendAll()
		g.wait(time.Minute)
	}
	g.expect(g.firstOf(2000, g.now)[:len("1 replied")], "1 replied")
}

func TestRandomResendsRunOnceWithFewSpans(t *testing.T) {
	for seed := range *resendSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			lower(t, &defaults.Host.StampSpans, 1+int(seed%3))
			resendAtRandom(t, rand.New(rand.NewPCG(seed, 1)))
		})
	}
}
