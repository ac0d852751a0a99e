package gateway

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/outcome"
)

func listenerOf(inFlight int) *bearer {
	return &bearer{Claims: token.Claims{InFlight: inFlight}, account: new(account)}
}

// fill adds listeners until one is refused.
func fill(t *testing.T, ls *listeners, b *bearer) (added []*listener) {
	for {
		l, d := ls.add(t.Context(), httptest.NewRecorder(), b)
		if d != nil {
			return added
		}
		added = append(added, l)
	}
}

func TestATenantsListenersGiveWayToAnothers(t *testing.T) {
	ls := newListeners()
	ls.places = 30
	first := fill(t, ls, listenerOf(100))
	second, third, limited := fill(t, ls, listenerOf(100)), fill(t, ls, listenerOf(100)), fill(t, ls, listenerOf(2))
	if len(first) != 30 || len(second) != 15 || len(third) != 10 || len(limited) != 2 || ls.len() != 30 {
		t.Errorf("they were given %d, %d, %d and %d, and %v are left", len(first), len(second), len(third), len(limited), ls.len())
	}
	if first[8].ctx.Err() != nil || first[29].whyEnded().Code != outcome.RateLimited {
		t.Error("the newest should have gone, and been told why")
	}
}

func TestOnlyListenersThatDontReadAreCut(t *testing.T) {
	ls := newListeners()
	all, others := fill(t, ls, listenerOf(4)), fill(t, ls, listenerOf(1))
	idle, busy, stuck, beyond := all[0], all[1], all[2], all[3]
	for _, l := range []*listener{busy, stuck, beyond, others[0]} {
		l.writing.Store(&[][]byte{make([]byte, maxStuckBytes)})
	}
	cut := 0
	sweep := func(times int) {
		for range times {
			busy.writes.Add(1)
			ls.sweep(nil, func() { cut++ })
		}
	}
	if sweep(2); cut != 1 || beyond.ctx.Err() == nil || len(idle.beat) > 0 {
		t.Errorf("%d were cut at once", cut)
	}
	if sweep(int(events.HeartbeatEvery / sweepEvery)); cut != 1 || len(idle.beat) == 0 {
		t.Errorf("%d were cut, and there are %d heartbeats", cut, len(idle.beat))
	}
	if sweep(int(bodyTimeout / sweepEvery)); cut != 3 || idle.ctx.Err() != nil || busy.ctx.Err() != nil {
		t.Errorf("%d were cut in the end", cut)
	}
	if ls.sweep(context.Canceled, nil); ls.len() != 0 {
		t.Error("some have outlasted the gateway")
	}
}

// P4325.
// P5421.
func TestEventsThatListenersShareCountOnce(t *testing.T) {
	ls, text := newListeners(), make([]byte, maxStuckBytes/4)
	ls.places = 100
	for i, l := range fill(t, ls, listenerOf(100)) {
		l.writing.Store(&[][]byte{text[100-i:]})
	}
	for range 3 {
		ls.sweep(nil, func() {})
	}
	if ls.len() != 100 {
		t.Errorf("%v of 100 are left", ls.len())
	}
}

func TestListenersCountForEachTokenOrUser(t *testing.T) {
	g := newTestGrid(t)
	shop := g.addUserKey("shop")
	gateway := g.openForUsers(0, Config{})
	users := func(life time.Duration) string {
		return shop.sign(token.User{Subject: "kiosk", InFlight: 2, Expires: time.Now().Add(life)})
	}
	grids := func() string {
		return g.token(token.Claims{Tenant: "shop", Subject: "kiosk", Role: token.Call, InFlight: 2})
	}
	ls := newListeners()
	places := func(secret string) int { return len(fill(t, ls, gateway.bearer(secret))) }
	want(t, fmt.Sprint(places(users(time.Hour)), places(grids()), places(grids())), "2 2 2")
	gateway.bearers.users.sweep(time.Now().Add(2 * time.Hour))
	want(t, fmt.Sprint(places(users(3*time.Hour))), "0")
}
