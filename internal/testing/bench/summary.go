package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

func (t Tick) String() string {
	line := fmt.Sprintf("%4.0fs %9s calls/s   p50 %8s   p99 %8s   waiting %s",
		t.At.Seconds(), countText(t.Answered), durationText(t.P50), durationText(t.P99), countText(t.Waiting))
	if t.Rejected > 0 {
		line += fmt.Sprintf("   rejected %s", countText(t.Rejected))
	}
	if t.Moves > 0 {
		line += fmt.Sprintf("   moves %d of %d", t.MovesEnded, t.Moves)
	}
	return line
}

// Summary describes r for a reader. The details come first, and the key figures last.
func (r *Report) Summary() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-11s %s\n", label, fmt.Sprintf(format, args...))
	}
	r.summariseDetails(line)
	c, m := r.Calls, r.Moves
	line("calls", "%s offered, %s answered, %s rejected; %s/s", countText(c.Offered), countText(c.Answered), countText(c.Rejected), countText(int64(c.PerS)))
	line("waits", "p50 %s, p99 %s, max %s", durationText(c.P50), durationText(c.P99), durationText(c.Max))
	if m.Ordered > 0 {
		line("moves", "%d ordered, %d done, %d aborted, %d refused, %d slowed; %s; slowest order %s; longest mirror %s, freeze %s",
			m.Ordered, m.Done, m.Aborted, m.Refused, m.Slowed, sizeText(m.Bytes), durationText(m.SlowestOrder),
			optional(m.MirrorMax, durationText), optional(m.FreezeMax, durationText))
		line("stall", "p99 %s, max %s; control %s, above it %s; %d unmeasured", optional(m.StallP99, durationText),
			optional(m.StallMax, durationText), optional(m.ControlP99, durationText), optional(m.AboveControl, durationText), m.Unmeasured)
		line("others", "bystanders' p99 %s; relief %s; cooled %s", optional(r.BystanderRatio, format("%.2f×")),
			optional(r.Relief, durationText), optional(r.Cooled, durationText))
	}
	if r.Healed != nil {
		line("healed", "%s after the last fault ended", durationText(*r.Healed))
	} else if r.Faults > 0 {
		line("healed", "never: some call has no outcome")
	}
	line("cost", "%s of CPU a call; largest replica %s; disk %s", optional(r.CPUPerCall, format("%.1f µs")),
		optional(r.PeakRSS, format("%.0f MiB")), optional(r.PeakDisk, format("%.0f MiB")))
	line("verdict", "%s, with %d faults", strings.ToUpper(r.Verdict), r.Faults)
	return b.String()
}

func (r *Report) summariseDetails(line func(label, format string, args ...any)) {
	if s := r.Setup; s != nil {
		hosts := ""
		if s.Hosts > 1 {
			hosts = fmt.Sprintf("%d hosts with ", s.Hosts)
		}
		line("setup", "%d groups of %d on %s%d CPUs; start %s, load %s, settle %s, read back %s", s.Groups, s.Replicas, hosts, s.CPUs,
			durationText(s.Start), durationText(s.Load), durationText(s.Settle), durationText(s.ReadBack))
	}
	g := r.Generator
	line("generator", "late by %s at p50, %s at p99, %s at most; %.1f µs of CPU a call", durationText(g.LateP50), durationText(g.LateP99), durationText(g.LateMax), g.CPUPerCall)
	var roles []string
	for _, role := range slices.Sorted(maps.Keys(r.CPUByRole)) {
		roles = append(roles, fmt.Sprintf("%s %.1f µs", role, r.CPUByRole[role]))
	}
	if len(roles) > 0 {
		line("CPU a call", "%s", strings.Join(roles, ", "))
	}
	worst := slices.DeleteFunc(slices.Clone(r.Moves.Each), func(m Move) bool { return m.Stall == nil })
	slices.SortFunc(worst, func(a, b Move) int { return cmp.Compare(*b.Stall, *a.Stall) })
	for i, m := range worst[:min(len(worst), 3)] {
		line("long stall", "%s (%s): %s; mirror %s, freeze %s, control %s", m.Address, sizeText(m.Bytes), durationText(*m.Stall),
			optional(m.Mirror, durationText), optional(m.Freeze, durationText), optional(m.Control, durationText))
		if i == 0 || *m.Stall != *worst[i-1].Stall { // one burst can set the stalls of several moves
			m.StallCall.summarise(line)
		}
	}
	causes := map[string]int{}
	for _, m := range worst {
		causes[m.StallCall.cause()]++
	}
	listReasons(line, "stalled by", causes)
	summariseWorst(line, "worst wait", r.Worst)
	if r.Control != nil {
		summariseWorst(line, "in control", r.Control.Worst)
	}
	summariseUsual(line, r.Usual)
	aborts := map[string]int64{}
	for _, m := range r.Moves.Each {
		if m.Phase == "aborted" {
			aborts[m.Reason]++
		}
	}
	listReasons(line, "aborted", aborts)
	listReasons(line, "refused", r.Moves.Refusals)
	listReasons(line, "rejected", r.Calls.Rejects)
	for _, note := range r.Notes {
		line("note", "%s", note)
	}
	for _, violation := range r.Violations {
		line("VIOLATION", "%s", violation)
	}
}

func summariseWorst(line func(label, format string, args ...any), label string, calls []*SlowCall) {
	for _, c := range calls {
		line(label, "%s: %s", c.Address, durationText(c.Wait))
		c.summarise(line)
	}
}

// listReasons gives the commonest few.
func listReasons[N int | int64](line func(label, format string, args ...any), label string, counts map[string]N) {
	reasons := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	for _, reason := range reasons[:min(len(reasons), 3)] {
		line(label, "%s: %q", countText(int64(counts[reason])), reason)
	}
}

func optional[T any](v *T, text func(T) string) string {
	if v == nil {
		return "none"
	}
	return text(*v)
}

func format(layout string) func(float64) string {
	return func(v float64) string { return fmt.Sprintf(layout, v) }
}

func durationText[D ~int64](d D) string {
	ms := float64(d) / float64(time.Millisecond)
	switch {
	case ms < 0:
		return "-" + durationText(-d)
	case ms == 0:
		return "0 s"
	case ms >= 1000:
		return fmt.Sprintf("%.1f s", ms/1000)
	case ms >= 100:
		return fmt.Sprintf("%.0f ms", ms)
	case ms >= 1:
		return fmt.Sprintf("%.1f ms", ms)
	}
	return fmt.Sprintf("%.2f ms", ms)
}

func sizeText(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

func countText(n int64) string { return humanize.Comma(n) }
