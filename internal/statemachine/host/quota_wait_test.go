package host

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/machine"
	"meridian/internal/testing/knownbug"
)

// burstOverQuota wants each call to be run, or rejected for its wait, and counts the latter.
func burstOverQuota(t *testing.T, millicores int64, age time.Duration) int {
	g := newBench(t)
	const calls = 60
	g.deployFor("acme", 10, calls)
	g.setQuota(&control.Quota{Millicores: millicores})
	var burst []byte
	for i := range uint64(calls) {
		c := grid.ClientCall{To: 10 + grid.ServiceID(i), Epoch: 1, Caller: ann, Session: grid.SessionID{i}, Number: 1, FirstSent: g.now.Add(-age), Method: []byte("endless")}
		burst = wire.Bytes(burst, c.Append(nil))
	}
	g.apply(machine.Inputs{}.Calls(burst))
	for end := g.now.Add(6 * time.Minute); len(g.answers) < calls && g.now < end; {
		g.wait(20 * time.Millisecond)
	}
	ran, outwaited := 0, 0
	for _, a := range g.answers {
		if a.Status != grid.Rejected { // those that run use up their fuel
			t.Fatalf("a call got the status %d", a.Status)
		} else if string(a.Body) == reasonQuotaWait {
			outwaited++
		} else {
			ran++
		}
	}
	if ran+outwaited != calls || ran < 2 {
		t.Errorf("%d calls ran, and %d were rejected for their wait", ran, outwaited)
	}
	return outwaited
}

// L1530.
func TestNoCallExpiresWhileItWaitsForAQuotaOfCPU(t *testing.T) {
	if burstOverQuota(t, 2, 0) == 0 {
		t.Error("the quota has paid for all calls")
	}
}

// L1653.
func TestOldCallsThatAQuotaSoonPaysForRun(t *testing.T) {
	if outwaited := burstOverQuota(t, 50, 245*time.Second); outwaited > 0 {
		t.Errorf("%d calls were rejected for their wait", outwaited)
	}
}

// behindADebt lets in calls of these ages. Then the tenant turns out to have used an hour of its quota in other groups.
func behindADebt(t *testing.T, ages ...time.Duration) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 50})
	g.host.rows[10].service.restUntil = g.now.Add(time.Second)
	var burst []byte
	for i, age := range ages {
		c := grid.ClientCall{To: 10, Epoch: 1, Caller: ann, Session: grid.SessionID{uint64(i)}, Number: 1, FirstSent: g.now.Add(-age), Method: []byte("set")}
		burst = wire.Bytes(burst, c.Append(nil))
	}
	g.apply(machine.Inputs{}.Calls(burst))
	g.host.rows[10].service.drawn[fromClients] = 1 // as if a trial of the first had been cut short
	g.setQuota(&control.Quota{Millicores: 50, CpuDebtNanos: int64(time.Hour)})
	if wait := g.host.rows[10].service.nextTry().Sub(g.now); wait > grid.OutcomeTTL {
		t.Errorf("the service wants no entry for %v", wait)
	}
	g.passSeconds(grid.OutcomeTTL)
	for _, a := range g.answers {
		if string(a.Body) != reasonQuotaWait {
			t.Errorf("a call got the status %d", a.Status)
		}
	}
	g.expect(len(g.answers) == len(ages), "true")
}

// L1530.
func TestNoCallExpiresThoughItsServiceGetsNoTurn(t *testing.T) {
	behindADebt(t, time.Minute, 0, 0)
}

// P1893.
func TestNoCallExpiresBehindAYoungerOne(t *testing.T) {
	behindADebt(t, 0, time.Minute, 0)
}

