package host

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// H804.
func TestOutcomesThatAwaitARetryStayWithinTheTenantsQuota(t *testing.T) {
	const quota, body = 4 << 20, 500_000
	g := newBench(t)
	g.farIsUp = true
	g.deployFor("acme", 10, 2)
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 1, Epoch: 1, Access: &control.Access{OpenToAll: true}})
	g.setQuota(&control.Quota{Bytes: quota})
	broken := true
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindCall {
			return h.Call([]byte("far"), []byte("fetch"), nil, []byte("heard"), nil, 0)
		} else if broken {
			return sandbox.ErrTrap
		}
		return nil
	}
	fetch := func(by grid.ServiceID) (sent bool) {
		g.sent = nil
		g.callAs(ann, by, "fetch", "")
		for _, c := range g.sent {
			if c.Kind == grid.KindCall {
				sent = true
				g.stream(1, (&grid.Message{Kind: grid.KindOutcome, To: by, Epoch: 1, From: far, Number: c.Number, Status: grid.Replied, Body: make([]byte, body)}).Append(nil))
			}
		}
		g.restart()
		return sent
	}
	kept := 0
	for i := range 40 {
		if fetch(grid.ServiceID(10 + i%2)) {
			kept += body
		}
	}
	if g.atMost("kept bytes", kept, quota+int(defaults.Host.QuotaGrace.Get())+body); kept < quota {
		t.Fatalf("calls were refused after %d bytes", kept)
	}
	services := g.host.describeUsage("acme")[0].Services
	g.expect(services[0].Bytes+services[1].Bytes, fmt.Sprint(kept))

	broken = false
	g.passSeconds(2 * time.Minute)
	g.expect(fetch(10), "true")
}

// S930.
func TestKeptOutcomesFarBeyondTheQuotaDoNotKeepEachOtherWaiting(t *testing.T) {
	g := newBench(t)
	g.farIsUp = true
	g.deployFor("acme", 10, 1)
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 1, Epoch: 1, Access: &control.Access{OpenToAll: true}})
	g.setQuota(&control.Quota{Bytes: 1 << 20})
	broken := true
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindOutcome && broken {
			return sandbox.ErrTrap
		}
		return errors.Join(h.Call([]byte("far"), []byte("fetch"), nil, []byte("heard"), nil, 0), h.Call([]byte("far"), []byte("fetch"), nil, []byte("heard"), nil, 0))
	}
	for range 20 {
		g.callAs(ann, 10, "fetch", "")
	}
	for _, c := range g.sent {
		g.stream(1, (&grid.Message{Kind: grid.KindOutcome, To: 10, Epoch: 1, From: far, Number: c.Number, Status: grid.Replied, Body: make([]byte, 500_000)}).Append(nil))
	}
	g.passSeconds(time.Second)
	g.expect(g.host.rows[10].service.retries.Len(), "40")
	broken = false
	g.passSeconds(2 * time.Minute)
	g.expect(g.host.rows[10].service.retries.Len(), "0")
}

// S1022.
func TestAQuotaOfCPUDoesNotRefuseARevivalsSteps(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 10})
	s := g.host.rows[10].service
	s.importing, g.host.rows[10].Revivals, s.tenant.quota.paidAt = true, 1, g.now.Add(defaults.Host.CPUBurst.Get()*3/2)
	for i, operator := range []bool{false, true} {
		c := grid.ClientCall{To: 10, Epoch: 1, Caller: grid.NewCaller("acme", "ann", operator), Session: grid.SessionID{uint64(i)}, Number: 1, FirstSent: g.now, Method: []byte(grid.MethodRevive)}
		g.expect(g.host.withinCPU(s, c.Append(nil)), fmt.Sprint(operator))
	}
}

// P1443. The command sends its steps to every revived service, however far that has come.
func TestAQuotaOfCPURefusesNoRepeatedStepOfARevival(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 10})
	s := g.host.rows[10].service
	g.host.rows[10].Revivals, s.loaded, s.tenant.quota.paidAt = 1, loadedPartOfImport, g.now.Add(time.Hour)
	admits := func(operator bool, method string) bool {
		c := grid.ClientCall{To: 10, Epoch: 1, Caller: grid.NewCaller("acme", "ann", operator), Number: 1, FirstSent: g.now, Method: []byte(method)}
		return g.host.withinCPU(s, c.Append(nil))
	}
	for _, s.importing = range []bool{true, false} {
		g.expect([]bool{admits(true, grid.MethodRevive), admits(true, grid.MethodResume), admits(true, "set"), admits(false, grid.MethodResume)}, "[true true false false]")
	}
}

// P1443.
func TestARevivalDoesNotWaitForItsTenantsDebtOfCPU(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 10})
	s, paidAt, operator := g.host.rows[10].service, g.now.Add(time.Hour), grid.NewCaller("", "olga", true)
	s.importing, g.host.rows[10].Revivals, s.tenant.quota.paidAt = true, 1, paidAt
	g.callAs(operator, 10, grid.MethodRevive, string(store.AppendPair(nil, []byte{record.TagData, 'k'}, make([]byte, 1000))))
	lost := head{module: s.module}
	lost.data = s.data
	g.callAs(operator, 10, grid.MethodRevive, string(store.AppendPair(nil, headKey, lost.appendValue(nil))))
	g.callAs(operator, 10, grid.MethodResume, "")
	g.expect([]any{s.phase() == running, s.data.Keys, s.tenant.quota.paidAt.Sub(paidAt)}, "[true 1 0s]")
}
