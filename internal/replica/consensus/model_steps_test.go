package consensus

import (
	"math/bits"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
)

// A groupModel is a group under some rules, within some bounds.
type groupModel struct {
	bounds
	rules rules
	goal  *goal
}

type bounds struct {
	replicas, oldDisks int
	budget             budget
	// allReturn is the second row of the table in docs/guarantees.md: nobody's patience runs out, and in
	// exchange any minority of the disks may be old after a power cut.
	allReturn bool
	// atOnce has each life count in full as soon as it acts on its admission, which saves most states after a power cut.
	// Such a life can give every answer that a steady one could, and none of them weighs less.
	atOnce bool
	// knowing also lets a replica know that its disk is old.
	knowing bool
	// reading also checks read indices, for which every log matters after the last election too.
	reading bool
}

// A goal ends the search at a commit for which a replica that has recovered from a fault has counted, in a
// term that was won for a reason.
type goal struct {
	after fault
	wonBy reason
}

// start is a group whose first replica leads term 1, and in which every replica counts.
func (m *groupModel) start() groupState {
	var w groupState
	w.left, w.made = m.budget, entryID(0).bit()|campaignID(1).bit()
	w.entries[0] = entry{term: 1, log: entryID(0).bit()}
	w.campaigns[1] = campaign{term: 1}
	for i := range m.replicas {
		w.replicas[i].term = 1
	}
	if m.budget.copies > 0 {
		w.replicas[m.replicas].role = absent
	}
	w.replicas[0].runs = 1
	m.appendEntry(&w, 0)
	return w
}

// A turn offers the steps that one replica can take from a state.
type turn struct {
	*groupModel
	from, to *groupState
	index    int
	yield    func(step, *groupState)
}

// begin returns the replica in a fresh copy of the state, for a step to change.
func (t *turn) begin() *modelReplica {
	*t.to = *t.from
	return &t.to.replicas[t.index]
}

// end offers the state that the step has led to.
func (t *turn) end(s step) {
	t.settle(t.to)
	s.replica, s.from, s.to = t.index, t.from, t.to
	if *t.to != *t.from {
		t.yield(s, t.to)
	}
}

func (m *groupModel) Next(w *groupState, yield func(step, *groupState)) {
	if m.goal == nil && !m.reading && w.harmless() {
		return
	}
	t := turn{groupModel: m, from: w, to: new(groupState), yield: yield}
	for i, r := range w.replicas[:m.processes()] {
		if r.role == absent || slices.Contains(w.replicas[:i], r) {
			continue // it would do what its twin does
		}
		t.index = i
		t.campaign()
		for c := campaignID(1); c < w.nextCampaign(); c++ {
			switch won := w.campaigns[c].entries != 0; {
			case r.runs == c && won:
				t.propose()
			case won:
				t.take(c)
			case r.runs != c:
				t.vote(c)
			}
		}
		t.becomeAdmitted()
		t.vouch()
		t.seatCopy()
		if r.role != theOriginal {
			t.fail()
			t.startCopy()
		}
	}
	t.cutPower()
	t.switchBuilds()
}

func (w *groupState) nextCampaign() campaignID {
	return campaignID(bits.Len16(uint16(w.made)) - maxEntries)
}

// electionsOver reports whether nobody is a candidate, or ever will be.
func (w *groupState) electionsOver() bool {
	return w.left.campaigns == 0 && !slices.ContainsFunc(w.replicas[:], func(r modelReplica) bool {
		return r.runs != 0 && w.campaigns[r.runs].entries == 0
	})
}

// harmless reports whether no invariant can be broken any more. That takes another election, or a commit by
// a leader that has been succeeded.
func (w *groupState) harmless() bool {
	for _, r := range w.replicas {
		for _, c := range w.campaigns {
			if r.runs != 0 && c.entries != 0 && c.term > r.term {
				return false
			}
		}
	}
	return w.electionsOver()
}

