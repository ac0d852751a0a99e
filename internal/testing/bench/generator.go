package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/testing/history"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

// A Generator sends one share of a plan's traffic to a loaded grid. That of share 0 also gives the orders
// and sends the probes.
type Generator struct {
	Plan            *workload.Plan
	Target          Target
	Share           workload.Share
	RoundsPerSecond float64 // from testservice.Calibrate; needed only if calls have work
	// Autopilot leaves the orders out, and switches the grid's autopilot on.
	Autopilot bool
	// ControlOf makes this the control of an earlier run: it orders nothing, and has that run's probes and windows.
	ControlOf *Report
	Say       func(format string, args ...any)
	Tick      func(Tick) // called every second

	admin    *client.Client // has its own connection, where no order waits behind calls
	traffic  *traffic
	follower *follower
}

// A Tick is the last second of a run, for the live view.
type Tick struct {
	At                 time.Duration
	Answered, Rejected int64
	P50, P99           time.Duration // of the calls that were answered in it
	Waiting            int64
	Moves, MovesEnded  int
}

func (g *Generator) leads() bool { return g.Share.Index == 0 }

// Connect gets ready to send. Close must be called afterwards, whether or not it fails.
func (g *Generator) Connect(ctx context.Context) (err error) {
	if g.ControlOf != nil && g.ControlOf.Workload != g.Plan.Fingerprint() {
		return errors.New("the control must have the same workload, seed and scale as the run that it is for")
	}
	if g.admin, err = dial(ctx, g.Target); err != nil {
		return err
	}
	c, err := dial(ctx, g.Target)
	if err != nil {
		return err
	}
	g.follower = newFollower(g.admin.Grid())
	g.traffic = &traffic{
		plan: g.Plan, share: g.Share, client: c, calls: c.NewSession(), probes: c.NewSession(),
		checker: history.NewChecker(g.Plan, g.Share, g.RoundsPerSecond), recorder: newRecorder(g.Plan, g.Share, g.Autopilot),
	}
	return g.greet(ctx)
}

// Close lets go of the grid.
func (g *Generator) Close() {
	if g.admin != nil {
		g.admin.Close()
	}
	if g.traffic != nil {
		g.traffic.client.Close()
	}
}

// greet calls each of the share's doors once, so that the traffic finds its routes known and its sessions
// open, and makes sure that no earlier run has used them.
func (g *Generator) greet(ctx context.Context) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(1024)
	for i, s := range g.Plan.Services {
		if !g.Share.Has(i) {
			continue
		}
		calls.Go(func() error {
			reply, err := callUntilTaken(ctx, g.traffic.calls.Call, s.AddressOf(s.AnyInstance()), testservice.MethodAudit, testservice.AuditBody(1, 1))
			if err != nil {
				return fmt.Errorf("%s: %w; has the grid been loaded with this workload?", s.Address, err)
			}
			audit := (&testservice.Reader{Rest: reply.Body}).Audit()
			seeded := s.Unfilled || audit.Chain == history.ValuesOf(&s, s.AnyInstance()).Seed
			if audit.Calls > 0 || !seeded || reply.Group != s.Group {
				return fmt.Errorf("%s is not as this workload and seed load it: each run needs a freshly loaded grid", s.Address)
			}
			return nil
		})
	}
	return calls.Wait()
}

// Run sends the traffic from the given time on, and returns when all calls and moves have ended. It calls
// drained once all calls have their outcomes.
func (g *Generator) Run(ctx context.Context, start time.Time, drained func() error) (*Part, error) {
	t := g.traffic
	t.start = time.Now().Add(time.Until(start)) // from here on the clock is monotonic
	prober := newProber(t)
	orderer := &orderer{clock: t.clock, plan: g.Plan, follower: g.follower, prober: prober, say: g.Say, due: map[uint64]time.Duration{}, refused: map[string]int{}}
	background, stop := context.WithCancel(ctx)
	var following sync.WaitGroup
	defer func() {
		stop()
		following.Wait()
		orderer.followUps.Wait()
	}()
	runtime.GC()
	if !t.pace(ctx, 0) {
		return nil, ctx.Err()
	}
	before := ownUsage()
	stopTicks := every(ctx, time.Second, g.tick)
	defer stopTicks()

	explainer := &explainer{g: g, known: map[callKey][]Share{}}
	stopExplaining := every(background, explainEvery, func() { explainer.keepUp(background) })
	defer stopExplaining()

	parts, partsCtx := errgroup.WithContext(background)
	parts.Go(func() error { t.run(partsCtx); return nil })
	switch {
	case !g.leads():
		if g.ControlOf == nil {
			following.Go(func() { g.follower.follow(background, explainEvery) })
		}
	case g.ControlOf != nil:
		prober.replay(g.ControlOf.Probes)
		parts.Go(func() error { prober.run(partsCtx); return nil })
	case g.Autopilot:
		following.Go(func() { g.follower.follow(background, g.pollGap()) })
		parts.Go(func() error { return g.fly(partsCtx) })
	case len(g.Plan.Moves) > 0:
		following.Go(func() { g.follower.follow(background, g.pollGap()) })
		parts.Go(func() error { return orderer.run(partsCtx, background) })
		parts.Go(func() error { prober.run(partsCtx); return nil })
	}
	if err := errors.Join(parts.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	t.drain(ctx)
	if err := drained(); err != nil {
		return nil, err
	}
	used := ownUsage().since(before)
	g.follower.finish(ctx)
	stopTicks()
	stopExplaining()

	part := g.part(orderer, used)
	part.Probes = prober.list()
	explainer.finish(ctx, part)
	return part, ctx.Err()
}

// pollGap is as short as it can be only if a fault waits for a phase.
func (g *Generator) pollGap() time.Duration {
	for _, f := range g.Plan.Faults {
		if f.When != "" {
			return 0
		}
	}
	return 100 * time.Millisecond
}

// fly has the autopilot on for as long as the traffic lasts.
func (g *Generator) fly(ctx context.Context) error {
	set := func(on bool) error {
		ctx, cancel := context.WithTimeout(ctx, waitLimit)
		defer cancel()
		_, err := insist(ctx, attemptTime, g.admin.Grid().SetAutopilot, &apiv1.SetAutopilotRequest{On: &on})
		return err
	}
	if err := set(true); err != nil {
		return fmt.Errorf("switching the autopilot on: %w", err)
	}
	g.traffic.sleep(ctx, g.Plan.Duration.D())
	return set(false)
}

func (g *Generator) tick() {
	lately := g.traffic.recorder.takeLately()
	tick := Tick{
		At: g.traffic.now(), Answered: lately.Waits.count(), Rejected: lately.Rejected,
		P50: lately.Waits.quantile(0.5), P99: lately.Waits.p99(), Waiting: g.traffic.flying(),
	}
	moves, _ := g.follower.list()
	for _, m := range moves {
		if tick.Moves++; !underWay(m) {
			tick.MovesEnded++
		}
	}
	g.Tick(tick)
}

// GeneratorUsage is what a generator has cost itself. None of it is charged to the grid.
type GeneratorUsage struct {
	CPU      time.Duration `json:"cpu"`
	GCPauses time.Duration `json:"gc_pauses"`
}

func ownUsage() GeneratorUsage {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for a bad argument
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return GeneratorUsage{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), time.Duration(memory.PauseTotalNs)}
}

func (u GeneratorUsage) since(before GeneratorUsage) GeneratorUsage {
	return GeneratorUsage{u.CPU - before.CPU, u.GCPauses - before.GCPauses}
}