// P1824 and L1863.
func TestACallThatNeedsNoHandlerEndsThoughItsTenantIsOverItsQuota(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 50, CpuDebtNanos: int64(time.Hour)})
	for i, c := range []struct {
		age      time.Duration
		deadline grid.Time
		want     grid.Status
	}{
		{0, 0, grid.OverQuota},
		{0, grid.Withdrawn, grid.Rejected},
		{grid.OutcomeTTL - time.Second, 0, grid.Rejected},
		{grid.OutcomeTTL + time.Second, 0, grid.Expired},
	} {
		call := grid.ClientCall{
			To: 10, Epoch: 1, Caller: ann, Session: grid.SessionID{uint64(i)}, Number: 1, FirstSent: g.now.Add(-c.age), Deadline: c.deadline, Method: []byte("set"),
		}
		g.answers = nil
		if g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, call.Append(nil)))); len(g.answers) != 1 || g.answers[0].Status != c.want {
			t.Errorf("%+v: the answers are %+v", c, g.answers)
		}
	}
	g.expect(g.ran, "[]")
}

// callTenant sends the first call of a session to service 10.
func (g *bench) callTenant(session uint64, method string, deadline grid.Time) {
	c := grid.ClientCall{To: 10, Epoch: 1, Caller: ann, Session: grid.SessionID{session}, Number: 1, FirstSent: g.now, Deadline: deadline, Method: []byte(method)}
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
}

func TestARejectThatGoesFirstLetsNoMigrationPassACall(t *testing.T) {
	g, hash := newBench(t), sha256.Sum256([]byte("code"))
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 50})
	s := g.host.rows[10].service
	s.restUntil = g.now.Add(time.Second)
	g.callTenant(1, "set", 0)
	g.setQuota(&control.Quota{Millicores: 50, CpuDebtNanos: int64(time.Hour)})
	g.orderMigration(10, hash, 0)
	g.callTenant(2, "set", grid.Withdrawn)
	g.passSeconds(4 * time.Second)
	if len(g.answers) != 1 || s.mail.Clients.Len() != 1 || len(g.host.migrations) != 1 {
		t.Errorf("%d calls are answered, %d wait, and %d migrations are behind them", len(g.answers), s.mail.Clients.Len(), len(g.host.migrations))
	}
}

// S1970 and S1990.
func TestAWithdrawalDoesNotMakeAWaitingCallLookItsAddressUpAgain(t *testing.T) {
	for _, byTimer := range []bool{false, true} {
		g := newBench(t)
		g.deployFor("acme", 10, 1)
		g.setQuota(&control.Quota{Millicores: 50})
		told := g.callAnAbsentAddress(byTimer)
		g.callTenant(1, "stray", 0)
		g.wait(time.Millisecond)
		g.wait(time.Millisecond)
		g.expect(g.host.lookups.asked, "1")
		g.setQuota(&control.Quota{Millicores: 50, CpuDebtNanos: int64(6 * time.Second)})
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_LookUp{LookUp: 1}}).Encode())
		g.callTenant(2, "set", grid.Withdrawn)
		g.passSeconds(2 * time.Second)
		g.expect(g.host.rows[10].service.lookup.question, "1")
		for range 8 {
			if g.wait(time.Second); byTimer && g.host.lookups.asked > g.host.lookups.answered { // its answer is kept recent
				g.answerLookup()
			}
		}
		if !byTimer && g.host.lookups.asked != 1 || len(g.answers) != 2 {
			t.Errorf("by a timer %t: the group has asked %d times, and answered %d calls", byTimer, g.host.lookups.asked, len(g.answers))
		}
		g.expect(*told, fmt.Sprint([]error{executor.ErrRunLater, sandbox.ErrUnknownAddress}))
	}
}

// callAnAbsentAddress has a call's handler do that, or a timer that it sets. It returns what each run is told.
func (g *bench) callAnAbsentAddress(byTimer bool) (told *[]error) {
	told = new([]error)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if byTimer && m.Kind == sandbox.KindCall {
			return setTimer(h, "stray", m.Now+1)
		}
		err := h.Call([]byte("absent"), []byte("set"), nil, nil, nil, 0)
		if *told = append(*told, err); err == executor.ErrRunLater {
			return err
		}
		return nil
	}
	return told
}

