package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
)

func (g *bench) refused() (all []string) {
	g.host.Sample(time.Second, 1)
	for _, r := range g.host.describeLoad(new(control.LoadQuestion)).Refused {
		all = append(all, fmt.Sprint(r.Address, " on ", r.Owner, ": ", r.PerSecond, " ", r.Cause))
	}
	return all
}

func TestARefusalIsCountedAgainstTheServiceWhoseLimitWasReached(t *testing.T) {
	g := newBench(t)
	g.hearOfBacklog(time.Minute)
	g.client(1, g.now, "ask")
	late := grid.Message{Kind: grid.KindCall, To: b, Epoch: 1, From: far, Number: 1, Deadline: 1, Method: []byte("set")}
	g.stream(1, late.Append(nil))
	g.expect(g.refused(), "[far on 1: 200 BACKLOG b on 0: 1 DEADLINE]")
	g.expect(g.refused(), "[]")
	g.expect(g.host.describeLoad(new(control.LoadQuestion)).Refusals, "201")
}

func TestTheLoadShowsWhoHoldsWhat(t *testing.T) {
	g := newBench(t)
	g.client(1, g.now, "ask")
	g.flood(b)
	g.wait(time.Millisecond)
	load := g.host.describeLoad(&control.LoadQuestion{Services: []uint32{uint32(a), uint32(b)}})
	asker, flooded := load.Top[0], load.Top[1]
	if asker.RecordBytes < 200*budgets.CallBytes || asker.RecordBytes+flooded.RecordBytes != load.RecordMemory.Used || asker.WaitNanos != 0 ||
		flooded.WaitingBytes == 0 || flooded.WaitingBytes != load.WaitingMemory.Used || flooded.WaitNanos == 0 || flooded.WaitNanos != load.LongestWaitNanos {
		t.Error(load)
	}
}
