package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
)

// Raft draws its election timeouts from a source that can't be seeded, so only leaders are ticked, and
// the timers are here. Time only decides when to try: no timeout makes a wrong answer possible.

type election struct {
	at           time.Duration // when to campaign next
	roundTrip    time.Duration // see measureDistance
	gaveWay      bool          // that has been put off for another candidate
	early        bool          // campaignIfAllMet is about to bring it forward
	ledAt        time.Duration // when a leader was last heard
	ledTerm      uint64
	ledBy        int
	leased       bool
	punctuality  punctuality
	tickedAt     time.Duration
	yielded      bool // our first campaign since then has met a better one
	tookOfficeAt time.Duration
	waited       bool // the last round that we won relied on OldDisks
	slow         slowVotes

	// While we lead:
	committedAt time.Duration // when it last committed something, or had nothing to commit
	commit      uint64        // at that time
	progressAt  time.Duration // when checkProgress last had no complaint
	tried       int           // the replica that it last gave way to, or this one

	// The votes of the round in progress. Raft sees none until there are enough by our count.
	round   round
	begunAt time.Duration
	grants  [grid.MaxReplicas]grant
	vetoed  bool
}

type round struct {
	kind pb.MessageType
	term uint64
}

type grant struct {
	message *pb.Message
	voter   lifeStatus
}

func (n *Node) heardLeader(index int, term uint64, promised bool) {
	n.timeLeader(term, promised)
	v := &n.vote
	v.ledAt, v.ledBy, v.leased, v.slow = n.World.Elapsed(), index, true, slowVotes{}
	n.postpone()
	if timeout := v.punctuality.timeout(n.Limits); timeout < n.Limits.ElectionTimeout.Get() {
		v.at = v.ledAt + timeout + n.electionTime() + n.rankWait(n.rank(int(n.Self.Index))-1)
	} else {
		v.at += timeout - n.Limits.ElectionTimeout.Get()
	}
}

// rank returns a replica's place in the order in which they campaign after the last leader. The first is 1.
func (n *Node) rank(index int) int { return (index - n.vote.ledBy + n.Replicas) % n.Replicas }

func (n *Node) rankWait(rank int) time.Duration {
	return time.Duration(rank) * (n.Limits.RankGap.Use() + n.vote.roundTrip)
}

// leasedUntil returns when the last leader's hold on our vote ends. That is a little before we would campaign, since a candidate
// may have heard its last word that much sooner.
func (n *Node) leasedUntil() time.Duration {
	if !n.vote.leased {
		return 0
	}
	n.timeSelf()
	return n.vote.ledAt + n.vote.punctuality.timeout(n.Limits) - promisedGap(n.Limits)
}

// justMissedLeader is true during the first campaigns after a leader has fallen silent.
func (n *Node) justMissedLeader() bool {
	v := &n.vote
	return v.ledTerm == n.term && n.World.Elapsed()-v.ledAt < longestTimeout(n.Limits)+n.electionTime()
}

// giveWay puts off our campaign, so as not to split a vote that we are about to give. It does so only once for each
// campaign: a candidate that can't hear its votes never stops asking, and would keep all others from standing.
func (n *Node) giveWay() {
	n.vote.early = false
	if at := n.World.Elapsed() + n.electionSpread(); at > n.vote.at && !n.vote.gaveWay {
		n.vote.at, n.vote.gaveWay = at, true
	}
}

func (n *Node) postpone() {
	n.vote.gaveWay, n.vote.early, n.vote.yielded = false, false, false
	n.vote.at = n.World.Elapsed() + n.electionTimeout() + time.Duration(n.World.Random()%uint64(n.electionSpread()))
}

// Lost takes the hint that a peer's connection broke. If it led, there is no need to wait out the timeout.
func (n *Node) Lost(index int) {
	if index >= n.Replicas {
		return
	}
	n.peers[index].heardAt -= n.Limits.ElectionTimeout.Get()
	if n.lead != voterID(index) || n.Leading() {
		return
	}
	wait := n.rankWait(n.rank(int(n.Self.Index))-1) + n.rankWait(1)/4 // the others need a moment to learn of it too
	n.vote.leased, n.vote.at = false, n.World.Elapsed()+wait
	n.campaignAfter(wait)
}

