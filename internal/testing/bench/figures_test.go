package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"meridian/internal/testing/history"
	"meridian/internal/testing/workload"
)

const ms = time.Millisecond

func planOf(t testing.TB, text string) *workload.Plan {
	t.Helper()
	w, err := workload.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return workload.NewPlan(w)
}

// The figures are worked out here from waits that are made up, and so known.
const scripted = `
duration = "30s"
grid.groups = 2
services = [
	{name = "caller", count = 4, on = [1]},
	{name = "mover", count = 1, on = [0]},
	{name = "stayer", count = 1, on = [0]},
	{name = "quiet", count = 1, on = [0]},
]
traffic = [
	{from = "caller", to = "mover", rate = 400, burst = 2},
	{from = "client", to = "stayer", rate = 400},
	{from = "client", to = "quiet", rate = 20},
]
moves = [{at = "10s", class = "mover", count = 1}, {at = "10s", class = "quiet", count = 1}]
`

func scriptedMoves() []Move {
	move := Move{ID: 1, Order: 1, Address: "mover-0", Destination: 1, Phase: "done", Ordered: Seconds(10 * time.Second), Ended: Seconds(12 * time.Second)}
	move.Committed = new(move.Ended)
	quiet := move
	quiet.ID, quiet.Address = 2, "quiet-0"
	return []Move{move, quiet}
}

// play records the plan's traffic from two generators, as if each burst had waited as long as wait says.
func play(t testing.TB, plan *workload.Plan, wait func(callee string, due time.Duration) time.Duration) (parts []*Part) {
	for i := range 2 {
		share := workload.Share{Index: i, Of: 2}
		g := &Generator{Plan: plan, Share: share, ControlOf: &Report{Moves: Moves{Each: scriptedMoves()}}}
		g.traffic = &traffic{checker: history.NewChecker(plan, share, 0), recorder: newRecorder(plan, share, false)}
		for f, source := new(history.Flight), plan.Sources(share, 1)[0]; source.Next(&f.Burst); {
			g.traffic.offered.Add(int64(len(f.Calls)))
			g.traffic.recorder.record(f, f.Due+wait(plan.Services[f.Calls[0].Callee].Class, f.Due), 0, history.Tally{Answered: len(f.Calls)})
		}
		data, err := encode(g.part(new(orderer), GeneratorUsage{}))
		if err != nil {
			t.Fatal(err)
		}
		part := new(Part)
		if err := decode(data, part); err != nil {
			t.Fatal(err)
		}
		parts = append(parts, part)
	}
	return parts
}

func reportOf(t *testing.T, wait func(callee string, due time.Duration) time.Duration) *Report {
	plan := planOf(t, scripted)
	total, err := sum(plan, play(t, plan, wait))
	if err != nil {
		t.Fatal(err)
	}
	return report(plan, total)
}

func near[D ~int64](t *testing.T, name string, got *D, want time.Duration) {
	t.Helper()
	if got == nil || time.Duration(*got) < want || time.Duration(*got) > want+want/100 {
		t.Errorf("%s is %s, and should be %v", name, optional(got, durationText), want)
	}
}

func during(due time.Duration, from, to float64) bool {
	return from <= due.Seconds() && due.Seconds() < to
}

func TestSeriesTellWhenCallsFellDueFromWhenAnswersCame(t *testing.T) {
	s := reportOf(t, func(callee string, due time.Duration) time.Duration {
		if callee == "stayer" && due >= 29*time.Second {
			return 2 * time.Second
		}
		return 0
	}).Series
	stayer := s.Traffic[1]
	if !slices.Equal(s.Answered[28:], []int64{820, 820}) || !slices.Equal(s.AnsweredCame[28:], []int64{820, 420, 0, 400}) ||
		!slices.Equal(stayer.AnsweredCame[28:], []int64{400, 0, 0, 400}) || len(s.Traffic[0].RejectedCame) != 32 {
		t.Errorf("%+v", s)
	}
	near(t, "the stayer's last p99", &stayer.P99[29], 2*time.Second)
	near(t, "the mover's last p99", &s.Traffic[0].P99[29], 0)
}

