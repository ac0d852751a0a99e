package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
)

func (g *bench) clientAvoiding(group grid.GroupID, number uint64, method string) {
	c := grid.ClientCall{To: a, Epoch: 1, Number: number, FirstSent: g.now, Method: []byte(method), Body: fmt.Append(nil, number)}
	c.Avoid.Add(group)
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
}

func TestOnlyACallThatLeadsToABacklogInAnOverloadedGroupIsRefused(t *testing.T) {
	g := newBench(t)
	last := func() grid.Answer { return g.answers[len(g.answers)-1] }
	g.hearOfBacklog(time.Second)
	g.clientAvoiding(1, 1, "ask")
	g.expect(fmt.Sprint(last().Status, last().Onward.Group, len(g.sent)), fmt.Sprint(grid.Overloaded, 1, 0))
	g.clientAvoiding(1, 2, "set")
	g.expect(last().Status, fmt.Sprint(grid.Gap))

	g.restart()
	g.answers = nil
	g.clientAvoiding(1, 1, "set") // the number is still free, and the refused call has left nothing
	g.expect(g.told(), "1 replied")
	g.clientAvoiding(2, 2, "ask")
	g.expect(g.told(), "2 replied 1")
	g.wait(time.Second)
	g.clientAvoiding(1, 3, "ask")
	g.expect(g.told(), "3 replied 2")
}

func TestAClientThatAvoidsTheBacklogIsNotHeldForIt(t *testing.T) {
	g := newBench(t)
	for n := range uint64(10) {
		g.client(n+1, g.now, "ask")
	}
	g.hearOfBacklog(5 * time.Second)
	g.clientAvoiding(1, 11, "set")
	g.expect(g.told(), "11 replied 10")
	g.clientAvoiding(2, 12, "set")
	g.expect(g.told(), "")
}

// P165. Each call takes a millisecond.
func TestTheClientsCallsThatWouldWaitVeryLongAreTurnedBack(t *testing.T) {
	g := newBench(t)
	var calls []byte
	for n := range uint64(10_000) {
		calls = wire.Bytes(calls, (&grid.ClientCall{To: a, Epoch: 1, Number: n + 1, FirstSent: g.now, Method: []byte("slow")}).Append(nil))
	}
	g.apply(machine.Inputs{}.Calls(calls))
	for g.host.rows[a].service.mail.Clients.Len() > 0 {
		g.wait(defaults.Host.DefaultWork.Get())
	}
	count := map[grid.Status]int{}
	for _, answer := range g.answers {
		if count[answer.Status]++; answer.Status == grid.Replied && answer.Number != uint64(count[grid.Replied]) {
			t.Fatalf("call %d ran out of turn", answer.Number)
		}
	}
	if ran := count[grid.Replied]; ran < 1500 || ran > 3000 || ran+count[grid.Busy] != 10_000 {
		t.Errorf("the answers, by status, are %v", count)
	}
}

func TestAResendIsNotHeld(t *testing.T) {
	g := newBench(t)
	stamp := g.now
	for n := range uint64(10) {
		g.client(n+1, stamp, "ask")
	}
	g.hearOfBacklog(5 * time.Second)
	g.expect(g.client(10, stamp, "ask"), "10 replied 9")
	g.expect(g.client(11, stamp, "set"), "")
}
