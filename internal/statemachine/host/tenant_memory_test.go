package host

import (
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
	"meridian/internal/testing/knownbug"
)

// K55. The calls are in one entry, so all of them wait. The large tenant's fill the pool.
func TestATenantsManyServicesLeaveAnotherItsPartOfTheMemory(t *testing.T) {
	const services, pool = 2000, 16 << 20
	defer defaults.Host.WaitingBytes.Set(defaults.Host.WaitingBytes.Get())
	defaults.Host.WaitingBytes.Set(pool)
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.deployFor("large", 11, services)
	var calls []byte
	add := func(caller grid.Caller, to grid.ServiceID, number uint64) {
		c := grid.ClientCall{To: to, Epoch: 1, Caller: caller, Number: number, FirstSent: g.now, Method: []byte("set"), Body: make([]byte, 10<<10)}
		calls = wire.Bytes(calls, c.Append(nil))
	}
	for i := range grid.ServiceID(services) {
		add(grid.NewCaller("large", "bob", false), 11+i, 1)
	}
	for n := range uint64(20) { // less than a sixty-fourth of the pool
		add(ann, 10, n+1)
	}
	g.apply(machine.Inputs{}.Calls(calls))
	refused := 0
	for _, a := range g.answers {
		if a.Service == 10 && a.Status == grid.Busy {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d of the small tenant's 20 calls were refused", refused)
	}
}

func TestOnlyOneHandlerThatNobodyKnewToBeLongRunsInAnEntry(t *testing.T) {
	if knownbug.Open(t, "K60", `long handlers have run in one entry`) {
		return
	}
	g := newBench(t)
	g.deployFor("acme", 10, 14)
	var calls [][]byte
	for i := range grid.ServiceID(14) {
		calls = append(calls, call(10+i, uint64(i+1), 0, "endless"))
	}
	if g.stream(1, calls...); len(g.sent) > 1 {
		t.Errorf("%d long handlers have run in one entry", len(g.sent))
	}
}
