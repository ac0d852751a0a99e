package promises

import (
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/grid"
)

// setClocks steps the nodes' clocks, until the fault ends.
func (t *target) setClocks(offset time.Duration, nodes ...*node) {
	var period int
	t.write(func(rec *Record) {
		period, rec.WrongClocks = len(rec.WrongClocks), append(rec.WrongClocks, Period{t.now(), never})
	})
	t.strike(fmt.Sprint("step by ", offset, " the clocks of"), nodes, func(n *node) error { return n.SetClock(offset) })
	t.undo = append(t.undo, func() {
		t.strike("put right the clocks of", nodes, func(n *node) error { return n.SetClock(0) })
		t.write(func(rec *Record) { rec.WrongClocks[period].To = t.now() + clockLimit })
	})
}

// expectClockNamed expects status to say of one of the nodes that its clock is wrong.
func (t *target) expectClockNamed(nodes ...*node) {
	named := func(status *apiv1.StatusResponse) bool {
		return slices.ContainsFunc(status.Stuck, func(line string) bool {
			return strings.Contains(line, "clock") && slices.ContainsFunc(nodes, func(n *node) bool { return strings.Contains(line, n.ID.String()) })
		})
	}
	if !t.awaitStatus(t.limit(statusLimit), named) && t.alive.Err() == nil {
		t.broken(HonestStatus, "the clocks of %v have been wrong for %v, and status names none of them", nodeIDs(nodes), t.limit(statusLimit))
	}
}

// clocksAhead steps the clocks of most machines an hour forward, and back after some seconds.
func clocksAhead(t *target) {
	stepMostMachines(t, time.Hour, spell)
	t.expectServed("clocks-ahead: a brief step holds up no call", HTTPProbe, t.struck, failoverLimit)
}

// clocksStayWrong returns a fault that leaves them wrong for so long that a node can't take it for a glitch.
func clocksStayWrong(offset time.Duration) func(*target) {
	return func(t *target) { stepMostMachines(t, offset, 30*time.Second) }
}

// stepMostMachines steps the clocks of a majority with the target's leader. A machine has one replica of each group.
func stepMostMachines(t *target, offset, lasts time.Duration) {
	leader, followers := t.roles()
	machines := append(followers[:t.minority()], leader)
	nodes := slices.DeleteFunc(t.grid.Nodes(), func(n *node) bool {
		return n.ID.Group == grid.Gateways || !slices.ContainsFunc(machines, func(m *node) bool { return m.ID.Index == n.ID.Index })
	})
	t.setClocks(offset, nodes...)
	sleep(t.alive, lasts)
	t.expectClockNamed(nodes...)
}

// clockBehind kills a minority, and steps the clock of one of the rest an hour back.
func clockBehind(t *target) {
	t.cure()
	nodes := t.shuffled()
	t.kill(nodes[:t.minority()]...)
	slow := nodes[t.minority()]
	t.setClocks(-time.Hour, slow)
	sleep(t.alive, spell)
	t.expectClockNamed(slow)
	t.expectServed("clock-behind: one wrong clock holds up no call", HTTPProbe, t.struck, failoverLimit)
}

// stepClocks steps any number of a group's clocks, forward or back, by seconds or by a day. It may kill the leader meanwhile.
func stepClocks(t *target) {
	offset := pick(t.rng, []time.Duration{5 * time.Second, 3 * time.Minute, time.Hour, 24 * time.Hour})
	if t.rng.IntN(2) == 0 {
		offset = -offset
	}
	t.ambush()
	t.setClocks(offset, t.shuffled()[:1+t.rng.IntN(t.Replicas)]...)
	t.hold(spell)
	if t.rng.IntN(2) == 0 {
		leader, _ := t.roles()
		t.kill(leader)
		t.hold(time.Second)
	}
}