// campaign lets a replica ask for votes at any time, in any later term. The pre-vote, the lease and the veto
// can only hold a real candidate back, so the model does without them. The candidate may have any log that is
// as up to date as its own: see take.
func (t *turn) campaign() {
	w, c, highest := t.from, t.from.nextCampaign(), term(1+t.budget.campaigns)
	if w.left.campaigns == 0 {
		return
	}
	for term := w.replicas[t.index].term + 1; term <= highest; term++ {
		for log := range entryID(w.made.last() + 1) {
			if w.entries[log].term >= term || !w.upToDate(log, w.replicas[t.index].log) {
				continue
			}
			r := t.begin()
			t.to.left.campaigns--
			t.to.campaigns[c] = campaign{term: term, log: log}
			t.create(t.to, c.bit(), r.seat)
			r.term, r.vote, r.log, r.runs = term, c, log, c
			r.launched |= c.bit()
			t.end(step{action: campaigns, entry: log})
		}
	}
}

// create notes a new entry or campaign, which is newer than every life. An entry is a copy's fence only if it tells of the copy's seat.
func (m *groupModel) create(w *groupState, made set, known seat) {
	if w.made |= made; known != firstSeat {
		w.telling[known] |= made
	}
	for i := range m.replicas {
		r := &w.replicas[i]
		if unseated := r.role == theCopy && made&allEntries != 0 && known != copysSeat && !m.rules.fencesTheUnseated; r.class != counted && !unseated {
			r.newer |= made
		}
	}
}

func (t *turn) vote(c campaignID) {
	w, voter, asked := t.from, &t.from.replicas[t.index], t.from.campaigns[c]
	owner := slices.IndexFunc(w.replicas[:], func(r modelReplica) bool { return r.runs == c })
	if owner < 0 || asked.term < voter.term {
		return
	}
	earlier := w.replicas[owner].launched
	if asked.term == voter.term && voter.vote != 0 && !(t.rules.repeatsVotes && earlier&voter.vote.bit() != 0) {
		return
	}
	// A request can be addressed to this life only if the life is the older of the two.
	toLife := uint64(otherLife)
	if voter.newer&c.bit() != 0 {
		toLife = presentLife
	}
	upToDate := w.upToDate(asked.log, voter.log)
	for old := range c {
		if request := w.campaigns[old]; t.rules.misaddressesVotes && earlier&old.bit() != 0 && request.term == asked.term {
			upToDate = upToDate || w.upToDate(request.log, voter.log)
		}
	}
	if !upToDate || !t.rules.accepts(standings[voter.class], pb.MsgVote, toLife) {
		return
	}
	r := t.begin()
	r.term, r.vote, r.runs = asked.term, c, 0
	t.answer(r, c.bit(), w.seatIn(c.bit()))
	t.end(step{action: votes, campaign: c})
}

// answer gives one to a request that tells of a seat. One that has lost its own would stop, so its answer only adds states.
func (t *turn) answer(r *modelReplica, s set, told seat) {
	if r.seat = max(r.seat, told); t.budget.copies > 0 {
		r.answersAt[r.seat] |= s
	}
	r.answers[r.class] |= s
	if r.class != counted {
		r.early |= s
	}
}

// propose has a leader append an entry. Any entry serves as a fence for the lives that are older than it.
func (t *turn) propose() {
	if t.from.left.appends == 0 {
		return
	}
	r := t.begin()
	t.to.left.appends--
	t.appendEntry(t.to, t.index)
	t.end(step{action: appends, entry: r.log})
}

func (m *groupModel) appendEntry(w *groupState, leader int) {
	r, e := &w.replicas[leader], entryID(w.made.last()+1)
	w.entries[e] = entry{term: r.term, log: w.entries[r.log].log | e.bit()}
	w.campaigns[r.runs].entries |= e.bit()
	if r.role == theCopy { // it seats itself
		r.seat = max(r.seat, copysSeat)
	}
	m.create(w, e.bit(), r.seat)
	r.log = e
}

