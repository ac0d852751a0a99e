package sim

import (
	"flag"
	"fmt"
	"testing"

	"meridian/internal/sandbox"
	"meridian/internal/testing/slow"
)

var stumblingSeeds = flag.Uint64("stumbling", 16, "how many seeds TestSeedsWithHandlersThatTrap runs with the tag slow")

// A stumbler traps in one of 16 runs of a timer's or an outcome's handler.
type stumbler struct{ sandbox.Program }

func (p stumbler) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	if m.Kind != sandbox.KindCall && m.Kind != sandbox.KindQuery && m.Seed*0x9e3779b97f4a7c15>>60 == 0 {
		return 1, sandbox.ErrTrap
	}
	return p.Program.Run(h, m, fuel)
}

// The audit wants each timer and each outcome in a diary exactly once, and each reply that waits for one, through all faults and moves.
func TestSeedsWithHandlersThatTrap(t *testing.T) {
	t.Parallel()
	for seed := range *stumblingSeeds {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			if seed >= 4 {
				slow.Only(t)
			}
			t.Parallel()
			s := newSimulation(seed+1, nil)
			s.wrap = func(p sandbox.Program) sandbox.Program { return stumbler{p} }
			if r := s.run(); r.Err != nil {
				t.Errorf("%v\n%s\n%s", r.Err, r.Grid, r.Limits)
			}
		})
	}
}