func TestFigures(t *testing.T) {
	r := reportOf(t, func(callee string, due time.Duration) time.Duration {
		switch {
		case callee == "mover" && (during(due, 9.5, 9.99) || during(due, 17.02, 18)): // just outside its window
			return 900 * ms
		case callee == "mover" && during(due, 16.98, 17):
			return 70 * ms
		case callee == "stayer" && during(due, 10, 13.5):
			return 30 * ms
		}
		return 10 * ms
	})
	if err := r.AddControl(reportOf(t, func(string, time.Duration) time.Duration { return 20 * ms })); err != nil {
		t.Fatal(err)
	}
	near(t, "the stall", r.Moves.StallP99, 70*ms)
	near(t, "the control", r.Moves.ControlP99, 20*ms)
	near(t, "the stall above the control", r.Moves.AboveControl, 50*ms)
	near(t, "the relief", r.Relief, 4*time.Second)
	near(t, "the slowest order", &r.Moves.SlowestOrder, 2*time.Second)
	near(t, "the median", &r.Calls.P50, 10*ms)
	if c := r.Moves.Each[0].StallCall; c == nil || !during(c.Due.D(), 16.98, 17) || len(c.Onward) != 2 || r.Worst[0].Wait.D() < 900*ms {
		t.Errorf("the stall was set by %+v, and the worst wait is %+v", c, r.Worst[0])
	}
	if r.Moves.Unmeasured != 1 || r.Moves.Each[1].Stall != nil {
		t.Errorf("a quiet service without a probe was measured: %+v", r.Moves)
	}
	if r.BystanderRatio == nil || *r.BystanderRatio < 2.97 || *r.BystanderRatio > 3.03 {
		t.Errorf("the bystanders' ratio is %s, and should be 3", optional(r.BystanderRatio, format("%v")))
	}
	if r.Calls.Offered != 30*820 || r.Calls.Answered != r.Calls.Offered {
		t.Errorf("%+v", r.Calls)
	}
}

func TestEachBlockOfTrafficHasItsFigures(t *testing.T) {
	waits := map[string]time.Duration{"mover": 10 * ms, "stayer": 20 * ms, "quiet": 40 * ms}
	r := reportOf(t, func(callee string, _ time.Duration) time.Duration { return waits[callee] })
	for i, want := range []struct {
		callee string
		calls  int64
	}{{"mover", 30 * 400}, {"stayer", 30 * 400}, {"quiet", 30 * 20}} {
		if b := r.Traffic[i]; b.Offered != want.calls || b.Answered != want.calls {
			t.Errorf("block %d: %+v", i, b)
		}
		near(t, "the p99 of calls to "+want.callee, r.Traffic[i].P99, waits[want.callee])
	}
}

func TestAMoveThatOutlastsTheTrafficCounts(t *testing.T) {
	plan := planOf(t, scripted)
	total, err := sum(plan, play(t, plan, func(string, time.Duration) time.Duration { return 70 * ms }))
	if err != nil {
		t.Fatal(err)
	}
	total.Moves[0].Ended, total.Moves[0].Slowed = Seconds(time.Minute), true
	r := report(plan, total)
	near(t, "its stall", r.Moves.Each[0].Stall, 70*ms)
	near(t, "the longest stall", r.Moves.StallMax, 70*ms)
	if r.Moves.Slowed != 1 {
		t.Errorf("%d moves count as slowed", r.Moves.Slowed)
	}
}

func TestReliefThatDoesNotLastIsNone(t *testing.T) {
	r := reportOf(t, func(_ string, due time.Duration) time.Duration {
		if during(due, 29.5, 30) {
			return 16 * ms
		}
		return 10 * ms
	})
	if r.Relief != nil {
		t.Errorf("relief after %v", r.Relief.D())
	}
}

func TestProbesAreFewAndShared(t *testing.T) {
	plan := planOf(t, `duration = "1h"
grid.groups = 2
services = [{name = "quiet", count = 60}]
moves = [{at = "1m", class = "quiet", count = 60}]`)
	p := newProber(&traffic{clock: clock{time.Now()}, plan: plan})
	choices, _ := plan.Choose(plan.Orders()[0], plan.Placement())
	first, second := p.cover(time.Minute, choices), p.cover(2*time.Minute, choices)
	if len(first) != maxProbes || !maps.Equal(first, second) {
		t.Fatalf("%d probes, and then %d", len(first), len(second))
	}
	probe := first["quiet-0"]
	if p.release(probe, 3*time.Minute); probe.Until.D() != time.Hour {
		t.Error("a probe ended while an order still held it")
	}
	if p.release(probe, 0); probe.Until.D() != 3*time.Minute {
		t.Errorf("the probe ends at %v", probe.Until.D())
	}
}

