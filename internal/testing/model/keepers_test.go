package model_test

import (
	"fmt"
	"hash/maphash"
	"testing"

	"meridian/internal/testing/model"
)

// These are models of the two rules in which a group that has keepers (replica/roles) differs from any other. In both, any follower may
// change its role at any moment, so neither depends on what a leader deals. A delta is one step here: deltas_test.go has its parts.

// The first is of verification, in a group of four. A replica may compute wrongly, and all wrong states have the same hash. The leader
// needs one hash besides its own, and a keeper's state is a copy of another's. No wrong state may be verified, or be on any disk.
func TestTwoWitnessesBelieveNothingWhileOnlyOneReplicaGoesWrong(t *testing.T) {
	r := model.Search(witnesses{faulty: 1}, witnessState{})
	if t.Log(r); r.Finding != "" {
		t.Fail()
	}
}

// The second is of the stable index, in a group of three, while a service arrives. Once its move rests on a majority's copies,
// a majority must hold the copy and have reached that index. Otherwise the last holder could be made to give up its state.
func TestKeepersNeverLeaveTheHoldersOfACopyBehind(t *testing.T) {
	r := model.Search(arrivals{}, arrivalState{})
	if t.Log(r); r.Finding != "" {
		t.Fail()
	}
}

func TestEachRuleForKeepersIsNeeded(t *testing.T) {
	for name, finding := range map[string]string{
		"two that go wrong alike, which the promise leaves out": model.Search(witnesses{faulty: 2}, witnessState{}).Finding,
		"a leader that needs no witness":                        model.Search(witnesses{faulty: 1, alone: true}, witnessState{}).Finding,
		"a delta of a state that is not verified":               model.Search(witnesses{faulty: 1, hasty: true}, witnessState{}).Finding,
		"a keeper that counts as far as its state":              model.Search(arrivals{trusting: true}, arrivalState{}).Finding,
	} {
		if finding == "" {
			t.Errorf("nothing goes wrong with %s", name)
		}
	}
}

type witnesses struct {
	faulty       int
	alone, hasty bool
}

const witnessEntries = 2

type hashed struct {
	index int8
	wrong bool
}

type witnessState struct {
	at [4]struct {
		machine, disk hashed
		keeps         bool
	}
	leader   int
	verified hashed
}

func (m witnesses) Next(from *witnessState, yield func(deltaStep, *witnessState)) {
	step := func(possible bool, i int, name string, change func(*witnessState)) {
		if next := *from; possible {
			change(&next)
			yield(deltaStep(fmt.Sprint("replica ", i, " ", name)), &next)
		}
	}
	for i, r := range from.at {
		runs, leads := !r.keeps, i == from.leader
		step(runs && r.machine.index < witnessEntries, i, "runs an entry", func(w *witnessState) { w.at[i].machine.index++ })
		step(runs && r.machine.index < witnessEntries && i < m.faulty, i, "runs an entry wrongly", func(w *witnessState) { w.at[i].machine = hashed{r.machine.index + 1, true} })
		step(runs && r.machine == from.verified, i, "writes a checkpoint", func(w *witnessState) { w.at[i].disk = r.machine })
		step(!leads, i, "changes its role", func(w *witnessState) { w.at[i].keeps, w.at[i].machine = runs, r.disk })
		step(runs && !leads, i, "is elected", func(w *witnessState) { w.leader = i })
		for j, peer := range from.at {
			offered := peer.disk
			if m.hasty && !peer.keeps {
				offered = peer.machine
			}
			step(r.keeps && offered.index > r.disk.index, i, fmt.Sprint("takes a delta from ", j), func(w *witnessState) { w.at[i].disk, w.at[i].machine = offered, offered })
			agrees := !peer.keeps && peer.machine == r.machine && (j != i || m.alone)
			step(leads && agrees && r.machine.index > from.verified.index, i, fmt.Sprint("has the hash of ", j), func(w *witnessState) { w.verified = r.machine })
		}
	}
}

func (witnesses) Key(w *witnessState) uint64 { return maphash.Comparable(seed, *w) }

func (witnesses) Finding(w *witnessState) string {
	if w.verified.wrong {
		return "a wrong state is verified"
	}
	return ""
}

type arrivals struct{ trusting bool }

// The log's entry that expects the service, and its last before the takeover.
const expectEntry, arrivalEntries = 2, 4

type arrivalState struct {
	at [3]struct {
		applied        int8
		keeps, hasCopy bool
	}
	leader       int
	calm, stable int8 // calm is the leader's last index at which no service was arriving
	relied       bool
}

func (w *arrivalState) holders() (n int) {
	for _, r := range w.at {
		if r.hasCopy && r.applied >= w.stable {
			n++
		}
	}
	return n
}

func (m arrivals) Next(from *arrivalState, yield func(deltaStep, *arrivalState)) {
	step := func(possible bool, name string, change func(*arrivalState)) {
		if next := *from; possible {
			change(&next)
			yield(deltaStep(name), &next)
		}
	}
	counting, leader := 0, from.at[from.leader]
	for i, r := range from.at {
		who := fmt.Sprint("replica ", i, " ")
		step(!r.keeps && r.applied < arrivalEntries, who+"runs an entry", func(w *arrivalState) { w.at[i].applied++ })
		step(!r.keeps && r.applied >= expectEntry, who+"fetches the copy", func(w *arrivalState) { w.at[i].hasCopy = true })
		step(i != from.leader, who+"changes its role", func(w *arrivalState) { w.at[i].keeps = !r.keeps })
		step(i != from.leader && !r.keeps, who+"is elected", func(w *arrivalState) { w.leader, w.calm = i, 0 })
		step(r.keeps && leader.applied > r.applied, who+"takes a delta, which spares the copy", func(w *arrivalState) { w.at[i].applied = leader.applied })
		counted := r.applied
		if r.keeps && !m.trusting {
			counted = min(counted, from.calm)
		} else if !r.keeps && from.relied && r.applied >= expectEntry && !r.hasCopy {
			counted = 0
		}
		if counted > from.stable {
			counting++
		}
	}
	step(leader.applied < expectEntry, "the leader sees no service arriving", func(w *arrivalState) { w.calm = leader.applied })
	step(counting >= 2, "an entry becomes stable", func(w *arrivalState) { w.stable++ })
	step(from.holders() >= 2 && from.stable >= expectEntry-1, "the move comes to rest on its holders", func(w *arrivalState) { w.relied = true })
}

func (arrivals) Key(w *arrivalState) uint64 { return maphash.Comparable(seed, *w) }

func (arrivals) Finding(w *arrivalState) string {
	if w.relied && w.holders() < 2 {
		return "no majority holds the copy and has reached the stable index"
	}
	return ""
}
