package cli

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/bench"
)

func TestTheDemoPassesOnlyIfItShowedWhatItSetOutTo(t *testing.T) {
	for want, change := range map[string]func(r *bench.Report){
		"PASS":                   func(*bench.Report) {},
		"The waits did not fall": func(r *bench.Report) { r.Series.P99[demoEnd-2] = bench.Millis(4700 * time.Millisecond) },
		"calls were rejected":    func(r *bench.Report) { r.Calls.Rejected = 1 },
		"moves were not done":    func(r *bench.Report) { r.Moves.Done-- },
		"FAIL":                   func(r *bench.Report) { r.Violations = []string{"a call was lost"} },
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
