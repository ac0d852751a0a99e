package blackbox

import (
	"flag"
	"slices"
	"testing"
	"time"

	"meridian/internal/node/localgrid"
	"meridian/internal/testing/slow"
)

// The default keeps the time limits from depending on the machine. A grid that is stuck misses them all the same.
var testSlack = flag.Float64("slack", 10, "multiplies each time limit")

func TestMain(m *testing.M) {
	localgrid.EnterMountNamespace()
	m.Run()
}

func TestPromisesHoldOnRealProcesses(t *testing.T) { shortRun(t, Options{Duration: 15 * time.Second}) }

func TestASteadyRunTrimsLedgersAndSamplesTheGrid(t *testing.T) {
	slow.Only(t)
	report := shortRun(t, Options{Duration: 15 * time.Second, Steady: true})
	if report.Record.Services["anchor-0"].Dropped == 0 {
		t.Error("no entry was dropped")
	}
	if !slices.ContainsFunc(report.Samples, func(s Sample) bool { return s.Data > 0 && s.Disks > 0 }) {
		t.Errorf("no sample has sizes: %v", report.Samples)
	}
}

func shortRun(t *testing.T, o Options) *Report {
	if testing.Short() {
		t.Skip("starts a grid")
	}
	o.Dir, o.Seed, o.Slack, o.Log = t.TempDir(), 1, *testSlack, t.Output()
	o.Groups, o.Replicas, o.Rate, o.Largest = 2, 3, 200, 4<<20
	report, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	report.Print(t.Output())
	if len(report.Violations) > 0 {
		t.Error("a promise broke")
	}
	if r := report.Record; len(r.Faults) == 0 || len(r.Moves) == 0 || len(r.Services["witness-0"].Ledger) == 0 {
		t.Error("the run lacked faults, moves or calls, and so shows nothing")
	}
	return report
}

func TestTheEditsForCarriersStillFit(t *testing.T) {
	if _, err := carryingOverlay(t.TempDir()); err != nil {
		t.Error(err)
	}
}

// Its disks are real ones, and its groups have three replicas.
func TestLostLeadersAndLoadedRestartsCostLittleTime(t *testing.T) {
	slow.Only(t)
	if *testSlack >= 10 {
		t.Skip("give it a smaller -slack, and a machine to itself")
	}
	o := Options{Rounds: 1, Faults: []string{"kill-leader", "pause-leader", "cut-one-way", "restart-loaded", "restart-two"}}
	if got := len(shortRun(t, o).Record.Faults); got < len(o.Faults) {
		t.Errorf("%d of the scenarios %v were run", got, o.Faults)
	}
}
