package bench

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian/internal/history"
	"meridian/internal/localgrid"
	"meridian/internal/localgrid/gridtest"
	"meridian/internal/workload"
)

// These tests run real grids. They assert that a wait is at least as long as what was done to the grid,
// which holds on any machine, and never that anything is fast.

func TestMain(m *testing.M) { gridtest.Main(m) }

func run(t *testing.T, plan *workload.Plan, control bool) *Report {
	t.Helper()
	r, err := Run(t.Context(), plan, Options{
		Control: control, Dir: t.TempDir(), Binary: gridtest.Binary(t), Say: t.Logf, Tick: func(*localgrid.Grid, Tick) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	mustPass(t, plan, r)
	return r
}

func mustPass(t *testing.T, plan *workload.Plan, r *Report) {
	t.Helper()
	t.Log("\n" + r.Summary())
	if !r.Passed() || r.Calls.Answered != plan.Calls() || r.Moves.Done != r.Moves.Ordered {
		t.Fatal("want a pass, with every call answered and every move done")
	}
}

func TestSmoke(t *testing.T) {
	t.Parallel()
	w, err := workload.Read("../../workloads/smoke.toml")
	if err != nil {
		t.Fatal(err)
	}
	if r := run(t, workload.NewPlan(w), false); r.Moves.Done != 20 || r.CPUPerCall == nil || r.PeakDisk == nil {
		t.Error("want 20 moves, and their cost")
	}
}

const oneMove = `
duration = "4s"
grid = {groups = 2, replicas = 3}
services = [{name = "caller", count = 4, on = [1]}, {name = "mover", count = 1, state = "8MiB", value = "1KiB", on = [0]}]
traffic = [{from = "caller", to = "mover", rate = 40, burst = 1, writes = 1}]
moves = [{at = "500ms", class = "mover", count = 1}]
`

// stallOf runs oneMove with a fault, and returns the move, which has been probed in both runs.
func stallOf(t *testing.T, fault string) Move {
	r := run(t, planOf(t, oneMove+"faults = ["+fault+"]"), true)
	m := r.Moves.Each[0]
	if r.Faults != 1 || !m.Probed || m.Stall == nil || m.Control == nil || r.Control.Calls.Probes != r.Calls.Probes {
		t.Fatalf("want one fault, and the same probes in the run and the control: %+v", m)
	}
	if *r.Moves.AboveControl != *m.Stall-*m.Control || *m.Stall <= *m.Control {
		t.Errorf("the fault doesn't show above the control")
	}
	return m
}

func TestPausedGroupShowsInTheStall(t *testing.T) {
	t.Parallel()
	m := stallOf(t, `{at = "600ms", do = "pause", group = 1, who = "all", for = "1s"}`)
	if m.Stall.D() < 900*ms { // its callers' calls fall due every 25 ms
		t.Errorf("a pause of 1 s gave a stall of %v", m.Stall.D())
	}
}

func TestLongFreezeShowsInTheStall(t *testing.T) {
	t.Parallel()
	// The source freezes, and has to wait for the registry's decision.
	m := stallOf(t, `{at = "500ms", when = "copying", do = "pause", group = "registry", who = "all", for = "1s"}`)
	t.Log("freeze", m.Freeze.D())
}

func TestEveryKindOfFault(t *testing.T) {
	t.Parallel()
	r := run(t, planOf(t, `
duration = "4s"
grid = {groups = 3, replicas = 3}
services = [{name = "app", count = 12, state = "1KiB..32KiB"}]
traffic = [{from = "app", to = "app", rate = 100, writes = 2, depth = 2}, {from = "client", to = "app", rate = 50, work = "10us"}]
moves = [{at = "500ms", class = "app", count = 2, from = 0, to = 1}]
faults = [
	{at = "500ms", when = "committed", do = "kill", group = "source", for = "300ms"},
	{at = "500ms", do = "cut", group = "destination", who = "minority", apart_from = "registry", for = "500ms"},
	{at = "1s", do = "wipe", group = 2, who = "follower", for = "200ms"},
	{at = "1s", do = "rewind", group = "registry", for = "200ms"},
	{at = "2s", do = "pause", group = "random", who = "majority", for = "200ms", every = "1s"},
]`), false)
	if len(r.FaultLog) == 0 {
		t.Error("no fault was injected")
	}
}

func TestSeveralGenerators(t *testing.T) {
	t.Parallel()
	plan := planOf(t, `
duration = "2s"
grid = {groups = 2, replicas = 1}
services = [{name = "app", count = 20, state = "100B..8KiB", value = "64B"}]
traffic = [{from = "app", to = "app", rate = 400, writes = 1}, {from = "client", to = "app", rate = 100}]
moves = [{at = "500ms", class = "app", count = 4, to = "swap"}]`)
	g := gridtest.Start(t, localgrid.Options{Groups: 2, Replicas: 1})
	target := Target{Gateways: g.Gateways(), Token: g.Token()}
	guest, err := BuildGuest(t.Context(), plan)
	if err != nil {
		t.Fatal(err)
	}
	if err := Load(t.Context(), plan, target, guest.Module, t.Logf); err != nil {
		t.Fatal(err)
	}
	connect := func(share workload.Share) (*Generator, error) {
		generator := &Generator{Plan: plan, Target: target, Share: share, Say: t.Logf, Tick: func(Tick) {}}
		t.Cleanup(generator.Close)
		return generator, generator.Connect(t.Context())
	}
	generators := make([]*Generator, 3)
	for i := range generators {
		if generators[i], err = connect(workload.Share{Index: i, Of: 3}); err != nil {
			t.Fatal(err)
		}
	}
	var urls []string
	for _, n := range g.Nodes() {
		urls = append(urls, n.Admin())
	}
	parts, start := make([]*Part, 4), time.Now().Add(100*ms)
	var all errgroup.Group
	for i, generator := range generators {
		all.Go(func() (err error) { parts[i], err = generator.Run(t.Context(), start); return err })
	}
	all.Go(func() (err error) { parts[3], err = Meter(t.Context(), plan, urls, target, start); return err })
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
	r, err := Merge(t.Context(), plan, target, parts, t.Logf)
	if err != nil {
		t.Fatal(err)
	}
	if mustPass(t, plan, r); r.Moves.Done != 4 || len(r.CPUByRole) != 3 {
		t.Errorf("want 4 moves, and the CPU time of leaders, the registry and the gateway")
	}

	if _, err := connect(workload.Whole); err == nil {
		t.Error("a generator took a grid that has been used")
	}
	// To the checker, calls whose generator is left out ran without being answered.
	silent := *parts[1]
	silent.History = &history.Digest{Services: make([]history.Account, len(plan.Services))}
	if r, err := Merge(t.Context(), plan, target, slices.Replace(parts, 1, 2, &silent), t.Logf); err != nil || r.Passed() {
		t.Errorf("want a verdict of fail, got %v", err)
	}
}
