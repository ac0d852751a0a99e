package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"meridian/internal/bench"
	"meridian/internal/witness"
	"meridian/internal/workload"
)

// stage makes the body of a command that takes a workload and works on a running grid.
func stage(body func(ctx context.Context, r *remote, plan *workload.Plan, target bench.Target, args []string) error) func(*cobra.Command, []string) error {
	return online(func(ctx context.Context, r *remote, args []string) error {
		plan, err := readPlan(r.cmd, args[0])
		if err != nil {
			return err
		}
		return interrupted(ctx, body(ctx, r, plan, bench.Target{Gateways: r.config.Gateways, Token: r.config.Token, CA: r.config.CA}, args[1:]))
	})
}

func benchLoadCommand() *cobra.Command {
	var moduleFile string
	cmd := &cobra.Command{
		Use:     "load WORKLOAD",
		Short:   "Create and fill a workload's services on a running grid",
		Example: "  meridian bench load full-grid.toml --endpoint https://gateway-0:7100",
		Args:    arguments("WORKLOAD"),
		RunE: stage(func(ctx context.Context, r *remote, plan *workload.Plan, target bench.Target, _ []string) error {
			module, err := witnessModule(ctx, moduleFile)
			if err != nil {
				return err
			}
			start := time.Now()
			if err := bench.Load(ctx, plan, target, module, sayTo(r.errOut)); err != nil {
				return err
			}
			r.note("Loaded %s with %s in %s.", counted(len(plan.Services), "service"), sizeText(plan.Bytes()), durationText(time.Since(start)))
			return nil
		}),
	}
	addModuleFlag(cmd, &moduleFile)
	return cmd
}

func addModuleFlag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "module", "", "the services' module: built and saved here if the file is missing, so that a copy serves machines without Go")
}

func witnessModule(ctx context.Context, file string) ([]byte, error) {
	if file == "" {
		return witness.Build(ctx)
	}
	module, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		if module, err = witness.Build(ctx); err == nil {
			err = os.WriteFile(file, module, 0o644)
		}
	}
	return module, err
}

func benchGenerateCommand() *cobra.Command {
	var g bench.Generator
	var share, start, out, controlOf, moduleFile string
	cmd := &cobra.Command{
		Use:   "generate WORKLOAD",
		Short: "Send one share of a workload's traffic to a loaded grid",
		Long: `Generate sends its share of the traffic from the start time on, checks each answer,
and writes what it found to a file for "merge". Share 0 also gives the orders.
All generators need the same workload, --seed, --scale and --start, and clocks that
agree to within a few milliseconds. Faults are not injected: that is for whoever has the machines.`,
		Example: "  meridian bench generate full-grid.toml --share 3/16 --start 1800000000 --out part-3",
		Args:    arguments("WORKLOAD"),
		RunE: stage(func(ctx context.Context, r *remote, plan *workload.Plan, target bench.Target, _ []string) (err error) {
			g.Plan, g.Target, g.Say = plan, target, sayTo(r.errOut)
			g.Tick = func(t bench.Tick) { g.Say("%v", t) }
			if g.Share, err = workload.ParseShare(share); err != nil {
				return err
			}
			if controlOf != "" {
				if g.ControlOf, err = bench.ReadReport(controlOf); err != nil {
					return err
				}
			}
			return generate(ctx, &g, moduleFile, start, out)
		}),
	}
	cmd.Flags().StringVar(&share, "share", "0/1", "which of how many generators this is")
	cmd.Flags().StringVar(&controlOf, "control-of", "", "be the control of the run with this report, on a freshly loaded grid")
	cmd.Flags().BoolVar(&g.Autopilot, "autopilot", false, "leave the orders out, and switch the autopilot on")
	addModuleFlag(cmd, &moduleFile)
	addPartFlags(cmd, &start, &out)
	return cmd
}

