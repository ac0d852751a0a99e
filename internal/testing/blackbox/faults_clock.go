package blackbox

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
)

// setClocks steps the nodes' clocks, until putRight is called or the fault ends.
func (t *target) setClocks(offset time.Duration, nodes ...*node) (putRight func()) {
	var period int
	t.write(func(rec *Record) {
		period, rec.WrongClocks = len(rec.WrongClocks), append(rec.WrongClocks, Period{t.now(), never})
	})
	t.strike(fmt.Sprint("step by ", offset, " the clocks of"), nodes, func(n *node) error { return n.SetClock(offset) })
	putRight = sync.OnceFunc(func() {
		t.strike("put right the clocks of", nodes, func(n *node) error { return n.SetClock(0) })
		t.write(func(rec *Record) { rec.WrongClocks[period].To = t.now() + clockLimit })
	})
	t.undo = append(t.undo, putRight)
	return putRight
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

// clocksDaysAhead steps the clocks of most of one group two days forward, for longer than a node ignores a step. Once
// the group has had its time to heal, no service's time may be wrong, wherever it has moved meanwhile.
func clocksDaysAhead(t *target) {
	leader, followers := t.roles()
	nodes := append(followers[:t.minority()], leader)
	putRight := t.setClocks(48*time.Hour, nodes...)
	sleep(t.alive, 35*time.Second)
	t.expectClockNamed(nodes...)
	putRight()
	right := t.now() + t.limit(healingLimit)
	t.expectHealing(func(time.Duration) {})
	sleep(t.alive, right-t.now())
	t.write(func(rec *Record) { rec.RightTimes = append(rec.RightTimes, Period{right, t.now() + spell}) })
	sleep(t.alive, spell)
	t.expect(Deadline{Name: "clocks-days-ahead: calls are served as before", From: right, Limit: outcomeLimit})
}

// clocksAllAhead steps all clocks of a group and of the gateways forward, so that the group can't know better. Its services
// may then stay ahead, and status must show that for as long. The step is too small to have the clients' stamps refused.
func clocksAllAhead(t *target) {
	putRight := t.setClocks(3*time.Minute, slices.Concat(t.nodes(), t.grid.Group(grid.Gateways))...)
	sleep(t.alive, 35*time.Second)
	putRight()
	sleep(t.alive, healingLimit+t.limit(statusLimit)) // status must go on showing it when no clock is wrong any more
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
