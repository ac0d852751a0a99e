package blackbox

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
)

// rareFaults are dealt only in a thorough run, or when they are named. Each once cost data, an answer or a group.
var rareFaults = []string{"pause-minority", "old-minority", "trust-disks", "long-handlers", "slow-some",
	"full-restarts", "full-arrival", "flip-last", "foreign-disk", "long-pause", "long-freeze", "retire-dead", "revive", "rollout"}

// outage is longer than a service may take over a reply that it has put off.
const outage = 135 * time.Second

// pauseMinority makes replicas get their copies of small services late, again and again.
func pauseMinority(t *target) {
	for range 4 {
		nodes := t.shuffled()[:t.minority()]
		t.ambush()
		t.pause(nodes...)
		t.hold(1200 * time.Millisecond)
		t.heal(nodes...)
	}
}

// slowSome gives the leader and up to a minority with it a tenth of a processor, or a slow disk.
func slowSome(t *target) {
	leader, followers := t.roles()
	ctx, cancel := context.WithCancel(t.alive)
	var throttles sync.WaitGroup
	nodes := append(followers[:t.rng.IntN(t.minority())], leader)
	t.ambush()
	if t.rng.IntN(2) == 0 {
		t.strike("throttle", nodes, func(n *node) error { throttles.Go(func() { t.must(n.Throttle(ctx)) }); return nil })
	} else {
		t.strike("slow the disks of", nodes, func(n *node) error { return n.DelayFlushes(200 * time.Millisecond) })
	}
	t.hold(3 * spell)
	cancel()
	throttles.Wait()
	for _, n := range nodes {
		t.must(n.DelayFlushes(0))
	}
}

// oldMinority kills the whole group, and rewinds all holders of its last writes but one, which comes back last.
func oldMinority(t *target) {
	holders, laggards := bareMajority(t)
	old := holders[:t.minority()]
	t.kill(t.nodes()...)
	t.rewind(old...)
	t.heal(laggards...)
	t.restart(slices.Concat(laggards, old)...)
	t.hold(2 * spell)
}

// trustDisks kills the whole group, and truthfully vouches for a bare majority. As soon as the group is whole, it
// deals oldMinority, and sends the word once more while the old disks run.
func trustDisks(t *target) {
	t.cure()
	nodes := t.shuffled()
	t.kill(nodes...)
	t.restart(nodes[t.minority():]...)
	word := &apiv1.TrustDisksRequest{Group: t.name}
	ctx, cancel := context.WithTimeout(t.alive, waitLimit)
	defer cancel()
	for len(word.Lives) < t.Replicas-t.minority() && sleep(ctx, 100*time.Millisecond) {
		running, _ := invoke(ctx, t.run, apiv1connect.GridClient.TrustDisks, &apiv1.TrustDisksRequest{Group: t.name})
		word.Lives = running.GetLives()
	}
	for heard := 0; heard < len(word.Lives) && sleep(ctx, 100*time.Millisecond); {
		resp, _ := invoke(ctx, t.run, apiv1connect.GridClient.TrustDisks, word)
		heard = len(resp.GetReplicas())
	}
	if _, err := t.grid.Leader(ctx, t.id); err != nil && t.alive.Err() == nil && !t.stuck.Load() {
		t.broken(Recovery, "group %s doesn't go on after trust-disks: %v", t.name, err)
	}
	t.mend(nodes...)
	oldMinority(t)
	late, cancel := context.WithTimeout(t.alive, spell)
	defer cancel()
	_, _ = invoke(late, t.run, apiv1connect.GridClient.TrustDisks, word) // it names lives that are over
	t.hold(2 * spell)
}

// longHandlers keeps a service busy with handlers that use all their fuel, and kills its leader meanwhile.
func longHandlers(t *target) {
	if t.id == grid.Registry {
		return
	}
	t.startLoad(load{service: t.byKind[kindBulk][t.id], window: 2, script: always("spin", "")})
	t.hold(spell)
	leader, _ := t.roles()
	t.kill(leader)
	t.hold(spell)
}

