package replica

import (
	"slices"
	"testing"
	"time"
)

// S1301: one entry can end a module's loading, unload it, and ask for it again. The tasks then stay as they were.
func TestALeaderSaysAgainThatAModuleIsCompiledIfTheGroupStillWaitsForIt(t *testing.T) {
	g, hash := newTrio(t), moduleHash{1}
	r := g.replicas[slices.IndexFunc(g.replicas, func(r *Replica) bool { return r.leader != nil })]
	said := map[time.Duration]bool{}
	for range 300 {
		for _, r := range g.replicas {
			r.state.tasks.Compile, r.state.modules.compiled = []moduleHash{hash}, [][]byte{hash[:]}
		}
		g.pass(100 * time.Millisecond)
		if a := r.leader.observations.agreed[task{module: string(hash[:])}]; a.logged {
			said[a.loggedAt] = true
		}
	}
	if len(said) != 3 {
		t.Errorf("in 30 s the leader said it %d times", len(said))
	}
}
