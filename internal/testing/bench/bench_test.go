package bench

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/history"
	"meridian/internal/testing/slow"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

// These tests run real grids. They assert that a wait is at least as long as what was done to the grid,
// which holds on any machine, and never that anything is fast.

func TestMain(m *testing.M) { gridtest.Main(m) }

func run(t *testing.T, plan *workload.Plan, o Options) *Report {
	t.Helper()
	if o.Dir, o.Binary, o.Say = t.TempDir(), gridtest.Binary(t), t.Logf; o.Tick == nil {
		o.Tick = func(*localgrid.Grid, Tick) {}
	}
	o.Cache = gridtest.Cache(t)
	r, err := Run(t.Context(), plan, o)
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
	if rerunInOwnSession(t) { // its calls are rightly refused unless it gets most of a core
		return
	}
	w, err := workload.Read("../../../workloads/smoke.toml")
	if err != nil {
		t.Fatal(err)
	}
	if r := run(t, workload.NewPlan(w), Options{}); r.Moves.Done != 20 || r.CPUPerCall == nil || r.PeakDisk == nil {
		t.Error("want 20 moves, and their cost")
	}
}

func TestPausedGroupAndLongFreezeShowInTheStall(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	const paused, longer = time.Second, 200 * ms
	plan := planOf(t, `
duration = "7s"
grid = {groups = 3, replicas = 1}
services = [{name = "paused", count = 1, on = [0]}, {name = "frozen", count = 1, on = [0]}, {name = "idle", count = 2, on = [1, 2]}]
traffic = [{from = "client", to = "paused", rate = 40, writes = 1}, {from = "client", to = "frozen", rate = 40, writes = 1}]
moves = [{at = "200ms", class = "paused", count = 1, to = 2}, {at = "2s", class = "frozen", count = 1, to = 1}]
faults = [{when = "committed", do = "pause", group = 2, who = "all", for = "1s"}]`)
	var once sync.Once // the control is left alone
	var stretching errgroup.Group
	r := run(t, plan, Options{Mode: Mode{Control: true}, Tick: func(g *localgrid.Grid, _ Tick) {
		once.Do(func() { stretching.Go(func() error { return stretchFreeze(t.Context(), g, longer) }) })
	}})
	if err := stretching.Wait(); err != nil || r.Moves.Each[1].Freeze.D() < longer {
		t.Errorf("the freeze was not stretched: %v", err)
	}
	for i, held := range []time.Duration{paused, longer} {
		m := r.Moves.Each[i]
		if !m.Probed || m.Stall == nil || m.Control == nil || r.Control.Calls.Probes != r.Calls.Probes {
			t.Fatalf("want the same probes in the run and the control: %+v", m)
		}
		if m.Stall.D() < held-2*probeGap {
			t.Errorf("holding %s for %v gave a stall of %v", m.Address, held, m.Stall.D())
		}
		if m.StallCall == nil || m.StallCall.Wait != *m.Stall || *m.StallCause == "unexplained" {
			t.Errorf("the stall of %s has no cause: %+v", m.Address, m.StallCall)
		}
	}
	if *r.Moves.AboveControl != *r.Moves.StallP99-*r.Moves.ControlP99 || r.Control.Calls.Offered != r.Calls.Offered {
		t.Errorf("the control is not that of the run: %+v", r.Control.Calls)
	}
}

// stretchFreeze makes the freeze of the next move to group 1 longer, with nothing but signals. A freeze
// ends only when the destination has taken the seal and then the registry has decided. So the two get to
// run by turns, and after each of the destination's neither runs for a while.
func stretchFreeze(ctx context.Context, g *localgrid.Grid, longer time.Duration) (err error) {
	const turn = 100 * ms
	c, err := dial(ctx, Target{Gateways: g.Gateways(), Token: g.Token()})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	f := newFollower(c.Grid())
	go f.follow(ctx, 0)
	destination, registry := g.Group(1)[0], g.Group(grid.Registry)[0]
	step := func(do func() error, then time.Duration) {
		err = errors.Join(err, do())
		process.Sleep(ctx, then)
	}
	step(destination.Pause, 0)
	arrived := func(m *apiv1.Move) bool { return m.Destination == 1 && committed(m) }
	for moves, _ := f.list(); err == nil && !slices.ContainsFunc(moves, arrived); moves, _ = f.list() {
		step(registry.Pause, 0)
		step(destination.Resume, turn)
		step(destination.Pause, longer)
		step(registry.Resume, turn)
		step(ctx.Err, 0)
	}
	return errors.Join(err, destination.Resume())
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
]`), Options{})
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
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: 1})
	target := Target{Gateways: g.Gateways(), Token: g.Token()}
	module, err := testservice.Build(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := Load(t.Context(), plan, target, module, t.Logf); err != nil {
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
	parts, start := make([]*Part, 4), time.Now().Add(100*ms)
	var all errgroup.Group
	for i, generator := range generators {
		all.Go(func() (err error) {
			parts[i], err = generator.Run(t.Context(), start, func() error { return nil })
			return err
		})
	}
	m := newMeter(g, "localhost")
	stopMeter := m.run(t.Context(), clock{start})
	err = all.Wait()
	if stopMeter(); err != nil {
		t.Fatal(err)
	}
	parts[3] = &Part{Workload: plan.Fingerprint(), Start: start, Nodes: m.nodes}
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
	// A host that has seen one of its nodes crash fails the whole run.
	crash := *parts[3]
	crash.Violations = []string{"a node has ended by itself"}
	if r, err := Merge(t.Context(), plan, target, append(parts[:3:3], &crash), t.Logf); err != nil || !slices.Contains(r.Violations, crash.Violations[0]) || r.Passed() {
		t.Errorf("want a verdict of fail for the crash, got %v", err)
	}
	// To the checker, calls whose generator is left out ran without being answered.
	silent := *parts[1]
	silent.History = &history.Digest{Services: make([]history.Account, len(plan.Services))}
	if r, err := Merge(t.Context(), plan, target, slices.Replace(parts, 1, 2, &silent), t.Logf); err != nil || r.Passed() {
		t.Errorf("want a verdict of fail, got %v", err)
	}
}