// fullRestarts takes every free byte of a group under its usual load and moves, and restarts its replicas: in turn, and then all at once.
func fullRestarts(t *target) {
	t.shrinkDisks(roomShrunk, true, t.nodes()...)
	t.hold(spell)
	t.strike("take every free byte of", t.nodes(), func(n *node) error { return n.FillDisk(0) })
	for _, nodes := range append(slices.Collect(slices.Chunk(t.shuffled(), 1)), t.nodes()) {
		t.hold(spell / 2)
		t.kill(nodes...)
		t.restart(nodes...)
	}
	t.hold(4 * spell)
	t.strike("free", t.nodes(), (*node).UnfillDisk)
}

// fullArrival moves a service to a group with little room, and meanwhile writes more to it than that room. The move may
// end either way. The group must answer reads throughout.
func fullArrival(t *target) {
	hoard, source := t.byKind[kindHoard][t.hoardsUsed], t.targets[(int(t.id)+1)%t.Groups]
	t.hoardsUsed++
	t.awaitMove(t.orderMove(hoard, source.id), nil) // the order is refused if it is there already
	t.shrinkDisks(t.DiskBytes/4, false, t.nodes()...)
	t.startReader()
	stop := t.startLoad(load{service: hoard, window: hoardCallers, script: always("hoard", fmt.Sprint(hoardBytes))})
	written := func(calls int64) bool {
		return t.awaitCall(waitLimit, func(c *Call, o *Attempt) bool {
			return c.Service == hoard && (int64(c.Number) >= calls || o.Result == Reject)
		})
	}
	written(32)
	m := t.orderMoveAt(hoard, t.id, moverRate)
	written(t.DiskBytes / 3 / hoardBytes)
	stop()
	m = t.awaitMove(m, nil)
	t.logf("%s:   the move is %v (%s), and %v MiB are free", t.name, m.GetPhase(), m.GetAbortReason(), t.freeMiB())
	t.expectServed("full-arrival: reads are answered", ReadProbe, t.struck, outcomeLimit)
	if err := t.delete(hoard); err != nil {
		t.broken(Progress, "%s was not deleted: %v", hoard, err)
	}
}

// foreignDisk starts a replica on a copy of another group's disk, whose term is the higher, and kills the leader beside it.
func foreignDisk(t *target) {
	other := t.targets[(int(t.id)+1)%len(t.targets)]
	other.asPartOf(t, func() {
		for range 3 {
			leader, _ := other.roles()
			other.kill(leader)
			other.hold(time.Second)
			other.mend(other.nodes()...)
		}
	})
	donor := other.shuffled()[0]
	leader, followers := t.roles()
	victim := followers[0]
	t.wipe(victim)
	t.must(donor.Pause())
	t.must(os.CopyFS(victim.DataDir(), os.DirFS(donor.DataDir())))
	t.must(donor.Resume())
	t.must(victim.Restart()) // it stays held, as it is right to end
	t.kill(leader)
	t.restart(leader)
	t.hold(2 * spell)
	if victim.Running() {
		t.broken(Recovery, "%v runs on the disk of %v", victim.ID, donor.ID)
	}
	t.wipe(victim)
}

// longPause pauses a whole group whose services have put off replies, while others have put off theirs until it answers.
func longPause(t *target) {
	t.putOffReplies()
	t.pause(t.nodes()...)
	sleep(t.alive, outage)
}

// longFreeze kills the registry while a service is frozen, and then a majority of the group.
func longFreeze(t *target) {
	t.putOffReplies()
	registry := t.targets[t.Groups]
	for timeout, frozen := time.After(t.limit(outcomeLimit)), false; !frozen; {
		select {
		case m := <-t.steps:
			frozen = m.Phase == apiv1.Phase_PHASE_FOLLOWING || m.Phase == apiv1.Phase_PHASE_FROZEN
		case <-timeout:
			frozen = true
		}
	}
	registry.asPartOf(t, func() { registry.kill(registry.nodes()...) })
	t.kill(t.shuffled()[:t.minority()+1]...)
	sleep(t.alive, outage)
	t.restart(slices.Concat(t.nodes(), registry.nodes())...)
}

