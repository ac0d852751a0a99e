package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var unlimited = Limits{Hot: DefaultHot, Moves: math.MaxInt, Bytes: math.MaxInt64}

func group(id uint32, services ...Service) Group {
	g := Group{ID: id, Count: len(services), Services: services}
	for _, s := range services {
		g.Busy += s.Busy
		g.Bytes += s.Bytes
	}
	return g
}

func expect(t *testing.T, p Plan, moves, note string) {
	t.Helper()
	var got []string
	for _, m := range p.Moves {
		got = append(got, fmt.Sprintf("%s>%d", m.Address, m.To))
	}
	notes := strings.Join(p.Notes, "; ")
	if strings.Join(got, " ") != moves || !strings.Contains(notes, note) || note == "" && notes != "" {
		t.Errorf("got %v and %q, want [%s] and %q", got, notes, moves, note)
	}
}

func TestBusiestAndDrain(t *testing.T) {
	g := Grid{
		group(0, Service{Address: "idle"}, Service{Address: "pinned", Busy: 0.4, Pinned: true}, Service{Address: "b", Busy: 0.05},
			Service{Address: "a", Busy: 0.3}, Service{Address: "moving", Busy: 0.5, Fixed: true}),
		group(1, Service{Busy: 0.2}),
		group(2),
		{ID: 3, Closed: true},
	}
	expect(t, g.Busiest(&g[0], 2), "a>2 b>1", "")
	expect(t, g[1:2].Busiest(&g[0], 9), "a>1 b>1 idle>1", "only 3 services")
	expect(t, g.Drain(&g[0]), "pinned>2 a>1 b>2 idle>2", "1 pinned")
	expect(t, g[:1].Drain(&g[0]), "", "no other group")
}

func TestIdleServicesAreSpreadToo(t *testing.T) {
	g := Grid{group(0, make([]Service, 90)...), group(1), group(2), group(3)}
	for _, after := range g.After(g.Drain(&g[0]).Moves)[1:] {
		if after.Count != 30 {
			t.Errorf("group %d gets %d of 90", after.ID, after.Count)
		}
	}
}

func TestRebalance(t *testing.T) {
	g := Grid{
		group(0, Service{Address: "giant", Busy: 0.3, Bytes: 4 << 30}, Service{Address: "pinned", Busy: 0.15, Pinned: true},
			Service{Address: "a", Busy: 0.25, Bytes: 1 << 20}, Service{Address: "b", Busy: 0.25, Bytes: 8 << 20}, Service{Address: "idle"}),
		group(1, Service{Busy: 0.1}),
		group(2),
	}
	expect(t, g.Rebalance(unlimited), "a>2 b>1", "")
	expect(t, g.Rebalance(Limits{Hot: DefaultHot, Moves: 1, Bytes: 1 << 30}), "a>2", "")
	expect(t, g.Rebalance(Limits{Hot: DefaultHot, Moves: 9, Bytes: 10}), "", "beyond the limits")
	expect(t, g[1:].Rebalance(unlimited), "", "no group is busier")

	// A service that would only make another group hot stays, and its neighbours leave.
	g[0] = group(0, Service{Address: "hog", Busy: 0.9}, Service{Address: "neighbour", Busy: 0.05})
	expect(t, g.Rebalance(unlimited), "neighbour>2", "group 0 stays at 90%")

	// In a warm grid, a hot group keeps its load, but a saturated one shares it out.
	tenth := Service{Address: "s", Busy: 0.1}
	g = Grid{group(0, slices.Repeat([]Service{tenth}, 9)...), {ID: 1, Busy: 0.65}, {ID: 2, Busy: 0.66}}
	expect(t, g.Rebalance(unlimited), "", "no other group has room")
	g[0] = group(0, append(slices.Repeat([]Service{tenth}, 12), Service{Address: "crumb", Busy: 0.001})...)
	expect(t, g.Rebalance(unlimited), "s>1 s>2 s>1 s>2", "stays at 80%")
}