func generate(ctx context.Context, g *bench.Generator, moduleFile, startText, out string) error {
	start, err := parseStart(startText)
	if err != nil {
		return err
	}
	if bench.HasWork(g.Plan) {
		module, err := witnessModule(ctx, moduleFile)
		if err != nil {
			return err
		}
		speed, err := witness.Calibrate(module)
		if err != nil {
			return err
		}
		g.RoundsPerSecond = speed.Best
	}
	collectRarely()
	defer g.Close()
	if err := g.Connect(ctx); err != nil {
		return err
	}
	if time.Until(start) < 0 {
		return advise(errors.New("the start time came before this generator was ready"), "Give all generators a later --start.")
	}
	g.Say("ready, and starting in %s", durationText(time.Until(start)))
	part, err := g.Run(ctx, start)
	if err != nil {
		return err
	}
	return part.Write(out)
}

func addPartFlags(cmd *cobra.Command, start, out *string) {
	cmd.Flags().StringVar(start, "start", "", "when the traffic starts: Unix seconds, or as in 2027-01-31T12:00:00Z")
	cmd.Flags().StringVar(out, "out", "", "write the part to this file")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("start"), cmd.MarkFlagRequired("out")))
}

func parseStart(text string) (start time.Time, err error) {
	if seconds, notNumber := strconv.ParseInt(text, 10, 64); notNumber == nil {
		start = time.Unix(seconds, 0)
	} else if start, err = time.Parse(time.RFC3339, text); err != nil {
		return start, fmt.Errorf("--start %q is neither Unix seconds nor a time such as 2027-01-31T12:00:00Z", text)
	}
	if time.Until(start) < 0 {
		return start, fmt.Errorf("--start was %s ago", durationText(time.Since(start)))
	}
	return start, nil
}

func benchMeterCommand() *cobra.Command {
	var startText, out string
	cmd := &cobra.Command{
		Use:   "meter WORKLOAD URL...",
		Short: "Take the nodes' CPU time and memory from their metrics during a run",
		Long: `Meter reads the metrics of the given nodes while the traffic runs, and writes a part
for "merge". A replica's URL is that of its admin port, and a gateway's is as in
--endpoint. One meter may read all nodes, or each machine may run one for its own.`,
		Example: "  meridian bench meter full-grid.toml --start 1800000000 --out usage $(cat urls)",
		Args:    arguments("WORKLOAD", "URL..."),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, err := readPlan(cmd, args[0])
			if err != nil {
				return err
			}
			start, err := parseStart(startText)
			if err != nil {
				return err
			}
			var target bench.Target // only a gateway's metrics need one
			if r, err := dial(cmd); err == nil {
				defer r.close()
				target = r.config
			} else if setting(cmd, "endpoint", "MERIDIAN_ENDPOINT") != "" {
				return err
			}
			part, err := bench.Meter(cmd.Context(), plan, args[1:], target, start)
			if err != nil {
				return interrupted(cmd.Context(), err)
			}
			return part.Write(out)
		},
	}
	addPartFlags(cmd, &startText, &out)
	return cmd
}

func benchMergeCommand() *cobra.Command {
	var reportFile, controlOf string
	cmd := &cobra.Command{
		Use:     "merge WORKLOAD PART...",
		Short:   "Add up the generators' parts, check the final state, and give the verdict",
		Example: "  meridian bench merge full-grid.toml part-* usage --report run.json",
		Args:    arguments("WORKLOAD", "PART..."),
		RunE: stage(func(ctx context.Context, r *remote, plan *workload.Plan, target bench.Target, files []string) (err error) {
			parts := make([]*bench.Part, len(files))
			for i, file := range files {
				if parts[i], err = bench.ReadPart(file); err != nil {
					return err
				}
				if parts[i].Share != nil && parts[i].Control != (controlOf != "") {
					return errors.New("give --control-of to both the generators and the merge, or to neither")
				}
			}
			report, err := bench.Merge(ctx, plan, target, parts, sayTo(r.errOut))
			if err == nil && controlOf != "" {
				report, err = withControl(controlOf, report)
			}
			if err != nil {
				return err
			}
			return deliver(r.cmd, report, reportFile)
		}),
	}
	cmd.Flags().StringVar(&reportFile, "report", "", "write the report to this file, as JSON")
	cmd.Flags().StringVar(&controlOf, "control-of", "", "the parts are the control of the run with this report, which is then completed")
	return cmd
}

func withControl(file string, control *bench.Report) (*bench.Report, error) {
	report, err := bench.ReadReport(file)
	if err != nil {
		return nil, err
	}
	return report, report.AddControl(control)
}
