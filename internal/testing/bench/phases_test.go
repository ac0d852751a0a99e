package bench

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/identity/topology"
)

func TestPhasesTellTheTailFromTheRest(t *testing.T) {
	at := func(seconds int) Seconds { return Seconds(time.Duration(seconds) * time.Second) }
	var r Report
	if _, err := r.Phases(); err == nil {
		t.Error("a run with no moves has phases")
	}
	// Ten pairs of groups exchange a service each. The order comes at 2 s, and nine end 1 to 2 s later.
	for i, end := range []int{3, 3, 3, 3, 3, 4, 4, 4, 4, 6} {
		r.Moves.Each = append(r.Moves.Each, Move{Address: string(rune('a' + i)), Source: 2 * i, Destination: 2*i + 1, Ordered: at(2), Began: new(at(2)), Ended: at(end)})
	}
	host := HostUsage{Host: "h", CPUs: 2}
	for _, cores := range []float64{0.5, 0.5, 2, 1, 0.25, 0.25} {
		host.add(machineTotals{}, machineTotals{used: cores, written: 100 * cores})
	}
	r.Hosts = []HostUsage{host}
	r.Nodes = []NodeUsage{{Node: topology.Name{Group: 19}, Host: "h", Role: roleLeader, Cores: host.Cores}}

	p, err := r.Phases()
	if err != nil {
		t.Fatal(err)
	}
	var lines []string
	for _, row := range slices.Concat(p.Reached, p.Machines, p.Last[:2]) {
		lines = append(lines, strings.Join(row, " "))
	}
	for _, want := range []string{
		"ended 10 moves 1.0 2.0 4.0",
		"ended 20 groups 1.0 2.0 4.0",
		"committed 0 moves none none none",
		"leaders before 0.50 0.50 0.00 0.00 1.50 0.00 0.00 0.00 0.00 50",
		"leaders to 90% 1.50 1.50 0.00 0.00 0.50 0.00 0.00 0.00 0.00 150",
		"leaders of 19 tail 0.25 0.25 0.00 0.00 1.75 0.00 0.00 0.00 0.00 25",
		"j 0 B 18 19 0.0 none none 4.0",
	} {
		if !slices.Contains(lines, want) {
			t.Errorf("no row %q in\n%s", want, strings.Join(lines, "\n"))
		}
	}
}
