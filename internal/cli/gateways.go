package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
	"meridian/internal/node/rollout"
	"meridian/internal/protocol/grid"
)

func addGatewayCommand() *cobra.Command {
	var host string
	var given provision.Zoning
	cmd := &cobra.Command{
		Use:   "add-gateway",
		Short: "Add a gateway to a running grid",
		Long: `For a local grid, add-gateway starts the new gateway and returns when it serves. For a
provisioned one it tells the running grid, and writes the folder to run on --host.

Existing tokens work at the new gateway. Clients use it once you give them its URL.

If it times out or is interrupted, run it again within a day: it goes on with the same gateway.`,
		Example: `  meridian add-gateway
  meridian add-gateway --dir grid --host gw3`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch plan, err := provision.Open(gridDir(cmd)); {
			case err != nil:
				return err
			case plan.Local():
				return addLocalGateway(cmd)
			case host == "":
				return misuse(cmd, errors.New("name the machine with --host"))
			}
			return changeGrid(cmd, func(ctx context.Context, c hold) error {
				if err := c.checkBuild(ctx); err != nil { // the nodes of an earlier one would never count it
					return apiError{err}
				}
				if err := c.plan.Add(given); err != nil {
					return err
				}
				begun := intentIn(gridDir(cmd), "add-gateway", host)
				m, err := c.addGateway(ctx, cmd, host, begun)
				if err != nil {
					return err
				}
				build, err := rollout.BuildFor(ctx, c.api, m.ID())
				if err == nil {
					err = build.Mark(c.plan.Folder(m.ID()))
				}
				if err != nil {
					return advise(fmt.Errorf("the new folder is not whole: %w", apiError{err}), "Run the command again.")
				}
				return begun.endUnless(handOut(cmd, c.plan, []topology.Member{m}, "Clients can then use: --endpoint "+strings.Join(c.plan.Endpoints(), ",")))
			})
		},
	}
	addHostFlag(cmd, &host, &given, "(for a provisioned grid)")
	return cmd
}

// addGateway issues credentials only once the registry has accepted them.
func (c hold) addGateway(ctx context.Context, cmd *cobra.Command, host string, begun intent) (topology.Member, error) {
	if m, resumes := c.plan.BegunGateway(begun.recall()); resumes {
		fmt.Fprintln(cmd.ErrOrStderr(), goingOn)
		return m, c.plan.FinishGateway(m)
	}
	var added topology.Member
	err := c.inGenerations(func(step uint32) (err error) {
		added, err = c.plan.AddGateway(host, step, func(m topology.Member) error {
			if err := begun.begin(string(m.Statement())); err != nil {
				return err
			}
			return c.announceGateway(ctx, m, "added")
		})
		return err
	})
	return added, err
}

// inGenerations tries a change with the next generation. If another copy of the plan has given that out unchecked, it leaps.
func (c hold) inGenerations(change func(step uint32) error) error {
	for step := uint32(1); ; step = provision.Leap() {
		if err := change(step); connect.CodeOf(err) != connect.CodeAlreadyExists {
			return err
		}
		if err := c.plan.Reload(); err != nil {
			return err
		}
	}
}

func (c hold) announceGateway(ctx context.Context, m topology.Member, done string) error {
	repeat := slices.ContainsFunc(provision.Listed(c.listed), func(l topology.Member) bool { return l.Node == m.Node && l.Generation == m.Generation })
	switch err := c.plan.AnnounceReplacement(ctx, c.api, m, c.listed.Version, repeat); {
	case mayHaveHappened(err):
		return advise(fmt.Errorf("%v may or may not have been %s: %w", m.ID(), done, apiError{err}), "Run the command again.")
	case err != nil:
		return fmt.Errorf("%v was not %s: %w", m.ID(), done, apiError{err})
	}
	return nil
}

