package health

import (
	"slices"
	"testing"

	"meridian/internal/protocol/control"
)

func TestASlowReplicaIsNamedAtOnceAndDegradesItsGroupIfThatLasts(t *testing.T) {
	p, slow := newPair(), &control.SlowReplica{Replica: 2, WaitsFor: "CPU time", DelayNanos: 140e6, AgeNanos: 1e9}
	p.groups[0].Replicas[0].Slow, p.groups[0].Replicas[2].GaveWay = []*control.SlowReplica{slow}, slow
	lines := []string{
		"replica 2 is slow: it waits 140ms for CPU time, far longer than its peers",
		"replica 2 gave up the lead 1s ago, for being slow: calls waited 140ms for CPU time",
	}
	if g := Judge(p.groups, p.survey).Groups[0]; g.Condition != healthy || !slices.Equal(g.Stuck, lines) {
		t.Errorf("at first it is %v: %q", g.Condition, g.Stuck)
	}
	slow.AgeNanos = minute
	if g := Judge(p.groups, p.survey).Groups[0]; g.Condition != degraded || !slices.Equal(g.Stuck, lines[:1]) {
		t.Errorf("after a minute it is %v: %q", g.Condition, g.Stuck)
	}
}
