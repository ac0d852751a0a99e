package replica

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/replica/pacing"
	"meridian/internal/tracing/timeline"
)

// strain joins a pacing.Strain to a leader. While that is sparing, the leader makes few and large entries (proposer.go), and its slowest
// follower is no carrier, relay or helper. While it is strained, the gateways hear so, and refuse the excess (router/strain.go).
type strain struct {
	pacing.Strain
	verified     uint64        // the index at the last tick
	backloggedAt time.Duration // when calls last waited in mailboxes
}

// reviewStrain is called at each tick.
func (l *leader) reviewStrain() {
	r, s := l.r, &l.strain
	verified, obstacle := r.state.verification.verified.index, l.proposer.obstacle(r.log.Last(), r.node.Commit())
	unverified, held := r.log.Bytes(verified), obstacle == timeline.AwaitFollowers || obstacle == timeline.AwaitCommit
	// With no majority it is in an outage, through which gateways hold calls.
	weak := r.lacksReplicas() && r.liveReplicas() >= grid.Majority(r.cfg.Replicas) && r.cfg.Self.Group != grid.Registry
	s.Tick(weak, held, max(0, r.log.Bytes(max(s.verified, l.first))-unverified))
	if r.node.SetSparing(s.Sparing()); l.proposer.backlogged {
		s.backloggedAt = r.world.Elapsed()
	}
	if s.verified = verified; s.Strained() {
		r.cfg.Event("strained")
		backlog := unverified + int64(l.queue.bytes)
		if s.backloggedAt == 0 || r.limits.DelayWindow.Reached(r.world.Elapsed()-s.backloggedAt) {
			backlog = max(0, backlog-int64(r.limits.SlightBytes.Use()))
		}
		r.sendToGateway(grid.EveryGateway, grid.StrainFrame(s.Wait(backlog, r.tickInterval())))
	}
}

func (r *Replica) lacksReplicas() bool { return r.liveReplicas() < r.cfg.Replicas }

func (r *Replica) liveReplicas() (n int) {
	for i := range r.cfg.Replicas {
		if r.node.Live(i) {
			n++
		}
	}
	return n
}
