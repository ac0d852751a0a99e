package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"meridian/internal/protocol/grid"
	"meridian/internal/storage/wal"
)

// A replica can't tell that its disk is old: checksums and marks roll back with it. So every start is a
// new life, with a random name, that begins by recovering: it takes the log as a learner, and its votes
// and acknowledgements don't count.
//
// When a leader first hears of a life, it appends an entry: that life's fence. The life is admitted once
// it holds its fence, and so do enough others. Then nothing that it has forgotten can matter:
//
//   - What it once acknowledged, if that was committed, is in the leader's log before the fence.
//   - A vote that it once gave went to a candidate that was campaigning before the fence existed. Any
//     quorum for that candidate shares an honest replica with those that hold the fence. If that replica
//     voted first, it refused the fence; if it took the fence first, it refused the candidate's older log.
//
// From then on the replica is steady: it counts in elections and fences, which depend only on its log. It counts toward
// commits once its state has caught up too. That may take long, and meanwhile the group must be able to elect: after a
// power cut, the first replicas to count leave too few restarted ones for the third rule below. A disk that is known
// to be bad counts for nothing until its state has caught up.
//
// A process that closes its replica and opens it again, as it does to repair a damaged store, has a memory that doesn't
// roll back with the disk. If the last life was steady, and the log is whole and ends with the frame that this life last
// flushed, the new life is steady from its start. It has forgotten only entries that were not flushed, which it had neither
// acknowledged nor counted. Its term and vote are carried over even if they were not flushed, since a candidate counts
// its own vote at once. So it is like a replica that has lost its state and stayed up. A process that starts the next build in
// its own place hands that memory on, so a whole group can switch at once without that looking like a power cut.
//
// Enough, for a fence and for an election alike, is one of these:
//
//   - A majority that is steady. This assumes nothing of any disk.
//   - Every replica, a majority of them with a disk that isn't known to be bad. The newest log then wins.
//   - After a power cut, and a short wait for the rest: a majority plus OldDisks, none known to be bad.
//     Whichever OldDisks of them have forgotten, an honest majority is left. A power cut is a majority
//     that has restarted. With fewer, a majority may be up and merely out of touch, and it alone decides.
//     OldDisks is a whole minority unless an operator has chosen fewer, and this rule then adds nothing to the last.
//   - After the same wait: a majority that is steady, or that an operator has vouched for. The word names lives, so it
//     says nothing of a disk that starts later, however late the word itself arrives.
//
// A replica may know that its whole log is old: see logAge. It counts like any that has restarted, except where that knowledge shows
// that too many disks are bad, and that waiting may bring what they lack. So the second rule needs one log that isn't known to be old,
// and a majority of those if any is astray, even a blank one. The third needs its honest majority among those that aren't known to be old. The fourth takes any.
//
// Messages may be delayed for any time, so an answer is weighed as of the moment when it was given:
//
//   - What a life has said never counts for more, though the life is admitted or catches up before it arrives.
//   - A life that doesn't count takes part only in elections and fences that are newer than it. So all such lives
//     in a quorum were recovering at one moment, and restarts one after another never add up to a power cut.
//   - A vote is for the life that asked, and is given once.
//
// A new group's disks count as restarted ones. A disk that is only founded counts as empty once any peer knows of a leader.
// roster.go keeps two copies of one replica from both counting.
//
// model_test.go checks these rules in every state of a small group, and shows what goes wrong without each.
//
// The rejected design gave each life a fresh Raft id, swapped in by joint consensus. It needs the same
// argument for a cold start, and adds membership changes that can themselves be forgotten.

// A logAge is what the node's folder says of the log on which a life began.
type logAge uint8

const (
	ageUnknown logAge = iota
	ageRewound        // a later log has counted, and this one was put in its place
	ageAstray         // the later log is elsewhere, as on a disk that is yet to be mounted
)

func ageOf(log *wal.Log) logAge {
	switch {
	case log.Astray():
		return ageAstray
	case log.Superseded() != "":
		return ageRewound
	}
	return ageUnknown
}

// A lifeStatus is what a replica says of itself in every message.
type lifeStatus struct {
	life        uint64
	incarnation grid.Incarnation // see roster.go
	recovering  bool
	blank       bool // it knows that its disk was empty or damaged
	steady      bool // it has been admitted in this incarnation: it may lack a state, but has forgotten nothing
	vouched     bool // an operator has said that the disk on which this life began was current
	age         logAge
}

// counts reports whether the replica can be believed without any assumption about its disk.
func (s lifeStatus) counts() bool { return !s.recovering || s.steady }

