package consensus

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"meridian/internal/testing/model"
)

// With -v these tests print each search's number of states, and each shortest trace.

// Gains searches of up to 89,628,368 states. Off, since one takes up to 363 s, and gigabytes. Turn it on after a change to
// the rules of recovery. See journal/consensus-model.md.
var large = flag.Bool("large", false, "also search the model within bounds that take minutes and gigabytes")

// of returns the bounds for a group that tolerates one old disk. That is the default only in a group of 3.
func of(replicas int, b budget) bounds { return bounds{replicas: replicas, oldDisks: 1, budget: b} }

func (b bounds) whenAllReturn() bounds       { b.allReturn = true; return b }
func (b bounds) countingAtOnce() bounds      { b.atOnce = true; return b }
func (b bounds) knowingAges() bounds         { b.knowing = true; return b }
func (b bounds) tolerating(disks int) bounds { b.oldDisks = disks; return b }

func (b bounds) String() string {
	s := fmt.Sprintf("replicas=%d,oldDisks=%d", b.replicas, b.oldDisks)
	names := []string{"campaigns", "appends", "restarts", "badDisks", "powerCuts", "rebuilds", "reopens", "words", "switches", "copies", "foundings"}
	for i, n := range []uint8{b.budget.campaigns, b.budget.appends, b.budget.restarts, b.budget.badDisks, b.budget.powerCuts, b.budget.rebuilds, b.budget.reopens, b.budget.words, b.budget.switches, b.budget.copies, b.budget.foundings} {
		if n > 0 {
			s += fmt.Sprintf(",%s=%d", names[i], n)
		}
	}
	if b.allReturn {
		s += ",allReturn"
	}
	if b.knowing {
		s += ",knowing"
	}
	if b.atOnce {
		s += ",atOnce"
	}
	return s
}

var smallBounds = []bounds{
	of(3, budget{campaigns: 2, appends: 1, badDisks: 2, powerCuts: 1}),
	of(3, budget{campaigns: 2, appends: 1, badDisks: 1, rebuilds: 1}),
	of(3, budget{campaigns: 2, badDisks: 1, restarts: 2}).tolerating(0),
	of(3, budget{campaigns: 2, appends: 1, badDisks: 1, reopens: 1}),
	of(3, budget{campaigns: 2, appends: 1, badDisks: 1, switches: 1}),
	of(5, budget{campaigns: 1, badDisks: 2, switches: 1}),
	of(7, budget{campaigns: 1, badDisks: 2, switches: 1}),
	of(3, budget{campaigns: 2, badDisks: 1, restarts: 1, words: 1}),
	of(3, budget{campaigns: 1, appends: 1, badDisks: 1, powerCuts: 1, words: 2}),
	of(5, budget{campaigns: 1, badDisks: 2, powerCuts: 1, words: 3}).tolerating(2),
	of(5, budget{campaigns: 2, badDisks: 1}),
	of(5, budget{campaigns: 1, appends: 1, badDisks: 2, powerCuts: 1}),
	of(5, budget{campaigns: 1, appends: 1, badDisks: 2, powerCuts: 1}).whenAllReturn(),
	of(5, budget{campaigns: 1, badDisks: 2, rebuilds: 1}),
	of(7, budget{campaigns: 1, appends: 1, badDisks: 1}),
	of(7, budget{campaigns: 1, badDisks: 2}),
	of(7, budget{campaigns: 1, badDisks: 3, powerCuts: 1}),
	of(7, budget{campaigns: 1, badDisks: 2, powerCuts: 1}).tolerating(2),
	of(5, budget{campaigns: 1, appends: 1, badDisks: 2, powerCuts: 1}).tolerating(2),
	of(7, budget{campaigns: 1, badDisks: 3, powerCuts: 1}).tolerating(3),
	of(3, budget{campaigns: 2, badDisks: 2, powerCuts: 1}).knowingAges(),
	of(3, budget{campaigns: 1, appends: 1, badDisks: 3, powerCuts: 1, words: 1}).knowingAges(),
	of(5, budget{campaigns: 1, badDisks: 3, powerCuts: 1}).knowingAges(),
	of(7, budget{campaigns: 1, badDisks: 2, powerCuts: 1}).knowingAges(),
	of(3, budget{campaigns: 1, appends: 2, copies: 1, reopens: 1}),
	of(3, budget{campaigns: 1, appends: 2, copies: 1, restarts: 1}),
	of(3, budget{campaigns: 1, appends: 1, copies: 1, badDisks: 1}),
	of(3, budget{campaigns: 1, appends: 1, copies: 1, powerCuts: 1}),
	of(3, budget{campaigns: 2, appends: 1, copies: 1}),
	of(5, budget{campaigns: 1, appends: 1, copies: 1}),
	of(3, budget{campaigns: 2, foundings: 2, restarts: 1}),
}

