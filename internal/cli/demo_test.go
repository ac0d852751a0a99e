package cli

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/testing/bench"
)

func TestTheDemoPassesOnlyIfItShowedWhatItSetOutTo(t *testing.T) {
	for want, change := range map[string]func(r *bench.Report){
		"PASS":                   func(*bench.Report) {},
		"The waits did not fall": func(r *bench.Report) { r.Series.P99[demoEnd-2] = bench.Millis(4700 * time.Millisecond) },
		"fall to under 100ms":    func(r *bench.Report) { r.Series.P99[demoEnd-5] = bench.Millis(100 * time.Millisecond) },
		"The waits hardly rose":  func(r *bench.Report) { r.Series.P99[demoOrder] = bench.Millis(150 * time.Millisecond) },
		"a tenth of their peak": func(r *bench.Report) {
			r.Series.P99[demoOrder], r.Series.P99[demoEnd-3] = bench.Millis(400*time.Millisecond), bench.Millis(41*time.Millisecond)
		},
		"calls were rejected": func(r *bench.Report) { r.Calls.Rejected = 1 },
		"moves were not done": func(r *bench.Report) { r.Moves.Done-- },
		"FAIL":                func(r *bench.Report) { r.Violations = []string{"a call was lost"} },
	} {
		r := new(bench.Report)
		r.Moves.Ordered, r.Moves.Done = 15, 15
		r.Series.P99 = slices.Repeat([]bench.Millis{bench.Millis(8 * time.Millisecond)}, demoEnd)
		r.Series.P99[demoOrder] = bench.Millis(6 * time.Second)
		change(r)
		var out strings.Builder
		(&demo{out: &out}).conclude(r)
		if said := out.String(); !strings.Contains(said, want) || strings.Contains(said, "PASS") != (want == "PASS") {
			t.Errorf("the verdict should say %q:\n%s", want, said)
		}
	}
}

func TestTheDemoCountsEveryRejectAndExcusesOnlyThoseOfItsOwnOverload(t *testing.T) {
	const overloaded = `refused (overloaded): the service "tickets-0" has more calls than it can take in time`
	for _, c := range []struct {
		second       int
		reason, want string
	}{
		{demoOrder, overloaded, "PASS, with 8 calls refused"},
		{demoHot - 1, overloaded, "NOT SMOOTH"},
		{demoEased, overloaded, "NOT SMOOTH"},
		{demoOrder, "rejected: it trapped", "1: rejected: it trapped"},
	} {
		r := new(bench.Report)
		r.Series.P99, r.Series.RejectedCame = make([]bench.Millis, demoEnd), make([]int64, demoEnd)
		r.Series.P99[demoOrder] = bench.Millis(2 * time.Second)
		r.Calls.Rejected, r.Calls.Rejects, r.Series.RejectedCame[demoOrder] = 8, map[string]int64{overloaded: 7}, 7
		r.Calls.Rejects[c.reason]++
		r.Series.RejectedCame[c.second]++
		var out strings.Builder
		(&demo{out: &out}).conclude(r)
		said := out.String()
		if !strings.Contains(said, c.want) || !strings.Contains(said, "8 rejected") || strings.Contains(said, "PASS") != strings.Contains(c.want, "PASS") {
			t.Errorf("with %q in second %d, the demo should say %q:\n%s", c.reason, c.second, c.want, said)
		}
	}
}