func TestSliversMoveOnlyIfTogetherTheyMakeADifference(t *testing.T) {
	for _, c := range []struct {
		others  []Service
		slivers int
		moved   bool
	}{
		{nil, 400, true},
		{[]Service{{Busy: 0.9, Fixed: true}}, 15, false},
		{[]Service{{Busy: 0.945, Fixed: true}}, 5, false},
		{[]Service{{Busy: 0.9, Fixed: true}}, 40, true},  // it is no longer saturated
		{[]Service{{Busy: 0.72, Fixed: true}}, 20, true}, // nor hot
		{[]Service{{Busy: 0.55, Fixed: true}, {Address: "large", Busy: 0.4}}, 30, false},
	} {
		for i := range c.slivers {
			c.others = append(c.others, Service{Address: fmt.Sprint("sliver-", i), Busy: 0.002})
		}
		plan := Grid{group(0, c.others...), group(1), group(2)}.Rebalance(unlimited)
		if moved := slices.ContainsFunc(plan.Moves, func(m Move) bool { return m.Busy < sliver }); moved != c.moved {
			t.Errorf("of %d slivers beside %+v, %d moves were planned", c.slivers, c.others[0], len(plan.Moves))
		}
	}
}

// apply returns the grid with its services moved.
func apply(g Grid, moves []Move) Grid {
	g = g.After(moves)
	for _, m := range moves {
		from, to := g.Find(m.From), g.Find(m.To)
		from.Services = slices.DeleteFunc(slices.Clone(from.Services), func(s Service) bool { return s.Address == m.Address })
		to.Services = append(slices.Clip(to.Services), m.Service)
	}
	return g
}

// Only a service that a saturated group has pushed into the heat may move on from there.
func TestRebalancingAgainMovesNothingTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var g Grid
		for id := range rapid.Uint32Range(1, 6).Draw(t, "groups") {
			services := make([]Service, rapid.IntRange(0, 12).Draw(t, "services"))
			for i := range services {
				services[i] = Service{
					Address: fmt.Sprint(id, "-", i), Pinned: rapid.IntRange(0, 9).Draw(t, "pin") == 9,
					Busy: float64(rapid.IntRange(0, 40).Draw(t, "busy")) / 100, Bytes: rapid.Int64Range(0, 1<<30).Draw(t, "bytes"),
				}
			}
			g = append(g, group(id, services...))
		}
		moved := make(map[string]bool)
		for range 5 {
			emergency := slices.ContainsFunc(g, func(group Group) bool { return group.Busy >= saturated })
			p := g.Rebalance(unlimited)
			g = apply(g, p.Moves)
			for _, m := range p.Moves {
				if busy := g.Find(m.To).Busy; moved[m.Address] || m.Pinned || busy >= saturated || busy > DefaultHot && !emergency {
					t.Fatalf("%+v was moved twice, is pinned, or has made a group hot", m)
				}
				moved[m.Address] = g.Find(m.To).Busy <= DefaultHot
			}
		}
	})
}

// skewed returns a group at 150% and seven at 20%, whose services' loads and sizes have nothing in common.
func skewed(random *rand.Rand) (g Grid) {
	for id := range uint32(8) {
		services, total, busy := make([]Service, 200), 0.0, 0.2
		if id == 0 {
			busy = 1.5
		}
		for i := range services {
			services[i] = Service{Address: fmt.Sprint(id, "-", i), Busy: math.Pow(float64(i+1), -0.8), Bytes: int64(4096 * math.Pow(2, 16*random.Float64()))}
			total += services[i].Busy
		}
		for i := range services {
			services[i].Busy *= busy / total
		}
		g = append(g, group(id, services...))
	}
	return g
}

// BenchmarkRelief compares what it costs to cool a group by a rebalancing, and by taking its busiest.
func BenchmarkRelief(b *testing.B) {
	for name, plan := range map[string]func(Grid) Plan{
		"rebalance": func(g Grid) Plan { return g.Rebalance(unlimited) },
		"busiest": func(g Grid) (p Plan) {
			for n := 1; g.After(p.Moves)[0].Busy > marksOf(CPU, DefaultHot).cooled; n++ {
				p = g.Busiest(&g[0], n)
			}
			return p
		},
	} {
		b.Run(name, func(b *testing.B) {
			random, moves, bytes := rand.New(rand.NewPCG(1, 2)), 0, int64(0)
			for b.Loop() {
				for _, m := range plan(skewed(random)).Moves {
					moves, bytes = moves+1, bytes+m.Bytes
				}
			}
			b.ReportMetric(float64(moves)/float64(b.N), "moves")
			b.ReportMetric(float64(bytes>>20)/float64(b.N), "MiB")
		})
	}
}

