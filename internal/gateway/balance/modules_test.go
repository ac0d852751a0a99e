package balance

import (
	"fmt"
	"strings"
	"testing"
)

// withModules returns an idle group with a service for each letter, whose module that letter names.
func withModules(id uint32, budget int64, modules string) Group {
	g := Group{ID: id, Modules: Modules{Users: map[uint64]int{}, Budget: budget << 20}}
	for i, letter := range modules {
		s := Service{Address: fmt.Sprintf("%c%d", letter, i), Module: Module{uint64(letter), 1 << 20}, Pinned: letter == 'p'}
		g.Services, g.Count = append(g.Services, s), g.Count+1
		g.Modules.add(s.Module)
	}
	return g
}

// stagedOn has an operator stage a group's services, from the second on.
func stagedOn(g Group, groups ...uint32) Group {
	for i, to := range groups {
		g.Services[1+i].Staged = &Staged{To: to, Ready: true}
	}
	return g
}

func TestPlansCountModules(t *testing.T) {
	rebalance := func(g Grid) Plan { return g.Rebalance(Limits{Hot: DefaultHot, Moves: 100, Bytes: 1 << 30}) }
	drain := func(g Grid) Plan { return g.Drain(&g[0]) }
	for _, c := range []struct {
		name        string
		plan        func(Grid) Plan
		grid        Grid
		moves, note string
	}{
		{"the cheapest module goes", rebalance, Grid{withModules(0, 3, "paabccc"), withModules(1, 3, "")}, "b3>1", ""},
		{"with all of its services", rebalance, Grid{withModules(0, 2, "paabccc"), withModules(1, 3, "")}, "b3>1 a1>1 a2>1", ""},
		{"to a group that has it, or has room", rebalance, Grid{withModules(0, 1, "pab"), withModules(1, 1, "b"), withModules(2, 2, "xxx")}, "a1>2 b2>1", ""},
		{"to the group with an operator's copy", rebalance, Grid{stagedOn(withModules(0, 1, "pa"), 2), withModules(1, 3, ""), withModules(2, 3, "")}, "a1>2", ""},
		{"or not at all", rebalance, Grid{stagedOn(withModules(0, 1, "paa"), 1, 2), withModules(1, 3, ""), withModules(2, 3, "")}, "", "would drop copies"},
		{"no room anywhere", rebalance, Grid{withModules(0, 1, "ab"), withModules(1, 1, "x")}, "", "stay 1 MiB over its budget: no other group has room"},
		{"a drain moves what fits", drain, Grid{withModules(0, 9, "aba"), withModules(1, 1, "")}, "a0>1 a2>1", "room for the modules of 1 services"},
	} {
		before := fmt.Sprint(c.grid)
		p := c.plan(c.grid)
		var moves []string
		for _, m := range p.Moves {
			moves = append(moves, fmt.Sprintf("%s>%d", m.Address, m.To))
		}
		if notes := strings.Join(p.Notes, "; "); strings.Join(moves, " ") != c.moves || !strings.Contains(notes, c.note) || c.note == "" && notes != "" {
			t.Errorf("%s: got %v, %q", c.name, moves, notes)
		}
		if fmt.Sprint(c.grid) != before {
			t.Errorf("%s: the plan changed the grid", c.name)
		}
	}
}
