package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian/internal/node/localgrid"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/history"
	"meridian/internal/testing/workload"
)

// readyTime is how long a node is given to become ready, at the start and after the faults.
const readyTime = 3 * time.Minute

// A trial is one host's part of one run on one fresh grid. The host runs, meters, profiles and hurts its own
// nodes, and may have a generator. The first host also loads the grid, reads it back and makes the report.
type trial struct {
	Options
	name      string
	plan      *workload.Plan
	guest     guest
	team      team
	starter   starter
	controlOf *Report // on a host with no generator, an empty one

	grid  *localgrid.Grid
	meter *meter
	setup Setup
	notes []string
}

// run returns the report, or an empty one on a host with no generator.
func (t *trial) run(ctx context.Context) (r *Report, err error) {
	if err := t.team.checkWhole(); err != nil {
		return nil, err
	}
	// The first host comes here only when all nodes of the last trial have stopped. They have the same ports and keys.
	if err := t.team.share(ctx, "begun", new(struct{})); err != nil {
		return nil, err
	}
	if err := timed(&t.setup.Start, func() error { return t.start(ctx) }); err != nil {
		return nil, err
	}
	if r, err = t.measure(ctx); err != nil {
		t.tellEnded()
		return nil, errors.Join(err, t.stop())
	}
	if t.Linger != nil {
		err = t.Linger(t.grid, r)
	}
	if err := errors.Join(err, t.stop()); err != nil {
		return nil, err
	}
	return r, t.team.arrive(ctx, "stopped")
}

func timed(took *Seconds, f func() error) error {
	start := time.Now()
	defer func() { *took += Seconds(time.Since(start)) }()
	return f()
}

func (t *trial) start(ctx context.Context) (err error) {
	size := t.plan.Grid
	t.setup = Setup{
		Groups: size.Groups, Replicas: size.Replicas, Gateways: t.Gateways, Hosts: len(t.team.hosts),
		Services: len(t.plan.Services), StateMiB: mebibytes(t.plan.Bytes()),
	}
	t.Say("starting %d groups of %d and their registry", size.Groups, size.Replicas)
	t.grid, err = t.starter(ctx, t.name, localgrid.Options{
		Binary: t.Binary, Groups: size.Groups, Replicas: size.Replicas, Cores: size.Cores, Zones: size.Zones, Gateways: t.Gateways,
	})
	return err
}

// stop ends this host's nodes and frees their disks, which the control may need room for. The logs stay.
func (t *trial) stop() error {
	err := t.grid.Stop()
	return errors.Join(err, onEach(t.grid.Nodes(), func(n *localgrid.Node) error {
		if n.ID.Group == grid.Gateways {
			return nil
		}
		return errors.Join(n.Wipe(), n.DropCopy())
	}))
}

func (t *trial) measure(ctx context.Context) (*Report, error) {
	t.meter = newMeter(t.grid, t.team.self)
	defer every(ctx, 2*time.Second, t.meter.measureDisk)()
	if err := timed(&t.setup.Start, func() error { return t.team.arrive(ctx, "started") }); err != nil {
		return nil, err
	}
	target := Target{Gateways: t.grid.Gateways(), Token: t.grid.Token(), CA: t.grid.Authority()}
	if err := timed(&t.setup.Load, func() error { return t.load(ctx, target) }); err != nil {
		return nil, err
	}
	s := &saboteur{plan: t.plan, grid: t.grid, team: t.team, say: t.Say}
	var g *Generator
	if t.team.generates() {
		g = &Generator{
			Plan: t.plan, Target: target, RoundsPerSecond: t.guest.roundsPerSecond,
			Share:     workload.Share{Index: slices.Index(t.team.generators, t.team.self), Of: len(t.team.generators)},
			Autopilot: t.Autopilot, ControlOf: t.controlOf, Say: t.Say, Tick: func(tick Tick) { t.Tick(t.grid, tick) },
		}
		defer g.Close()
		if err := g.Connect(ctx); err != nil {
			return nil, err
		}
		if t.Staged && t.controlOf == nil && g.leads() {
			if err := timed(&t.setup.Load, func() error { return g.stage(ctx) }); err != nil {
				return nil, err
			}
		}
		s.follower = g.follower
	}
	start, err := t.getReady(ctx, g, s)
	if err != nil {
		return nil, err
	}
	parts, err := t.traffic(ctx, start, g, s)
	if err != nil {
		return nil, err
	}
	return t.conclude(ctx, target, parts)
}

func (t *trial) load(ctx context.Context, target Target) error {
	if t.team.first() {
		t.Say("loading %d services with %s", len(t.plan.Services), sizeText(t.plan.Bytes()))
		if err := Load(ctx, t.plan, target, t.guest.module, t.Say); err != nil {
			return err
		}
	}
	return t.team.share(ctx, "loaded", new(struct{}))
}

