package consensus

import (
	"math/bits"
	"slices"

	"meridian/internal/protocol/grid"
)

// After each step of the model, candidates and leaders count the answers that they have. This is where the
// real rules decide, and where the invariants are checked.

// enough says why the replicas that have given an answer, with the one that asked, are enough, or returns 0.
// Of a replica that has answered in several lives, the asker may have heard any one.
func (m *groupModel) enough(w *groupState, asker int, answer set, rule enoughRule, v view) reason {
	var tally func(i int, q quorum) reason
	tally = func(i int, q quorum) reason {
		if i == m.processes() {
			switch {
			case !rule(q, m.replicas, m.oldDisks, !m.allReturn):
				return 0
			case q.counted >= grid.Majority(m.replicas):
				return byMajority
			case rule(q, m.replicas, m.oldDisks, false):
				return byEveryone
			case q.counted+q.vouched >= grid.Majority(m.replicas):
				return byWord
			}
			return byPowerCut
		}
		r, answered := &w.replicas[i], false
		for c := range classes {
			if i == asker && c == r.class || i != asker && v.has(r, c, answer) {
				answered = true
				if why := tally(i+1, m.rules.add(q, standings[c])); why != 0 {
					return why
				}
			}
		}
		if answered {
			return 0
		}
		return tally(i+1, q)
	}
	return tally(0, quorum{})
}

// settle has each candidate and leader draw every conclusion that its answers allow. A real one may be slower,
// but to win, prove or commit sooner can only break an invariant sooner. Then settle checks the committed entries,
// and forgets what can no longer matter, so that more states are equal.
func (m *groupModel) settle(w *groupState) {
	var open set // the answers that somebody may still count
	for i := range m.processes() {
		c := w.replicas[i].runs
		if c == 0 {
			continue
		}
		if w.campaigns[c].entries == 0 && !m.win(w, i) {
			open |= c.bit()
			continue
		}
		m.prove(w, i)
		m.commit(w, i)
		open |= w.campaigns[c].entries
	}
	for _, c := range w.campaigns {
		for e := entryID(1); c.entries != 0 && w.committed>>e != 0; e++ {
			if w.committed&e.bit() != 0 && w.entries[e].term < c.term && w.entries[c.entries.first()].log&e.bit() == 0 {
				w.finding = entryLost
			}
		}
	}
	if w.finding == noFinding && m.reading && (m.readsStale(w, theOriginal) || w.left.copies < m.budget.copies && m.readsStale(w, theCopy)) {
		w.finding = staleRead
	}
	m.forget(w, open)
}

// readsStale reports whether some majority would give a gateway a read index below a committed entry: see package readindex.
// Any log can win that ends no earlier than those of a majority less one. An original or a copy is not believed beside one that says that it has lost its seat.
func (m *groupModel) readsStale(w *groupState, without role) bool {
	var ends []grid.LogEnd
	for _, r := range w.replicas[:m.processes()] {
		if r.role == without || r.role == absent || (without == theCopy && r.seat == copysSeat || without == theOriginal && r.seat == renewedSeat) && !m.rules.readsFromTheUnseated {
			continue
		}
		if r.class == counted || m.rules.readsFromAnyLife {
			ends = append(ends, grid.LogEnd{Term: uint64(w.entries[r.log].term), Index: uint64(bits.OnesCount16(uint16(w.entries[r.log].log & allEntries)))})
		}
	}
	majority := grid.Majority(m.replicas)
	if len(ends) < majority {
		return false
	}
	slices.SortFunc(ends, grid.LogEnd.Compare)
	for e := entryID(1); w.committed>>e != 0; e++ {
		index := uint64(bits.OnesCount16(uint16(w.entries[e].log & allEntries)))
		if w.committed&e.bit() != 0 && slices.ContainsFunc(ends[majority-1:], func(end grid.LogEnd) bool { return end.Index < index }) {
			return true
		}
	}
	return false
}

