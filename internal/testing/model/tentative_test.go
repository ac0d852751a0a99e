package model_test

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"testing"

	"meridian/internal/testing/model"
	"meridian/internal/testing/slow"
)

// This is a model of running entries before they are committed (replica/tentative.go). Leaders change, logs are truncated,
// hashes arrive late, and one replica may compute wrongly. It checks in every state that:
//
//   - A result that leaves the group, or a checkpoint, is of committed entries, and is the right one.
//   - No two sound replicas are taken to differ.
//   - When the first leader is lost, none of those who elect the next has to roll back. So the group doesn't wait for a replay.
//
// An entry is its term. A hash is the entries that were run, and whether any was run wrongly.

func TestRunningAheadOfTheCommitReleasesOnlyCommittedResults(t *testing.T) {
	searches := slow.Also([]runningAhead{{terms: 3, entries: 1, faulty: true}}, runningAhead{terms: 2, entries: 2})
	if *large {
		searches = append(searches, runningAhead{terms: 2, entries: 2, faulty: true}, runningAhead{terms: 3, entries: 2})
	}
	for _, m := range searches {
		r := model.Search(m, aheadState{})
		if t.Logf("%+v: %v", m, r); r.Finding != "" {
			t.Fail()
		}
	}
}

func TestEachRuleForRunningAheadIsNeeded(t *testing.T) {
	for name, rule := range map[string]aheadRule{
		"releasing on hashes alone":     waitsForCommit,
		"hashes without terms":          hashesHaveTerms,
		"keeping a truncated entry":     rollsBack,
		"checkpointing before a commit": savesAtCommit,
	} {
		t.Run(name, func(t *testing.T) {
			r := model.Search(runningAhead{terms: 3, entries: 1, without: rule}, aheadState{})
			if t.Log(r); r.Finding == "" {
				t.Fail()
			}
		})
	}
}

// runningAhead bounds a search, in a group of three.
type runningAhead struct {
	terms, entries int8
	faulty         bool // replica 0 may compute wrongly
	without        aheadRule
}

type aheadRule uint8

const (
	waitsForCommit  aheadRule = iota + 1 // a hash counts once the receiver knows that its entry is committed
	hashesHaveTerms                      // and only if the committed entry has the term that the hash came with
	rollsBack                            // a state is dropped once the log lacks its last entry
	savesAtCommit                        // a checkpoint is cut only of a committed state
)

const aheadReplicas, aheadMajority = 3, 2

// A history is a log, or the entries that a state has run.
type history struct {
	terms [2]int8
	last  int8
}

func (h history) upTo(index int8) history {
	clear(h.terms[min(index, h.last):])
	return history{h.terms, min(index, h.last)}
}

func (h history) with(term int8) history {
	h.terms[h.last] = term
	return history{h.terms, h.last + 1}
}

func (h history) lastTerm() int8 { return h.terms[max(h.last, 1)-1] }

// holdsLastOf is the only comparison that a replica can make: of the term at one index.
func (h history) holdsLastOf(other history) bool {
	return other.last <= h.last && h.upTo(other.last).lastTerm() == other.lastTerm()
}

type aheadHash struct {
	ran   history
	wrong bool
}

type aheadReplica struct {
	term, commit int8
	leads        bool
	log          history
	acknowledged int8 // to the leader of its term
	state        aheadHash
	said         aheadHash // may reach any leader at any later time
}

type aheadState struct {
	at        [aheadReplicas]aheadReplica
	term      int8
	committed history
	finding   string
}

type aheadStep struct {
	replica int
	does    string
}

func (s aheadStep) String() string { return fmt.Sprint("replica ", s.replica, " ", s.does) }

type aheadOffer func(does string, take func(*aheadState, *aheadReplica))

func (m runningAhead) Next(w *aheadState, yield func(aheadStep, *aheadState)) {
	next := new(aheadState)
	for i := range w.at {
		offer := func(does string, take func(*aheadState, *aheadReplica)) {
			*next = *w
			take(next, &next.at[i])
			yield(aheadStep{i, does}, next)
		}
		m.logSteps(w, i, offer)
		m.stateSteps(w, i, offer)
		if w.at[i].leads {
			m.verifySteps(w, i, offer)
		}
	}
}

