package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/protocol/control"
)

// S1500.
func TestAHotGroupIsFoundBesideOneThatCannotBeRelieved(t *testing.T) {
	a := &autopilot{Server: &Server{cfg: Config{Log: slog.New(slog.DiscardHandler)}}, watches: map[uint32]*balance.Watch{}}
	sleepless, cancel := context.WithCancel(t.Context())
	cancel()
	needsRelief := func(group uint32, now time.Duration, busy float64) bool {
		if a.watches[group] == nil {
			a.watches[group] = new(balance.Watch)
		}
		return a.watches[group].Look(now, balance.Reading{Busy: busy, Lately: busy}, balance.DefaultHot)
	}
	for now := time.Duration(0); !needsRelief(1, now, 0.8); now += lookEvery {
		if now > 2*time.Second {
			t.Fatal("the hot group is not found")
		} else if needsRelief(0, now, 1) {
			a.tried(sleepless, []uint32{0}, errors.New("it has only one service"))
		}
	}
	if a.failedAt.IsZero() {
		t.Error("no try failed meanwhile")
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
		latestMoves{latest, now}.correct(g, map[uint32]float64{1: 0.6})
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
			g = append(g, groupOf(&apiv1.Group{Group: uint32(id)}, &control.Load{SpareDiskBytes: new(spare << 20), UnstageableDiskBytes: 1 << 30}))
		}
		g[0].Busy, g[0].Services = 0.5, []balance.Service{{Address: "a", Busy: 0.1, Bytes: 100 << 20}, {Address: "b", Busy: 0.1, Bytes: 100 << 20}}
		if p, _ := g.Prepare(balance.Limits{Hot: balance.DefaultHot, Moves: 9, Bytes: 1 << 30}, 1<<30); len(p.Moves) != c.staged {
			t.Errorf("%+v: %d are staged", c, len(p.Moves))
		}
	}
}
