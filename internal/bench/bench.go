// Package bench measures a grid by what its callers feel, and checks its promises while it does.
//
// A run has four stages. Load creates and fills the services. Generators send the traffic through the
// public client, and each boils what it saw down to a Part. Merge adds the parts up and reads the services
// back. A control repeats all that without the moves and faults. Run does it all on a local grid; on
// separate machines each stage is a command of its own.
//
// Four rules keep the figures honest. The traffic is an open loop, and a wait counts from when its call
// was due, so a slow grid can't slow its own examiner. Waits and verdicts come from callers, never from
// the grid's counters. What was not measured is reported as such, and not as zero. Whatever has to be
// rounded is rounded against the grid.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/grid"
	"meridian/internal/history"
	"meridian/internal/localgrid"
	"meridian/internal/process"
	"meridian/internal/witness"
	"meridian/internal/workload"
)

// Options say how to run a plan on a local grid.
type Options struct {
	Control   bool
	Autopilot bool
	SpareCPU  bool   // calibrate work to the CPU time that the machine has to spare: for showing, not for measuring
	Gateways  int    // 0 chooses by the load
	Dir       string // where the grids' folder is made; default: with temporary files
	Keep      bool   // keep the grids' logs, which a failed run does anyway
	Profile   string // a folder for profiles of the run
	Binary    string // the meridian program; default: this one

	Say  func(format string, args ...any)
	Tick func(*localgrid.Grid, Tick)
	// Linger, if set, is given the grid and its report before the grid is stopped.
	Linger func(*localgrid.Grid, *Report) error
}

// A guest is the services' code, and how fast its work is taken to run.
type guest struct {
	module          []byte
	roundsPerSecond float64
}

func (o Options) buildGuest(ctx context.Context, plan *workload.Plan) (guest, error) {
	module, err := witness.Build(ctx)
	if err != nil || !HasWork(plan) {
		return guest{module: module}, err
	}
	speed, err := witness.Calibrate(module)
	if o.SpareCPU {
		return guest{module, speed.Sustained}, err
	}
	return guest{module, speed.Best}, err
}

// HasWork reports whether any of a plan's calls computes.
func HasWork(plan *workload.Plan) bool {
	return slices.ContainsFunc(plan.Traffic, func(t workload.Traffic) bool { return t.Work > 0 })
}

// Run runs a plan on a grid of its own. An error means that there is no verdict.
func Run(ctx context.Context, plan *workload.Plan, o Options) (r *Report, err error) {
	o.Say("building the services' module")
	guest, err := o.buildGuest(ctx, plan)
	if err != nil {
		return nil, err
	}
	if o.Dir != "" {
		if err := os.MkdirAll(o.Dir, 0o700); err != nil {
			return nil, err
		}
	}
	dir, err := os.MkdirTemp(o.Dir, "meridian-bench-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if failed := err != nil || !r.Passed(); o.Keep || failed && ctx.Err() == nil {
			o.Say("the nodes' logs are in %s", dir)
		} else {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	r, err = (&trial{Options: o, plan: plan, guest: guest, dir: filepath.Join(dir, "run")}).run(ctx)
	if err != nil || !o.Control {
		return r, err
	}
	o.Say("the control: the same traffic again, with no moves or faults")
	o.Profile = ""
	control, err := (&trial{Options: o, plan: plan, guest: guest, dir: filepath.Join(dir, "control"), controlOf: r}).run(ctx)
	if err != nil {
		return nil, fmt.Errorf("the control: %w", err)
	}
	return r, r.AddControl(control)
}

// A trial is one run on one fresh grid.
type trial struct {
	Options
	plan      *workload.Plan
	guest     guest
	dir       string
	controlOf *Report

	grid     *localgrid.Grid
	setup    Setup
	peakDisk atomic.Int64
	notes    []string
}

func (t *trial) run(ctx context.Context) (r *Report, err error) {
	if err := timed(&t.setup.Start, func() error { return t.start(ctx) }); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, t.stop()) }()
	defer every(ctx, 2*time.Second, t.measureDisk)()

	target := Target{Gateways: t.grid.Gateways(), Token: t.grid.Token()}
	t.Say("loading %d services with %s", len(t.plan.Services), sizeText(t.plan.Bytes()))
	if err := timed(&t.setup.Load, func() error { return Load(ctx, t.plan, target, t.guest.module, t.Say) }); err != nil {
		return nil, t.explain(err)
	}
	g := &Generator{
		Plan: t.plan, Target: target, Share: workload.Whole, RoundsPerSecond: t.guest.roundsPerSecond,
		Autopilot: t.Autopilot, ControlOf: t.controlOf, Say: t.Say, Tick: func(tick Tick) { t.Tick(t.grid, tick) },
	}
	defer g.Close()
	if err := g.Connect(ctx); err != nil {
		return nil, t.explain(err)
	}
	saboteur := &saboteur{plan: t.plan, grid: t.grid, follower: g.follower, say: t.Say}
	parts, err := t.traffic(ctx, g, saboteur)
	if err != nil {
		return nil, t.explain(err)
	}
	crashes := t.awaitRecovery(ctx)
	t.Say("reading every value back")
	if err := timed(&t.setup.ReadBack, func() (err error) { r, err = Merge(ctx, t.plan, target, parts, t.Say); return err }); err != nil {
		return nil, t.explain(err)
	}
	t.measureDisk()
	r.Setup, r.PeakDisk, r.Notes = &t.setup, new(mebibytes(t.peakDisk.Load())), append(r.Notes, t.notes...)
	saboteur.addTo(r)
	r.Healed = g.traffic.recorder.ends.healed(r.FaultLog)
	r.violate(crashes.Lines()...)
	if t.Linger != nil {
		err = t.Linger(t.grid, r)
	}
	return r, err
}

