package blackbox

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"meridian/sdk"
)

// A Report is the result of a run. Of its times only the record's deadlines and Freeing are part of the verdict.
type Report struct {
	Violations []Violation
	Record     *Record
	Freeing    time.Duration // from the end of the last move until no group had an old or partial copy
	DiskBytes  int64         // of all replicas, at that moment
	Backlog    int64         // the most bytes that one group was seen to hold for another

	Deploys, LateCopies int // of a thorough run

	// Only a steady run has these.
	Began, Duration time.Duration // of the faults
	Samples         []Sample
}

// Print writes what the run did, its figures and its verdict.
func (r *Report) Print(w io.Writer) {
	outcomes, responses, entries, moves := map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}
	deadlines := map[string]int{}
	for _, c := range r.Record.Calls {
		if o := c.outcome(); o != nil {
			outcomes[string(o.Result)]++
			if o.Body == sdk.ReasonDeadline {
				deadlines["of clients missed"]++
			} else if c.Deadline != 0 {
				deadlines["of clients met"]++
			}
		}
		for _, a := range c.Attempts {
			if !a.Result.isOutcome() {
				responses[a.Code]++
			}
		}
	}
	for _, s := range r.Record.Services {
		for _, e := range s.Ledger {
			if entries[e.Kind]++; e.Detail == sdk.ReasonDeadline {
				deadlines["of services missed"]++
			}
		}
	}
	for _, m := range r.Record.Moves {
		if aborted(m.Phase) {
			moves["aborted while "+strings.ToLower(m.Timeline[len(m.Timeline)-2].Phase.String()[len("PHASE_"):])]++
		} else if moves["done"]++; m.Receipt.GetBytes() >= 100<<20 {
			moves["done with over 100 MiB"]++
		} else if m.Receipt.GetBytes() >= 1<<20 {
			moves["done with over 1 MiB"]++
		}
	}
	fmt.Fprintf(w, "calls of clients: %d (%s)\n", len(r.Record.Calls), tally(outcomes))
	fmt.Fprintf(w, "other responses:  %s\n", tally(responses))
	fmt.Fprintf(w, "calls' deadlines: %s\n", tally(deadlines))
	fmt.Fprintf(w, "ledger entries:   %s\n", tally(entries))
	fmt.Fprintf(w, "moves:            %d (%s)\n", len(r.Record.Moves), tally(moves))
	fmt.Fprintf(w, "commands:         %d exports, %d deploys, %d late copies of upgrades\n", len(r.Record.Exports), r.Deploys, r.LateCopies)
	fmt.Fprintf(w, "old copies freed: %.1f s after the last move (promised: 60 s); %d MiB on all disks\n", r.Freeing.Seconds(), r.DiskBytes>>20)
	fmt.Fprintf(w, "largest backlog:  %.1f MiB that one group held for another\n", float64(r.Backlog)/(1<<20))
	r.printFaults(w)
	r.printDeadlines(w)
	if r.Duration > 0 {
		r.printTrend(w)
	}
	for _, v := range r.Violations {
		fmt.Fprintln(w, "BROKEN", v)
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(w, "every promise held")
	}
}

func tally(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[name], " ", name))
	}
	return strings.Join(parts, ", ")
}

func (r *Report) printFaults(w io.Writer) {
	probes := slices.DeleteFunc(slices.Clone(r.Record.Calls), func(c *Call) bool {
		return c.Client != HTTPProbe || c.outcome() == nil
	})
	waits, recovery := map[string][]int64{}, map[string]time.Duration{}
	for _, f := range r.Record.Faults {
		row := f.Name
		if f.Group == registry {
			row = "(registry)"
		}
		waits[row] = append(waits[row], r.Record.cost(f, probes).Milliseconds())
		recovery[row] = max(recovery[row], f.Mended-f.Healed)
	}
	fmt.Fprintf(w, "%-18s %5s %17s  %s\n", "fault", "times", "longest recovery", "longest wait of a caller, in ms (promised for a lost leader: 1000)")
	for _, row := range append(FaultNames(), "(registry)") {
		if slices.Sort(waits[row]); len(waits[row]) > 0 {
			fmt.Fprintf(w, "%-18s %5d %15.1f s  %v\n", row, len(waits[row]), recovery[row].Seconds(), waits[row])
		}
	}
}

func (r *Report) printDeadlines(w io.Writer) {
	fmt.Fprintf(w, "%-60s %7s %7s %8s\n", "deadline", "limit", "slowest", "calls")
	for _, d := range r.Record.Deadlines {
		slowest, longest, calls := d.slowest(r.Record.Calls)
		took := fmt.Sprintf("%.2f s", longest.Seconds())
		if slowest != nil && slowest.end() == never {
			took = "never"
		}
		fmt.Fprintf(w, "%-60s %5.0f s %7s %8d\n", d.Name, d.Limit.Seconds(), took, calls)
	}
}

// cost returns the longest wait of a call to the anchor of a fault's group. A fault of the registry or of other
// gateways should cost callers nothing: for those it looks at the groups that had no fault of their own at the time.
func (r *Record) cost(f Fault, probes []*Call) (longest time.Duration) {
	bystander := f.Group == registry || f.Group == gateways
	for _, c := range probes {
		group, sent, ended := strings.TrimPrefix(c.Service, kindAnchor+"-"), c.sent(), c.outcome().Ended
		if ended < f.Began || sent > f.Mended || ended-sent <= longest {
			continue
		}
		excuse := func(o Fault) bool { return o.Group == group && o.Began < ended && o.Mended > sent }
		if f.Group == group || f.Group == everything || bystander && !slices.ContainsFunc(r.Faults, excuse) {
			longest = ended - sent
		}
	}
	return longest
}