// onceAdmitted returns the status of a life that has been admitted, while its state is still catching up.
func (s lifeStatus) onceAdmitted() lifeStatus {
	s.steady = s.steady || !s.blank
	return s
}

// precedes reports whether s is from an earlier stage of the same life than known.
func (s lifeStatus) precedes(known lifeStatus) bool {
	return s.life == known.life && (s.recovering && !known.recovering || !s.counts() && known.counts() || !s.vouched && known.vouched)
}

type trust struct {
	lifeStatus
	admitted  bool
	ended     bool   // it has lost its seat, and takes no further part
	begun     bool   // the group is known to have had a leader since it was founded
	mustApply uint64 // the commit index when it was admitted, or 0 before that
	healing   bool   // its log has been marked whole or current, and that is yet to be flushed
	fit       bool   // its state is usable
	lag       uint64

	// While we lead:
	fence  uint64 // our own first entry
	proven uint64 // the highest fence that enough replicas hold
	match  [grid.MaxReplicas]uint64
}

// A quorum counts replicas by how far they can be believed.
type quorum struct {
	counted, restarted, blank int
	vouched                   int // of the restarted
	old                       int // of the restarted: known to be, and not vouched for
	astray                    int // of the old and the blank: a mount point may be empty
}

func (q *quorum) add(s lifeStatus) {
	if s.age == ageAstray && !s.counts() && !s.vouched {
		q.astray++
	}
	switch {
	case s.counts():
		q.counted++
	case s.blank:
		q.blank++
	case s.vouched:
		q.restarted++
		q.vouched++
	case s.age != ageUnknown:
		q.old++
		fallthrough
	default:
		q.restarted++
	}
}

func (q quorum) enough(replicas, oldDisks int, waited bool) bool {
	majority, disks := grid.Majority(replicas), q.counted+q.restarted
	witnesses := disks
	if q.astray > 0 { // there is a later log to wait for, so no old one makes up the number
		witnesses -= q.old
	}
	return q.counted >= majority ||
		witnesses >= majority && disks > q.old && disks+q.blank == replicas ||
		waited && disks >= majority+oldDisks && disks-q.old >= majority && q.restarted+q.blank >= majority ||
		waited && q.counted+q.vouched >= majority
}

func (n *Node) enough(q quorum, waited bool) bool { return q.enough(n.Replicas, n.OldDisks, waited) }

// Trusted reports whether this replica has caught up, and counts.
func (n *Node) Trusted() bool { return !n.trust.recovering }

// Life returns the name of this replica's present life.
func (n *Node) Life() uint64 { return n.trust.life }

// Vouch takes an operator's word that some lives began on current disks, and reports whether ours is one of them.
func (n *Node) Vouch(lives []uint64) bool {
	if !slices.Contains(lives, n.trust.life) {
		return false
	}
	n.trust.vouched = true
	n.greet()
	return true
}

// Distrust is for a replica that has lost its state. One that had caught up begins a new life. One that is still
// recovering keeps its life, and so its fence: a new one might never be proven, if others have been admitted meanwhile.
func (n *Node) Distrust() {
	t := &n.trust
	if t.fit, t.mustApply = false, 0; !t.recovering {
		n.beginLife()
	}
}

func (n *Node) beginLife() {
	t := &n.trust
	t.life, t.recovering, t.admitted, t.vouched = n.World.Random()|1, true, false, false
	t.incarnation = cmp.Or(t.incarnation, grid.Incarnation(t.life))
	n.greet()
}

// foundingTerm is that of a founder's base. Nobody leads in it.
const foundingTerm = 1

// hasBegun reports whether the group is known to have had a leader.
func (n *Node) hasBegun() bool {
	if !n.trust.begun {
		term, _ := n.Log.Term(n.Log.Last())
		n.trust.begun = term > foundingTerm
	}
	return n.trust.begun
}

// onlyFounded reports whether the disk is still as it was founded, and is taken for a new group's.
func (n *Node) onlyFounded() bool {
	return !n.hasBegun() && !n.trust.blank && n.raft.BasicStatus().GetTerm() == foundingTerm
}

// learnOfBeginning takes a peer's word that the group has had a leader. A disk that is only founded has had no part in that.
// It may have been founded a second time, in place of one that was lost, so from now on it is an empty one.
func (n *Node) learnOfBeginning() {
	t, founded := &n.trust, n.onlyFounded()
	if t.begun = true; founded {
		n.Event("founded disk taken for empty")
		n.Log.MarkDamaged()
		t.blank = true
		n.beginLife() // peers follow a life only as it rises
	}
}

