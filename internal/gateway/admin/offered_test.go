package admin

import (
	"fmt"
	"testing"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
)

func TestALoadCountsTheCallsThatWaitOrAreRefused(t *testing.T) {
	read := func(replica uint32, refused ...*control.Refused) string {
		earlier := &control.Load{
			Totals: &control.ApplyTotals{ElapsedNanos: 9e9, BusyNanos: 1e9},
			Top:    []*control.ServiceLoad{{Service: 1, Fuel: 900, Calls: 900}, {Service: 2, Fuel: 5, Calls: 5, Waiting: 10}},
		}
		now := since(earlier, &control.Load{
			Busy: 0.1, Totals: &control.ApplyTotals{Replica: replica, ElapsedNanos: 10e9, BusyNanos: 2e9},
			Top: []*control.ServiceLoad{{Service: 1, Address: "a", Busy: 0.1, Fuel: 1100, Calls: 1000}, {Service: 2, Address: "b", Fuel: 805, Calls: 105, Waiting: 60}},
		})
		countOffered(now, refused)
		return fmt.Sprintf("%.1f = %.1f + %.1f", now.Busy, now.Top[0].Busy, now.Top[1].Busy)
	}
	for _, c := range [][3]string{
		{"a growing backlog", read(0), "1.4 = 0.2 + 1.2"},
		{"refusals", read(0, &control.Refused{Address: "a", PerSecond: 200}, &control.Refused{PerSecond: 75}), "2.4 = 0.6 + 1.8"},
		{"a client that insists", read(0, &control.Refused{Address: "a", PerSecond: 1e6}), "2.0 = 0.8 + 1.2"},
		{"a new leader, and refusals for a quota", read(1, &control.Refused{Address: "a", PerSecond: 200}), "0.1 = 0.1 + 0.0"},
	} {
		if c[1] != c[2] {
			t.Errorf("with %s the load is %s, want %s", c[0], c[1], c[2])
		}
	}
}

func TestALoadCountsTheCallsThatGatewaysHold(t *testing.T) {
	earlier := &control.Load{Totals: new(control.ApplyTotals), Top: []*control.ServiceLoad{{Service: 1}}}
	now := &control.Load{Totals: &control.ApplyTotals{ElapsedNanos: 1e9, BusyNanos: 1e9}, Top: []*control.ServiceLoad{{Service: 1, Fuel: 1e9, Calls: 1000, Waiting: 100}}}
	countHeld(now, []router.Backlog{{Service: 1, Held: 200}, {Service: 2, Held: 9000}}, 2)
	if got := fmt.Sprintf("%.1f", since(earlier, now).Top[0].Busy); got != "1.5" {
		t.Errorf("the load is %s, want 1.5", got)
	}
}