func TestWatch(t *testing.T) {
	calm, full, hot := Reading{Busy: 0.1, Lately: 0.1}, Reading{Busy: 0.3, Lately: 1}, Reading{Busy: 0.8, Lately: 0.8}
	backlog := func(busy float64, calls ...int64) (looks []Reading) {
		for _, n := range calls {
			looks = append(looks, Reading{Busy: busy, Lately: busy, Waiting: n})
		}
		return looks
	}
	for name, looks := range map[string][]Reading{ // only the last look finds that the group needs relief
		"a burst, and then an overload":  {full, full, calm, full, full, full},
		"a backlog that stops shrinking": backlog(1, 9000, 6000, 4500, 3000, 3000, 3100, 3100),
		"a small one that shrinks":       backlog(1, 90, 70, 72, 75, 90),
		"calls that pile up":             backlog(0.6, 2000, 6000, 9000),
		"refusals":                       slices.Repeat([]Reading{{Lately: 0.8, Refusing: true}}, 3),
		"heat that lasts":                slices.Concat([]Reading{hot, hot, hot, calm}, slices.Repeat([]Reading{hot}, 6)),
		"a disk that is nearly full":     slices.Repeat([]Reading{{Short: true}}, 6),
	} {
		var w Watch
		for i, r := range looks {
			if got := w.Look(time.Duration(i)*200*time.Millisecond, r, DefaultHot); got != (i == len(looks)-1) {
				t.Errorf("%s: look %d found %v", name, i, got)
			}
		}
	}
}

func TestAWarmGroupsLargeServicesAreStagedAndJustEnoughAreFinished(t *testing.T) {
	large := func(address string, busy float64) Service {
		return Service{Address: address, Busy: busy, Bytes: 1 << 30}
	}
	g := Grid{group(0, large("a", 0.16), large("b", 0.12), large("c", 0.1), large("idle", 0.001), Service{Address: "small", Busy: 0.02, Bytes: 8 << 20}), group(1), group(2)}
	plan, _ := g.Prepare(unlimited, 2<<30)
	expect(t, plan, "a>1 b>2", "")
	plan, _ = g.Prepare(unlimited, 8<<30)
	expect(t, plan, "a>1 b>2 c>2", "")
	for i, m := range plan.Moves {
		g[0].Services[i].Staged = &Staged{To: m.To, Ready: true, Own: true}
	}
	plan, needless := g.Prepare(unlimited, 8<<30)
	if expect(t, plan, "", ""); needless != nil {
		t.Errorf("%v are needless already", needless)
	}

	surge := slices.Clone(g)
	surge[0] = group(0, g[0].Services[0], g[0].Services[1], g[0].Services[4], Service{Address: "c", Busy: 0.6, Bytes: 1 << 30, Staged: g[0].Services[2].Staged})
	expect(t, surge.Rebalance(Limits{Hot: DefaultHot, Moves: 9}), "c>2", "")
	surge[2].Busy = 0.3
	expect(t, surge.Rebalance(unlimited), "c>1", "")
	surge[0].Busy, surge[2].Busy = 1.05, 0.2 // now there is no time for a copy
	expect(t, surge.Rebalance(unlimited), "c>2", "")

	g[0].Busy = 0.1
	if _, needless := g.Prepare(unlimited, 8<<30); len(needless) != 3 {
		t.Errorf("of a cool group's copies, %v are needless", needless)
	}
}

func TestMovesThatGainTooLittleAreNotWorthwhile(t *testing.T) {
	for name, c := range map[string]struct {
		hot, other   float64
		moves, limit int
		worthwhile   bool
	}{
		"a grid that is hot all over": {0.97, 0.8, 250, 250, false},
		"that, and an overload":       {1.02, 0.8, 250, 250, true},
		"a group with room":           {0.97, 0.3, 250, 250, true},
		"a group with little room":    {0.8, 0.63, 100, 250, false},
		"few moves allowed":           {0.8, 0.3, 10, 10, true},
	} {
		var services []Service
		for i := range 2500 {
			services = append(services, Service{Address: fmt.Sprint(i), Busy: c.hot / 2500})
		}
		g, limits := Grid{group(0, services...), group(1)}, Limits{Hot: DefaultHot, Moves: c.limit}
		g[1].Busy = c.other
		var plan Plan
		for _, s := range services[:c.moves] {
			plan.Moves = append(plan.Moves, Move{s, 0, 1})
		}
		if got := g.Worthwhile(plan, limits); (len(got.Moves) > 0) != c.worthwhile {
			t.Errorf("%s: %d of %d moves are left. %v", name, len(got.Moves), len(plan.Moves), got.Notes)
		}
	}
}

