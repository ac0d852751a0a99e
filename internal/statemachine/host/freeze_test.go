package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
)

// withVerified has moves to group 1 that wait only for the registry's answer.
func withVerified(t *testing.T, ids ...grid.ServiceID) *bench {
	g := newBench(t)
	g.farIsUp, g.observations = true, &control.Observations{Reachable: []uint32{1, uint32(grid.Registry)}}
	for _, id := range ids {
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: uint64(id), Service: uint32(id), Destination: 1}}}).Encode())
		g.ready(id, control.Ready_NEAR)
		g.ready(id, control.Ready_VERIFIED)
	}
	return g
}

func TestServicesRunUntilTheRegistryAnswersAndAreThenSealedTogether(t *testing.T) {
	g := withVerified(t, a, b)
	g.wait(time.Second)
	g.restart()
	g.clientOf(a, 1, 1, nil)
	g.expect([]any{len(g.answers), g.host.departures.WantsToFreeze()}, "[1 true]")
	g.observations.MayFreeze = true
	g.wait(time.Second)
	for move := range grid.MoveID(2) {
		g.expect(g.departure(move+1).State == movestate.Sealed, "true")
	}
	g.expect([]any{g.host.departures.Len(), g.host.departures.WantsToFreeze()}, "[2 false]")
}

// A replica that has no copy yet may drop any batch, and then fetches up to the next index. Once the source is gone, nobody has a later one than the seal's.
func TestNoBatchReachesTheIndexOfItsSeal(t *testing.T) {
	g := withVerified(t, a)
	g.toGroups, g.observations.MayFreeze = nil, true
	g.clientOf(a, 1, 1, nil)
	var batches []*control.Changes
	for _, m := range g.toGroups {
		if c := m.GetChanges(); c != nil {
			batches = append(batches, c)
		}
	}
	if len(batches) != 2 || len(batches[0].Pairs) == 0 || batches[1].Seal == nil || batches[0].Through >= batches[1].Through {
		t.Fatalf("the source has sent %v", batches)
	}
}

func TestAnswersFromTheRegistryKeepNoCallFromRunning(t *testing.T) {
	g := withVerified(t, a)
	g.observations = &control.Observations{MayFreeze: true} // but the destination is silent
	for n := range uint64(5) {
		g.now = g.now.Add(time.Second)
		g.clientOf(b, 1, n+1, nil)
	}
	g.expect(len(g.answers), "5")
}

// A backup of an earlier release may hold one.
func TestAServiceThatWasSavedFrozenIsSealedWithTheNextAnswer(t *testing.T) {
	g := withVerified(t, a)
	g.departure(1).State.Enter(movestate.Frozen)
	g.departure(1).Service.Freeze()
	g.restart()
	g.wait(time.Second)
	g.expect([]bool{g.departure(1).State == movestate.Frozen, g.host.departures.WantsToFreeze()}, "[true true]")
	g.observations.MayFreeze = true
	g.wait(time.Second)
	g.expect(g.departure(1).State == movestate.Sealed, "true")
}

func TestFurtherMovesThroughTheLogAreNoNewsToTheReplicas(t *testing.T) {
	g := withVerified(t, a)
	g.expectInLog(10, far, nil)
	g.expect(g.host.Tasks().Moving, "true")
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: uint64(b), Service: uint32(b), Destination: 1}}}).Encode())
	g.ready(b, control.Ready_NEAR)
	g.ready(b, control.Ready_VERIFIED)
	g.expectInLog(11, far+1, nil)
	g.observations.MayFreeze = true
	g.wait(time.Second)
	g.expect([]bool{g.host.rows[b].service.frozen(), g.host.Tasks() == nil}, "[true true]")
}
