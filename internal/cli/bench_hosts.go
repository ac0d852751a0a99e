package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meridian/internal/testing/bench"
)

func benchPrepareCommand() *cobra.Command {
	var script bench.Script
	var p bench.Preparation
	var hostsFile, moduleFile, out string
	cmd := &cobra.Command{
		Use:   "prepare WORKLOAD...",
		Short: "Write all that a series of runs on separate machines needs",
		Long: `Prepare writes a folder with one run for each workload, numbered from 1. Copy it and
this program to every host, and start "meridian bench play" on all of them.

Each line of the hosts file has a name, and then any of the roles generator, gateway,
registry and replica. Hosts with no role take the roles that no line names.`,
		Example: "  meridian bench prepare haul-1.toml haul-2.toml --control --hosts-file hosts --out series",
		Args:    arguments("WORKLOAD..."),
		RunE: func(cmd *cobra.Command, args []string) error {
			text, err := os.ReadFile(hostsFile)
			if err != nil {
				return err
			}
			if p.Hosts, err = bench.ParseHosts(string(text)); err != nil {
				return fmt.Errorf("%s: %w", hostsFile, err)
			}
			if moduleFile != "" {
				if p.Module, err = os.ReadFile(moduleFile); err != nil {
					return err
				}
			}
			p.Workloads = args
			script.Seed, script.Scale = seedAndScale(cmd)
			if err := script.Prepare(cmd.Context(), out, p); err != nil {
				return err
			}
			return printRuns(cmd, script.Runs)
		},
	}
	addRunFlags(cmd, &script.Mode, &p.Gateways)
	f := cmd.Flags()
	f.StringVar(&hostsFile, "hosts-file", "", "a file with a host on each line, and its roles if it has any")
	f.StringVar(&out, "out", "", "the folder to write")
	f.IntVar(&script.Port, "port", 8100, "the first port to use; each node takes two or three more")
	f.StringVar(&moduleFile, "module", "", "the services' module, for nodes of a build that can't run this one's")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("hosts-file"), cmd.MarkFlagRequired("out")))
	return cmd
}

func printRuns(cmd *cobra.Command, runs []bench.ScriptRun) error {
	if wantsJSON(cmd) {
		return printJSON(cmd.OutOrStdout(), runs)
	}
	spread := func(hosts []string) string {
		names := slices.Compact(slices.Sorted(slices.Values(hosts)))
		if len(names) == 1 {
			return fmt.Sprintf("%d on %s", len(hosts), names[0])
		}
		return fmt.Sprintf("%d on %d hosts", len(hosts), len(names))
	}
	t := newTable(cmd.OutOrStdout(), "RUN", "WORKLOAD", "HOSTS", "GENERATORS", "GATEWAYS", "REGISTRY", "REPLICAS")
	for i, r := range runs {
		t.row(i+1, r.Name, len(r.Hosts()), spread(r.Generators), spread(r.Nodes.Gateways), spread(r.Nodes.Registry), spread(r.Nodes.Groups))
	}
	t.flush()
	return nil
}

func benchPlayCommand() *cobra.Command {
	var p bench.Player
	cmd := &cobra.Command{
		Use:   "play DIR",
		Short: "Do this host's part of the runs in a prepared folder",
		Long: `Play starts this host's nodes, meters them, injects their faults, and sends traffic
if the host has a generator. Start it on every host at about the same time. The hosts
tell each other how far they are and what they have measured, and nothing else.

The first generator's host writes the reports, and exits non-zero if a promise broke.
If a host is missing, fails or goes silent, all stop their nodes and say so, but see --may-lose.`,
		Example: `  meridian bench play series --host "$(hostname)" --data /mnt/data --out results
  meridian bench play series --host "$(hostname)" --run 2 --profile --windows=-10s..0s,0s..10s`,
		Args: arguments("DIR"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := readProfiling(cmd, &p.Profiling); err != nil {
				return err
			}
			collectRarely()
			var verdicts []error
			p.Dir, p.Say = args[0], sayTo(cmd.ErrOrStderr())
			p.Report = func(r *bench.Report, file string) {
				verdicts = append(verdicts, deliver(cmd, r, ""))
				p.Say("the report is in %s", file)
			}
			err := interrupted(cmd.Context(), p.Play(cmd.Context()))
			return errors.Join(append(verdicts, err)...)
		},
	}
	f := cmd.Flags()
	f.StringVar(&p.Host, "host", "", "this host's name in the hosts file")
	f.IntSliceVar(&p.Runs, "run", nil, "play only these runs, as in 2 or 1,3 (default: all)")
	f.StringVar(&p.Data, "data", "", "make the nodes' disks in this folder (default: with the temporary files)")
	f.StringVar(&p.Out, "out", "results", "write logs, profiles and reports to this folder")
	f.DurationVar(&p.Wait, "wait", time.Minute, "how long to wait for a host that is late, or has gone silent")
	f.IntVar(&p.MayLose, "may-lose", 0, "go on without up to so many hosts that fail or go silent, if they have no generator")
	f.BoolVar(&p.Profile, "profile", false, "write CPU and heap profiles of this host's nodes and generator")
	addNodeFlags(cmd, &p.Binary)
	cobra.CheckErr(cmd.MarkFlagRequired("host"))
	return cmd
}

func benchTableCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "table PATH...",
		Short:   "Make a table of the reports in some folders",
		Long:    "Table gives a row for each report in the given files and folders, at any depth, and then\nthe median and the largest of each column. docs/bench.md describes the figures.",
		Example: "  meridian bench table results",
		Args:    arguments("PATH..."),
		RunE: func(cmd *cobra.Command, args []string) error {
			rows, err := bench.ReadRows(args)
			if err != nil {
				return err
			}
			if wantsJSON(cmd) {
				return printJSON(cmd.OutOrStdout(), rows)
			}
			cells := bench.Table(rows)
			t := newTable(cmd.OutOrStdout(), cells[0]...)
			for _, row := range cells[1:] {
				t.row(row...)
			}
			t.flush()
			return nil
		},
	}
}
