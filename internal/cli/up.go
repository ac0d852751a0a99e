package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
)

const (
	gatewayPort = 7100
	// localTimeout bounds a wait for nodes to be ready. It allows for one that has gigabytes to catch up on.
	localTimeout = 10 * time.Minute
)

// report prints a result that didn't come from the API: v if JSON is wanted, or else the text.
func report(cmd *cobra.Command, v any, format string, args ...any) error {
	if wantsJSON(cmd) {
		return printJSON(cmd.OutOrStdout(), v)
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	return err
}

// readiness returns a context for waiting on nodes.
func readiness(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	waitLimit := localTimeout
	if cmd.Flags().Changed("timeout") {
		waitLimit, _ = cmd.Flags().GetDuration("timeout")
	}
	return context.WithTimeout(cmd.Context(), waitLimit)
}

func upCommand() *cobra.Command {
	var o localgrid.Options
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start a grid on this machine, or restart it from its disks",
		Long: `Up starts a grid on this machine, each replica a process of its own, and says when
every group is ready. It makes all credentials, and writes grid.json into the grid's
folder, where the other commands find it. Of a grid that is partly running, it starts the rest,
with the program that the grid has. If some nodes can't start, the others are left running.`,
		Example: `  meridian up                          # until Ctrl-C
  meridian up --groups 8 --detach      # until "meridian down"`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, flag := range []string{"groups", "replicas", "gateways"} {
				if n, _ := cmd.Flags().GetInt(flag); n < 1 && cmd.Flags().Changed(flag) {
					return misuse(cmd, fmt.Errorf("--%s must be at least 1", flag))
				}
			}
			o.Dir, o.Partly = gridDir(cmd), true
			if provision.Exists(o.Dir) && !cmd.Flags().Changed("port") {
				o.Port = 0 // its last one, where consoles and clients look for it
			}
			return up(cmd, o)
		},
	}
	f := cmd.Flags()
	f.IntVar(&o.Groups, "groups", 0, "groups that run services (default 3)")
	f.IntVar(&o.Replicas, "replicas", 0, "replicas in each group, and in the registry (default 7)")
	f.IntVar(&o.Gateways, "gateways", 0, "gateways (default 1)")
	addOldDisksFlag(cmd, &o.OldDisks)
	f.IntVar(&o.Zones, "zones", 0, "deal each group's replicas to so many zones, named a, b, and so on")
	addLeaderZoneFlag(cmd, &o.LeaderZone)
	f.IntVar(&o.Port, "port", gatewayPort, "the first gateway's port, if it is free; a grid that is restarted keeps its own")
	f.IntVar(&o.Cores, "cores", 0, "CPUs that each replica may use (default: any)")
	f.BoolVar(&o.Detach, "detach", false, "return when the grid is ready, and leave it running")
	return cmd
}

func up(cmd *cobra.Command, o localgrid.Options) error {
	ctx, cancel := readiness(cmd)
	defer cancel()
	g, err := localgrid.Start(ctx, o)
	if err != nil {
		return err
	}
	if !o.Detach {
		defer g.Stop()
	}
	if trouble := g.Trouble(); trouble == nil {
		err = reportReady(cmd, g, o.Detach)
	} else {
		err = advise(fmt.Errorf("only part of the grid is ready: %w", trouble),
			`The rest runs. See "meridian status", and mend or "meridian replace" what is broken.`)
		if !o.Detach {
			fmt.Fprintln(cmd.ErrOrStderr(), err)
			err = nil
		}
	}
	if err != nil || o.Detach {
		return err
	}
	for slices.ContainsFunc(g.Nodes(), (*localgrid.Node).Running) && pause(cmd.Context(), time.Second/2) == nil {
	}
	// Another command may have added nodes meanwhile.
	if g, err = localgrid.Open(g.Dir()); err != nil {
		return err
	}
	if cmd.Context().Err() == nil { // they have been stopped, by a down that may still hold the lock
		return g.Stop()
	}
	if _, err := g.Down(); err != nil {
		return advise(errors.Join(err, g.Stop()), `Some node may still run: "meridian down" stops it.`)
	}
	return nil
}

