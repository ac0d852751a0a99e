package model_test

import (
	"fmt"
	"hash/maphash"
	"slices"
	"testing"

	"meridian/internal/testing/model"
	"meridian/internal/testing/slow"
)

// This is a model of one group's switch to a build of other formats (package upgrade, replica/switchover.go). It begins
// when the order has been given, which no replica has heard. Any replica may crash at any time, and a minority may die for good, or be replaced.
//
// Raft is taken for granted: a leader needs a majority of its own build, and has every committed entry. The model in package
// consensus has the rest. What a peer would say can be learned only while that peer is alive, and unless it is part of the
// exchange, while both run the same build. So every last word may be lost.
//
// Each step but a fault is progress. So the group is sure to finish if it has finished whenever no such step is left.

const (
	awaitingMajority rule = "a replica leaves only when a majority has the checkpoint"
	verifyingHalt    rule = "a checkpoint is written only once a majority has verified it"
	exchanging       rule = "builds of different formats tell each other of the order and the halt"
	endingTheLog     rule = "no leader appends a call after the halt entry"
	fetchingIfMissed rule = "the next build converts only the checkpoint at the halt"
)

const (
	groupIsStuck    = "at rest every living replica serves on the next build"
	wrongConversion = "only the true state at the halt is converted"
	foreignEntry    = "a build runs only its own entries"
)

func TestAGroupSwitchesWhateverFails(t *testing.T) {
	quick := []switching{{replicas: 3, crashes: 6}, {replicas: 7, crashes: 4, dead: 3}}
	for _, m := range slow.Also(quick, switching{replicas: 5, crashes: 5}, switching{replicas: 7}) {
		r := model.Search(m, m.start())
		if t.Logf("%+v: %v", m, r); r.Finding != "" {
			t.Fail()
		}
	}
}

func TestEachRuleOfASwitchIsNeeded(t *testing.T) {
	for without, want := range map[rule]string{
		awaitingMajority: groupIsStuck, exchanging: groupIsStuck, verifyingHalt: wrongConversion, fetchingIfMissed: wrongConversion, endingTheLog: foreignEntry,
	} {
		m := switching{replicas: 3, crashes: 1, without: without}
		r := model.Search(m, m.start())
		if t.Logf("without the rule that %s: %v", without, r); r.Finding != want {
			t.Errorf("want %q", want)
		}
	}
}

type switching struct {
	replicas, dead int // dead from the start
	crashes        uint8
	without        rule
}

type switchState struct {
	replicas [7]switcher
	switchLog
}

type switchLog struct {
	committed, callAfterHalt bool
	crashes                  uint8 // that are left
	mayDiverge               bool
}

// A haltState is a state as it compares with the true one after the halt entry.
type haltState uint8

const (
	beforeHalt haltState = iota
	atHalt
	divergedAtHalt
)

type switcher struct {
	dead  bool
	empty bool // it has lost its disk, and has yet to get both a state and word that the halt is final
	// On its disk:
	logged     bool // the halt entry
	checkpoint haltState
	switched   bool
	// In its memory, and saved when it switches:
	heard, knowsHalt, knowsFinal bool
	// In its memory:
	applied haltState
	serving bool
}

type switchStep struct {
	replica int
	does    string
}

func (s switchStep) String() string { return fmt.Sprintf("%c %s", 'A'+s.replica, s.does) }

func (m switching) start() (w switchState) {
	for i := m.replicas - m.dead; i < len(w.replicas); i++ {
		w.replicas[i].dead = true
	}
	w.crashes, w.mayDiverge = m.crashes, true
	return w
}

var switchSeed = maphash.MakeSeed()

func (switching) Key(w *switchState) uint64 {
	key := maphash.Comparable(switchSeed, w.switchLog)
	for _, r := range w.replicas {
		key += maphash.Comparable(switchSeed, r)
	}
	return key
}

// living counts the living replicas of which something is true.
func (w *switchState) living(is func(switcher) bool) (n int) {
	for _, r := range w.replicas {
		if !r.dead && is(r) {
			n++
		}
	}
	return n
}

func (m switching) Finding(w *switchState) string {
	switch {
	case w.living(func(r switcher) bool { return r.serving && r.checkpoint != atHalt }) > 0:
		return wrongConversion
	case w.callAfterHalt && w.living(func(r switcher) bool { return r.serving }) > 0:
		return foreignEntry
	}
	stuck := w.living(func(r switcher) bool { return !r.serving }) > 0
	m.each(w, func(switchStep, *switchState) { stuck = false }, m.progress)
	if stuck {
		return groupIsStuck
	}
	return ""
}

func (m switching) Next(w *switchState, yield func(switchStep, *switchState)) {
	m.each(w, yield, m.progress)
	m.each(w, yield, m.faults)
}