// take has a replica accept any prefix of a leader's log, even if that leader is long gone.
//
// Most such steps are left out: those whose acknowledgement tells a leader nothing new, and which make the
// replica's log no older. They could only make it refuse more votes, or campaign with a newer log, and
// campaign allows for that.
func (t *turn) take(c campaignID) {
	w, follower, leader := t.from, &t.from.replicas[t.index], t.from.campaigns[c]
	if leader.term < follower.term {
		return
	}
	var wanted set
	if w.leads(c) {
		wanted = leader.entries &^ (w.proven & w.committed) &^ follower.answers[follower.class]
		if follower.class != counted && !follower.admissible {
			wanted |= leader.entries &^ follower.early
		}
	}
	offered, p := w.entries[leader.entries.last()].log, follower.asPeer(leader)
	for e := entryID(1); offered>>e != 0; e++ {
		if offered&e.bit() == 0 {
			continue
		}
		log, held := e, set(0)
		if w.entries[follower.log].log&e.bit() != 0 {
			log = follower.log
		}
		for fence := entryID(1); leader.entries>>fence != 0; fence++ {
			if leader.entries&fence.bit() != 0 && t.rules.holds(&p, uint64(fence), uint64(e)) {
				held |= fence.bit()
			}
		}
		if held&wanted == 0 && w.upToDate(log, follower.log) {
			continue
		}
		r := t.begin()
		if r.term < leader.term {
			r.term, r.vote = leader.term, 0
		}
		r.log, r.runs = log, 0
		t.answer(r, held, w.seatIn(leader.entries&e.bit()))
		t.end(step{action: takes, campaign: c, entry: e})
	}
}

func (w *groupState) leads(c campaignID) bool {
	return slices.ContainsFunc(w.replicas[:], func(r modelReplica) bool { return r.runs == c })
}

// asPeer returns what a leader knows of this replica, at best.
func (r *modelReplica) asPeer(leader campaign) peer {
	return peer{lifeStatus: standings[r.class], fence: (r.newer & leader.entries).first()}
}

// becomeAdmitted has a life act on its admission. It may count in full at once, or first be steady without a state.
func (t *turn) becomeAdmitted() {
	was := &t.from.replicas[t.index]
	if !was.admissible {
		return
	}
	t.rise(counted, isAdmitted)
	if !t.atOnce && was.class != rebuilding && standings[was.class].onceAdmitted().steady {
		t.rise(rebuilding, becomesSteady)
	}
}

func (t *turn) rise(to class, a action) {
	r := t.begin()
	if !t.rules.precedes(standings[r.class], standings[to]) {
		r.answers[to] |= r.early // they may arrive after the news that the life has risen
	}
	r.class, r.admissible, r.early, r.newer = to, to != counted, 0, 0
	if t.goal == nil {
		r.fault = noFault
	}
	t.end(step{action: a})
}

// vouch gives a life the operator's word, which is true. It may come at any time, and all that the life has said may then count for more.
func (t *turn) vouch() {
	if was := &t.from.replicas[t.index]; t.from.left.words == 0 || was.class != restarted || was.bad() {
		return
	}
	r := t.begin()
	t.to.left.words--
	r.class = vouched
	r.answers[vouched] |= r.early
	t.end(step{action: isVouchedFor})
}

// fail begins a new life. A replica that stays down is one that takes no further step. An old disk goes back
// to the base and forgets its vote: by taking old appends it can reach any log and term that it ever had.
func (t *turn) fail() {
	left, class := t.from.left, t.from.replicas[t.index].class
	for _, f := range [...]fault{lostState, reopened, currentDisk, oldDisk, emptyDisk, rewoundDisk, astrayDisk, emptyMountPoint, foundedAgain} {
		var spent *uint8
		switch {
		case f == lostState && left.rebuilds > 0 && class == counted:
			spent = &t.to.left.rebuilds
		case f == reopened && left.reopens > 0 && (standings[class].counts() || t.rules.remembersAnyLife):
			spent = &t.to.left.reopens // otherwise it is a restart
		case f == currentDisk && left.restarts > 0:
			spent = &t.to.left.restarts
		case f == foundedAgain && left.foundings > 0:
			spent = &t.to.left.foundings
		case f >= oldDisk && f != foundedAgain && left.badDisks > 0 && (f <= emptyDisk || t.knowing):
			spent = &t.to.left.badDisks
		default:
			continue
		}
		t.restart(t.begin(), f)
		if *spent--; t.tolerated(t.to) {
			t.end(step{action: fails, fault: f})
		}
	}
}

