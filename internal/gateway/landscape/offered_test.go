package landscape

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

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
		since(earlier, now, len(refused) > 0)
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
	since(earlier, now, false)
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
		since(earlier, now, false)
		return 200 * now.Top[0].Busy
	}
	if got := fmt.Sprintf("%.2f %.2f", lucky(1), lucky(0.5)); got != "0.10 0.16" {
		t.Errorf("a tenth of the services are given these shares of a steady and of a doubled load: %s", got)
	}
}

func TestAFullGroupIsJudgedByTheCallsThatCame(t *testing.T) {
	for name, c := range map[string]struct {
		ran, waiting int64 // 100 waited before
		want         string
	}{
		"a few long calls":       {20, 100, "0.70"},
		"many short ones":        {2000, 100, "1.00"},
		"a backlog that shrinks": {200, 20, "0.60"},
	} {
		earlier := &control.Load{Totals: new(control.ApplyTotals), Top: []*control.ServiceLoad{{Waiting: 100}}}
		now := &control.Load{
			Busy: 0.7, Totals: &control.ApplyTotals{ElapsedNanos: 4e8, BusyNanos: 4e8},
			Top: []*control.ServiceLoad{{Busy: 0.7, Fuel: 1e9, Calls: c.ran, Waiting: c.waiting}},
		}
		since(earlier, now, false)
		if countOffered(now, nil); fmt.Sprintf("%.2f", now.Busy) != c.want {
			t.Errorf("%s: the load is %.2f, want %s", name, now.Busy, c.want)
		}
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

// firstLook draws what 100 ms show of a surge of 1.5 times a group's time, on n services among 400 others. It returns the group's load,
// and how many times their real load the services are given that seem to have half of the surge.
func firstLook(seed uint64, n int, rate, skew float64) (load, overrating float64) {
	const span, offered, others, usualCost = 0.1, 1.5, 400, 1e-4
	r := rand.New(rand.NewPCG(seed, 1))
	earlier, now := &control.Load{Totals: new(control.ApplyTotals)}, &control.Load{Totals: &control.ApplyTotals{ElapsedNanos: span * 1e9, BusyNanos: span * 1e9}}
	var weights float64
	for i := range n {
		weights += math.Pow(float64(i+1), -skew)
	}
	truth := map[uint32]float64{}
	for i := range n + others {
		s, perSecond, cost := &control.ServiceLoad{Service: uint32(i)}, 2.5, usualCost
		if i < n {
			perSecond, cost = rate*math.Pow(float64(i+1), -skew)/weights, (offered-others*perSecond*usualCost)/rate
		} else {
			s.Busy, s.Calls, s.Fuel = perSecond*cost, 10, 10*usualCost*1e9
			earlier.Top = append(earlier.Top, proto.CloneOf(s))
		}
		for at := r.ExpFloat64(); at < perSecond*span; at += r.ExpFloat64() {
			if r.Float64() < 1/offered {
				s.Calls, s.Fuel = s.Calls+1, s.Fuel+int64(cost*1e9)
			} else {
				s.Waiting++
			}
		}
		now.Top, truth[s.Service] = append(now.Top, s), perSecond*cost
	}
	since(earlier, now, false)
	countOffered(now, nil)
	slices.SortFunc(now.Top, func(a, b *control.ServiceLoad) int { return cmp.Compare(b.Busy, a.Busy) })
	var promised, real float64
	for _, s := range now.Top {
		if promised < offered/2 {
			promised, real = promised+s.Busy, real+truth[s.Service]
		}
	}
	return now.Busy, promised / real
}

func TestASurgesFirstLookPromisesWhatTheMovesWillGive(t *testing.T) {
	const seeds = 20
	for _, c := range []struct {
		n          int
		rate, skew float64
	}{{500, 10_000, 0}, {500, 10_000, 0.3}, {300, 14_000, 0.7}, {2000, 14_000, 0.5}, {60, 18_000, 0.5}, {30, 1_000, 0.3}} {
		var load, overrating float64
		for seed := range uint64(seeds) {
			l, o := firstLook(seed, c.n, c.rate, c.skew)
			load, overrating = load+l/seeds, overrating+o/seeds
		}
		report := t.Logf
		if math.Abs(load-1.5) > 0.08 || math.Abs(overrating-1) > 0.15 {
			report = t.Errorf
		}
		report("%+v: a load of %.2f, and the busiest are given %.2f times theirs", c, load, overrating)
	}
}
