package history

import (
	"encoding/binary"
	"testing"

	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

func TestAQueryIsHeldAgainstWhatWasConfirmedBeforeIt(t *testing.T) {
	type shown struct{ position, version uint64 }
	for name, c := range map[string]struct {
		queries []shown
		want    Kind
	}{
		"the confirmed write":              {[]shown{{1, 1}, {1, 1}}, ""},
		"a write that is under way":        {[]shown{{2, 2}}, ""},
		"a state before the write":         {[]shown{{0, 0}}, Stale},
		"an old value in a new state":      {[]shown{{1, 0}}, Stale},
		"less than an earlier query":       {[]shown{{2, 1}, {1, 1}}, Stale},
		"a value from after its own state": {[]shown{{1, 2}}, NotWhole},
	} {
		plan := mixedPlan(t)
		checker, values := NewChecker(plan, workload.Whole, 0), ValuesOf(&plan.Services[0], 0)
		flight := func(write, query bool) *Flight {
			f := &Flight{Burst: workload.Burst{Caller: workload.Client, Depth: 1, Write: write, Query: query, Calls: []workload.Call{{Keys: []uint32{0}}}}}
			if method, _ := checker.Send(f); (method == testservice.MethodQuery) != query {
				t.Fatalf("the method is %q", method)
			}
			return f
		}
		receipt := func(position uint64) []byte { return append(binary.AppendUvarint(nil, position), make([]byte, 8)...) }
		checker.Replied(flight(true, false), receipt(1))
		for _, q := range c.queries {
			if tally := checker.Replied(flight(false, true), append(receipt(q.position), values.Value(nil, 0, q.version)[:8]...)); tally.Answered != 1 {
				t.Errorf("%s: the query counts as %+v", name, tally)
			}
		}
		if v := checker.violations; c.want == "" && len(v.Counts) > 0 || c.want != "" && v.Counts[c.want] != 1 {
			t.Errorf("%s: the checker says %q", name, v.Lines())
		}
	}
}
