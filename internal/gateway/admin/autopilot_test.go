package admin

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"meridian/internal/gateway/balance"
	"meridian/internal/statemachine/registry/request"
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

// S1505.
func TestADestinationWhoseMovesStallIsChosenLast(t *testing.T) {
	a := &autopilot{stalledAt: map[uint32]time.Time{}}
	g := balance.Grid{{ID: 0, Busy: 0.8, Services: []balance.Service{{Address: "a", Busy: 0.3}}}, {ID: 1}, {ID: 2, Busy: 0.1}}
	for _, want := range []uint32{1, 2, 1} {
		if p := a.plan(g, balance.Limits{Hot: balance.DefaultHot, Moves: 1}); len(p.Moves) != 1 || p.Moves[0].To != want {
			t.Fatalf("got %+v, want a move to group %d", p, want)
		}
		a.noteStalls(&request.Survey{Stuck: []*request.StuckMoves{{Destination: want, Stalled: true}}})
	}
}