// getReady waits until all hosts are quiet, and returns when the traffic starts, by the first host's clock.
func (t *trial) getReady(ctx context.Context, g *Generator, s *saboteur) (start time.Time, err error) {
	if err := t.team.meet(ctx, "connected"); err != nil {
		return start, err
	}
	if t.controlOf == nil {
		if err := s.copyDisks(); err != nil {
			return start, err
		}
	}
	if err := timed(&t.setup.Settle, func() error { t.settle(ctx); return t.team.arrive(ctx, "settled") }); err != nil {
		return start, err
	}
	if t.team.first() {
		if err := t.awaitLeaders(ctx); err != nil {
			return start, err
		}
		if err := timed(&t.setup.Settle, func() error { return g.introduce(ctx) }); err != nil {
			return start, err
		}
		start = time.Now().Add(time.Second) // for all hosts to hear of it
	}
	return start, t.team.share(ctx, "start", &start)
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
			where := "the grid"
			if len(t.team.hosts) > 1 {
				where = "host " + t.team.self
			}
			t.notes = append(t.notes, fmt.Sprintf("%s was still busy %s after loading, when the traffic began", where, durationText(limit)))
			return
		}
		before := used
		if used, quiet = t.grid.Usage().CPU, quiet+1; used-before > idle {
			quiet = 0
		}
	}
}

func (t *trial) awaitLeaders(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	for group := range grid.GroupID(t.plan.Grid.Groups) {
		if _, err := t.grid.Leader(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

// traffic does all that happens while calls are sent. On the first host it returns the parts of all generators and meters.
func (t *trial) traffic(ctx context.Context, start time.Time, g *Generator, s *saboteur) ([]*Part, error) {
	t.Say("sending %s calls in %v", countText(t.plan.Calls()), t.plan.Duration.D())
	ahead := t.team.board.clockAhead()
	own := clock{time.Now().Add(time.Until(start.Add(ahead)))}
	s.clock = own
	var sent *Part
	tasks, tasksCtx := errgroup.WithContext(ctx)
	if g != nil {
		tasks.Go(func() (err error) {
			sent, err = g.Run(tasksCtx, own.start, func() error { return t.team.post(tasksCtx, "drained", struct{}{}) })
			return err
		})
	}
	if t.controlOf == nil {
		tasks.Go(func() error { return s.run(tasksCtx) })
	}
	tasks.Go(func() error { t.profile(tasksCtx, own); return nil })
	tasks.Go(func() error {
		defer t.meter.run(tasksCtx, own)()
		_, err := readEach[struct{}](tasksCtx, t.team, "drained", t.team.generators)
		return err
	})
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	if g != nil {
		sent.Start = start
	}
	parts, err := gather(ctx, t.team, "sent", t.team.generators, sent)
	if err != nil {
		return nil, err
	}
	if err := t.team.meet(ctx, "healed"); err != nil {
		return nil, err
	}
	crashes := t.awaitRecovery(ctx)
	t.meter.measureDisk()
	t.meter.host.ClockAhead = Millis(ahead)
	metered, err := gather(ctx, t.team, "metered", t.team.hosts, &Part{
		Workload: t.plan.Fingerprint(), Start: start, Nodes: t.meter.nodes, Hosts: []HostUsage{t.meter.hostUsage()},
		Faults: s.log, Violations: crashes.Lines(), Notes: append(t.notes, s.skipped...),
	})
	if err == nil && t.team.first() {
		metered[0].Notes = append(metered[0].Notes, t.team.noteLosses()...)
	}
	return append(parts, metered...), err
}

// awaitRecovery gives the replicas that were hurt time to come back. One that has ended by itself, or
// never catches up, or has diverged, has not kept its promise.
func (t *trial) awaitRecovery(ctx context.Context) (v history.Violations) {
	ctx, cancel := context.WithTimeout(ctx, readyTime)
	defer cancel()
	for _, n := range t.grid.Nodes() {
		if !n.Running() {
			v.Add(crashed, "node %v has ended by itself: see %s%s", n.ID, n.LogPath(), t.team.onHost())
		}
	}
	for _, n := range t.grid.Nodes() {
		if len(v.Counts) > 0 {
			break
		}
		if err := n.WaitReady(ctx); err != nil {
			v.Add(stuck, "node %v%s is not ready, with all faults healed: %v", n.ID, t.team.onHost(), err)
		}
	}
	for _, line := range t.grid.Alarms() {
		v.Add(alarmed, "%s%s", line, t.team.onHost())
	}
	return v
}

// conclude has the first host make the report. The other generators need it for the control.
func (t *trial) conclude(ctx context.Context, target Target, parts []*Part) (r *Report, err error) {
	r = new(Report)
	if t.team.first() {
		t.Say("reading every value back")
		if err := timed(&t.setup.ReadBack, func() (err error) { r, err = Merge(ctx, t.plan, target, parts, t.Say); return err }); err != nil {
			return nil, err
		}
		r.Setup = &t.setup
		for _, h := range r.Hosts {
			r.Setup.CPUs += h.CPUs
		}
	}
	if len(t.team.generators) > 1 && t.team.generates() {
		if err := t.team.share(ctx, "report", r); err != nil {
			return nil, err
		}
	}
	return r, t.team.share(ctx, "read", new(struct{}))
}

// tellEnded names the nodes that are not running, which are the likeliest cause of an error on any host.
func (t *trial) tellEnded() {
	for _, n := range t.grid.Nodes() {
		if !n.Running() {
			t.Say("node %v has ended: see %s", n.ID, n.LogPath())
		}
	}
}
