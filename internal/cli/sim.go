package cli

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian/internal/platform/limits"
	"meridian/internal/testing/sim"
)

func simCommand() *cobra.Command {
	var (
		sweep         sim.Sweep
		seed          uint64
		log, coverage bool
	)
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Run the deterministic simulation",
		Long: `Sim runs whole grids of real replicas on a simulated clock, network and disks,
with calls, moves and faults, and checks every promise. A seed decides all that
happens, so the same seed on the same build replays a failure exactly. Each
seed also draws the bounds and timeouts, and a sweep names those that it never
reached.

A wide seed also has troubles that last: long outages and pauses, links that
stay cut, disks that stay full, old disks, and groups that are retired. Its
handlers may trap or take long.

In a rollout seed the grid also switches to other builds, and faults strike at
the steps of that. In a class seed the instances of a class are called, moved,
migrated and destroyed. In an egress seed services send requests to a simulated web.
In a topic seed they publish events, and listeners follow those.

From seed 1000000000 on, in every kind, the groups differ in size.`,
		Example: `  meridian sim --seeds 1000 --coverage
  meridian sim --seed 42 --log`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seed") {
				return sweepSeeds(cmd, sweep, coverage)
			}
			var scenario io.Writer
			if log {
				scenario = cmd.ErrOrStderr()
			}
			result := sweep.RunSeed(cmd.Context(), seed, scenario)
			if errors.Is(result.Err, sim.ErrInterrupted) {
				return cmd.Context().Err()
			}
			return printSeed(cmd, result)
		},
	}
	f := cmd.Flags()
	f.IntVar(&sweep.Seeds, "seeds", 100, "run this many seeds")
	f.Uint64Var(&sweep.First, "first", 1, "the first of them")
	f.IntVar(&sweep.Workers, "workers", runtime.GOMAXPROCS(0), "run this many at once")
	f.IntVar(&sweep.MaxFailures, "max-failures", 10, "stop when this many have failed; 0 never stops")
	// Gains troubles that last, retired groups and failing handlers, without which 1,500 seeds passed over dozens of bugs. Off,
	// so that an ordinary seed keeps its faults and workload; a wide one takes about 2 s. Turn it on, beside the ordinary ones,
	// after any change to recovery, moves or disks. See journal/wide-seeds.md.
	f.BoolVar(&sweep.Wide, "wide", false, "run wide seeds, whose troubles last")
	// Gains rollouts under faults. Off, so that an ordinary seed stays the run that it was. Turn it on, beside the ordinary ones,
	// after any change to rollouts, checkpoints or recovery. See journal/upgrades-across-formats.md.
	f.BoolVar(&sweep.Rollouts, "rollouts", false, "run seeds in which the grid switches to other builds")
	// Gains a class under faults. Off, so that an ordinary seed stays the run that it was. Turn it on, beside the ordinary ones,
	// after any change to the host or to the routing of calls. See journal/classes.md.
	f.BoolVar(&sweep.Classes, "classes", false, "run seeds that also have a class")
	// Gains requests to the outside under faults. Off, so that an ordinary seed stays the run that it was. Turn it on, beside the ordinary
	// ones, after any change to the host, to a leader's output or to package egress. See journal/requests-to-the-outside.md.
	f.BoolVar(&sweep.Egress, "egress", false, "run seeds in which services also send requests to the outside")
	// Gains events and their listeners under faults. Off, so that an ordinary seed stays the run that it was. Turn it on, beside the ordinary
	// ones, after any change to the host, to queries or to package fanout. See journal/pushes.md.
	f.BoolVar(&sweep.Topics, "topics", false, "run seeds in which services also publish events")
	cmd.MarkFlagsMutuallyExclusive("wide", "rollouts", "classes", "egress", "topics")
	f.BoolVar(&coverage, "coverage", false, "say how often each rare state was reached")
	f.Uint64Var(&seed, "seed", 0, "replay this one seed")
	f.BoolVar(&log, "log", false, "with --seed, tell its story on standard error")
	cmd.MarkFlagsMutuallyExclusive("seed", "seeds")
	return cmd
}

