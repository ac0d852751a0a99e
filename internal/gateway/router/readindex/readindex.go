// Package readindex finds an index that is no lower than that of any entry which a group had committed before a given moment.
// A verified state at or beyond it has every call that was confirmed by then, and all that any query had shown.
//
// A gateway asks every replica where its log ends. That is a *round*. It takes the answers of a majority that count, and of those
// logs the one that would win an election. No leader, lease or clock has a part in this.
//
// Why that is enough. Let entry k of term t be the last that a leader had committed when the round began.
//
//  1. A majority had acknowledged it, so one replica of that majority is among those whose answers are taken.
//  2. That one answered after the round began, and it counts. If it has restarted meanwhile, perhaps on an old disk, it has been admitted
//     since, which gave it all that it had acknowledged and was committed (consensus/trust.go). So its log ends at (t, k) or later.
//     If a copy of it has been admitted in its place, another of the answers says so (consensus/roster.go), and its own is not taken.
//  3. The winning log ends no earlier. If it ends in term t, its index is at least k. If it ends in a later term, it is part of the
//     log of that term's leader, who had entry k before it added any of its own.
//
// So a deposed leader that was paused, or a follower that is behind, can't lower the index: some other answer is later. The index
// may be that of an entry which is never committed. A new leader then ends its log in a higher term, and a later round follows that.
//
// Raft's own read index asks the leader, who asks a majority. That takes a second round trip, and the leader's time.
// The model in package consensus checks, in every state, that no majority that counts gives a lower index. It
// shows that it fails if replicas that don't count are believed.
package readindex

import "meridian/internal/protocol/grid"

// A Round gathers the answers to one question.
type Round struct {
	ID       uint64 // no earlier round has had it, in any life of the gateway
	Replicas int    // it rises to what the answers say, so a gateway that knows too few of a new group's replicas still waits for a majority

	counted      [grid.MaxReplicas]bool
	count        int
	incarnations [grid.MaxReplicas]grid.Incarnation // of those that are counted
	roster       grid.Roster
	latest       grid.LogEnd
}

// Take reports whether a replica's answer has completed the round.
func (r *Round) Take(from uint16, p grid.Position) (complete bool) {
	if p.Round != r.ID || !p.Counts || r.counted[from] || r.Complete() {
		return false
	}
	r.Replicas = max(r.Replicas, p.Replicas)
	if r.counted[from], r.count = true, r.count+1; p.End.Compare(r.latest) > 0 {
		r.latest = p.End
	}
	r.incarnations[from] = p.Incarnation
	r.roster.Merge(&p.Roster)
	for i, seat := range r.roster {
		if r.counted[i] && !seat.Admits(r.incarnations[i]) {
			r.counted[i], r.count = false, r.count-1
		}
	}
	return r.Complete()
}

// Counted reports whether a replica's answer has been taken.
func (r *Round) Counted(replica uint16) bool { return r.counted[replica] }

// Complete reports whether a majority has answered.
func (r *Round) Complete() bool { return r.count >= grid.Majority(r.Replicas) }

// End returns the end of the winning log. Its index is the read index, once the round is complete.
func (r *Round) End() grid.LogEnd { return r.latest }