// becomeAdmitted is called when this life's fence is known to be proven.
func (n *Node) becomeAdmitted() {
	t := &n.trust
	t.admitted = true
	if n.Log.SupersedeCopies() { // before it counts toward a commit, which those copies would lack
		t.healing = true
	}
	if s := t.onceAdmitted(); s != t.lifeStatus {
		n.Event("log caught up")
		t.lifeStatus = s
		n.greet()
	}
}

func (n *Node) greet() {
	for i := range n.others {
		n.transmit(i, nil)
	}
}

// SetState tells the node how far its owner has applied the log, or 0 if it has no state, and whether that
// state is fit to lead with. A state that isn't still counts: it is only waiting for a copy.
//
// A life counts toward commits only once it has applied all that was committed when it was admitted. Holding those entries is not
// enough: one of them may need the copy of a service that an old disk lacks, and that only a peer's state still has.
func (n *Node) SetState(applied uint64, fit bool) {
	t := &n.trust
	t.fit, t.lag, n.applied.own = fit, n.commit-min(n.commit, applied), applied
	if n.Leading() && t.proven >= t.fence {
		n.becomeAdmitted()
	}
	if t.admitted && t.mustApply == 0 {
		t.mustApply = n.commit
	}
	switch {
	case !t.recovering || !t.admitted || applied == 0 || applied < t.mustApply || n.Limits.CaughtUpEntries.Exceeded(t.lag):
	case n.Log.Damaged():
		// Until the disk says so too, a crash would make it a bad disk again, after others had counted on it.
		n.Log.Healed()
		t.healing = true
	case !t.healing:
		n.Event("admitted")
		t.recovering, t.blank, t.steady, t.age = false, false, true, ageUnknown
		n.greet()
	}
}

// meet notes what a peer says of itself. Messages may be reordered, but a life never goes back to an earlier stage.
func (n *Node) meet(index int, s lifeStatus) {
	p := &n.peers[index]
	p.heardAt = n.World.Elapsed()
	reborn := s.life != p.life
	if !reborn && !p.precedes(s) {
		return
	}
	first := p.life == 0
	p.lifeStatus = s
	if first {
		n.campaignIfAllMet()
	}
	if reborn && s.recovering {
		p.bornAt = p.heardAt
	}
	if !n.Leading() {
		return
	}
	if reborn {
		p.fence = 0
	}
	n.track(index)
	n.fence()
}

// takeOffice starts a term as leader.
func (n *Node) takeOffice() {
	t := &n.trust
	t.fence, t.proven = n.Log.Last(), 0
	if n.Trusted() {
		t.fence = 0
	}
	now := n.World.Elapsed()
	n.vote.tookOfficeAt, n.vote.committedAt, n.vote.progressAt, n.vote.tried = now, now, now, int(n.Self.Index)
	n.seat(int(n.Self.Index), t.incarnation, n.Log.Last())
	for i, p := range n.others {
		p.fence, p.fencedAt, p.flowing = n.Log.Last(), now, false
		if p.recovering && n.maySeat(i) {
			n.seat(i, p.incarnation, p.fence)
		} else {
			p.fence = 0
		}
		p.id = voterID(i)
		if n.idFor(i) != p.id {
			n.track(i)
		}
	}
}

// idFor returns the id under which raft should track a peer: a voter's or a learner's.
func (n *Node) idFor(index int) uint64 {
	if n.trust.commitsWith(n.peers[index].lifeStatus) {
		return voterID(index)
	}
	return voterID(index) + learnerIDs
}

// commitsWith reports whether a peer's acknowledgements may commit entries. None may while our own don't
// count, since raft would add ours to them.
func (t *trust) commitsWith(s lifeStatus) bool { return !s.recovering && t.proven >= t.fence }

// track has raft forget all that a peer has acknowledged, and start afresh with it. The change is this
// leader's own and not in the log: the voters stay the same, so no quorum changes.
func (n *Node) track(index int) {
	p := &n.peers[index]
	p.id, p.flowing, p.held, p.backfill = n.idFor(index), false, nil, backfill{}
	// Raft takes one change at a time, and may commit after each. A stand-in that never answers holds the
	// voter's place meanwhile, so that the quorum is never smaller.
	change := func(kind pb.ConfChangeType, id uint64) {
		n.raft.ApplyConfChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: kind.Enum(), NodeId: new(id)}}})
	}
	voter, learner, standIn := voterID(index), voterID(index)+learnerIDs, voterID(index)+2*learnerIDs
	change(pb.ConfChangeRemoveNode, learner)
	change(pb.ConfChangeAddNode, standIn)
	change(pb.ConfChangeRemoveNode, voter)
	change(pb.ConfChangeAddNode, voter)
	change(pb.ConfChangeRemoveNode, standIn)
	if p.id == learner {
		change(pb.ConfChangeAddLearnerNode, learner)
	}
	n.trust.match[index] = 0
}