// A switchOffer offers a step of one replica, if it is possible and changes something.
type switchOffer func(possible bool, does string, change func(*switcher, *switchState))

func (m switching) each(w *switchState, yield func(switchStep, *switchState), steps func(*switchState, switcher, switchOffer)) {
	next := new(switchState)
	var i int
	offer := func(possible bool, does string, change func(*switcher, *switchState)) {
		if !possible {
			return
		}
		*next = *w
		if change(&next.replicas[i], next); *next != *w {
			yield(switchStep{i, does}, next)
		}
	}
	for i = range w.replicas {
		if r := w.replicas[i]; !r.dead && !slices.Contains(w.replicas[:i], r) {
			steps(w, r, offer)
		}
	}
}

func (m switching) progress(w *switchState, r switcher, offer switchOffer) {
	majority := m.replicas/2 + 1
	sameBuild := func(is func(switcher) bool) int {
		return w.living(func(p switcher) bool { return p.switched == r.switched && is(p) })
	}
	apart := m.without == exchanging
	exchange := func(is func(switcher) bool) int {
		return w.living(func(p switcher) bool { return (!apart || p.switched == r.switched) && is(p) })
	}
	quorum, logs := sameBuild(func(switcher) bool { return true }) >= majority, sameBuild(func(p switcher) bool { return p.logged })
	holds := func(p switcher) bool { return p.checkpoint != beforeHalt }
	for _, p := range w.replicas {
		if state := p.checkpoint; !p.dead && p.switched && r.switched && holds(p) && !holds(r) {
			offer(true, "fetches a state", func(r *switcher, _ *switchState) { r.checkpoint = state })
		}
	}
	offer(exchange(func(p switcher) bool { return p.knowsHalt }) > 0, "hears of the halt", func(r *switcher, _ *switchState) { r.heard, r.knowsHalt = true, true })
	final := exchange(holds) > 0 && exchange(func(p switcher) bool { return holds(p) || p.switched && p.knowsHalt }) >= majority || exchange(func(p switcher) bool { return p.knowsFinal }) > 0 || holds(r) && m.without == awaitingMajority
	offer(final, "hears that the halt is final", func(r *switcher, _ *switchState) { r.heard, r.knowsHalt, r.knowsFinal = true, true, true })
	if r.switched {
		offer(holds(r) && r.knowsFinal, "has recovered", func(r *switcher, _ *switchState) { r.empty = false })
		offer(quorum && (holds(r) || m.without == fetchingIfMissed), "converts and serves", func(r *switcher, _ *switchState) { r.serving = true })
		return
	}
	offer(true, "hears the order", func(r *switcher, _ *switchState) { r.heard = true })
	offer(quorum && (logs > 0 || r.heard && !w.committed), "logs the halt", func(r *switcher, _ *switchState) { r.logged = true })
	offer(quorum && r.logged && m.without == endingTheLog, "appends a call", func(_ *switcher, w *switchState) { w.callAfterHalt = true })

	mayApply := r.logged && r.applied == beforeHalt && (logs >= majority || r.knowsHalt)
	offer(mayApply, "applies the halt", func(r *switcher, w *switchState) { r.applied, r.heard, w.committed = atHalt, true, true })
	offer(mayApply && w.mayDiverge, "diverges", func(r *switcher, w *switchState) {
		r.applied, w.committed, w.mayDiverge = divergedAtHalt, true, false
	})
	offer(r.applied == divergedAtHalt, "runs the log again", func(r *switcher, _ *switchState) { r.applied = r.checkpoint })

	verified := r.knowsHalt && r.applied == atHalt || sameBuild(func(p switcher) bool { return p.applied == r.applied }) >= majority
	offer(r.applied != beforeHalt && (verified || m.without == verifyingHalt), "writes its checkpoint", func(r *switcher, _ *switchState) {
		r.checkpoint, r.knowsHalt = r.applied, true
	})
	offer(r.knowsFinal, "starts the next build", func(r *switcher, _ *switchState) { r.switched, r.applied = true, beforeHalt })
}

func (m switching) faults(w *switchState, _ switcher, offer switchOffer) {
	tolerated := w.living(func(p switcher) bool { return !p.empty }) > m.replicas/2+1
	offer(tolerated, "dies", func(r *switcher, _ *switchState) { *r = switcher{dead: true} })
	offer(tolerated, "is replaced by an empty machine with the next build", func(r *switcher, _ *switchState) { *r = switcher{empty: true, switched: true} })
	offer(w.crashes > 0, "crashes", func(r *switcher, w *switchState) {
		if w.crashes--; !r.switched {
			r.heard, r.knowsHalt, r.knowsFinal, r.applied = false, false, false, r.checkpoint
		}
		r.serving = false
	})
}
