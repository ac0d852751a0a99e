package sim

import (
	"fmt"
	"testing"

	"meridian/internal/protocol/grid"
)

func TestOnlyACallThatCanHaveMetALoweredQuotaIsExcused(t *testing.T) {
	q, early, late := newQuotaHistory(), callID{"client", 1}, callID{"client", 2}
	q.noteEntry(ampleBytes, 1)
	q.sent[early] = q.now
	q.noteLinesUpTo(lineID{"s", 3})
	q.noteEntry(1, ampleBytes)
	q.sent[late] = q.now
	q.noteLinesUpTo(lineID{"s", 6})
	q.noteEntry(ampleBytes, ampleBytes)
	for _, c := range []struct {
		call   callID
		line   uint64
		callee string
		bytes  int64
		want   bool
	}{
		{early, 0, "acme:a", 1, true},
		{late, 0, "acme:a", 1, false},
		{early, 0, "zeta:a", 1, false},
		{early, 0, "acme:a", ampleBytes, false},
		{early, 0, "acme:a", 10 << 10, false},
		{callID{"s", 1}, 2, "acme:a", 1, true},
		{callID{"s", 2}, 4, "acme:a", 1, false},
	} {
		reason := fmt.Appendf(nil, "%s: its services may store %d", grid.OverQuotaOf(meteredTenant, "bytes"), c.bytes)
		if got := q.excuses(&outcome{callID: c.call, line: c.line, callee: &service{address: c.callee}, body: reason}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
