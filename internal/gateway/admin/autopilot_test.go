package admin

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"meridian/internal/gateway/balance"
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
