package host

import (
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// P1826.
func TestATenantsOwnTroublesAreNamedBeforeItsNeighbours(t *testing.T) {
	g := newBench(t)
	g.deployFor("zeta", 10, 5)
	g.deployFor("acme", 15, 1)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind != sandbox.KindCall {
			return sandbox.ErrTrap
		} else if string(m.Method) == "start" {
			return h.Call([]byte(m.Self), []byte("ask"), nil, []byte("heard"), nil, 0)
		}
		return nil
	}
	for id := grid.ServiceID(10); id <= 15; id++ {
		g.callAs(grid.NewCaller("", "olga", true), id, "start", "")
	}
	g.passSeconds(time.Second)
	for s := range g.host.services {
		s.restUntil = g.host.env.Now.Add(time.Minute)
	}
	lines := strings.Join(g.host.describeLoad(&control.LoadQuestion{Tenant: new("acme")}).Stuck, "; ")
	for _, want := range []string{"acme:15 has handlers that fail", "3 more services", "acme:15 has held up"} {
		if !strings.Contains(lines, want) {
			t.Errorf("%q is not in: %s", want, lines)
		}
	}
}
