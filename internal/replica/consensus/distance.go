package consensus

import (
	"slices"
	"time"

	"meridian/internal/protocol/grid"
)

// The timers' limits suit replicas in one building. Each grows by the round trips that it has to span.

func (n *Node) roundTrip(index int) time.Duration {
	return n.Limits.MaxRoundTrip.Clamp(n.World.RoundTrip(n.node(index)))
}

// MajorityRoundTrip returns the network's round trip to the nearest majority, or 0 if that isn't known. For a leader only those
// count that are in touch.
func (n *Node) MajorityRoundTrip() time.Duration {
	times := make([]time.Duration, 1, grid.MaxReplicas) // its own is 0
	for i := range n.others {
		if t := n.roundTrip(i); t != 0 && (!n.Leading() || n.InTouch(i)) {
			times = append(times, t)
		}
	}
	if slices.Sort(times); len(times) < grid.Majority(n.Replicas) {
		return 0
	}
	return times[grid.Majority(n.Replicas)-1]
}

// electionTime is how long the two votes of this replica's election would be on the wire. Since it adds that to its timers, a
// replica that is far from the others lets them stand first.
func (n *Node) electionTime() time.Duration { return 2 * n.vote.roundTrip }

func (n *Node) electionTimeout() time.Duration {
	return n.Limits.ElectionTimeout.Use() + n.electionTime()
}
func (n *Node) electionSpread() time.Duration {
	return n.Limits.ElectionSpread.Use() + n.electionTime()
}

// measureDistance is called at each tick. Followers seldom speak to each other, so their figures may be old ones that include a
// pause. That to the leader is always fresh, and bounds them.
func (n *Node) measureDistance() {
	switch t := n.MajorityRoundTrip(); {
	case n.following():
		n.vote.roundTrip = min(t, n.roundTrip(indexOf(n.lead)))
	case t != 0:
		n.vote.roundTrip = t
	}
}

// far reports whether a follower's answers come long after a majority's.
func (n *Node) far(index int) bool {
	return n.Limits.FarBy.Exceeded(n.roundTrip(index) - 2*n.vote.roundTrip)
}