func (t *turn) cutPower() {
	if t.from.left.powerCuts == 0 {
		return
	}
	t.begin()
	t.to.left.powerCuts--
	for i := range t.replicas {
		t.restart(&t.to.replicas[i], currentDisk)
	}
	if t.tolerated(t.to) {
		t.end(step{action: losesPower})
	}
}

// switchBuilds has all processes start another program. A life that doesn't count has no memory to hand over, so for it that is a
// restart. That builds don't hear each other is only a loss of messages, and one replica's switch by itself is a reopening.
func (t *turn) switchBuilds() {
	if t.from.left.switches == 0 {
		return
	}
	t.begin()
	t.to.left.switches--
	for i := range t.replicas {
		if r := &t.to.replicas[i]; !t.rules.dropsMemory && (standings[r.class].counts() || t.rules.remembersAnyLife) {
			t.restart(r, reopened)
		} else {
			t.restart(r, currentDisk)
		}
	}
	t.end(step{action: switches})
}

func (m *groupModel) restart(r *modelReplica, f fault) {
	stillBad := f == currentDisk && r.bad()
	if stillBad {
		f = r.fault // the disk is as bad as it was, though it may have begun to fill
	} else if f >= oldDisk || f == reopened && m.rules.resumesAnyLog {
		r.term, r.vote, r.log = 1, 0, 0
	}
	r.admissible, r.early, r.newer, r.fault = false, 0, 0, f
	if f != lostState && (f != reopened || m.rules.forgetsRoster) {
		r.seat = firstSeat
	}
	switch {
	case f == lostState:
		r.class = rebuilding
	case f == reopened:
		r.class, r.runs = rebuilding, 0
	case f == emptyDisk && !(stillBad && m.rules.forgetsEmptyDisk):
		r.class, r.runs = blank, 0
	case f == foundedAgain && !m.rules.trustsFoundedDisk: // whoever asks it tells it of a leader, and it fails every pre-vote
		r.class, r.runs = blank, 0
	case f == rewoundDisk:
		r.class, r.runs = rewound, 0
	case f == astrayDisk:
		r.class, r.runs = astray, 0
	case f == emptyMountPoint:
		r.class, r.runs = blankAstray, 0
	case r.class == vouched && m.rules.vouchesForLaterLives:
		r.runs = 0
	default:
		r.class, r.runs = restarted, 0
	}
}

// bad reports whether the replica has forgotten something, and has not been admitted since.
func (r *modelReplica) bad() bool { return r.class > rebuilding && r.fault >= oldDisk }

// tolerated is the table in docs/guarantees.md. At most a minority of the disks is bad, unless all the bad
// ones were empty or damaged, or one is astray and all know that they are bad. While no majority counts, at most oldDisks of them are old.
func (m *groupModel) tolerated(w *groupState) bool {
	var up, bad, old, elsewhere, unknown int
	for _, r := range w.replicas[:m.replicas] {
		switch {
		case r.class <= rebuilding:
			up++
		case r.bad():
			bad++
			if r.fault != emptyDisk && r.fault != emptyMountPoint && r.fault != foundedAgain {
				old++
			}
			if r.fault == astrayDisk || r.fault == emptyMountPoint {
				elsewhere++
			} else if r.fault == oldDisk {
				unknown++
			}
		}
	}
	majority := grid.Majority(m.replicas)
	return old == 0 || elsewhere > 0 && unknown == 0 || bad <= m.replicas-majority && (up >= majority || old <= m.oldDisks || m.allReturn)
}
