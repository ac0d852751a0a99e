package promises

import (
	"slices"
	"testing"
	"time"
)

func TestPromisesHoldOnRealProcesses(t *testing.T) { shortRun(t, false) }

func TestASteadyRunTrimsLedgersAndSamplesTheGrid(t *testing.T) {
	report := shortRun(t, true)
	if report.Record.Services["anchor-0"].Dropped == 0 {
		t.Error("no entry was dropped")
	}
	if !slices.ContainsFunc(report.Samples, func(s Sample) bool { return s.Data > 0 && s.Disks > 0 }) {
		t.Errorf("no sample has sizes: %v", report.Samples)
	}
}

func shortRun(t *testing.T, steady bool) *Report {
	if testing.Short() {
		t.Skip("starts a grid")
	}
	report, err := Run(t.Context(), Options{
		Dir: t.TempDir(), Seed: 1, Duration: 15 * time.Second, Groups: 2, Replicas: 3, Rate: 200, Largest: 4 << 20, Steady: steady, Log: t.Output(),
	})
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