func TestPartsMustBeComplete(t *testing.T) {
	plan := planOf(t, scripted)
	parts := play(t, plan, func(string, time.Duration) time.Duration { return ms })
	for name, given := range map[string][]*Part{"one is missing": parts[:1], "the first is missing": parts[1:], "one is repeated": {parts[0], parts[0]}} {
		if _, err := sum(plan, given); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
	if _, err := sum(planOf(t, "seed = 2"+scripted), parts); err == nil {
		t.Error("parts of another seed were taken")
	}
}

func TestReportHasTheAgreedFields(t *testing.T) {
	text, _ := json.Marshal(new(Report))
	for _, field := range []string{
		"verdict", "violations", "faults", "offered", "answered", "rejected", "per_s", "p50_ms", "p99_ms", "max_ms",
		"ordered", "done", "aborted", "refused", "bytes", "slowest_order_s", "stall_p99_ms", "stall_max_ms", "control_p99_ms",
		"unmeasured", "slowed", "worst_waits", "traffic", "freeze_max_ms", "bystander_p99_ratio", "relief_s", "cpu_us_per_call", "peak_rss_mib", "peak_disk_mib",
	} {
		if !bytes.Contains(text, []byte(`"`+field+`":`)) {
			t.Errorf("%s is missing", field)
		}
	}
}

func TestQuantilesNeverFlatter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		waits := rapid.SliceOfN(rapid.Int64Range(0, int64(time.Hour)), 1, 300).Draw(t, "waits")
		var h Histogram
		var exact []Millis
		for _, w := range waits {
			h.add(time.Duration(w), 1)
			exact = append(exact, Millis(w))
		}
		for _, q := range []float64{0.5, 0.99, 1} {
			if got, want := h.quantile(q), ranked(slices.Clone(exact), q).D(); got < want || got > want+want/100+time.Microsecond {
				t.Fatalf("quantile %v is %v, and exactly %v", q, got, want)
			}
		}
	})
}

func FuzzPart(f *testing.F) {
	plan := planOf(f, `duration = "2s"
grid.groups = 2
services = [{name = "mover", count = 1}]`)
	part := &Part{
		Workload: plan.Fingerprint(), Share: &workload.Whole, Moves: scriptedMoves()[:1],
		History: &history.Digest{Services: make([]history.Account, 1)}, Blocks: []BlockSeconds{{Due: []Second{{Waits: Histogram{Buckets: map[uint16]int64{9: 1}}}}}},
	}
	zipped, err := encode(part)
	if err != nil {
		f.Fatal(err)
	}
	text, _ := json.Marshal(part)
	f.Add(zipped)
	f.Add(text)
	f.Fuzz(func(t *testing.T, data []byte) {
		part := new(Part)
		if decode(data, part) != nil {
			// No mutation gets past gzip's checksum, so try what is behind it too.
			if part = new(Part); json.Unmarshal(data, part) != nil {
				return
			}
		}
		if total, err := sum(plan, []*Part{part}); err == nil {
			report(plan, total).Summary()
		}
	})
}

// BenchmarkGenerator measures all that a generator does for a call, short of the client and the reply.
func BenchmarkGenerator(b *testing.B) {
	w, err := workload.Read("../../../workloads/full-grid.toml")
	if err != nil {
		b.Fatal(err)
	}
	plan := workload.NewPlan(w)
	checker, recorder := history.NewChecker(plan, workload.Whole, 0), newRecorder(plan, workload.Whole, false)
	source, f, calls := plan.Sources(workload.Whole, 1)[0], new(history.Flight), 0
	for b.Loop() {
		source.Next(&f.Burst)
		checker.Send(f)
		recorder.record(f, f.Due+ms, 0, checker.Rejected(f, ""))
		calls += len(f.Calls)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(calls), "ns/call")
}

// BenchmarkPacing measures how late each way of waiting is, for waits of up to 2 ms.
func BenchmarkPacing(b *testing.B) {
	for name, wait := range map[string]func(clock, context.Context, time.Duration) bool{"kernel": clock.pace, "timer": clock.sleep} {
		b.Run(name, func(b *testing.B) {
			var late Histogram
			for c := (clock{time.Now()}); b.Loop(); {
				due := c.now() + rand.N(2*ms)
				wait(c, b.Context(), due)
				late.add(c.now()-due, 1)
			}
			b.ReportMetric(float64(late.quantile(0.5).Microseconds()), "µs-late-p50")
			b.ReportMetric(float64(late.quantile(0.9).Microseconds()), "µs-late-p90")
		})
	}
}
