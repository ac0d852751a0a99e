package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian/internal/testing/slow"
)

// drawGrid returns a small grid in which any resource may be short, and any group sick, weak, closed or of unknown load.
func drawGrid(r *rand.Rand) (g Grid) {
	chance := func(p float64) bool { return r.Float64() < p }
	groups := 1 + r.IntN(7)
	for id := range uint32(groups) {
		group := Group{ID: id, Closed: chance(0.1), Unknown: chance(0.1), Shedding: chance(0.05), Avoided: chance(0.1), Modules: Modules{Users: map[uint64]int{}}}
		if chance(0.2) {
			group.Slowness = 1 + 3*r.Float64()
		}
		if chance(0.15) {
			group.Health.Missing = 1
		}
		if chance(0.15) {
			group.Health.Commit = 300 * time.Millisecond
		}
		n := [...]int{0, 1, 2, 5, 12, 60}[r.IntN(6)]
		busy, log := math.Pow(r.Float64(), 2)*4/float64(max(n, 1)), math.Pow(r.Float64(), 4)*300e6/float64(max(n, 1))
		for i := range n {
			s := Service{
				Address: fmt.Sprint(id, "-", i), Busy: busy * r.Float64(), Log: int64(log * r.Float64()), Bytes: int64(math.Pow(2, 10+20*r.Float64())),
				Memory: r.Int64N(1 << 20), Module: Module{r.Uint64N(6), 1 << 20}, Pinned: chance(0.1), Fixed: chance(0.1),
			}
			if to := r.Uint32N(uint32(groups)); to != id && chance(0.1) {
				s.Staged = &Staged{To: to, Ready: chance(0.7), Own: chance(0.5)}
			}
			group.Services = append(group.Services, s)
			group.add(&s, 1)
		}
		size := func(used, plenty int64) int64 {
			if chance(0.2) {
				return used + 1 + r.Int64N(used/4+1)
			}
			return used + plenty
		}
		group.Log.Size, group.Modules.Budget = 50e6+r.Int64N(100e6), (2+r.Int64N(10))<<20
		group.Disk.Size, group.Memory.Size = size(group.Disk.Used, 8<<30), size(group.Memory.Used, 64<<20)
		g = append(g, group)
	}
	return g
}

func eachDrawnGrid(t *testing.T, grids uint64, check func(g Grid, r *rand.Rand) error) {
	for seed := range grids {
		r := rand.New(rand.NewPCG(seed, 0))
		g := drawGrid(r)
		before := fmt.Sprint(g)
		if err := check(g, r); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		} else if fmt.Sprint(g) != before {
			t.Fatalf("seed %d: the plan has changed the grid", seed)
		}
	}
}

const rounding = 0.001 // and noRate for each service

// checkVoluntary checks what holds for any plan that nobody has asked for move by move.
func checkVoluntary(g Grid, p Plan, limits Limits) error {
	usual, after := g.usualHealth(), g.After(p.Moves)
	moved, bytes := map[string]bool{}, int64(0)
	for _, m := range p.Moves {
		from, to := g.Find(m.From), g.Find(m.To)
		overloaded := from.Load() >= saturated
		switch bytes += m.ToCopy(); {
		case moved[m.Address] || !slices.ContainsFunc(from.Services, func(s Service) bool { return s.Address == m.Address }):
			return fmt.Errorf("%s moves twice", m.Address)
		case m.Pinned || m.Fixed || m.losesCopy(m.To):
			return fmt.Errorf("%+v must stay, or loses an operator's copy", m)
		case to == from || to.Closed || to.understated():
			return fmt.Errorf("group %d takes no services, and gets %s", m.To, m.Address)
		case to.Health.worseThan(usual) && to.Health.worseThan(from.Health) && !overloaded:
			return fmt.Errorf("group %d is sick, and gets %s though nothing is overloaded", m.To, m.Address)
		}
		moved[m.Address] = true
	}
	if len(p.Moves) > limits.Moves || bytes > limits.Bytes {
		return fmt.Errorf("%d moves of %d bytes are beyond %+v", len(p.Moves), bytes, limits)
	}
	for r := range resources {
		worst := 0.0
		for i := range g {
			worst = max(worst, g[i].Level(r))
		}
		most := marksOf(r, limits.Hot).filled
		if r.isRate() && worst >= saturated {
			most = worst
		}
		for i := range g {
			if was, is := g[i].Level(r), after[i].Level(r); is > max(was, most)+rounding {
				return fmt.Errorf("group %d goes from %.2f to %.2f of its %v, and the worst had %.2f", g[i].ID, was, is, r, worst)
			} else if r.isRate() && is >= saturated && is > was+rounding && was > coolBelow && !slices.ContainsFunc(p.Moves, func(m Move) bool { return m.From == g[i].ID }) {
				return fmt.Errorf("group %d had callers to disturb, and is overloaded", g[i].ID)
			}
		}
	}
	return nil
}

func drawLimits(r *rand.Rand) Limits {
	limits := Limits{Hot: [...]float64{DefaultHot, DefaultHot, 0.5, 0.2}[r.IntN(4)], Moves: math.MaxInt, Bytes: math.MaxInt64}
	if r.IntN(4) == 0 {
		limits.Moves, limits.Bytes = r.IntN(10), r.Int64N(1<<30)
	}
	return limits
}

