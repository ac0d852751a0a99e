package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync"

	"github.com/spf13/cobra"

	"meridian/internal/node/localgrid"
	"meridian/internal/testing/bench"
)

func benchCommand() *cobra.Command {
	var o bench.Options
	var reportFile string
	cmd := &cobra.Command{
		Use:   "bench WORKLOAD",
		Short: "Run a workload on a grid of its own, measure it, and check the promises",
		Long: `Bench starts a local grid, loads the workload's services, and sends its traffic,
orders and faults. It checks every answer, reads every stored value back, and exits
non-zero if a promise broke. docs/bench.md describes workloads and each figure.

The grid lives in a new folder under --dir, or else with the temporary files.
"prepare" and "play" do the same on separate machines.`,
		Example: `  meridian bench workloads/smoke.toml
  meridian bench workloads/stall.toml --control --report stall.json
  meridian bench workloads/throughput.toml --scale 2 --profile profiles`,
		Args: arguments("WORKLOAD"),
		RunE: func(cmd *cobra.Command, args []string) error {
			seed, scale := seedAndScale(cmd)
			plan, err := bench.ReadPlan(args[0], seed, scale)
			if err != nil {
				return err
			}
			if err := readProfiling(cmd, &o.Profiling); err != nil {
				return err
			}
			collectRarely()
			o.Dir, _ = cmd.Flags().GetString("dir")
			o.Say = sayTo(cmd.ErrOrStderr())
			o.Tick = func(_ *localgrid.Grid, t bench.Tick) { o.Say("%v", t) }
			report, err := bench.Run(cmd.Context(), plan, o)
			if err != nil {
				return interrupted(cmd.Context(), err)
			}
			return deliver(cmd, report, reportFile)
		},
	}
	addRunFlags(cmd, &o.Mode, &o.Gateways)
	f := cmd.Flags()
	f.StringVar(&reportFile, "report", "", "write the report to this file, as JSON")
	f.StringVar(&o.Cache, "cache", "", "a folder that keeps compiled modules for all nodes, from one run to the next (default: each node compiles for itself)")
	f.BoolVar(&o.Keep, "keep", false, "keep the nodes' logs, as is done anyway if the run fails")
	f.StringVar(&o.Profiling.Dir, "profile", "", "write CPU and heap profiles of the nodes and the generator to this folder")
	addNodeFlags(cmd, &o.Binary)
	cmd.AddCommand(benchPrepareCommand(), benchPlayCommand(), benchTableCommand(), benchPhasesCommand())
	return cmd
}

// addRunFlags adds the flags that say what a run is.
func addRunFlags(cmd *cobra.Command, mode *bench.Mode, gateways *int) {
	f := cmd.Flags()
	f.Float64("scale", 1, "multiply all rates by this")
	f.Uint64("seed", 0, "use this seed instead of the workload's")
	// Gains the stalls that the machine causes by itself, to hold those of moves against: 14 and 33 ms in two recorded runs.
	// Off, since it runs the workload a second time. Turn it on for any figure of what a move costs. See
	// journal/measuring-waits.md.
	f.BoolVar(&mode.Control, "control", false, "run again with no moves or faults, and compare the stalls")
	// Gains a measure of the autopilot, whose figures are at registry.newAutopilot. Off, since it replaces the workload's own
	// orders. Turn it on after a change to how moves are chosen. See journal/choosing-moves.md.
	f.BoolVar(&mode.Autopilot, "autopilot", false, "leave the orders out, and switch the autopilot on")
	// Gains a measure of what is left of a move once it is staged. Off, since the copy then meets no traffic. Turn it on after a
	// change to how staged moves are kept fresh or finished. See journal/an-autopilot-that-is-ready.md.
	f.BoolVar(&mode.Staged, "staged", false, "stage each service's first move before the traffic starts")
	f.IntVar(gateways, "gateways", 0, "how many gateways to start (default: by the load)")
}

func seedAndScale(cmd *cobra.Command) (seed *uint64, scale float64) {
	if cmd.Flags().Changed("seed") {
		given, _ := cmd.Flags().GetUint64("seed")
		seed = &given
	}
	scale, _ = cmd.Flags().GetFloat64("scale")
	return seed, scale
}

// addNodeFlags adds the flags that say what the nodes run, and what --profile records of them.
func addNodeFlags(cmd *cobra.Command, binary *string) {
	f := cmd.Flags()
	f.StringVar(binary, "binary", "", "start the nodes from this build of meridian (default: this one)")
	f.StringSlice("windows", nil, "with --profile, the times of the CPU profiles, from the first order, as in -10s..0s,0s..10s (default: the whole traffic)")
	f.StringSlice("profile-nodes", []string{"all"}, "which nodes to profile: all, leaders, groups such as 0 or gateway, or nodes such as 0/3 or 0/leader")
	f.StringSlice("trace", nil, "with --profile, the times of Go execution traces, as in 0s..2s")
	f.StringSlice("trace-nodes", []string{"0/leader"}, "which nodes to trace")
}

func readProfiling(cmd *cobra.Command, p *bench.Profiling) error {
	list := func(flag string) []string {
		values, _ := cmd.Flags().GetStringSlice(flag)
		return values
	}
	for _, flag := range []string{"windows", "profile-nodes", "trace", "trace-nodes"} {
		if cmd.Flags().Changed(flag) && !cmd.Flags().Changed("profile") {
			return fmt.Errorf("--%s needs --profile", flag)
		}
	}
	var windowsErr, tracesErr error
	p.Windows, windowsErr = bench.ParseWindows(list("windows"))
	p.Traces, tracesErr = bench.ParseWindows(list("trace"))
	p.Nodes, p.TraceNodes = list("profile-nodes"), list("trace-nodes")
	return errors.Join(windowsErr, tracesErr, p.Nodes.Check(), p.TraceNodes.Check())
}

// collectRarely spends memory so that the generator's own garbage collector stays out of the waits.
func collectRarely() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}

// sayTo returns a function that writes one line at a time, from any goroutine.
func sayTo(w io.Writer) func(format string, args ...any) {
	var mu sync.Mutex
	return func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		fmt.Fprintln(w, printable(fmt.Sprintf(format, args...)))
	}
}

// deliver prints a report and saves it, and fails if its verdict does.
func deliver(cmd *cobra.Command, report *bench.Report, file string) (err error) {
	if wantsJSON(cmd) {
		err = printJSON(cmd.OutOrStdout(), report)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), report.Summary())
	}
	if file != "" {
		err = errors.Join(err, report.Write(file))
	}
	return errors.Join(err, verdict(report))
}

func verdict(report *bench.Report) error {
	if report.Passed() {
		return nil
	}
	return fmt.Errorf("a promise was broken: %s", printable(report.Violations[0]))
}

// interrupted replaces the many errors that an interrupt causes with one.
func interrupted(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return errors.New("interrupted")
	}
	return err
}