// fence gives a fence to each recovering peer that has none.
func (n *Node) fence() {
	for i, p := range n.others {
		if p.recovering && p.fence == 0 && n.maySeat(i) && n.Propose(nil) {
			n.seat(i, p.incarnation, n.Log.Last()+1)
			p.fencedAt = n.World.Elapsed()
			n.Drive()
			p.fence = n.Log.Last()
		}
	}
}

// matches returns how far each replica's present life has acknowledged our log.
func (n *Node) matches() *[grid.MaxReplicas]uint64 {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if i := indexOf(id); id == n.id() || id == n.peers[i].id {
			n.trust.match[i] = progress.Match
		}
		n.noteFullWindow(&progress)
	})
	return &n.trust.match
}

// admit finds out which fences enough replicas hold.
func (n *Node) admit() {
	t := &n.trust
	recovering := t.proven < t.fence
	for _, p := range n.others {
		recovering = recovering || p.recovering
	}
	if !n.Leading() || !recovering {
		return
	}
	n.fence()
	if status := n.raft.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != n.term {
		return
	}
	n.matches()
	alone := t.proven < t.fence
	n.prove(t.fence, n.vote.tookOfficeAt)
	for _, p := range n.others {
		if p.recovering {
			n.prove(p.fence, p.fencedAt)
		}
	}
	if alone && t.proven >= t.fence {
		n.becomeAdmitted()
		for i, p := range n.others {
			if p.id != n.idFor(i) {
				n.track(i)
			}
		}
	}
}

func (n *Node) prove(fence uint64, since time.Duration) {
	t := &n.trust
	if fence <= t.proven {
		return
	}
	var holders quorum
	if t.match[n.Self.Index] >= fence {
		holders.add(t.lifeStatus)
	}
	for i, p := range n.others {
		if p.holds(fence, t.match[i]) {
			holders.add(p.lifeStatus)
		}
	}
	if n.enough(holders, n.vote.waited || n.Limits.Patience.Reached(n.World.Elapsed()-since)) {
		if t.proven = fence; holders.counted < grid.Majority(n.Replicas) {
			n.renewSeats(fence)
		}
	}
}

// holds reports whether a peer that has acknowledged our log up to match is a holder of a fence. A life that
// doesn't count holds no fence that is older than its own, so all such holders were recovering at one moment.
func (p *peer) holds(fence, match uint64) bool {
	return match >= fence && (p.counts() || p.fence != 0 && p.fence <= fence)
}

// admissible reports whether a leader admits a peer's present life, which has acknowledged its log up to match.
func (p *peer) admissible(proven, match uint64) bool {
	return p.recovering && p.fence != 0 && p.fence <= proven && match >= p.fence
}

// WaitingFor says in words why this replica isn't serving, or nothing if it is.
func (n *Node) WaitingFor() string {
	var present quorum
	present.add(n.trust.lifeStatus)
	now := n.World.Elapsed()
	for i, p := range n.others {
		// One that doesn't take its fence, as with a full disk, is no more help than one that is away.
		stuck := n.Leading() && !p.counts() && n.trust.match[i] < p.fence && now-p.fencedAt > n.Limits.Patience.Get()
		if p.life != 0 && now-p.heardAt < 4*n.Limits.ElectionTimeout.Get() && !stuck {
			present.add(p.lifeStatus)
		}
	}
	majority, disks := grid.Majority(n.Replicas), present.counted+present.restarted
	switch stranded := n.lead == raft.None || n.Leading(); {
	case stranded && disks < majority:
		return fmt.Sprintf("a majority: %d of %d replicas are in touch and have their data", disks, n.Replicas)
	case stranded && !n.enough(present, true) && present.old > 0:
		return fmt.Sprintf("more replicas or newer disks: %d of %d replicas are in touch and have their data, and %d more have an older copy. Start any that are down, and check the mounts. "+
			"If the later data is lost, give up the calls that only it had with: meridian trust-disks %v", disks-present.old, n.Replicas, present.old, n.Self.Group)
	case stranded && !n.enough(present, true):
		return fmt.Sprintf("more replicas: %d of %d are in touch, but %d have restarted and a disk may be old. "+
			"Start or mend the others, or if their disks are current run: meridian trust-disks %v", disks, n.Replicas, present.restarted, n.Self.Group)
	case n.lead == raft.None && n.awaitsSlowVotes():
		return fmt.Sprintf("an election, in which a vote takes %.1f s: some replica's disk or link is slow", n.voteTime().Seconds())
	case n.lead == raft.None:
		return "an election"
	case !n.Trusted():
		return "catching up with the leader"
	}
	return ""
}