// campaignIfAllMet is called when we first hear from a peer. After a whole group has restarted, an election needs every
// replica, so all campaigns fail until the last one is up. When it is, we campaign in order of rank, unless someone
// else asks first. In that case we wait a whole timeout: the votes may take long to flush on a disk that is busy with
// the restart, and a second candidate would undo them.
func (n *Node) campaignIfAllMet() {
	for _, p := range n.others {
		if p.life == 0 || !p.recovering {
			return
		}
	}
	if n.role == raft.StateCandidate || n.lead != raft.None {
		return
	}
	n.postpone()
	n.vote.early = true
	n.Lane.After(n.rankWait(int(n.Self.Index)), func() {
		if n.vote.early {
			n.vote.at = n.World.Elapsed()
			n.maybeCampaign()
			n.Changed()
		}
	})
}

func (n *Node) campaignAfter(wait time.Duration) {
	n.Lane.After(wait, func() {
		n.maybeCampaign()
		n.Changed()
	})
}

func (n *Node) maybeCampaign() {
	now := n.World.Elapsed()
	if n.Leading() || now < n.vote.at {
		return
	}
	if until := n.leasedUntil(); now < until { // it has grown since the campaign was planned
		n.vote.at = until + promisedGap(n.Limits) + time.Duration(n.World.Random()%uint64(n.electionSpread()))
		return
	}
	// One that would be slow to serve lets the others go first. It still tries: its log may be the newest.
	// After a restart of the whole group all of them are replaying their logs, and none gains by waiting.
	slow := !n.trust.fit || n.trust.steady && n.Limits.CaughtUpEntries.Exceeded(n.trust.lag)
	slow = slow || n.Burdened != nil && n.Burdened()
	if slow && now < n.vote.ledAt+2*n.electionTimeout()+n.electionSpread() {
		return
	}
	if n.postpone(); n.awaitsSlowVotes() {
		return
	}
	n.vote.round = round{}
	if n.Log.Last() == 0 { // an empty disk never founds a group
		_ = n.raft.ForgetLeader()
		n.greet()
		return
	}
	var alone quorum
	if alone.add(n.trust.lifeStatus); n.Replicas == 1 && !n.enough(alone, false) {
		return // raft would elect it with no vote for us to count
	}
	if n.justMissedLeader() { // the others' leases may be about to end, and to ask again binds nobody
		n.vote.at = min(n.vote.at, now+n.rankWait(n.Replicas)+n.electionTime())
	}
	_ = n.raft.Campaign()
}

func (n *Node) onVoteRequest(from int, m *pb.Message) {
	handOver := len(m.Context) > 0
	if !handOver && (n.Leading() || n.World.Elapsed() < n.leasedUntil()) {
		n.transmit(from, nil)
		return
	}
	status := n.raft.BasicStatus()
	if m.GetTerm() == status.GetTerm() && status.GetVote() == m.GetFrom() {
		// Raft would repeat its vote, but the asker may have forgotten that it has already led this term.
		if m.GetType() == pb.MsgPreVote {
			n.transmit(from, &pb.Message{Type: pb.MsgPreVoteResp.Enum(), Term: status.Term, Reject: new(true)})
		}
		return
	}
	if m.GetType() == pb.MsgVote && m.GetTerm() >= status.GetTerm() {
		n.peers[from].candidate = n.peers[from].life
	}
	last := n.Log.Last()
	lastTerm, _ := n.Log.Term(last)
	upToDate := m.GetLogTerm() > lastTerm || m.GetLogTerm() == lastTerm && m.GetIndex() >= last
	if m.GetTerm() > status.GetTerm() && upToDate {
		n.giveWay()
		// If two ask at once and both go on, the votes may split. So the one with the shorter log, or else the later rank, stops.
		better := m.GetLogTerm() > lastTerm || m.GetIndex() > last || n.rank(from) < n.rank(int(n.Self.Index))
		n.vote.yielded = n.vote.yielded || better && n.justMissedLeader()
	}
	n.step(m)
}

func (n *Node) onVote(from int, m *pb.Message) {
	v := &n.vote
	current, ok := n.currentRound()
	if ok && v.round != current {
		v.round, v.begunAt, v.grants, v.vetoed = current, n.World.Elapsed(), [grid.MaxReplicas]grant{}, false
	}
	switch {
	case m.GetReject():
		if v.vetoed = true; !n.onlyFounded() { // or it would take the voter's term, and seem to have had a part in an election
			n.step(m)
		}
	case ok && current == (round{m.GetType(), m.GetTerm()}):
		v.grants[from] = grant{m, n.peers[from].lifeStatus}
		n.countVotes()
	}
}

func (n *Node) currentRound() (round, bool) {
	switch status := n.raft.BasicStatus(); status.RaftState {
	case raft.StatePreCandidate:
		return round{pb.MsgPreVoteResp, status.GetTerm() + 1}, true
	case raft.StateCandidate:
		return round{pb.MsgVoteResp, status.GetTerm()}, true
	}
	return round{}, false
}

