package blackbox

import (
	"context"
	"fmt"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
)

// A fault is a scenario of blows. Whatever it leaves dead, paused or cut off is healed when it returns.
//
// None gives more than a minority of a group bad disks.
type fault struct {
	name string
	deal func(*target)
}

// intolerable is the one exception. It is dealt only when it is asked for, to see the check fail.
const intolerable = "rewind-all"

const spell = 3 * time.Second // several elections long

var groupFaults = []fault{
	killLeader, pauseLeader, cutLeader, stopLeader,
	// Gateways and other groups still reach this one, so it could give stale answers.
	leaderFault("strand-leader", func(t *target, n ...*node) { t.cutFrom([]grid.GroupID{t.id}, n...) }),
	{"hurt-some", hurtSome},
	{"cut-link", cutLink},
	{"bad-minority", badMinority},
	{"damage", damageSome},
	{"wipe-in-turn", wipeInTurn},
	{"forget-writes", forgetWrites},
	{"last-holder", lastHolder},
	{"forget-votes", forgetVotes},
	{"power-cut", powerCut},
	{"laggards-first", laggardsFirst},
	{"last-holder-last", lastHolderLast},
	{"replace", replace},
	{"cut-one-way", cutOneWay},
	{"cut-gateway-link", cutGatewayLink},
	{"restart-loaded", restartLoaded},
	{"step-clocks", stepClocks},
	{"pause-minority", pauseMinority},
	{"old-minority", oldMinority},
	{"trust-disks", trustDisks},
	{"long-handlers", longHandlers},
	{"slow-some", slowSome},
	{intolerable, rewindAll},
}

var (
	killLeader  = leaderFault("kill-leader", (*target).kill)
	pauseLeader = leaderFault("pause-leader", (*target).pause)
	cutLeader   = leaderFault("cut-leader", (*target).cut)
	stopLeader  = leaderFault("stop-leader", func(t *target, n ...*node) { t.end("stop", n, (*node).Stop) })

	gatewayFault = fault{"gateway", hurtGateways}
	gridFault    = fault{"blackout", blackout}
)

// FaultNames returns the names that Options.Faults takes.
func FaultNames() (names []string) {
	for _, f := range slices.Concat(groupFaults, []fault{gatewayFault, gridFault}, drills, scenarios, lastDrills, lastScenarios, []fault{{name: oldCalls}}) {
		if !slices.Contains(names, f.name) {
			names = append(names, f.name)
		}
	}
	return names
}

func (o Options) checkFaults() error {
	for _, name := range o.Faults {
		if o.DiskBytes == 0 && slices.Contains(diskFaults, name) {
			return fmt.Errorf("the fault %q needs bounded disks", name)
		}
		if !slices.Contains(FaultNames(), name) {
			return fmt.Errorf("no fault is named %q: there are %v", name, FaultNames())
		}
	}
	return nil
}

func leaderFault(name string, blow func(*target, ...*node)) fault {
	return fault{name, func(t *target) {
		leader, _ := t.roles()
		t.ambush()
		blow(t, leader)
		t.hold(4 * time.Second)
		t.expectServed(name+": another replica serves", HTTPProbe, t.struck, leaderLimit)
	}}
}

// hurtSome kills, pauses or cuts off any number of replicas, up to all. Their disks stay good.
func hurtSome(t *target) {
	t.cure()
	t.ambush()
	for _, n := range t.shuffled()[:1+t.rng.IntN(t.Replicas)] {
		pick(t.rng, []func(...*node){t.kill, t.pause, t.cut})(n)
	}
	t.hold(2 * spell)
}

// cutLink parts the group from one other, or from the registry.
func cutLink(t *target) {
	others := slices.DeleteFunc(slices.Clone(t.targets), func(o *target) bool { return o == t })
	t.ambush()
	t.cutFrom([]grid.GroupID{pick(t.rng, others).id}, t.nodes()...)
	t.hold(2 * spell)
}

func badMinority(t *target) {
	t.cure()
	victims := t.shuffled()[:t.minority()]
	t.remember(victims...)
	t.hold(time.Second)
	t.ambush()
	t.spoil(victims...)
	t.hold(spell >> t.rng.IntN(6))
}

// damageSome also interrupts the repair.
func damageSome(t *target) {
	t.cure()
	victims := t.shuffled()[:1+t.rng.IntN(t.minority())]
	t.ambush()
	t.damage(victims...)
	t.restart(victims...)
	t.hold(spell >> t.rng.IntN(4))
	t.kill(victims[0])
}

// wipeInTurn wipes every disk of the group, a minority at a time, as soon as the last ones say that they are ready.
func wipeInTurn(t *target) {
	t.cure()
	for victims := range slices.Chunk(t.shuffled(), t.minority()) {
		t.wipe(victims...)
		t.mend(t.nodes()...)
	}
}