var largeBounds = []bounds{
	of(3, budget{campaigns: 3, appends: 1, badDisks: 2, powerCuts: 1}),
	of(3, budget{campaigns: 2, appends: 2, restarts: 1, badDisks: 2, rebuilds: 1}),
	of(3, budget{campaigns: 2, appends: 1, badDisks: 2, powerCuts: 1, words: 2}),
	of(5, budget{campaigns: 2, restarts: 1, badDisks: 2}),
	of(3, budget{campaigns: 2, appends: 1, badDisks: 1, reopens: 3}),
	of(5, budget{campaigns: 3, badDisks: 1}),
	of(5, budget{campaigns: 2, badDisks: 1, reopens: 1}),
	of(5, budget{campaigns: 1, appends: 1, badDisks: 2, reopens: 2}),
	of(5, budget{campaigns: 2, appends: 1, badDisks: 2, powerCuts: 1}).countingAtOnce(),
	of(5, budget{campaigns: 2, badDisks: 2, powerCuts: 1}).whenAllReturn(),
	of(5, budget{campaigns: 1, appends: 1, restarts: 1, badDisks: 3}),
	of(7, budget{campaigns: 2, badDisks: 1, powerCuts: 1}).countingAtOnce(),
	of(7, budget{campaigns: 2, badDisks: 2}),
	of(7, budget{campaigns: 1, appends: 1, badDisks: 3, powerCuts: 1}),
	of(7, budget{campaigns: 1, badDisks: 3, rebuilds: 1}),
	of(7, budget{campaigns: 1, badDisks: 2, reopens: 2}),
	of(5, budget{campaigns: 1, appends: 2, copies: 1, restarts: 1}),
	of(5, budget{campaigns: 1, appends: 1, copies: 1, powerCuts: 1}).countingAtOnce(),
	of(3, budget{campaigns: 2, appends: 1, copies: 1, powerCuts: 1}),
}

func search(t *testing.T, m *groupModel) finding {
	r := model.Search(m, m.start())
	t.Log(r)
	for f := range goalReached + 1 {
		if f.String() == r.Finding {
			return f
		}
	}
	panic(r.Finding)
}

func TestNoTermHasTwoLeadersAndNoCommittedEntryIsLost(t *testing.T) {
	all := smallBounds
	if *large {
		all = slices.Concat(all, largeBounds)
	}
	for _, b := range all {
		t.Run(b.String(), func(t *testing.T) {
			if search(t, &groupModel{bounds: b, rules: realRules()}) != noFinding {
				t.Error("the rules are unsafe")
			}
		})
	}
}

func TestNoMajorityGivesAReadIndexBelowACommittedEntry(t *testing.T) {
	for _, b := range []bounds{
		of(3, budget{campaigns: 2, appends: 1, badDisks: 1}),
		of(3, budget{campaigns: 1, appends: 1, badDisks: 2, powerCuts: 1}),
		of(3, budget{campaigns: 1, appends: 1, badDisks: 1, rebuilds: 1, reopens: 1}),
		of(5, budget{campaigns: 1, badDisks: 1}),
	} {
		t.Run(b.String(), func(t *testing.T) {
			b.reading = true
			m := &groupModel{bounds: b, rules: realRules()}
			if search(t, m) != noFinding {
				t.Error("the rules are unsafe")
			}
			if m.rules.readsFromAnyLife = true; search(t, m) != staleRead {
				t.Error("a replica that is recovering does no harm")
			}
		})
	}
}

func TestACopiedReplicaLowersNoReadIndex(t *testing.T) {
	m := &groupModel{bounds: of(3, budget{campaigns: 1, appends: 2, copies: 1}), rules: realRules()}
	if m.reading = true; search(t, m) != noFinding {
		t.Error("the rules are unsafe")
	}
	if m.rules.readsFromTheUnseated = true; search(t, m) != staleRead {
		t.Error("an original that has lost its seat does no harm")
	}
}

// The harm shows in a read index one election before it does in a lost entry.
func TestASeatIsRenewedOnceOthersMayHaveForgottenIt(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	m := &groupModel{bounds: of(3, budget{campaigns: 1, appends: 2, copies: 1, restarts: 2}).countingAtOnce(), rules: realRules()}
	if m.reading = true; search(t, m) != noFinding {
		t.Error("the rules are unsafe")
	}
	if m.rules.renewsNoSeat = true; search(t, m) != staleRead {
		t.Error("no seat need be renewed")
	}
}

