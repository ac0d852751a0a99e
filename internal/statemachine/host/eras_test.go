package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
)

func (g *bench) freshCall(session uint64, era grid.Era) grid.ClientCall {
	return grid.ClientCall{To: a, Epoch: 1, Session: grid.SessionID{session}, Number: 1, FirstSent: g.now, Era: era, Method: []byte("set")}
}

// expectStatus sends a call, and returns the era in its answer.
func (g *bench) expectStatus(c grid.ClientCall, want grid.Status) grid.Era {
	g.t.Helper()
	g.answers = nil
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
	g.expect(g.answers[0].Status, fmt.Sprint(want))
	return g.answers[0].Era
}

// L31: a client asks for the era first, and its very first attempt runs. A call with no era can't be told from a forgotten one.
func TestFreshCallsAreServedWhenTheTrueTimeReachesForgottenStamps(t *testing.T) {
	g, resendAll := overflowAhead(t)
	g.wait(2 * time.Hour)
	question := &control.Question{Kind: &control.Question_Eras{Eras: &control.EraQuestion{Services: []uint32{uint32(a), 9999}}}}
	eras := g.host.Answer(question).Eras.Eras
	g.expectStatus(g.freshCall(1000, grid.Era(eras[0])), grid.Replied)
	g.expect(eras[1], "0")
	resendAll()
	g.expect(g.firstOf(1001, g.now), "1 expired")
}

// L960.
func TestOneClientsOldCallsKeepNoOthersFreshOnesRefused(t *testing.T) {
	g, resendAll := overflowAhead(t)
	g.wait(2 * time.Hour)
	era := func() grid.Era { return g.expectStatus(g.freshCall(1000, 0), grid.Expired) }
	withdraw := func(session uint64, stamp grid.Time) grid.ClientCall {
		c := g.freshCall(session, g.host.rows[a].service.sessions.Era())
		c.FirstSent, c.Deadline = stamp, grid.Withdrawn
		g.expectStatus(c, grid.Expired)
		c.Deadline = 0
		return c
	}
	era()
	g.setWall(time.Hour)
	withdraw(2000, g.now.Add(30*time.Minute))
	withdrawn := withdraw(2001, g.now)
	g.setWall(0)
	for minute := range uint64(15) {
		g.wait(time.Minute)
		fresh := g.freshCall(3000+minute, era())
		withdraw(4000+minute, g.now.Add(-time.Hour))
		g.restart()
		g.expectStatus(fresh, grid.Replied)
		g.expectStatus(withdrawn, grid.Expired)
		resendAll()
	}
}

func TestCallsWithErasAreServedWhenTheTrueTimeReachesForgottenStamps(t *testing.T) {
	g, resendAll := overflowAhead(t)
	g.wait(2 * time.Hour)
	era := g.expectStatus(g.freshCall(1000, 0), grid.Expired)
	var served []grid.ClientCall
	for minute := range uint64(30) {
		served = append(served, g.freshCall(1000+minute, era))
		era = g.expectStatus(served[minute], grid.Replied)
		g.restart()
		resendAll()
		for _, c := range served {
			g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
		}
		g.expect(g.ran, "[]")
		g.wait(time.Minute)
	}
	g.expectStatus(g.freshCall(2000, served[0].Era), grid.Expired)
}

// The wall time goes back in the very moment in which the session is forgotten, so only its era can stop the resend.
func TestAnEraIsStaleByTheTimeThatItsSessionIsForgotten(t *testing.T) {
	lower(t, &defaults.Host.HistoryBytes, 1)
	g := newBench(t)
	g.setWall(0)
	c := g.freshCall(2, g.expectStatus(g.freshCall(1, 0), grid.Replied))
	g.expectStatus(c, grid.Replied)
	for g.host.rows[a].service.sessions.Len() > 0 {
		g.wait(100 * time.Millisecond)
	}
	g.setWall(c.FirstSent.Sub(g.now))
	g.expectStatus(c, grid.Expired)
}

// Its era would still be recent when its session is forgotten. It may be from the service that this one was exported from.
func TestACallDoesNotRunBeforeItsEra(t *testing.T) {
	g := newBench(t)
	era := g.expectStatus(g.freshCall(1, 1<<63), grid.BadStamp)
	g.expectStatus(g.freshCall(1, era+1), grid.BadStamp)
	g.expectStatus(g.freshCall(1, era), grid.Replied)
}

func TestACallThatHasExpiredStaysSoThoughItsEraIsRecent(t *testing.T) {
	lower(t, &defaults.Host.HistoryBytes, 1)
	g := newBench(t)
	c := g.freshCall(2, g.expectStatus(g.freshCall(1, 0), grid.Replied))
	g.setWall(time.Hour)
	g.expect(g.expectStatus(c, grid.Expired), "0")
	g.passSeconds(5 * time.Second)
	g.setWall(-5 * time.Second)
	g.restart()
	c.Era = g.expectStatus(c, grid.Expired)
	c.Session[0]++
	g.expectStatus(c, grid.Replied)
}

// Its next owner goes on from the clock that it had at the freeze, and would refuse a later era.
func TestAFrozenServiceGivesTheEraOfItsFreeze(t *testing.T) {
	g := newBench(t)
	given := func() uint64 { return g.host.eras(&control.EraQuestion{Services: []uint32{uint32(a)}}).Eras[0] }
	abort := g.freezeA()
	atFreeze := given()
	g.wait(5 * time.Second)
	g.expect(given()-atFreeze, "0")
	abort()
	g.expect(given() >= atFreeze+5, "true")
}