func (n *Node) countVotes() {
	v := &n.vote
	if current, ok := n.currentRound(); !ok || v.round != current {
		return
	}
	if v.yielded && v.round.kind == pb.MsgPreVoteResp {
		return
	}
	var voters quorum
	voters.add(n.trust.lifeStatus)
	since := v.ledAt
	for i, g := range v.grants {
		if g.message != nil {
			voters.add(g.voter)
			since = max(since, n.peers[i].bornAt)
		}
	}
	now := n.World.Elapsed()
	waited := n.Limits.Patience.Reached(now-since) && !v.vetoed && (v.round.kind == pb.MsgVoteResp || n.Limits.VetoTime.Reached(now-v.begunAt-v.roundTrip))
	if !n.enough(voters, waited) {
		return
	}
	v.waited = !n.enough(voters, false)
	if v.waited {
		n.Event("relied on old disks being few")
	}
	v.round = round{}
	n.postpone()
	for _, g := range v.grants {
		if g.message != nil {
			n.step(g.message)
		}
	}
}

// checkQuorum steps down if a majority has stopped answering, so that those who can still hear us are free to vote.
// To hear a peer is not enough: one that doesn't hear us asks for votes all the time.
func (n *Node) checkQuorum() {
	now, answering, voters := n.World.Elapsed(), 1, 1
	for i, p := range n.others {
		if now-max(p.answeredAt, n.vote.tookOfficeAt) < 2*n.electionTimeout() {
			if answering++; p.id == voterID(i) {
				voters++
			}
		}
	}
	n.vote.ledAt, n.vote.leased, n.vote.slow = now, false, slowVotes{}
	n.postpone()
	if answering >= grid.Majority(n.Replicas) {
		n.checkProgress(answering == n.Replicas, voters >= grid.Majority(n.Replicas))
		return
	}
	n.StepDown()
}

// StepDown ends our term as leader, and names no successor.
func (n *Node) StepDown() {
	n.Event("leader stepped down")
	if n.Replicas == 1 { // it is its own quorum, so only word of a later term deposes it
		n.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(voterID(int(n.Self.Index))), Term: new(n.term + 1)})
		return
	}
	for range 2 { // the first clears raft's own record of who is active
		n.step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// checkProgress lets the followers try in turn, if nothing is committed while some peer doesn't answer. Of those who do,
// one may have restarted, or lack a state or space, and a follower may reach the rest. To step down instead would leave
// the group with no leader to catch up from, in the usual case that the rest are dead.
//
// If those who answer could commit, one of them may only be slow. Its vote would be as slow, so an election would only add to the wait.
func (n *Node) checkProgress(allAnswer, couldCommit bool) {
	v, now := &n.vote, n.World.Elapsed()
	if n.commit != v.commit || n.commit == n.Log.Last() {
		v.commit, v.committedAt = n.commit, now
	}
	if allAnswer || v.committedAt == now {
		v.progressAt = now
	}
	if !n.Limits.CommitTimeout.Reached(now-v.progressAt) || couldCommit && !n.Limits.SlowCommit.Reached(now-v.committedAt) {
		return
	}
	for step := 1; step <= n.Replicas; step++ {
		if i := (v.tried + step) % n.Replicas; i != int(n.Self.Index) && n.Live(i) && n.matches()[i] == n.Log.Last() {
			n.Event("leader that commits nothing gave way")
			v.tried, v.progressAt = i, now
			n.HandOver(i)
			return
		}
	}
}

// Lacks reports whether a peer has yet to tell us, its leader, that it has an entry.
func (n *Node) Lacks(peer int, index uint64) bool { return n.matches()[peer] < index }

// HandOver asks a peer to take over as leader.
func (n *Node) HandOver(index int) {
	n.peers[index].batched = false // it is asked only once it has every entry
	n.release(index)
	n.raft.TransferLeader(voterID(index))
}

// dropVainHandOver ends one to a peer that has been lost meanwhile. Raft would take no entry for up to a second.
func (n *Node) dropVainHandOver() {
	if to := n.raft.BasicStatus().LeadTransferee; to != raft.None && !n.InTouch(indexOf(to)) {
		n.raft.TransferLeader(n.id())
	}
}

// HandingOver reports whether a hand-over is under way. No entry can be proposed until it has ended or been given up.
func (n *Node) HandingOver() bool { return n.raft.BasicStatus().LeadTransferee != raft.None }