func (m runningAhead) logSteps(w *aheadState, i int, offer aheadOffer) {
	r := w.at[i]
	for voters := range uint(1) << aheadReplicas {
		wins := w.term < m.terms && voters>>i&1 == 1 && bits.OnesCount(voters) == aheadMajority
		for j, v := range w.at {
			newer := v.log.lastTerm() > r.log.lastTerm() || v.log.lastTerm() == r.log.lastTerm() && v.log.last > r.log.last
			wins = wins && (voters>>j&1 == 0 || !newer)
		}
		if wins {
			offer("is elected", func(w *aheadState, _ *aheadReplica) { w.elect(i, voters) })
		}
	}
	if r.leads && r.log.last < m.entries {
		offer("proposes", func(_ *aheadState, r *aheadReplica) { r.log = r.log.with(r.term) })
	}
	holders := 0
	for _, peer := range w.at {
		if peer.term == r.term && peer.acknowledged > r.commit && r.log.upTo(peer.acknowledged).lastTerm() == r.term {
			holders++
		}
		for index := int8(1); peer.leads && peer.term >= r.term && index <= peer.log.last; index++ {
			m.followerSteps(r, peer, index, offer)
		}
	}
	if r.leads && holders >= aheadMajority {
		offer("commits", func(w *aheadState, r *aheadReplica) {
			if r.commit++; r.commit > w.committed.last {
				w.committed = r.log.upTo(r.commit)
			}
		})
	}
}

func (w *aheadState) elect(leader int, voters uint) {
	w.term++
	for j := range w.at {
		if v := &w.at[j]; voters>>j&1 == 1 {
			if v.term, v.leads, v.acknowledged = w.term, j == leader, 0; w.term == 2 && !w.at[leader].log.holdsLastOf(v.state.ran) {
				w.finding = "a voter has to roll back"
			}
		}
	}
}

// followerSteps bring a leader's log, up to an index, to a replica. That may be the leader, which also has to flush.
func (m runningAhead) followerSteps(r, leader aheadReplica, index int8, offer aheadOffer) {
	if sent := leader.log.upTo(index); !r.log.holdsLastOf(sent) || r.term < leader.term {
		offer("appends", func(_ *aheadState, r *aheadReplica) {
			if r.term < leader.term {
				r.term, r.leads, r.acknowledged = leader.term, false, 0
			}
			if !r.log.holdsLastOf(sent) {
				r.log = sent
			}
			if !r.log.holdsLastOf(r.state.ran) && m.without != rollsBack {
				r.state = aheadHash{}
			}
		})
		return
	}
	offer("acknowledges", func(_ *aheadState, r *aheadReplica) { r.acknowledged = max(r.acknowledged, index) })
	offer("hears of a commit", func(_ *aheadState, r *aheadReplica) { r.commit = max(r.commit, min(index, leader.commit)) })
}

func (m runningAhead) stateSteps(w *aheadState, i int, offer aheadOffer) {
	r := w.at[i]
	if next := r.state.ran.last; next < r.log.last {
		ran := r.state.ran.with(r.log.terms[next])
		offer("runs an entry", func(_ *aheadState, r *aheadReplica) { r.state.ran = ran })
		if m.faulty && i == 0 {
			offer("runs an entry wrongly", func(_ *aheadState, r *aheadReplica) { r.state = aheadHash{ran, true} })
		}
	}
	offer("sends its hash", func(_ *aheadState, r *aheadReplica) { r.said = r.state })
	if (r.state.ran.last <= r.commit || m.without == savesAtCommit) && r.state.ran != w.committed.upTo(r.state.ran.last) {
		offer("cuts a checkpoint", func(w *aheadState, _ *aheadReplica) { w.finding = "a checkpoint has an entry that is not committed" })
	}
}

func (m runningAhead) verifySteps(w *aheadState, i int, offer aheadOffer) {
	r := w.at[i]
	index := r.state.ran.last
	if index == 0 || index > r.commit && m.without != waitsForCommit {
		return
	}
	count := func(hash aheadHash) (n int) {
		for j, peer := range w.at {
			counts := hash.ran.last == index && (r.log.holdsLastOf(hash.ran) || m.without == hashesHaveTerms)
			if j == i && r.state == hash || j != i && peer.said == hash && counts {
				n++
			}
		}
		return n
	}
	sound := r.state == aheadHash{ran: w.committed.upTo(index)}
	if count(r.state) >= aheadMajority && !sound {
		offer("releases a result", func(w *aheadState, _ *aheadReplica) { w.finding = "a result is wrong, or not committed" })
	}
	if other := w.at[(i+1)%aheadReplicas].said; other != r.state && count(other) > 0 && !other.wrong && sound {
		offer("compares hashes", func(w *aheadState, _ *aheadReplica) { w.finding = "two sound replicas seem to differ" })
	}
}

func (runningAhead) Key(w *aheadState) uint64     { return maphash.Comparable(seed, *w) }
func (runningAhead) Finding(w *aheadState) string { return w.finding }