func TestNoRebalancingMakesADrawnGridWorse(t *testing.T) {
	plans := 0
	eachDrawnGrid(t, slow.Size[uint64](3_000, 40_000), func(g Grid, r *rand.Rand) error {
		limits := drawLimits(r)
		p := g.Rebalance(limits)
		if fmt.Sprint(p) != fmt.Sprint(g.Rebalance(limits)) {
			return fmt.Errorf("a second plan differs")
		}
		plans += min(len(p.Moves), 1)
		for _, m := range p.Moves {
			if from := g.Find(m.From); from.Load() <= limits.Hot && !from.Short() {
				return fmt.Errorf("group %d needs no relief, and gives %s", m.From, m.Address)
			}
		}
		return checkVoluntary(g, p, limits)
	})
	if plans < 1000 {
		t.Errorf("only %d plans had moves", plans)
	}
}

func TestNoEveningMakesADrawnGridWorse(t *testing.T) {
	eachDrawnGrid(t, slow.Size[uint64](3_000, 40_000), func(g Grid, r *rand.Rand) error {
		by, limits := Measure(r.IntN(3)), drawLimits(r)
		p := g.Even(by, limits)
		squares := func(g Grid) (sum float64) {
			for i := range g {
				sum += math.Pow(by.ofGroup(&g[i]), 2)
			}
			return sum
		}
		if len(p.Moves) > 0 && by != ByLoad && squares(g.After(p.Moves)) > squares(g) {
			return fmt.Errorf("the groups are less even by %v", by)
		}
		return checkVoluntary(g, p, limits)
	})
}

// A group that stays overloaded has no free service that would plainly fit elsewhere.
func TestARebalancingLeavesNoOverloadThatOneMoveWouldEase(t *testing.T) {
	eachDrawnGrid(t, slow.Size[uint64](3_000, 40_000), func(g Grid, _ *rand.Rand) error {
		p := g.Rebalance(unlimited)
		after, c := apply(g, p.Moves), filledMarks(DefaultHot)
		gives := func(id uint32) bool { return slices.ContainsFunc(p.Moves, func(m Move) bool { return m.From == id }) }
		for _, from := range after {
			for _, s := range g.Find(from.ID).Services {
				stays := slices.ContainsFunc(from.Services, func(kept Service) bool { return kept.Address == s.Address })
				if from.Busy < saturated || !stays || !s.free() || s.Staged != nil || from.takes(&s, CPU) < emergencySlack || g.Find(from.ID).Busy < saturated {
					continue
				}
				for _, to := range after {
					// One that has been relieved itself may have had no room when it was asked.
					if to.ID != from.ID && !to.Closed && !to.understated() && !gives(to.ID) && to.fits(&s, &c) {
						return fmt.Errorf("group %d stays at %.2f, though %s fits on group %d", from.ID, from.Busy, s.Address, to.ID)
					}
				}
			}
		}
		return nil
	})
}

// No rest keeps these services from going to and fro.
func TestRebalancingADrawnGridAgainAndAgainComesToAnEnd(t *testing.T) {
	eachDrawnGrid(t, slow.Size[uint64](3_000, 40_000), func(g Grid, _ *rand.Rand) error {
		for range 12 {
			p := g.Rebalance(unlimited)
			if len(p.Moves) == 0 {
				return nil
			}
			for i := range p.Moves {
				p.Moves[i].Staged = nil
			}
			g = apply(g, p.Moves)
		}
		return fmt.Errorf("it still moves services")
	})
}

func TestADrainOfADrawnGridEmptiesItsGroupOrSaysWhyNot(t *testing.T) {
	eachDrawnGrid(t, slow.Size[uint64](3_000, 40_000), func(g Grid, _ *rand.Rand) error {
		p, usual := g.Drain(&g[0]), g.usualHealth()
		movable := len(g[0].busiestFirst(func(s *Service) bool { return !s.Fixed }))
		if len(p.Moves) > movable || len(p.Moves) < movable && len(p.Notes) == 0 {
			return fmt.Errorf("%d of %d services move, and it says %q", len(p.Moves), movable, p.Notes)
		}
		after, warned := g.After(p.Moves), len(g.Warnings(p.Moves)) > 0
		for _, m := range p.Moves {
			was, is := g.Find(m.To), after.Find(m.To)
			bad := is.Health.worseThan(usual) || is.Unknown || is.shortOf(Disk) && is.Disk.Used > was.Disk.Used || is.Load() >= saturated && is.Load() > was.Load()+rounding
			if m.To == 0 || is.Closed || bad && !warned {
				return fmt.Errorf("%s goes to group %d, with no warning", m.Address, m.To)
			}
		}
		return nil
	})
}

func TestSpreadingTheLeadersOfADrawnGridComesToAnEndWithEvenZones(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		zones, teams := 1+r.IntN(4), make([]Team, 1+r.IntN(30))
		for i := range teams {
			teams[i] = Team{Group: uint32(i), Leader: r.IntN(2)}
			for j := range 7 {
				zone := fmt.Sprint(j % zones)
				teams[i].Seats = append(teams[i].Seats, Seat{zone, fmt.Sprint(zone, "-", j), true})
			}
		}
		for rounds := 0; ; rounds++ {
			plan := SpreadLeaders(teams, 8)
			if len(plan) == 0 {
				break
			} else if len(plan) > 8 || rounds > len(teams) {
				t.Fatalf("seed %d: round %d has %d hand-overs", seed, rounds, len(plan))
			}
			for _, h := range plan {
				teams[h.Group].Leader = h.To
			}
		}
		inZone, onMachine := make([]int, zones), make([]int, 7)
		for _, team := range teams {
			inZone[team.Leader%zones]++
			onMachine[team.Leader]++
		}
		// Where zones differ in their numbers of machines, the two can't both be even.
		if slices.Max(inZone) > len(teams)*2/(zones+1)+1 || slices.Max(onMachine) > len(teams)/4+1 {
			t.Fatalf("seed %d: the zones lead %v, and the machines %v", seed, inZone, onMachine)
		}
	}
}
