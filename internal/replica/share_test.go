package replica

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/replica/budget"
)

// The whole way: a follower's work reaches its leader in a status, and the leader's share reaches the follower in an entry.
func TestABackupIsToldToRestWhileItsGroupsCallsAreDelayed(t *testing.T) {
	g := newTrio(t)
	var leader, follower *Replica
	for _, r := range g.replicas {
		if r.leader != nil {
			leader = r
		} else {
			follower = r
		}
	}
	steps := int64(0)
	run := func(span, wait time.Duration, reading bool) (rest time.Duration) {
		for end := g.Now() + span; g.Now() < end; g.pass(20 * time.Millisecond) {
			steps++
			for range 100 { // far more than the real entries, which have no calls
				leader.leader.sharer.governor.Add(leader.world.Elapsed(), budget.Entry{Wait: wait, Steps: steps})
			}
			leader.control.Do(func() { leader.leader.observations.note() })
			if page := new(apiv1.SnapshotResponse); reading {
				follower.chargeBackup(follower.world.Elapsed()-5*time.Millisecond, page)
				rest = page.Rest.AsDuration()
			}
		}
		return rest
	}
	run(2*time.Second, 5*time.Millisecond, false)
	if rest := run(3*time.Second, 5*time.Millisecond, true); rest != 0 {
		t.Errorf("no call is delayed, and it is to rest for %v", rest)
	}
	if rest := run(1500*time.Millisecond, 50*time.Millisecond, true); rest == 0 {
		t.Errorf("calls are delayed, and it may go on with a share of %.2f", follower.account.Share(follower.world.Elapsed()))
	}
}

func TestTheRegistryIsToldToSlowMovesDownWhileTheyDelayCalls(t *testing.T) {
	g := newTrio(t)
	r, steps := g.replicas[0], int64(0)
	l := &leader{r: r, observations: r.leader.observations, sharer: sharer{governor: budget.NewGovernor(&r.cfg.Limits.Budget, r.world.Elapsed())}}
	// run returns the slowdowns that the entries have carried.
	run := func(moving, backlogged bool) (told []uint32) {
		for end := g.Now() + 2*time.Second; g.Now() < end; g.pass(20 * time.Millisecond) {
			steps++
			l.sharer.governor.Add(r.world.Elapsed(), budget.Entry{Wait: 5 * time.Millisecond, Steps: steps, Backlogged: backlogged})
			l.observations, r.state.tasks.Moving = r.leader.observations, moving
			l.reviewShare()
			r.state.tasks.Moving = false
			o := new(control.Observations)
			if l.sharer.tell(o); o.Slowdown != nil {
				told = append(told, *o.Slowdown)
			}
		}
		return told
	}
	if told := run(false, false); len(told) > 0 {
		t.Errorf("with no move it was told %v", told)
	}
	if told := run(true, false); len(told) == 0 || told[0] == 0 || told[len(told)-1] != 0 {
		t.Errorf("moves must start slowly, and then have all of the time. It was told %v", told)
	}
	l.sharer.told, l.sharer.moved = 0, true
	if told := run(false, false); len(told) != 1 {
		t.Errorf("a move has begun and ended between two ticks, and it was told %v", told)
	}
	const atTheFloor = 100/budget.Floor - 100
	if told := run(true, true); len(told) == 0 || told[len(told)-1] < atTheFloor*0.9 {
		t.Errorf("calls are waiting, and it was told %v", told)
	}
}