// win reports whether a candidate has enough votes, and if so makes it the leader.
func (m *groupModel) win(w *groupState, candidate int) bool {
	r := &w.replicas[candidate]
	why := m.enoughInSomeView(w, candidate, r.runs.bit(), m.rules.enoughVotes)
	if why == 0 {
		return false
	}
	for _, other := range w.campaigns {
		if other.entries != 0 && other.term == r.term {
			w.finding = twoLeaders
		}
	}
	m.appendEntry(w, candidate)
	if r.class != counted {
		w.campaigns[r.runs].fence = r.log
	}
	if m.goal != nil {
		w.wonBy = why
	}
	return true
}

// prove finds the fences that enough replicas hold, and the lives that those admit.
func (m *groupModel) prove(w *groupState, leader int) {
	c := w.campaigns[w.replicas[leader].runs]
	for e := entryID(c.entries.last()); c.entries&^w.proven != 0 && e > 0; e-- {
		if c.entries&^w.proven&e.bit() != 0 && m.enoughInSomeView(w, leader, e.bit(), m.rules.enoughHolders) != 0 {
			w.proven |= c.entries & w.entries[e].log
		}
	}
	for i := range m.replicas {
		r := &w.replicas[i]
		if r.class == counted || i != leader && (r.term != c.term || r.runs != 0) { // only a follower hears that it is admitted
			continue
		}
		p, match := r.asPeer(c), (r.early & c.entries).last()
		if i == leader {
			p.fence, match = uint64(c.fence), maxEntries
			r.admissible = r.admissible || c.fence == 0
		}
		if m.rules.anyFence {
			p.fence = c.entries.first()
		}
		if !r.admissible && m.rules.admissible(&p, (w.proven&c.entries).last(), match) {
			r.admissible, r.seat = true, max(r.seat, w.replicas[leader].seat)
		}
	}
}

// commit is Raft's rule: an entry of the leader's own term that a majority of the voters has acknowledged.
func (m *groupModel) commit(w *groupState, leader int) {
	c := w.campaigns[w.replicas[leader].runs]
	t := trust{fence: uint64(c.fence), proven: (w.proven & c.entries).last()}
	for e := entryID(1); c.entries>>e != 0; e++ {
		if c.entries&^w.committed&e.bit() == 0 {
			continue
		}
		for _, v := range m.views(w, leader, e.bit()) {
			acks, recovered := 0, false
			for i := range m.processes() {
				r, acked := &w.replicas[i], i == leader
				for class := range classes {
					acked = acked || v.has(r, class, e.bit()) && m.rules.commitsWith(&t, standings[class])
				}
				if acked {
					acks++
					recovered = recovered || m.goal != nil && r.class == counted && r.fault == m.goal.after && r.answers[counted]&e.bit() != 0
				}
			}
			if acks >= grid.Majority(m.replicas) {
				w.committed |= e.bit()
				if recovered && c.term > 1 && w.wonBy == m.goal.wonBy && acks == grid.Majority(m.replicas) {
					w.finding = goalReached
				}
			}
		}
	}
}

// forget clears each field that no later step will read.
func (m *groupModel) forget(w *groupState, open set) {
	// Only these two broken rules ask who campaigned, or for whom a vote was.
	remember := m.rules.repeatsVotes || m.rules.misaddressesVotes
	over := w.electionsOver() && !m.reading
	for i := range m.processes() {
		r := &w.replicas[i]
		if over && r.runs == 0 {
			r.vote, r.log = 0, 0
		}
		for c := range r.answers {
			r.answers[c] &= open &^ (w.proven & w.committed)
		}
		r.early &= open
		for s := range r.answersAt {
			r.answersAt[s] &= open &^ (w.proven & w.committed)
		}
		if r.newer &= open; r.class == rebuilding && r.admissible {
			r.newer = 0
		}
		if !remember {
			r.launched, r.vote = 0, min(r.vote, 1)
		}
	}
	for c := range campaignID(maxCampaigns) {
		if open&c.bit() == 0 && !remember {
			w.campaigns[c].log = 0
		}
	}
}
