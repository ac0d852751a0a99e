package replica

import (
	"math"
	"math/bits"

	"meridian/internal/protocol/control"
	"meridian/internal/storage/diskspace"
)

// While a store is behind, each service may still write at some rate (host.ChargeWrite). Many together would outrun a slow disk,
// until the replica is overfull and applies nothing. So writes get dearer as the room for them shrinks. Only those who write then wait.
// See journal/bugs/S965-calls-wait-for-a-slow-checkpoint.md.

// writePrice returns by how much this replica would have the charge for writes multiplied, or 0 if it has room enough.
// A lack of disk space has its own rules.
func (a *applier) writePrice() uint32 {
	if !a.writing || a.held != nil || a.starved || !a.r.space.Usage().Allows(diskspace.Growth) {
		return 0
	}
	room := a.mostDirty() - a.r.store.Dirty()
	if !a.storeBehind() && room > a.dirtyLimit()/2 { // a small cache is overfull as soon as it is behind
		return 0
	}
	times := uint(a.r.limits.WriteRoomBytes.Use() / max(room, 1))
	return uint32(a.r.limits.MaxWritePrice.Clamp(1 << bits.Len(times))) // in few steps, since a follower reports each
}

// writePrice returns the leader's own, or else the lowest that is enough for a majority.
func (l *leader) writePrice() uint32 {
	const unfit = math.MaxUint32
	f := &l.observations
	negated, _ := ofMajority(f, func(i int, s *control.ReplicaStatus) int64 {
		if !s.Sound || !l.r.node.Live(i) {
			return -unfit
		}
		return -int64(s.WritePrice)
	})
	if negated == -unfit {
		negated = 0
	}
	return max(l.r.state.writePrice, uint32(-negated))
}