func addLocalGateway(cmd *cobra.Command) error {
	g, err := openCurrent(cmd, "host")
	if err != nil {
		return err
	}
	ctx, cancel := readiness(cmd)
	defer cancel()
	begun, resumes := intentIn(gridDir(cmd), "add-gateway"), true
	n, err := g.AddGateway(ctx, begun.recall(), func(m topology.Member) error {
		resumes = false
		return begun.begin(string(m.Statement()))
	})
	if err != nil {
		return err
	} else if resumes {
		fmt.Fprintln(cmd.ErrOrStderr(), goingOn)
	}
	return begun.endUnless(report(cmd, map[string]any{"node": n.ID.String(), "url": n.Admin(), "pid": n.PID(), "gateways": g.Gateways()},
		"Gateway %d serves at %s.", n.ID.Index, n.Admin()))
}

func removeGatewayCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove-gateway GATEWAY",
		Short: "Take a gateway out of a running grid, and end its key",
		Long: `Remove-gateway takes a gateway's number, or its name. It needs the registry and another
gateway to answer, so the last one can't be removed. The gateway itself may be dead.

Nodes refuse its key within seconds, or within 90 s if the command can't reach them. It then
stops, and doesn't start again. A local grid's gateway is first stopped cleanly. On another
machine, stop it yourself first, or its calls by plain HTTP may be left without an answer.
The Go and TypeScript clients go on at their other gateways, and no call runs twice.

Its folder also has the key that signs tokens. Erase it, or run "meridian token end-all".
The command can be run again.`,
		Example: `  meridian remove-gateway 1
  meridian remove-gateway gateway/0 --dir grid`,
		Args: arguments("GATEWAY"),
		RunE: func(cmd *cobra.Command, args []string) error {
			prefix := grid.Gateways.String() + "/"
			id, err := topology.ParseNode(prefix + strings.TrimPrefix(args[0], prefix))
			if err != nil {
				return misuse(cmd, fmt.Errorf("%.64q is not a gateway: write its number, or its name, such as gateway/1", args[0]))
			}
			plan, err := provision.Open(gridDir(cmd))
			if err != nil {
				return err
			} else if plan.Local() {
				return removeLocalGateway(cmd, id)
			}
			return changeGrid(cmd, func(ctx context.Context, c hold) error {
				if err := c.removeGateway(ctx, cmd, id); err != nil {
					return err
				}
				return reportRemoval(cmd, id, c.plan.Endpoints(), ` Erase its folder on its machine, which has the key that signs tokens, or run "meridian token end-all".`)
			}, id)
		},
	}
}

func (c hold) removeGateway(ctx context.Context, cmd *cobra.Command, id grid.NodeID) error {
	if err := c.plan.CheckRemoval(id); err != nil {
		return err
	}
	if err := c.checkBuild(ctx); err != nil { // the nodes of an earlier one would go on waiting for it
		return apiError{err}
	}
	// A gateway that removes itself may stop before it has told the others.
	config, err := plannedConfig(cmd, c.plan)
	if err != nil {
		return err
	}
	if m := c.plan.Latest(id); !m.Removed() {
		if others := slices.DeleteFunc(slices.Clone(config.Gateways), func(url string) bool { return url == c.plan.AdminURL(m) }); len(others) > 0 {
			config.Gateways = others
		}
	}
	heirs, err := client.New(config)
	if err != nil {
		return err
	}
	defer heirs.Close()
	c.api = heirs.Grid()
	if _, err := c.api.Directory(ctx, connect.NewRequest(new(apiv1.DirectoryRequest))); err != nil {
		return advise(fmt.Errorf("no other gateway answers, so nothing was changed: %w", apiError{err}), "Start or add another first.")
	}
	return c.inGenerations(func(step uint32) error {
		return c.plan.RemoveGateway(id, step, func(m topology.Member) error { return c.announceGateway(ctx, m, "removed") })
	})
}

func removeLocalGateway(cmd *cobra.Command, id grid.NodeID) error {
	g, err := openCurrent(cmd)
	if err != nil {
		return err
	}
	ctx, cancel := readiness(cmd)
	defer cancel()
	if err := g.RemoveGateway(ctx, id); err != nil {
		return err
	}
	return reportRemoval(cmd, id, g.Gateways(), "")
}

func reportRemoval(cmd *cobra.Command, id grid.NodeID, left []string, advice string) error {
	return report(cmd, map[string]any{"node": id.String(), "gateways": left},
		"Gateway %d has been removed.%s\nClients can use: --endpoint %s", id.Index, advice, strings.Join(left, ","))
}
