package replica

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// As leader, a replica would make that index stable, though no entry of the log says that it is verified.
func TestARollbackForgetsWhatTheLostEntryCalledVerified(t *testing.T) {
	g := newTrio(t)
	r := g.replicas[slices.IndexFunc(g.replicas, func(r *Replica) bool { return r.leader != nil })]
	g.pass(5 * time.Second)
	committed := r.applier.logged
	g.Cut(func(from, to grid.NodeID) bool { return from == r.cfg.Self || to == r.cfg.Self })
	r.leader.observations.note()
	g.pass(time.Second)
	if r.applier.logged <= committed {
		t.Fatal("the leader has run no entry that calls a further index verified")
	}
	r.recovery.replayFromCheckpoint("its last entry is not committed", rerun{})
	g.pass(time.Second)
	if logged := r.state.verification.logged; r.state.restoring || logged != committed {
		t.Errorf("the committed entries call %d verified, and the replica believes %d", committed, logged)
	}
}
