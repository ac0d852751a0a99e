package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
)

// L1530.
func TestNoCallExpiresWhileItWaitsForAQuotaOfCPU(t *testing.T) {
	g := newBench(t)
	const calls = 60
	g.deployFor("acme", 10, calls)
	g.setQuota(&control.Quota{Millicores: 2})
	var burst []byte
	for i := range uint64(calls) {
		c := grid.ClientCall{To: 10 + grid.ServiceID(i), Epoch: 1, Caller: ann, Session: grid.SessionID{i}, Number: 1, FirstSent: g.now, Method: []byte("endless")}
		burst = wire.Bytes(burst, c.Append(nil))
	}
	g.apply(machine.Inputs{}.Calls(burst))
	g.passSeconds(6 * time.Minute)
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
	if ran+outwaited != calls || ran < 2 || outwaited == 0 {
		t.Errorf("%d calls ran, and %d were rejected for their wait", ran, outwaited)
	}
}