func timed(took *Seconds, f func() error) error {
	start := time.Now()
	defer func() { *took = Seconds(time.Since(start)) }()
	return f()
}

func (t *trial) start(ctx context.Context) (err error) {
	const gatewayRate = 50_000 // requests a second
	requests := 0.0
	for _, block := range t.plan.Traffic {
		requests += block.Rate / float64(block.Burst)
	}
	size := t.plan.Grid
	t.setup = Setup{
		Groups: size.Groups, Replicas: size.Replicas, Gateways: cmp.Or(t.Gateways, min(1+int(requests/gatewayRate), runtime.NumCPU())),
		CPUs: runtime.NumCPU(), Services: len(t.plan.Services), StateMiB: mebibytes(t.plan.Bytes()),
	}
	t.Say("starting %d groups of %d and their registry", size.Groups, size.Replicas)
	t.grid, err = localgrid.Start(ctx, localgrid.Options{
		Dir: t.dir, Binary: t.Binary, Groups: size.Groups, Replicas: size.Replicas, Cores: size.Cores, Gateways: t.setup.Gateways,
	})
	return err
}

// stop ends the grid and frees its disks, which the control may need room for. The logs stay.
func (t *trial) stop() error {
	err := t.grid.Stop()
	return errors.Join(err, onEach(t.grid.Nodes(), func(n *localgrid.Node) error {
		if n.ID.Group == grid.Gateways {
			return nil
		}
		return errors.Join(n.Wipe(), n.DropCopy())
	}))
}

func (t *trial) traffic(ctx context.Context, g *Generator, s *saboteur) ([]*Part, error) {
	if t.controlOf == nil {
		if err := s.copyDisks(); err != nil {
			return nil, err
		}
	}
	_ = timed(&t.setup.Settle, func() error { t.settle(ctx); return nil })
	m := &localMeter{grid: t.grid}
	if err := m.findLeaders(ctx, t.plan.Grid.Groups); err != nil {
		return nil, err
	}
	t.Say("sending %s calls in %v", countText(t.plan.Calls()), t.plan.Duration.D())
	start := time.Now().Add(250 * time.Millisecond)
	s.clock = clock{start}
	var profiling sync.WaitGroup
	defer profiling.Wait()
	part, err := g.run(ctx, start, func(trafficCtx context.Context) error {
		m.begin()
		if t.Profile != "" {
			profiling.Go(func() { t.profile(ctx, m) })
		}
		if t.controlOf == nil {
			return s.run(trafficCtx)
		}
		return nil
	}, m.end)
	return []*Part{part, {Workload: t.plan.Fingerprint(), Start: start, Nodes: m.nodes}}, err
}

// settle waits for the checkpoints and compactions that loading has caused, so that they don't fall in
// the first seconds, which other figures are compared with.
func (t *trial) settle(ctx context.Context) {
	const period = 500 * time.Millisecond
	limit := min(max(2*t.setup.Load.D(), 5*time.Second), time.Minute)
	idle := time.Duration((0.1 + 0.015*float64(len(t.grid.Nodes()))) * float64(period)) // of CPU time
	used, quiet := t.grid.Usage().CPU, 0
	for start := time.Now(); quiet < 2 && process.Sleep(ctx, period); {
		if time.Since(start) > limit {
			t.notes = append(t.notes, fmt.Sprintf("the grid was still busy %s after loading, when the traffic began", durationText(limit)))
			return
		}
		before := used
		if used, quiet = t.grid.Usage().CPU, quiet+1; used-before > idle {
			quiet = 0
		}
	}
}

func (t *trial) measureDisk() {
	if bytes := t.grid.DiskBytes(); bytes > t.peakDisk.Load() {
		t.peakDisk.Store(bytes)
	}
}

// awaitRecovery gives the replicas that were hurt time to come back. One that has ended by itself, or
// never catches up, has not kept its promise.
func (t *trial) awaitRecovery(ctx context.Context) (v history.Violations) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for _, n := range t.grid.Nodes() {
		if !n.Running() {
			v.Add(crashed, "node %v has ended by itself: see %s", n.ID, n.LogPath())
		}
	}
	for _, n := range t.grid.Nodes() {
		if len(v.Counts) > 0 {
			break
		}
		if err := n.WaitReady(ctx); err != nil {
			v.Add(stuck, "node %v is not ready, with all faults healed: %v", n.ID, err)
		}
	}
	return v
}

// explain adds the likeliest cause to an error.
func (t *trial) explain(err error) error {
	for _, n := range t.grid.Nodes() {
		if !n.Running() {
			return fmt.Errorf("%w\nnode %v has ended: see %s", err, n.ID, n.LogPath())
		}
	}
	return err
}
