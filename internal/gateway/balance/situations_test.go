package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func equal(n int, s Service) (services []Service) {
	for i := range n {
		s.Address = fmt.Sprint("s", i)
		services = append(services, s)
	}
	return services
}

func TestTwoServicesThatOverloadTheirGroupAreParted(t *testing.T) {
	// The loads seem higher once calls wait, or are refused and sent again.
	for _, each := range []float64{0.65, 0.8, 1.3, 2.6} {
		g := Grid{group(0, equal(2, Service{Busy: each})...), group(1, Service{Busy: 0.2}), group(2, Service{Busy: 0.2})}
		if p := g.Rebalance(unlimited); len(p.Moves) != 1 {
			t.Errorf("two services of %v get the plan %+v", each, p)
		}
	}
	// One service alone gains nothing elsewhere, and nor is a warm group overloaded on a guess.
	expect(t, Grid{group(0, equal(1, Service{Busy: 1.3})...), group(1)}.Rebalance(unlimited), "", "stays at 130%")
	expect(t, Grid{group(0, equal(2, Service{Busy: 0.65})...), group(1, Service{Busy: 0.4})}.Rebalance(unlimited), "", "no other group has room")
}

func TestAGroupWhoseLogIsFullIsRelieved(t *testing.T) {
	g := Grid{group(0, append(equal(6, Service{Busy: 0.01, Log: 10}), Service{Address: "thinker", Busy: 0.3})...), group(1), group(2)}
	g[0].Log, g[1].Log, g[2].Log = Space{60, 50}, Space{0, 50}, Space{30, 50}
	expect(t, g.Rebalance(unlimited), "s0>1 s1>1 s2>1", "")
}

func TestASickGroupIsGivenServicesOnlyToEndAnOverload(t *testing.T) {
	for name, sickness := range map[string]Health{"lacks 1 of its replicas": {Missing: 1}, "its commits take 300ms": {Commit: 300 * time.Millisecond}} {
		g := Grid{group(0, equal(4, Service{Busy: 0.2})...), group(1), group(2, Service{Busy: 0.1})}
		g[1].Health = sickness
		expect(t, g.Rebalance(unlimited), "s0>2 s1>2", "")
		expect(t, g.Busiest(&g[0], 3), "s0>2 s1>2 s2>2", "")
		if warnings := strings.Join(g.Warnings(g.Drain(&g[0]).Moves), "; "); !strings.Contains(warnings, name) {
			t.Errorf("a drain warns %q, and not that group 1 %s", warnings, name)
		}
		expect(t, g[:2].Rebalance(unlimited), "", "groups [1] lack replicas or are slow")
		g[0] = group(0, equal(6, Service{Busy: 0.2})...)
		expect(t, g[:2].Rebalance(unlimited), "s0>1 s1>1", "stays at 80%")
		g[0].Health = sickness // as when a zone is lost
		expect(t, g[:2].Rebalance(unlimited), "s0>1 s1>1 s2>1", "")
	}
}

func TestAGroupWhoseLoadIsUnknownIsGivenNothing(t *testing.T) {
	g := Grid{group(0, equal(6, Service{Busy: 0.2})...), {ID: 1, Count: 9, Unknown: true}, group(2, Service{Busy: 0.4})}
	expect(t, g.Rebalance(unlimited), "s0>2 s1>2", "group 1 has a new leader")
	expect(t, g.Busiest(&g[0], 1), "s0>2", "")
}

func TestAWeakGroupIsGivenLessAndGivesBackWhatWasMisplaced(t *testing.T) {
	g := Grid{group(0, equal(9, Service{Busy: 0.1})...), {ID: 1, Slowness: 3}}
	expect(t, g.Rebalance(unlimited), "s0>1 s1>1", "")
	g = Grid{group(0, Service{Busy: 0.5}), {ID: 1, Slowness: 3, Busy: 1.2, Services: equal(4, Service{Busy: 0.1, Fixed: true})}}
	expect(t, g.Rebalance(unlimited), "", "has just moved")
	for i := range g[1].Services {
		g[1].Services[i].Misplaced = true
	}
	expect(t, g.Rebalance(unlimited), "s0>0 s1>0", "")
}

func TestAMoveThatALaterOneMakesNeedlessIsDropped(t *testing.T) {
	g := Grid{group(0, Service{Address: "small", Busy: 0.02}, Service{Address: "large", Busy: 0.35, Bytes: 1 << 30}, Service{Busy: 0.45, Pinned: true}), group(1), group(2)}
	if p := g.Rebalance(unlimited); len(p.Moves) != 1 || p.Moves[0].Address != "large" {
		t.Errorf("got %+v", p)
	}
}

func TestAGroupOfVeryManyEqualServicesIsRelieved(t *testing.T) {
	g := Grid{group(0, equal(20_000, Service{Busy: 0.9 / 20_000})...), group(1)}
	if busy := g.After(g.Rebalance(unlimited).Moves)[0].Busy; busy > 0.51 {
		t.Errorf("it stays at %v", busy)
	}
}