// putOffReplies gives each witness calls that it answers from a timer, and on the outcome of a call to the target's anchor.
func (t *target) putOffReplies() {
	for _, address := range slices.Concat(t.byKind[kindAnchor], t.byKind[kindWitness]) {
		t.startLoad(load{service: address, window: 2, script: always("later", "1000")})
		t.startLoad(load{service: address, window: 2, script: always("relay", t.byKind[kindAnchor][t.id]+" 1 later 1000")})
	}
	t.hold(spell)
}

// addGroup adds a group that has no anchor, and returns nil if that fails.
func (t *target) addGroup() *target {
	ctx, cancel := context.WithTimeout(t.alive, waitLimit)
	defer cancel()
	for i := range t.Replicas { // they are listed before they run, and revive must not take them for ended
		t.mark(t.held, true, &node{ID: grid.NodeID{Group: grid.GroupID(t.Groups + t.sparesUsed), Index: uint16(i)}})
	}
	t.sparesUsed++
	id, err := t.grid.AddGroup(ctx)
	if err != nil {
		t.broken(Recovery, "no group can be added: %v", err)
		return nil
	}
	t.mark(t.held, false, t.grid.Group(id)...)
	return t.target(id, id.String())
}

// retireDead adds a group, and moves some witnesses there. It cuts that group off from the target, moves them to
// another so that it is left with their calls, kills it, and retires it while the operators order moves again.
func retireDead(t *target) {
	t.orders.Lock() // or a swap would take a bank there
	t.awaitStatus(waitLimit, func(s *apiv1.StatusResponse) bool { return !s.RegistrySilent && s.MovesQueued+s.MovesRunning == 0 })
	ctx, cancel := context.WithTimeout(t.alive, waitLimit)
	defer cancel()
	spare := t.addGroup()
	if spare == nil {
		t.orders.Unlock()
		return
	}
	id := spare.id
	moveAll := func(to grid.GroupID) {
		var moves []*apiv1.Move
		for _, address := range t.byKind[kindWitness][4:7] {
			moves = append(moves, t.orderMove(address, to))
		}
		for _, m := range moves {
			if m = t.awaitMove(m, nil); m.GetPhase() != apiv1.Phase_PHASE_DONE {
				t.broken(Progress, "%s: a move to group %v was not done: %v", t.fault, to, m)
			}
		}
	}
	moveAll(id)
	t.hold(spell)
	t.struck = t.now()
	spare.cutFrom([]grid.GroupID{t.id}, spare.nodes()...)
	t.hold(time.Second)
	moveAll(t.targets[(int(t.id)+1)%t.Groups].id)
	spare.kill(spare.nodes()...)
	t.orders.Unlock()
	retirement, err := provision.SignRetirement(t.grid.Dir(), &apiv1.RetireGroupRequest{Group: uint32(id), Dead: true})
	for retirement.Signature != nil {
		// It watches the group for longer than invoke would wait.
		_, err = t.api[0].RetireGroup(ctx, connect.NewRequest(retirement))
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !sleep(ctx, 200*time.Millisecond) {
			break
		}
		t.logf("%s:   not yet retired: %v", t.name, err)
	}
	if err != nil {
		t.broken(Recovery, "the dead group %v can't be retired: %v", id, err)
	}
	t.write(func(rec *Record) {
		rec.Retirements = append(rec.Retirements, Retirement{uint32(id), Period{t.struck, t.now() + t.limit(outcomeLimit)}})
	})
	// It comes back, and must swallow nothing. Its replicas stay held, as they are right to end.
	spare.heal(spare.nodes()...)
	spare.strike("restart", spare.nodes(), (*node).Restart)
	t.hold(spell)
}
