package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
)

func TestADeletedServiceKeepsItsOutcomesWithoutScanningThoseThatHaveEnded(t *testing.T) {
	const calls = 3000
	g := newBench(t)
	g.calls(calls, func(i uint64, c *grid.ClientCall) {
		inOneSession(i, c)
		c.Body = make([]byte, 2000)
	})
	g.drain(nil)
	g.checkpoint()
	for number := uint64(calls + 1); number <= calls+5; number++ {
		g.calls(1, func(_ uint64, c *grid.ClientCall) { c.Number, c.Received, c.Body = number, calls, []byte("x") })
		g.drain(nil)
	}
	g.restart()
	before := g.store.ScanSteps()
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true})
	g.drain(nil)
	g.atMost("steps of scans", int(g.store.ScanSteps()-before), 100)
	g.answers = nil
	g.expect(g.client(calls+5, g.now, "set"), fmt.Sprint(calls+5, " replied x"))
}

// giveCopies has a service keep about so many KB of copies of outcomes for far.
func (g *bench) giveCopies(to grid.ServiceID, copies uint64) {
	g.replyWith(1000)
	for n := range copies {
		g.stream(1, call(to, n+1, n, "get"))
		g.acknowledgeAll(1)
	}
}

// A move finishes a deletion outside the service's turns. Only one of the two replicas has made a checkpoint since the delete.
func TestReplicasAgreeWhenAMoveStripsADeletedService(t *testing.T) {
	replica := func(checkpoints bool) string {
		g := newBench(t)
		g.giveCopies(a, 200)
		g.grant(diskspace.SmallOutcome, 0)
		g.host.rows[a].service.restUntil = g.now.Add(time.Second)
		if g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true}); checkpoints {
			g.checkpoint()
		}
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: 1, Service: 1, Destination: 1}}}).Encode())
		g.expectRetained(200)
		g.expectShelvesCounted()
		return fmt.Sprint(g.host.disk, g.host.rows[a].service.sum)
	}
	if one, other := replica(false), replica(true); one != other {
		t.Fatalf("one replica has %s, and the other %s", one, other)
	}
}

// The two services have different shards, and there is room for the copies of either.
func TestServicesThatAreDeletedTogetherDoNotCountOnTheSameSpace(t *testing.T) {
	g := newBench(t)
	g.giveCopies(a, 2000)
	g.giveCopies(b, 2000)
	g.grant(diskspace.SmallOutcome, 3<<20)
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true}, &control.Row{Service: 2, Address: "b", Epoch: 1, Deleted: true})
	g.drain(nil)
	g.expect(g.host.disk.Usage().Allows(diskspace.SmallOutcome), "true")
	second := g.host.rows[b].service
	g.expect(fmt.Sprint(g.host.rows[a].service.buried, second.buried, second.stripped, second.retainedBytes > 2e6), "true false true true")
	g.expectRetained(2000)
}

// At first there is room for the large replies of one service, or of none. The other gets it when the disks are measured again.
func TestDeletedServicesWithLargeRepliesDoNotCountOnTheSameSpace(t *testing.T) {
	for _, spare := range []int64{3 * grid.MaxBodyBytes, 0} {
		g := newBench(t)
		g.calls(4, func(i uint64, c *grid.ClientCall) { c.To, c.Method = a+grid.ServiceID(i%2), []byte("large") })
		g.drain(nil)
		g.grant(diskspace.LargeReply, spare)
		g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true}, &control.Row{Service: 2, Address: "b", Epoch: 1, Deleted: true})
		for _, want := range []string{"1 true", "2 true"} {
			if spare > 0 {
				g.drain(nil)
			} else {
				g.restart()
				g.grant(diskspace.LargeReply, 3*grid.MaxBodyBytes)
				g.passSeconds(5 * time.Second)
			}
			buried := 0
			for s := range g.host.services {
				if s.buried {
					buried++
				}
			}
			g.expect(fmt.Sprint(buried, g.host.disk.Usage().Allows(diskspace.LargeReply)), want)
			spare = 0
		}
	}
}