// L5040. The registry falls silent after its answer, so a deploy may have passed this group over.
func TestATimerThatHasWaitedForItsQuotaBelievesNoOldAnswer(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 50})
	told := g.callAnAbsentAddress(true)
	g.callTenant(1, "stray", 0)
	g.wait(time.Millisecond)
	g.wait(time.Millisecond)
	g.setQuota(&control.Quota{Millicores: 50, CpuDebtNanos: int64(6 * time.Second)})
	g.answerLookup()
	g.passSeconds(10 * time.Second)
	g.expect(*told, fmt.Sprint([]error{executor.ErrRunLater, sandbox.ErrNoRoom}))
}

// awaitQuotaWithALookup has two calls wait for a quota. Their handlers call an address of which the registry has since been asked.
// It returns the methods whose handlers are told that the address is unknown.
func awaitQuotaWithALookup(t *testing.T, debt time.Duration) (g *bench, denied *[]string) {
	g, denied = newBench(t), new([]string)
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 50})
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if err := h.Call([]byte("absent"), []byte("set"), nil, nil, nil, 0); err != sandbox.ErrUnknownAddress {
			return err
		}
		*denied = append(*denied, string(m.Method))
		return nil
	}
	g.host.rows[10].service.restUntil = g.now.Add(100 * time.Millisecond)
	g.callTenant(1, "first", 0)
	g.callTenant(2, "second", 0)
	g.wait(100 * time.Millisecond)
	g.expect(g.host.rows[10].service.lookup.first, "[0 2]")
	g.setQuota(&control.Quota{Millicores: 50, CpuDebtNanos: int64(debt)})
	g.answerLookup()
	return g, denied
}

func (g *bench) callTenantLate(session, number uint64) {
	c := grid.ClientCall{To: 10, Epoch: 1, Caller: ann, Session: grid.SessionID{session}, Number: number, FirstSent: g.now.Add(4*time.Second - grid.OutcomeTTL), Method: []byte("late")}
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
}

// S2090.
func TestARejectDoesNotWaitBehindALookup(t *testing.T) {
	g, denied := awaitQuotaWithALookup(t, 15*time.Second)
	g.callTenantLate(3, 2) // which is held, and then put first
	g.callTenantLate(3, 1)
	g.callTenant(4, "withdrawn", grid.Withdrawn)
	g.passSeconds(3 * time.Second)
	g.answers = slices.DeleteFunc(g.answers, func(a grid.Answer) bool { return a.Status == grid.Taken })
	if len(g.answers) != 3 {
		t.Errorf("after 3 s, %d calls are answered", len(g.answers))
	}
	g.passSeconds(20 * time.Second)
	for _, a := range g.answers {
		if rejected := a.Session[0] > 2; rejected != (a.Status == grid.Rejected) {
			t.Errorf("the call of session %d got the status %d", a.Session[0], a.Status)
		}
	}
	g.expect([]any{len(g.answers), g.host.lookups.asked, *denied}, "[5 1 [first second]]")
}

// S2110. If the later message went first, it would end the lookup, and the call would be undone and charged again.
func TestARejectDuringAWaitForTheQuotaDoesNotGiveAServicesCallTheNextTurn(t *testing.T) {
	g, denied := awaitQuotaWithALookup(t, 15*time.Second)
	g.stream(1, call(10, 1, 0, "later"))
	g.expect(g.host.rows[10].service.mail.Services.Len(), "1")
	g.callTenant(3, "withdrawn", grid.Withdrawn)
	g.passSeconds(20 * time.Second)
	g.expect(*denied, "[first]")
}

// The quota is lifted just after the late call has gone first, so it gets a handler after all.
func TestALookupDoesNotSpeakForALaterCallThatHasGoneFirst(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		g, denied := awaitQuotaWithALookup(t, time.Hour)
		g.callTenantLate(3, 1)
		g.wait(time.Second)
		var c grid.ClientCall
		g.expect([]any{c.Decode(g.host.rows[10].service.mail.Clients.At(0)), string(c.Method)}, "[<nil> late]")
		if restarts {
			g.restart()
		}
		g.setQuota(&control.Quota{})
		g.wait(10 * time.Millisecond)
		g.expect([]any{g.host.lookups.asked, *denied}, "[2 []]")
		g.answerLookup()
		g.wait(10 * time.Millisecond)
		g.expect(*denied, "[late first second]")
	}
}