func TestANewGroupIsFilled(t *testing.T) {
	for by, want := range map[Measure]string{ByServices: "[8 8 8]", ByBytes: "[8 8 8]", ByLoad: "[8 8 8]"} {
		each := Service{Busy: 0.02, Bytes: 1 << 20}
		g := Grid{group(0, equal(14, each)...), group(1, equal(24, each)[14:]...), group(2)}
		g = apply(g, g.Even(by, unlimited).Moves)
		if got := fmt.Sprint([]int{g[0].Count, g[1].Count, g[2].Count}); got != want {
			t.Errorf("by %v the groups get %s services", by, got)
		}
		expect(t, g.Even(by, unlimited), "", "even by")
	}
	g := Grid{group(0, Service{Address: "large", Bytes: 90 << 20}, Service{Address: "a", Bytes: 60 << 20}, Service{Address: "b", Bytes: 20 << 20}, Service{Address: "c", Bytes: 10 << 20}), group(1)}
	expect(t, g.Even(ByBytes, unlimited), "large>1", "")
	expect(t, g.Even(ByServices, unlimited), "c>1 b>1", "")
	expect(t, g.Even(ByLoad, unlimited), "", "even by load")
}

func TestNewServicesShunFullAndTroubledGroups(t *testing.T) {
	g := Grid{{ID: 0, Disk: Space{9, 10}}, {ID: 1, Disk: Space{95, 100}}, {ID: 2, Busy: 0.8}, {ID: 3, Health: Health{Missing: 1}}, {ID: 4, Unknown: true}, {ID: 5}}
	if got := fmt.Sprint(g.Shun(DefaultHot)); got != "[0] [1 2 3]" {
		t.Errorf("got %s", got)
	}
	if got := fmt.Sprint(g[:5].Shun(DefaultHot)); got != "[0] [1]" {
		t.Errorf("with one good group left, got %s", got)
	}
}

func TestLeadersAreSpreadOnlyWhereThatGains(t *testing.T) {
	piled := func(change func(*Team)) (teams []Team) {
		for id := range uint32(3) {
			teams = append(teams, Team{Group: id, Seats: []Seat{{"a", "m", true}, {"b", "m", true}, {"c", "m", true}}})
			change(&teams[id])
		}
		return teams
	}
	for want, change := range map[string]func(*Team){
		"[{0 1} {1 2}]": func(*Team) {},
		"[{1 1} {2 2}]": func(t *Team) { t.Fixed = t.Group == 0 },
		"[{0 2}]":       func(t *Team) { t.Seats[1].Able = false },
		"[]":            func(t *Team) { t.Seats[1].Zone, t.Seats[2].Zone = "a", "a" },
		"[{0 1}]":       func(t *Team) { t.Seats = []Seat{{"", "m", true}, {"", "n", true}} },
	} {
		if got := fmt.Sprint(SpreadLeaders(piled(change), 8)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// BenchmarkLargeGrid plans for 140 groups and 300,000 services, of whose groups none, one in ten, or half are overloaded.
func BenchmarkLargeGrid(b *testing.B) {
	for _, hot := range []uint32{0, 14, 70} {
		var g Grid
		random := rand.New(rand.NewPCG(1, 2))
		for id := range uint32(140) {
			services, busy := make([]Service, 300_000/140), 0.2
			if id < hot {
				busy = 1.2
			}
			for i := range services {
				services[i] = Service{Address: fmt.Sprint(id, "-", i), Busy: busy / 18.7 * math.Pow(float64(i+1), -0.8), Bytes: int64(4096 * math.Pow(2, 12*random.Float64()))}
			}
			g = append(g, group(id, services...))
		}
		b.Run(fmt.Sprint(hot, "-hot"), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(g.Rebalance(unlimited).Moves)), "moves")
			}
		})
	}
}

func TestOnlyAnOperatorMovesAServiceToASmallerGroup(t *testing.T) {
	g := Grid{group(0, equal(6, Service{Busy: 0.2, Bytes: 64 << 20})...), group(1), group(2, Service{Busy: 0.5})}
	g[0].Replicas, g[1].Replicas, g[2].Replicas = 5, 3, 5
	expect(t, g[:2].Rebalance(unlimited), "", "groups [1] have fewer replicas")
	expect(t, g[:2].Even(ByServices, unlimited), "", "fewer replicas")
	if p, _ := g[:2].Prepare(unlimited, 1<<40); len(p.Moves) > 0 {
		t.Errorf("it stages %v", p.Moves)
	}
	expect(t, g.Busiest(&g[0], 2), "s0>2 s1>2", "")
	warnings := Shrinkage(g[:2].Drain(&g[0]).Moves, func(id uint32) int { return g[id].Replicas })
	if len(warnings) != 1 || !strings.Contains(warnings[0], "group 1 has fewer replicas than group 0 (3, not 5)") {
		t.Errorf("a drain warns %q", warnings)
	}
	g[0].Replicas = 3 // the other small group may be drained next
	g[0].Services = equal(2, Service{Busy: 0.01})
	expect(t, g.Drain(&g[0]), "s0>2 s1>2", "")
}

func TestAServiceThatMustGoToASmallerGroupGoesToTheLargestThatCanHoldIt(t *testing.T) {
	g := Grid{group(0, equal(2, Service{Busy: 0.2, Bytes: 1 << 20})...), group(1), group(2, Service{Busy: 0.1}), group(3, Service{Busy: 0.7})}
	g[0].Replicas, g[1].Replicas, g[2].Replicas, g[3].Replicas = 7, 1, 3, 5
	expect(t, g.Drain(&g[0]), "s0>3 s1>3", "")
	expect(t, g.Busiest(&g[0], 2), "s0>3 s1>3", "")
	g[3].Closed = true
	expect(t, g.Drain(&g[0]), "s0>2 s1>2", "")
}