func TestTheModelFindsPastBugs(t *testing.T) {
	expectHarm(t, pastBugs)
	if *large {
		expectHarm(t, deepBugs)
	}
}

func TestEachClauseIsNeeded(t *testing.T) { expectHarm(t, missingClauses) }

// expectHarm also makes sure that the real rules are searched as widely as each mutant, so that the
// difference between them is the cause of the harm.
func expectHarm(t *testing.T, mutants []mutant) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			m := &groupModel{bounds: mutant.bounds, rules: realRules()}
			if mutant.change(&m.rules); search(t, m) == noFinding {
				t.Error("the model finds no harm")
			}
			if !slices.ContainsFunc(slices.Concat(smallBounds, largeBounds), mutant.bounds.within) {
				t.Errorf("the real rules are not searched as far as %v", mutant.bounds)
			}
		})
	}
}

func (b bounds) within(wider bounds) bool {
	w := wider.budget
	b.budget = budget{
		max(b.budget.campaigns, w.campaigns), max(b.budget.appends, w.appends), max(b.budget.restarts, w.restarts),
		max(b.budget.badDisks, w.badDisks), max(b.budget.powerCuts, w.powerCuts), max(b.budget.rebuilds, w.rebuilds),
		max(b.budget.reopens, w.reopens), max(b.budget.copies, w.copies), max(b.budget.foundings, w.foundings),
		max(b.budget.switches, w.switches), max(b.budget.words, w.words),
	}
	return b == wider
}

// A model in which nothing could happen would be safe too.
func TestTheModelCommitsAfterEachKindOfRecovery(t *testing.T) {
	for _, c := range []struct {
		name   string
		bounds bounds
		goal   goal
	}{
		{"a lost state", of(3, budget{campaigns: 1, rebuilds: 1}), goal{lostState, byMajority}},
		{"opening again", of(3, budget{campaigns: 1, reopens: 1}), goal{reopened, byMajority}},
		{"a restart", of(3, budget{campaigns: 1, appends: 1, restarts: 1}), goal{currentDisk, byMajority}},
		{"an old disk", of(3, budget{campaigns: 1, appends: 1, badDisks: 1}), goal{oldDisk, byMajority}},
		{"an empty disk", of(3, budget{campaigns: 1, appends: 1, badDisks: 1}), goal{emptyDisk, byMajority}},
		{"a copy of a folder", of(3, budget{campaigns: 1, appends: 1, copies: 1}), goal{oldDisk, byMajority}},
		{"a second founding", of(3, budget{campaigns: 1, appends: 1, foundings: 1}), goal{foundedAgain, byMajority}},
		{"a power cut from which all return", of(3, budget{campaigns: 1, powerCuts: 1}), goal{currentDisk, byEveryone}},
		{"all return, one with an old disk", of(3, budget{campaigns: 1, badDisks: 1, powerCuts: 1}), goal{oldDisk, byEveryone}},
		{"all return, one with an empty disk", of(3, budget{campaigns: 1, badDisks: 1, powerCuts: 1}), goal{emptyDisk, byEveryone}},
		{"four of five return, one with an old disk", of(5, budget{campaigns: 1, badDisks: 1, powerCuts: 1}), goal{oldDisk, byPowerCut}},
		{"four of five return, one rewound", of(5, budget{campaigns: 1, badDisks: 1, powerCuts: 1}).knowingAges(), goal{rewoundDisk, byPowerCut}},
		{"five of seven return", of(7, budget{campaigns: 1, powerCuts: 1}), goal{currentDisk, byPowerCut}},
		{"two of three are vouched for", of(3, budget{campaigns: 1, powerCuts: 1, words: 2}), goal{currentDisk, byWord}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if search(t, &groupModel{bounds: c.bounds, rules: realRules(), goal: &c.goal}) != goalReached {
				t.Error("nothing is committed with the help of the replica that has recovered")
			}
		})
	}
}

// Without their memory, four of seven would wait for the dead or for an operator.
func TestAMajorityElectsAfterASwitchOnlyWithItsMemory(t *testing.T) {
	m := &groupModel{bounds: of(7, budget{campaigns: 1, switches: 1}).tolerating(3).countingAtOnce(), rules: realRules(), goal: &goal{reopened, byMajority}}
	if search(t, m) != goalReached {
		t.Error("nothing is committed after the switch")
	}
	m.rules.dropsMemory, m.goal.after = true, currentDisk
	if search(t, m) != noFinding {
		t.Error("a majority has no need of its memory")
	}
}
