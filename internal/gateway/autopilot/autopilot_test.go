package autopilot

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/landscape"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// A steadyGrid has services whose loads never change. Package sim runs the autopilot on real groups.
type steadyGrid struct {
	loads  [][]float64 // by group
	now    time.Duration
	plans  int
	orders []*request.Order
	relief router.Relief
	off    bool
}

func (g *steadyGrid) Now() time.Time         { return time.Unix(0, int64(g.now)) }
func (g *steadyGrid) Elapsed() time.Duration { return g.now }
func (g *steadyGrid) Held() landscape.Held   { return landscape.Held{} }

func (g *steadyGrid) LongWaits() grid.GroupSet     { return 0 }
func (g *steadyGrid) ExpectRelief(r router.Relief) { g.relief = r }

func (g *steadyGrid) Sleep(d time.Duration) bool {
	g.now += max(d, 0)
	return true
}

func (g *steadyGrid) Moves(*apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error) {
	return new(apiv1.ListMovesResponse), nil
}

func (g *steadyGrid) Survey(services bool) (*request.Survey, error) {
	if services {
		g.plans++
	}
	survey := &request.Survey{Autopilot: &apiv1.Autopilot{On: !g.off, Hot: 0.75, MovesPerHour: 10}}
	for id := range g.loads {
		survey.Groups = append(survey.Groups, &apiv1.Group{Group: uint32(id)})
	}
	return survey, nil
}

func (g *steadyGrid) Loads(asks []landscape.Ask) (loads []*control.Load) {
	for _, a := range asks {
		load := &control.Load{Leading: &control.Leading{MeasuredNanos: int64(time.Hour)}}
		for i, busy := range g.loads[a.Group] {
			if load.Busy, load.Services = load.Busy+busy, load.Services+1; a.Services {
				load.Top = append(load.Top, &control.ServiceLoad{Address: fmt.Sprint(a.Group, "-", i), Busy: busy})
			}
		}
		loads = append(loads, load)
	}
	return loads
}

func (g *steadyGrid) Order(o *request.Order) (*apiv1.OrderResponse, error) {
	g.orders = append(g.orders, o)
	return new(apiv1.OrderResponse), nil
}

// S1500.
func TestAHotGroupIsFoundBesideOneThatCannotBeRelieved(t *testing.T) {
	g := &steadyGrid{loads: [][]float64{{1}, {0.4, 0.4}, nil}, now: time.Minute}
	for p := New(g, slog.New(slog.DiscardHandler)); len(g.orders) == 0 && p.Step(); g.Sleep(LookEvery) {
		if g.now > time.Minute+2*time.Second {
			t.Fatal("the hot group is not found")
		}
	}
	if moves := g.orders[0].Request.Moves; g.plans < 2 || len(moves) != 1 || moves[0].Address != "1-0" {
		t.Errorf("after %d plans it orders %v", g.plans, moves)
	}
}

func TestAGroupThatCannotBeRelievedIsTriedLessOften(t *testing.T) {
	g := &steadyGrid{loads: [][]float64{{1}, nil}}
	for p := New(g, slog.New(slog.DiscardHandler)); g.now < time.Minute && p.Step(); {
		g.Sleep(LookEvery)
	}
	if g.plans < 20 || g.plans > 60 { // it would be 100 with no pause
		t.Errorf("it has planned %d times in a minute", g.plans)
	}
}

func TestCallsWaitOnlyForGroupsThatMayBeRelieved(t *testing.T) {
	g := &steadyGrid{loads: [][]float64{{1}, {0.5, 0.5}, nil}, now: time.Minute}
	p := New(g, slog.New(slog.DiscardHandler))
	expect := func(when, want string) {
		if got := fmt.Sprint(g.relief.Groups); got != want {
			t.Errorf("%s it expects to relieve %s, want %s", when, got, want)
		}
	}
	p.Step()
	expect("before a plan", "[0 1]")
	for len(g.orders) == 0 && p.Listen() && p.Step() {
	}
	expect("after a plan", "[1]")
	g.off = true
	p.Step()
	expect("when it is off", "[]")
}
