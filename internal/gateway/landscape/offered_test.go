package landscape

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
		now := &control.Load{
			Busy: 0.1, Totals: &control.ApplyTotals{Replica: replica, ElapsedNanos: 10e9, BusyNanos: 2e9},
			Top: []*control.ServiceLoad{{Service: 1, Address: "a", Busy: 0.1, Fuel: 1100, Calls: 1000}, {Service: 2, Address: "b", Fuel: 805, Calls: 105, Waiting: 60}},
		}
		since(earlier, now)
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
	Held{Backlogs: []router.Backlog{{Service: 1, Held: 200}, {Service: 2, Held: 9000}}, Gateways: 2}.countWaiting(now)
	since(earlier, now)
	if got := fmt.Sprintf("%.1f", now.Top[0].Busy); got != "1.5" {
		t.Errorf("the load is %s, want 1.5", got)
	}
}

func TestQuietServicesAreNotJudgedByHalfASecond(t *testing.T) {
	lucky := func(usual float64) float64 {
		earlier, now := &control.Load{Totals: new(control.ApplyTotals)}, &control.Load{Totals: &control.ApplyTotals{ElapsedNanos: 5e8, BusyNanos: 5e8}}
		for id := range uint32(2000) {
			now.Top = append(now.Top, &control.ServiceLoad{Service: id, Busy: usual / 2000})
			if id < 200 {
				now.Top[id].Calls, now.Top[id].Fuel = 1, 1e6
			}
		}
		since(earlier, now)
		return 200 * now.Top[0].Busy
	}
	if got := fmt.Sprintf("%.2f %.2f", lucky(1), lucky(0.5)); got != "0.10 0.55" {
		t.Errorf("a tenth of the services are given these shares of a steady and of a doubled load: %s", got)
	}
}

func TestRefusalsCountAgainstAFullLog(t *testing.T) {
	load := &control.Load{
		Busy: 0.05, LogBytesPerSecond: 900, Leading: &control.Leading{LogCapacity: 1000},
		Top: []*control.ServiceLoad{{Address: "a", Busy: 0.05, LogBytesPerSecond: 900, CallsPerSecond: 10}},
	}
	if countOffered(load, []*control.Refused{{Address: "a", PerSecond: 5}}); LoadOf(load) != 1.35 {
		t.Errorf("the load is %v", LoadOf(load))
	}
}
