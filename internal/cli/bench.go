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

	"meridian/internal/bench"
	"meridian/internal/localgrid"
	"meridian/internal/workload"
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
The subcommands do the same, stage by stage, for a grid on other machines.`,
		Example: `  meridian bench workloads/smoke.toml
  meridian bench workloads/stall.toml --control --report stall.json
  meridian bench workloads/throughput.toml --scale 2 --profile profiles`,
		Args: arguments("WORKLOAD"),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, err := readPlan(cmd, args[0])
			if err != nil {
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
	cmd.PersistentFlags().Float64("scale", 1, "multiply all rates by this")
	cmd.PersistentFlags().Uint64("seed", 0, "use this seed instead of the workload's")
	f := cmd.Flags()
	f.StringVar(&reportFile, "report", "", "write the report to this file, as JSON")
	f.BoolVar(&o.Control, "control", false, "run again with no moves or faults, and compare the stalls")
	f.BoolVar(&o.Autopilot, "autopilot", false, "leave the orders out, and switch the autopilot on")
	f.BoolVar(&o.Keep, "keep", false, "keep the nodes' logs, as is done anyway if the run fails")
	f.StringVar(&o.Profile, "profile", "", "write profiles of a leader, a follower, a gateway and the generator to this folder")
	f.IntVar(&o.Gateways, "gateways", 0, "how many gateways to start (default: by the load)")
	cmd.AddCommand(benchLoadCommand(), benchGenerateCommand(), benchMeterCommand(), benchMergeCommand())
	return cmd
}

// readPlan reads a workload, and applies --seed and --scale.
func readPlan(cmd *cobra.Command, path string) (*workload.Plan, error) {
	w, err := workload.Read(path)
	if err != nil {
		return nil, err
	}
	if cmd.Flags().Changed("seed") {
		w.Seed, _ = cmd.Flags().GetUint64("seed")
	}
	scale, _ := cmd.Flags().GetFloat64("scale")
	if err := w.Scale(scale); err != nil {
		return nil, fmt.Errorf("--scale %v: %w", scale, err)
	}
	return workload.NewPlan(w), nil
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
