package replica

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
)

// holdUp has every replica wait at the next of so many entries, as they would in a long handler.
func (g *trio) holdUp(entries int) {
	for _, r := range g.replicas {
		r.applier.rerun.target.index, r.applier.writing = r.applier.machine.Index(), true
	}
	for i := range uint64(entries) {
		g.replicas[0].Receive(grid.NodeID{Group: grid.Gateways}, grid.AppendExchange(nil, grid.FrameSubmit, i+1, []byte("x")))
		g.pass(100 * time.Millisecond)
	}
}

func TestAStuckLeaderHandsOverOnlyToAFollowerThatIsAhead(t *testing.T) {
	g := newTrio(t)
	term := g.replicas[0].Health().Term
	g.holdUp(1)
	if g.pass(10 * time.Second); g.replicas[0].Health().Term != term {
		t.Fatalf("all were held up by one entry, and the term has gone from %d to %d", term, g.replicas[0].Health().Term)
	}
	a := g.replicas[2].applier
	a.rerun.target.index = 0
	a.lane.Do(a.run)
	if g.pass(2 * time.Second); g.replicas[2].leader == nil {
		t.Fatal("the follower that has got through the entry doesn't lead")
	}
}

func TestALeaderThatAppliesAnEntryNowAndThenIsStalled(t *testing.T) {
	g := newTrio(t)
	g.pass(5 * time.Second) // until the leader knows the time
	g.holdUp(3)
	a, longest := g.replicas[0].applier, time.Duration(0)
	for range 4 {
		g.pass(3 * time.Second)
		longest = max(longest, time.Duration(g.replicas[0].Health().StalledNanos))
		entry, _ := machine.OpenEntry(a.queue[0].Data)
		a.apply(entry)
		g.holdUp(1)
	}
	if longest < 5*time.Second {
		t.Fatalf("calls wait for 6 s, and it says %v", longest)
	}
}