// bareMajority cuts off a minority, and lets the others confirm writes. The leader is the first of the holders.
func bareMajority(t *target) (holders, laggards []*node) {
	t.cure()
	t.remember(t.nodes()...)
	leader, followers := t.roles()
	laggards, holders = followers[:t.minority()], append([]*node{leader}, followers[t.minority():]...)
	t.cut(laggards...)
	t.hold(2 * time.Second)
	t.ambush()
	return holders, laggards
}

// forgetWrites kills the leader and rewinds others who had its last writes. With the laggards they are a majority
// that has never heard of those writes.
func forgetWrites(t *target) {
	holders, laggards := bareMajority(t)
	forgetful := holders[1:max(2, t.minority())]
	t.kill(holders[:1+len(forgetful)]...)
	t.rewind(forgetful...)
	t.restart(forgetful...)
	t.heal(laggards...)
	t.hold(spell)
}

// lastHolder leaves the last writes on as few disks as may be, and keeps those out of the next election.
func lastHolder(t *target) {
	holders, laggards := bareMajority(t)
	t.rng.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	t.pause(holders[t.minority():]...)
	t.spoil(holders[:t.minority()]...)
	t.restart(holders...)
	t.heal(laggards...)
	t.hold(2 * spell)
}

// forgetVotes rewinds voters around the election that replaces a paused leader, and then wakes that leader.
func forgetVotes(t *target) {
	t.cure()
	leader, followers := t.roles()
	voters := followers[:t.minority()]
	t.remember(voters...)
	t.pause(leader)
	t.hold(1500 * time.Millisecond >> t.rng.IntN(3))
	t.rewind(voters...)
	t.restart(voters...)
	t.cut(followers[t.minority():]...)
	t.heal(leader)
	t.hold(spell)
}

// powerCut kills the whole group, and may spoil one disk. The replicas come back one by one.
func powerCut(t *target) {
	t.cure()
	nodes := t.shuffled()
	t.remember(nodes[0])
	t.hold(time.Second)
	t.ambush()
	t.kill(nodes...)
	if t.rng.IntN(3) > 0 {
		t.spoil(nodes[0])
	}
	for _, n := range t.shuffled() {
		t.restart(n)
		t.hold(time.Second >> t.rng.IntN(8))
	}
}

// laggardsFirst kills the whole group, and brings back a majority in which no disk has the last writes.
func laggardsFirst(t *target) {
	holders, laggards := bareMajority(t)
	t.kill(t.nodes()...)
	t.spoil(holders[0])
	t.heal(laggards...)
	t.restart(append(slices.Clone(laggards), holders[0])...)
	t.hold(2 * spell)
	t.restart(holders[1])
	t.hold(spell)
}

// lastHolderLast kills the whole group and spoils a minority. All but the one disk that has the last writes come back.
func lastHolderLast(t *target) {
	holders, laggards := bareMajority(t)
	t.kill(t.nodes()...)
	t.spoil(holders[:t.minority()]...)
	t.heal(laggards...)
	t.restart(slices.Concat(laggards, holders[:t.minority()])...)
	t.hold(2 * spell)
}

// rewindAll takes a whole group back in time, which no system could survive.
func rewindAll(t *target) {
	t.remember(t.nodes()...)
	t.hold(spell)
	t.kill(t.nodes()...)
	t.rewind(t.nodes()...)
}

// replace gives a dead replica's place to a new machine.
func replace(t *target) {
	t.cure()
	old := t.shuffled()[0]
	t.kill(old)
	t.readAlarms(old) // its log is set aside
	t.mark(t.copied, false, old)
	ctx, cancel := context.WithTimeout(t.alive, waitLimit)
	defer cancel()
	if _, err := t.grid.Replace(ctx, old.ID); err != nil && t.alive.Err() == nil {
		t.broken(Recovery, "replacing %v: %v", old.ID, err)
	}
}

// hurtGateways spares the first gateway, through which the anchors are called.
func hurtGateways(t *target) {
	stop := func(n ...*node) { t.end("stop", n, (*node).Stop) }
	others := t.nodes()[1:]
	for _, n := range pick(t.rng, [][]*node{others, others[:1], others[1:]}) {
		pick(t.rng, []func(...*node){t.kill, t.pause, t.cut, stop})(n)
	}
	t.hold(spell)
}

// blackout kills every process of the grid at once, and spoils one disk in each group.
func blackout(t *target) {
	var victims []*node
	for _, group := range t.targets {
		group.cure()
		victims = append(victims, group.shuffled()[0])
	}
	t.remember(victims...)
	t.hold(2 * time.Second)
	t.ambush()
	t.kill(t.grid.Nodes()...)
	t.spoil(victims...)
}