func reportReady(cmd *cobra.Command, g *localgrid.Grid, detached bool) error {
	manifest, err := localgrid.ReadManifest(g.Dir())
	if err != nil {
		return err
	}
	stop := "Ctrl-C"
	if detached {
		stop = `"meridian down"`
	}
	// The address holds the operator's token, which doesn't belong in a log.
	console := `"meridian console" prints its address`
	if openScreen(cmd.OutOrStdout()) != nil {
		console = consoleURL(manifest.Gateways[0], manifest.Token)
	}
	return report(cmd, manifest, "The grid is ready: %s, and a registry.\n  gateway  %s\n  console  %s\n  folder   %s\n%s stops it.",
		groupsText(g), manifest.Gateways[0], console, g.Dir(), stop)
}

// groupsText counts the groups that are not retired by their sizes, such as "2 groups of 3, 1 group of 5".
func groupsText(g *localgrid.Grid) string {
	var bySize [grid.MaxReplicas + 1]int
	retired := g.Retired()
	for id := range grid.GroupID(grid.MaxGroups) {
		if !retired[id] {
			bySize[len(g.Group(id))]++
		}
	}
	var parts []string
	for size, groups := range bySize {
		if size > 0 && groups > 0 {
			parts = append(parts, fmt.Sprintf("%s of %d", counted(groups, "group"), size))
		}
	}
	return strings.Join(parts, ", ")
}

func downCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "down",
		Short:   "Stop the grid on this machine",
		Long:    "Down stops every process of a local grid, however it was started. The disks stay, and up restarts from them.\nIt refuses while another command is starting or changing the grid.",
		Example: "  meridian down\n  meridian down && rm -r .meridian     # and forget all its data",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			endpoints, _ := cmd.Flags().GetString("endpoint") // it undoes up, which doesn't heed the environment either
			g, err := openLocal(cmd, endpoints)
			if err != nil {
				return err
			}
			running, err := g.Down()
			if err != nil {
				return err
			}
			return report(cmd, map[string]int{"stopped": running}, "Stopped %s. The data stays in %s.", counted(running, "node"), g.Dir())
		},
	}
}

func restartCommand() *cobra.Command {
	var binary string
	var gateways bool
	cmd := &cobra.Command{
		Use:   "restart [NODE...]",
		Short: "Restart a local grid's replicas one by one, with no call failing",
		Long: `Restart stops one replica at a time, only when the rest of its group is ready, and
waits for it to be ready again. A leader hands over first. If the first node doesn't become
ready with a new program, the grid keeps its old one.

Gateways are left alone unless they are asked for: a client rides out their restart only
if it resends. For a grid on other machines, see docs/deploy.md.`,
		Example: `  meridian restart
  meridian restart --binary ./meridian --gateways    # of the same formats; see rollout
  meridian restart 2/4 registry/0`,
		RunE: func(cmd *cobra.Command, args []string) error {
			g, err := openLocal(cmd, namedEndpoints(cmd))
			if err != nil {
				return err
			}
			nodes, err := chooseNodes(g, args, gateways)
			if err != nil {
				return err
			}
			ctx, cancel := readiness(cmd)
			defer cancel()
			var done []string
			err = g.Roll(ctx, nodes, binary, func(n *localgrid.Node) {
				done = append(done, n.ID.String())
				fmt.Fprintf(cmd.ErrOrStderr(), "Node %v is ready again (%d of %d).\n", n.ID, len(done), len(nodes))
			})
			if err != nil {
				return err
			}
			return report(cmd, map[string]any{"restarted": done}, "Restarted %s.", counted(len(done), "node"))
		},
	}
	cmd.Flags().StringVar(&binary, "binary", "", "the program that the nodes run from now on")
	cmd.Flags().BoolVar(&gateways, "gateways", false, "restart the gateways too, last")
	return cmd
}

func chooseNodes(g *localgrid.Grid, names []string, gateways bool) (nodes []*localgrid.Node, err error) {
	retired := g.Retired()
	for _, name := range names {
		id, err := topology.ParseNode(name)
		if err != nil {
			return nil, err
		}
		if g.Node(id) == nil {
			return nil, fmt.Errorf("the grid has no node %v", id)
		}
		if retired[id.Group] {
			return nil, fmt.Errorf("node %v is not started again: its group has been retired", id)
		}
		nodes = append(nodes, g.Node(id))
	}
	if len(names) == 0 {
		nodes = slices.DeleteFunc(g.Nodes(), func(n *localgrid.Node) bool { return n.ID.Group == grid.Gateways || retired[n.ID.Group] })
	}
	if gateways {
		nodes = append(nodes, g.Group(grid.Gateways)...)
	}
	return nodes, nil
}