type seedJSON struct {
	Seed      uint64  `json:"seed"`
	Grid      string  `json:"grid"`
	Limits    string  `json:"limits"`
	Violation string  `json:"violation,omitempty"`
	Trace     string  `json:"trace"`
	Events    uint64  `json:"events"`
	Simulated float64 `json:"simulated_s"`
}

func describeSeed(r sim.Result) seedJSON {
	j := seedJSON{Seed: r.Seed, Grid: r.Grid, Limits: r.Limits, Trace: fmt.Sprintf("%016x", r.Trace), Events: r.Events, Simulated: r.Simulated.Seconds()}
	if r.Err != nil {
		j.Violation = r.Err.Error()
	}
	return j
}

func printSeed(cmd *cobra.Command, r sim.Result) (err error) {
	if j := describeSeed(r); wantsJSON(cmd) {
		err = printJSON(cmd.OutOrStdout(), j)
	} else {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "seed %d: %s; %d events in %.1f simulated seconds; trace %s\n", j.Seed, j.Grid, j.Events, j.Simulated, j.Trace)
	}
	if r.Err != nil {
		return fmt.Errorf("seed %d failed %w\nadd --log to see its story", r.Seed, r.Err)
	}
	return err
}

func sweepSeeds(cmd *cobra.Command, sweep sim.Sweep, coverage bool) error {
	if sweep.Seeds < 1 {
		return errors.New("--seeds must be at least 1")
	}
	began, told, done := time.Now(), time.Now(), 0
	sweep.Done = func(r sim.Result) {
		if done++; r.Err != nil {
			cmd.PrintErrf("seed %d (%s) failed %v\n", r.Seed, r.Grid, r.Err)
		} else if time.Since(told) > 10*time.Second {
			told = time.Now()
			cmd.PrintErrf("%d of %d seeds\n", done, sweep.Seeds)
		}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // a grid is small, and makes much garbage
	// Ended grids stay live for a collection or two, so by that percentage alone the heap would grow with every cycle.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), 2<<30+int64(sweep.Workers)<<29)))
	summary := sweep.Run(cmd.Context())
	if err := printSweep(cmd, summary, coverage, time.Since(began)); err != nil {
		return err
	}
	if len(summary.Failures) > 0 {
		kind := ""
		if sweep.Wide {
			kind = " --wide"
		} else if sweep.Classes {
			kind = " --classes"
		} else if sweep.Egress {
			kind = " --egress"
		} else if sweep.Topics {
			kind = " --topics"
		} else if sweep.Rollouts {
			kind = " --rollouts"
		}
		return fmt.Errorf("%d seeds failed: replay one with meridian sim%s --seed %d --log", len(summary.Failures), kind, summary.Failures[0].Seed)
	}
	return cmd.Context().Err()
}

func printSweep(cmd *cobra.Command, s sim.Summary, coverage bool, took time.Duration) error {
	out := cmd.OutOrStdout()
	if wantsJSON(cmd) {
		failures := []seedJSON{}
		for _, r := range s.Failures {
			failures = append(failures, describeSeed(r))
		}
		return printJSON(out, map[string]any{
			"seeds": s.Seeds, "failures": failures, "events": s.Events, "simulated_s": s.Simulated.Seconds(), "reached": s.Reached,
			"unreached_limits": s.Unreached(),
		})
	}
	if coverage {
		if err := s.WriteCoverage(out); err != nil {
			return err
		}
	}
	unreached, all := s.Unreached(), len(limits.Specs())
	fmt.Fprintf(out, "%d of %d limits were reached", all-len(unreached), all)
	if len(unreached) > 0 {
		fmt.Fprint(out, "; never: ", strings.Join(unreached, ", "))
	}
	_, err := fmt.Fprintf(out, "\n%d of %d seeds passed in %v: %v simulated, %d calls checked, %d moves done, %d aborted\n",
		s.Seeds-len(s.Failures), s.Seeds, took.Round(time.Second), s.Simulated.Round(time.Second),
		s.Reached["calls checked"].Times, s.Reached["move done"].Times, s.Reached["move aborted"].Times)
	return err
}
