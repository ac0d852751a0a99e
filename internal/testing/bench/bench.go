// Package bench measures a grid by what its callers feel, and checks its promises while it does.
//
// A run has four stages. Load creates and fills the services. Generators send the traffic through the
// public client, and each boils what it saw down to a Part. Merge adds the parts up and reads the services
// back. A control repeats all that without the moves and faults. Every host of a run goes through the same
// trial, and does the parts that are its own. Play does that on one of several hosts, and Run on the only one.
//
// Four rules keep the figures honest. The traffic is an open loop, and a wait counts from when its call
// was due, so a slow grid can't slow its own examiner. Waits and verdicts come from callers, never from
// the grid's counters. What was not measured is reported as such, and not as zero. Whatever has to be
// rounded is rounded against the grid.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"meridian/internal/node/localgrid"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

// A Mode says how a run differs from its workload.
type Mode struct {
	Control   bool `json:"control"`   // run it again with no moves or faults
	Autopilot bool `json:"autopilot"` // leave the orders out, and switch the autopilot on
	Staged    bool `json:"staged"`    // stage each service's first move before the traffic
}

// Options say how to run a plan.
type Options struct {
	Mode
	// SpareCPU gains a load that fits a busy machine; by how much was not measured. It is off because runs could then not be
	// compared. Turn it on to show and not to measure, as the demo does. See journal/measuring-waits.md.
	SpareCPU   bool   // calibrate work to the CPU time that the machine has to spare: for showing, not for measuring
	Gateways   int    // 0 chooses by the load
	Dir        string // where the grids' folder is made; default: with temporary files
	Cache      string // a folder that keeps compiled modules for all nodes, from one run to the next; default: each compiles for itself
	ShareCache bool   // without such a folder too. It hides what compiling costs, so it is for showing
	Keep       bool   // keep the grids' logs, which a failed run does anyway
	Profiling  Profiling
	Binary     string // the meridian program that the nodes run; default: this one

	Say  func(format string, args ...any)
	Tick func(*localgrid.Grid, Tick)
	// BeforeControl, if set, is given the report before the control has had a chance to fail.
	BeforeControl func(*Report) error
	// Linger, if set, is given the grid and its report before the grid is stopped.
	Linger func(*localgrid.Grid, *Report) error
}

// A guest is the services' code, and how fast its work is taken to run.
type guest struct {
	module          []byte
	roundsPerSecond float64
}

func (o Options) calibrate(plan *workload.Plan, module []byte) (guest, error) {
	if !hasWork(plan) {
		return guest{module: module}, nil
	}
	speed, err := testservice.Calibrate(module)
	if o.SpareCPU {
		return guest{module, speed.Sustained}, err
	}
	return guest{module, speed.Best}, err
}

// hasWork reports whether any of a plan's calls computes.
func hasWork(plan *workload.Plan) bool {
	return slices.ContainsFunc(plan.Traffic, func(t workload.Traffic) bool { return t.Work > 0 })
}

// Run runs a plan on a grid of its own. An error means that there is no verdict.
func Run(ctx context.Context, plan *workload.Plan, o Options) (r *Report, err error) {
	o.Say("building the services' module")
	module, err := testservice.Build(ctx)
	if err != nil {
		return nil, err
	}
	if o.Cache != "" {
		if o.Cache, err = filepath.Abs(o.Cache); err != nil {
			return nil, err
		}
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
	if o.Gateways == 0 {
		o.Gateways = min(gatewaysFor(plan), runtime.NumCPU())
	}
	return o.runTrials(ctx, plan, module, alone(), func(ctx context.Context, trial string, size localgrid.Options) (*localgrid.Grid, error) {
		size.Dir, size.Cache = filepath.Join(dir, trial), o.Cache
		if o.Cache == "" && !o.ShareCache {
			size.Cache = localgrid.OwnCaches
		}
		return localgrid.Start(ctx, size)
	})
}

// gatewaysFor returns how many gateways a plan's load needs.
func gatewaysFor(plan *workload.Plan) int {
	const gatewayRate = 50_000 // requests a second
	requests := 0.0
	for _, block := range plan.Traffic {
		requests += block.Rate / float64(block.Burst)
	}
	return 1 + int(requests/gatewayRate)
}

// A starter starts this host's nodes of a fresh grid, for the trial that is named "run" or "control".
type starter func(ctx context.Context, trial string, size localgrid.Options) (*localgrid.Grid, error)

// runTrials does this host's part of a run and of its control. Only the first host gets a report.
func (o Options) runTrials(ctx context.Context, plan *workload.Plan, module []byte, team team, start starter) (r *Report, err error) {
	guest := guest{module: module}
	if team.generates() {
		if guest, err = o.calibrate(plan, module); err != nil {
			return nil, err
		}
	}
	r, err = (&trial{Options: o, name: "run", plan: plan, guest: guest, team: team.under("run"), starter: start}).run(ctx)
	if err != nil {
		return nil, err
	}
	if o.Control && o.BeforeControl != nil && team.first() {
		if err := o.BeforeControl(r); err != nil {
			return nil, err
		}
	}
	if o.Control {
		o.Say("the control: the same traffic again, with no moves or faults")
		o.Profiling = Profiling{}
		control, err := (&trial{Options: o, name: "control", plan: plan, guest: guest, team: team.under("control"), starter: start, controlOf: r}).run(ctx)
		if err == nil && team.first() {
			err = r.AddControl(control)
		}
		if err != nil {
			return nil, fmt.Errorf("the control: %w", err)
		}
	}
	if !team.first() {
		return nil, nil
	}
	return r, nil
}