// S2061. A move in that wait would drop the lookup, and the next group would undo and charge the handler again.
func TestAnUndoneHandlerDoesNotWaitForTheQuotaAgain(t *testing.T) {
	g, denied := awaitQuotaWithALookup(t, 4*time.Second)
	g.expect(*denied, "[first]")
	g.wait(500 * time.Millisecond)
	g.expect(*denied, "[first]")
	g.passSeconds(3 * time.Second)
	g.expect(*denied, "[first second]")
}

// The service gets no turn until a neighbour's question has been answered too.
func TestAnUndoneHandlerDoesNotWaitForTheQuotaAgainThoughANeighbourHasAsked(t *testing.T) {
	if knownbug.Open(t, "S2111", `got 1, want 2`) {
		return
	}
	g, denied := newBench(t), 0
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 50})
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		if err := h.Call([]byte("absent"), []byte("set"), nil, nil, nil, 0); err != sandbox.ErrUnknownAddress {
			return err
		}
		denied++
		return nil
	}
	g.callTenant(1, "stray", 0)
	g.wait(10 * time.Millisecond)
	g.host.rows[10].service.restUntil = g.now.Add(100 * time.Millisecond)
	g.setQuota(&control.Quota{Millicores: 50, CpuDebtNanos: int64(4 * time.Second)})
	g.answerLookup()
	g.client(1, g.now, "stray")
	g.wait(10 * time.Millisecond)
	g.answerLookup()
	g.wait(10 * time.Millisecond)
	if g.host.lookups.answered != 2 || denied != 1 {
		t.Fatalf("%d questions are answered, and %d handlers have ended", g.host.lookups.answered, denied)
	}
	g.wait(200 * time.Millisecond)
	g.expect(denied, "2")
}

// The undone call misses its deadline, so it is never repeated. A timer keeps its service busy, and its lookup standing.
func TestAnUndoneHandlerThatIsNotRepeatedEarnsNoLastingCredit(t *testing.T) {
	g, fired := newBench(t), 0
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 50})
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) == "stray" {
			return h.Call([]byte("absent"), []byte("set"), nil, nil, nil, 0)
		} else if m.Kind == sandbox.KindCall {
			return setTimer(h, "tick", m.Now+int64(100*time.Millisecond))
		}
		fired++
		return nil
	}
	g.callTenant(1, "set", 0)
	g.callTenant(2, "stray", g.now.Add(200*time.Millisecond))
	g.setQuota(&control.Quota{Millicores: 50, CpuDebtNanos: int64(9 * time.Second)})
	g.wait(300 * time.Millisecond)
	g.answerLookup()
	g.passSeconds(6 * time.Second)
	g.expect([]any{len(g.answers), g.host.rows[10].service.lookup.rerun != 0, fired}, "[2 true 0]")
	g.passSeconds(2 * time.Second)
	g.expect(fired, "1")
}

func TestRepliesAreAbandonedThoughTheirTenantIsOverItsQuota(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 50})
	s := g.host.rows[10].service
	s.restUntil = g.now.Add(time.Second)
	g.callTenant(1, "set", 0) // which then waits for the quota
	g.setQuota(&control.Quota{Millicores: 50, CpuDebtNanos: int64(time.Hour)})
	g.callAs(ann, 10, grid.MethodAbandon, string(grid.Abandon{}.Encode()))
	g.passSeconds(4 * time.Second)
	if len(g.answers) != 1 || g.answers[0].Status != grid.Replied || s.mail.Clients.Len() != 1 {
		t.Errorf("%d calls wait, and the answers are %+v", s.mail.Clients.Len(), g.answers)
	}
}
