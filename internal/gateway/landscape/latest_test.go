package landscape

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/protocol/control"
)

// A steadyGroup's averages show no load, whatever its totals do.
type steadyGroup struct {
	Source
	now  time.Duration
	busy float64
}

func (g *steadyGroup) Elapsed() time.Duration { return g.now }

func (g *steadyGroup) Sleep(d time.Duration) bool {
	g.now += max(d, 0)
	return true
}

func (g *steadyGroup) Loads(asks []Ask) (loads []*control.Load) {
	for range asks {
		loads = append(loads, &control.Load{Totals: &control.ApplyTotals{ElapsedNanos: int64(g.now), BusyNanos: int64(g.busy * float64(g.now))}})
	}
	return loads
}

// P1861.
func TestTheAutopilotWaitsOnlyForALoadThatItHasNotWatched(t *testing.T) {
	arrival := time.Now()
	latest := latestMoves{[]*apiv1.Move{{Destination: 1, Receipt: new(apiv1.Receipt), Timeline: []*apiv1.Step{{At: timestamppb.New(arrival)}}}}, arrival.Add(3 * time.Second)}
	for _, c := range []struct {
		busy          float64
		watched, wait time.Duration
	}{{0.5, freshLook, 0}, {0, 0, briefLook}, {0.5, 0, freshLook}} {
		g := &steadyGroup{now: time.Minute - c.watched, busy: c.busy}
		r := Reader{Source: g, Seen: Looks{}}
		r.Seen.Add(g.now, 1, g.Loads([]Ask{{}})[0])
		g.now = time.Minute
		if fresh := r.freshRates(latest); g.now-time.Minute != c.wait || fresh[1].Busy != c.busy {
			t.Errorf("%+v: it waits %v, and finds %v", c, g.now-time.Minute, fresh)
		}
	}
}

// S1505, P1630.
func TestTheAutopilotAllowsForTheLatestMoves(t *testing.T) {
	now := time.Now()
	ended := func(to uint32, ago time.Duration, phase apiv1.Phase) *apiv1.Move {
		m := &apiv1.Move{Destination: to, Phase: phase, ByAutopilot: true, Timeline: []*apiv1.Step{{At: timestamppb.New(now.Add(-ago))}}}
		if phase == apiv1.Phase_PHASE_DONE {
			m.Receipt = new(apiv1.Receipt)
		}
		return m
	}
	destinations := func(services int, latest ...*apiv1.Move) (groups string) {
		g := balance.Grid{{ID: 0, Busy: 0.45 + 0.35*float64(services)}, {ID: 1}, {ID: 2, Busy: 0.1}}
		for i := range services {
			g[0].Services = append(g[0].Services, balance.Service{Address: fmt.Sprint(i), Busy: 0.35})
		}
		latestMoves{latest, now}.correct(g, map[uint32]Rates{1: {Busy: 0.6}})
		for _, m := range g.Rebalance(balance.Limits{Hot: balance.DefaultHot, Moves: 10}).Moves {
			groups += fmt.Sprint(m.To)
		}
		return groups
	}
	const done, aborted = apiv1.Phase_PHASE_DONE, apiv1.Phase_PHASE_ABORTED
	staged := ended(1, time.Minute, aborted)
	staged.Staged = true
	for _, c := range [][3]string{
		{"no move", destinations(1), "1"},
		{"a failure", destinations(1, ended(1, time.Minute, aborted)), "2"},
		{"a failure, and too much for the other group", destinations(2, ended(1, time.Minute, aborted)), "21"},
		{"a failed staging", destinations(1, staged), "2"}, // S1636
		{"failures of both", destinations(1, ended(1, time.Minute, aborted), ended(2, time.Minute, aborted)), "1"},
		{"an arrival at a group that then rests", destinations(1, ended(0, time.Second, done)), "1"}, // P1631, P1635
		{"an old failure", destinations(1, ended(1, time.Hour, aborted)), "1"},
		{"a failure and a success", destinations(1, ended(1, time.Minute, aborted), ended(1, time.Minute, done)), "1"},
		{"an arrival just now", destinations(2, ended(1, time.Second, done)), "2"},
	} {
		if c[1] != c[2] {
			t.Errorf("after %s, services go to the groups %s, want %s", c[0], c[1], c[2])
		}
	}
}

// S1662. A group would refuse these copies, and each try would cost its bytes.
func TestNothingIsStagedThatLowDisksWouldRefuse(t *testing.T) {
	for _, c := range []struct {
		sourceMiB, destinationMiB int64
		staged                    int
	}{{9000, 9000, 2}, {9000, 900, 0}, {9000, 1140, 0}, {9000, 1200, 1}, {900, 9000, 0}} {
		var g balance.Grid
		for id, spare := range []int64{c.sourceMiB, c.destinationMiB} {
			g = append(g, GroupOf(&apiv1.Group{Group: uint32(id)}, &control.Load{SpareDiskBytes: new(spare << 20), UnstageableDiskBytes: 1 << 30}))
		}
		g[0].Busy, g[0].Services = 0.5, []balance.Service{{Address: "a", Busy: 0.1, Bytes: 100 << 20}, {Address: "b", Busy: 0.1, Bytes: 100 << 20}}
		if p, _ := g.Prepare(balance.Limits{Hot: balance.DefaultHot, Moves: 9, Bytes: 1 << 30}, 1<<30); len(p.Moves) != c.staged {
			t.Errorf("%+v: %d are staged", c, len(p.Moves))
		}
	}
}