func TestPlansGoByDiskAndMemory(t *testing.T) {
	g := Grid{group(0, Service{Address: "big", Busy: 0.5, Bytes: 50}, Service{Address: "timers", Busy: 0.2, Bytes: 1, Memory: 40}), group(1), group(2, Service{Busy: 0.1})}
	g[0].Disk, g[1].Disk = Space{95, 100}, Space{45, 100}
	expect(t, g.Rebalance(unlimited), "big>2", "")
	g[0].Disk, g[0].Memory = Space{}, Space{95, 100}
	expect(t, g.Rebalance(unlimited), "timers>1", "")
	g[1].Memory, g[2].Memory = Space{60, 100}, Space{60, 100}
	expect(t, g.Rebalance(unlimited), "", "group 0 stays short of memory")

	g[1].Busy = 0.4
	want := "group 1 would be overloaded, at 110%; group 1 would be short of disk space; group 1 would be short of memory"
	if got := strings.Join(g.Warnings(g[:2].Drain(&g[0]).Moves), "; "); got != want {
		t.Errorf("a drain warns that %s", got)
	}
}

func TestDuration(t *testing.T) {
	pace := Pace{MoveBytesPerSecond: 10, GroupBytesPerSecond: 20, Slots: 2, Overhead: time.Second}
	one := Move{Service: Service{Bytes: 100}, To: 1}
	for want, moves := range map[time.Duration][]Move{0: nil, 11 * time.Second: {one}, 22 * time.Second: {one, one, one, one}} {
		if got := Duration(moves, pace); got != want {
			t.Errorf("%d moves take %v, want %v", len(moves), got, want)
		}
	}
}

// P1502.
func TestAnIdleGroupWithManyServicesIsNotHiddenByAWarmOne(t *testing.T) {
	services := []Service{{Address: "a", Busy: 0.3, Bytes: 64 << 20}, {Address: "b", Busy: 0.5, Pinned: true}}
	g := Grid{{ID: 0, Busy: 0.8, Count: 2, Services: services}, {ID: 1, Count: 6000}, {ID: 2, Busy: 0.5}}
	limits := Limits{Hot: DefaultHot, Moves: 10, Bytes: 1 << 30}
	prepared, _ := g.Prepare(limits, 1<<30)
	for name, p := range map[string]Plan{"rebalance": g.Rebalance(limits), "prepare": prepared, "busiest": g.Busiest(&g[0], 1)} {
		if len(p.Moves) != 1 || p.Moves[0].To != 1 {
			t.Errorf("%s: got %+v", name, p)
		}
	}
}

// S1503.
func TestAServiceThatStoresNothingIsNotDrainedToFullDisks(t *testing.T) {
	for _, used := range []int64{0, 90} {
		g := Grid{{ID: 0, Count: 2, Services: []Service{{Address: "a"}, {Address: "b", Bytes: 1}}}, {ID: 1, Disk: Space{0, 1}}, {ID: 2, Busy: 0.2, Disk: Space{used, 100}}}
		if p := g.Drain(&g[0]); len(p.Moves) != 2 || p.Moves[0].To != 2 || p.Moves[1].To != 2 {
			t.Errorf("beside disks that are %d%% full: got %+v", used, p)
		}
	}
}

// S1508.
func TestServicesThatAllSeemTooLargeAreGivenIdleGroups(t *testing.T) {
	services := []Service{{Address: "a", Busy: 1.35}, {Address: "b", Busy: 1.35}, {Address: "c", Busy: 1.35}}
	g := Grid{{ID: 0, Busy: 4.05, Services: services}, {ID: 1, Count: 6000}, {ID: 2, Busy: 0.2}, {ID: 3}, {ID: 4, Count: 7000}}
	if p := g.Rebalance(Limits{Hot: DefaultHot, Moves: 10}); len(p.Moves) != 2 || p.Moves[0].To != 3 || p.Moves[1].To != 1 {
		t.Errorf("got %+v", p)
	}
}
