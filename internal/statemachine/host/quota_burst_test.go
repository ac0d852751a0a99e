package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
)

// K57. All calls are in one entry, so the shards take them in one round.
func TestABurstInOneGroupFillsAQuotaOfBytesAndDoesNotPassIt(t *testing.T) {
	const services, quota = 200, 200 << 10
	for _, size := range []int{3 << 10, 50 << 10, 150 << 10} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			g := newBench(t)
			g.deployFor("acme", 10, services)
			g.setQuota(&control.Quota{Bytes: quota})
			g.handler = func(h sandbox.Host, _ *sandbox.Message) error { return h.Put([]byte("k"), make([]byte, size)) }
			var calls []byte
			for i := range grid.ServiceID(services) {
				c := grid.ClientCall{To: 10 + i, Epoch: 1, Caller: ann, Number: 1, FirstSent: g.now, Method: []byte("set")}
				calls = wire.Bytes(calls, c.Append(nil))
			}
			for g.apply(machine.Inputs{}.Calls(calls)); g.custody() > 0; {
				g.wait(time.Millisecond)
			}
			stored := 0
			for s := range g.host.services {
				stored += int(s.data.Bytes)
			}
			if stored > quota || stored+size+2 <= quota {
				t.Errorf("%d bytes are stored, of a quota of %d", stored, quota)
			}
		})
	}
}

// fuelOfTwoTenants floods acme, which is near its quota of bytes, and zeta. It returns what each has had when so many calls are left.
func (g *bench) fuelOfTwoTenants(left int64) map[string]int64 {
	g.deployFor("acme", 10, 20)
	g.deployFor("zeta", 30, 20)
	g.setQuota(&control.Quota{Bytes: 1 << 20})
	var calls [][]byte
	for n := range uint64(4000) {
		calls = append(calls, call(10+grid.ServiceID(n%40), n+1, 0, "slow"))
	}
	for g.stream(1, calls...); g.custody() > left; {
		g.wait(time.Millisecond)
	}
	had := map[string]int64{}
	for s := range g.host.services {
		had[s.tenant.name] += s.meter.fuel
	}
	return had
}

func TestATenantNearItsQuotaOfBytesKeepsItsShareOfTime(t *testing.T) {
	had := newBench(t).fuelOfTwoTenants(3000)
	if 10*had["acme"] < 9*had["zeta"] || 10*had["zeta"] < 9*had["acme"] {
		t.Errorf("the tenants have had %v", had)
	}
}

// H1403. The tight tenant's fuel takes the time of one core, and its neighbour's is spread over all.
func TestATenantNearItsQuotaOfBytesTakesNoneOfItsNeighboursTime(t *testing.T) {
	for _, cores := range []int64{2, 4} {
		g := newBench(t)
		g.observations = &control.Observations{Cores: uint32(cores)}
		had := g.fuelOfTwoTenants(2500)
		if tight, other := had["acme"], had["zeta"]/cores; 10*tight < 9*other || 10*other < 9*tight {
			t.Errorf("on %d cores the tight tenant has had the time of %d fuel, and the other of %d", cores, tight, other)
		}
	}
}
