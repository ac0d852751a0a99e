package replica

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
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
