package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/identity/topology"
	"meridian/internal/node"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/provision"
	"meridian/internal/node/rollout"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/textfile"
	"meridian/internal/replica/formats"
)

const announceTimeout = 30 * time.Second

func provisionCommand() *cobra.Command { return provisionCommandFor(new(provision.Spec)) }

func provisionCommandFor(spec *provision.Spec) *cobra.Command {
	var hosts hostFlags
	cmd := &cobra.Command{
		Use:   "provision",
		Short: "Turn a list of hosts into each node's configuration and credentials",
		Long: `Provision writes a folder for each node under --dir, and hosts.txt, which says where each
belongs. Copy them there, and run "meridian node" on each. Keep --dir secret and safe: it
holds the grid's keys, which add-group and replace need. docs/deploy.md has the steps.`,
		Example: `  meridian provision --dir grid --groups 3 --hosts-file hosts --gateway-hosts gw1,gw2 --data /var/lib/meridian`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if spec.Hosts, err = hosts.read(cmd, &spec.Zoning); err != nil {
				return misuse(cmd, err)
			}
			if spec.Gateways, err = parseHosts("--gateway-hosts", spec.Gateways, &spec.Zoning); err != nil {
				return misuse(cmd, err)
			}
			if len(spec.Gateways) == 0 {
				spec.Gateways = spec.Hosts[:1]
			}
			if err := os.MkdirAll(gridDir(cmd), 0o700); err != nil {
				return err
			}
			unlock, err := provision.Lock(gridDir(cmd))
			if err != nil {
				return err
			}
			defer unlock()
			plan, err := provision.Create(gridDir(cmd), *spec)
			if err != nil {
				return adviseOnZones(err)
			}
			if warning := plan.GatewayZoneWarning(); warning != "" {
				fmt.Fprintln(cmd.ErrOrStderr(), warning)
			}
			return handOut(cmd, plan, plan.Grid.Members, fmt.Sprintf("Clients then need: --endpoint %s --ca %s --token $(cat %s)",
				strings.Join(plan.Endpoints(), ","), filepath.Join(gridDir(cmd), topology.AuthorityFile), filepath.Join(gridDir(cmd), provision.TokenFile)))
		},
	}
	hosts.add(cmd)
	f := cmd.Flags()
	f.IntVar(&spec.Groups, "groups", 3, "groups that run services")
	f.IntVar(&spec.Replicas, "replicas", 7, "replicas in each group, and in the registry")
	addOldDisksFlag(cmd, &spec.OldDisks)
	addLeaderZoneFlag(cmd, &spec.LeaderZone)
	f.StringSliceVar(&spec.Gateways, "gateway-hosts", nil, "the host of each gateway (default: one, on the first host)")
	f.IntVar(&spec.Port, "port", 8100, "first port on each host; a node takes one for its peers, and the next for its health")
	f.IntVar(&spec.PublicPort, "public-port", gatewayPort, "gateway 0's port for clients; the others add their index")
	f.StringVar(&spec.ListenHost, "listen-host", "", "where nodes listen, such as 0.0.0.0 (default: at their host's name)")
	f.StringVar(&spec.AdminHost, "admin-host", "127.0.0.1", "where replicas serve health, metrics and profiles")
	f.StringVar(&spec.Data, "data", "", `folder on each host for its replicas' data, which "node --init" then founds (default: in the node's folder)`)
	f.StringVar(&spec.Cache, "cache", "", "folder on each host for compiled modules (default: in the node's folder)")
	f.Var((*sizeFlag)(&spec.Tuning.CopyBytesPerSecond), "copy-rate", "the most bytes a second that a replica copies for moves that name no rate")
	f.IntVar(&spec.Tuning.CacheBytes, "cache-bytes", 0, "size of each replica's write-back cache")
	f.IntVar(&spec.Tuning.BlockCacheBytes, "block-cache-bytes", 0, "size of each replica's cache of disk blocks")
	return cmd
}

func addLeaderZoneFlag(cmd *cobra.Command, chosen *string) {
	cmd.Flags().Func("leader-zone", "the `zone` whose replicas lead while they are well (default: any)", func(text string) (err error) {
		*chosen, err = topology.ParseZone(text)
		return err
	})
}

func addOldDisksFlag(cmd *cobra.Command, chosen **int) {
	const usage = "the `number` of old disks that a group tolerates when most of it restarts at once (default: a whole minority). " +
		"With fewer it waits for fewer replicas, and can lose confirmed calls"
	// A lower number gains availability after a power cut: with 1, five replicas of seven are enough after 2 s, and otherwise
	// all must be back. Off, since two old disks of seven then lost confirmed calls. Lower it only where no disk is ever
	// restored or rolled back, and nobody is at hand for trust-disks. See journal/bugs/L6-old-disks-in-a-power-cut.md.
	cmd.Flags().Func("old-disks", usage, func(value string) error {
		n, err := strconv.Atoi(value)
		*chosen = &n
		return err
	})
}

// handOut founds the disks that travel in their node's folder, and says where the folders go.
func handOut(cmd *cobra.Command, plan *provision.Plan, members []topology.Member, then string) error {
	if warning := plan.Crowding(members); warning != "" {
		fmt.Fprintln(cmd.ErrOrStderr(), warning)
	}
	var nodes []map[string]any
	var text strings.Builder
	table, founding := newTable(&text, "NODE", "ADDRESS", "FOLDER"), ""
	for _, m := range members {
		folder := plan.Folder(m.ID())
		config, err := folder.Config()
		if err != nil {
			return err
		}
		if founder := m.Generation == 1 && m.Node.Group != grid.Gateways; founder && plan.Data != "" {
			founding = "On a replica's first start, and never again, run it with --init before that.\n"
		} else if _, err := os.Stat(folder.Path(topology.FounderFile)); founder && !errors.Is(err, os.ErrNotExist) { // an earlier run may have
			if err := node.Found(folder, config); err != nil {
				return err
			}
		}
		nodes = append(nodes, map[string]any{"node": m.Node, "host": provision.Host(m), "address": m.Address, "admin": config.Admin, "folder": folder})
		table.row(m.ID(), m.Address, folder)
	}
	table.flush()
	return report(cmd, map[string]any{"nodes": nodes, "gateways": plan.Endpoints()},
		"%s\nCopy each folder to its host, and run \"meridian node FOLDER\" there.\n%s%s", &text, founding, then)
}

// A hold is what one command has on a provisioned grid: on its plan, which no other command can change
// meanwhile, and on its registry, with which the plan has caught up.
type hold struct {
	plan   *provision.Plan
	api    apiv1connect.GridClient // nil if the grid can't be asked, and the operator has said to go on
	listed *apiv1.DirectoryResponse
}

// changeGrid runs do on the provisioned grid in --dir, and on no other.
func changeGrid(cmd *cobra.Command, do func(context.Context, hold) error, replacing ...grid.NodeID) error {
	unlock, err := provision.Lock(gridDir(cmd))
	if err != nil {
		return err
	}
	defer unlock()
	plan, err := provision.Open(gridDir(cmd))
	if err != nil {
		return err
	}
	c, err := dialPlanned(cmd, plan)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), announceTimeout)
	defer cancel()
	listed, err := c.Grid().Directory(ctx, connect.NewRequest(new(apiv1.DirectoryRequest)))
	unchecked, _ := cmd.Flags().GetBool("unchecked")
	switch {
	case connect.CodeOf(err) == connect.CodeUnauthenticated:
		return provision.ErrNotOurs
	case err != nil && unchecked && cmd.Context().Err() == nil:
		fmt.Fprintf(cmd.ErrOrStderr(), "The grid could not be asked (%v), so nothing has been checked.\n", apiError{err})
		return do(ctx, hold{plan: plan})
	case err != nil:
		return advise(fmt.Errorf("the grid can't be asked, so nothing was changed: %w", apiError{err}),
			"Bring back a gateway and the registry, or name a gateway with --endpoint. See %q.", cmd.CommandPath()+" --help")
	}
	if err := plan.CatchUp(listed.Msg, replacing...); err != nil {
		return err
	}
	// A gateway needs no zone, and the one that is to be replaced may reach no replica.
	needed := !slices.ContainsFunc(replacing, func(id grid.NodeID) bool { return id.Group == grid.Gateways })
	if err := learnZones(ctx, c.Grid(), plan, needed); err != nil {
		return fmt.Errorf("the grid can't be asked for its zones, so nothing was changed: %w", err)
	}
	return do(ctx, hold{plan, c.Grid(), listed.Msg})
}

// zonesPause is the time between two tries to hear from a replica.
const zonesPause = 200 * time.Millisecond

// learnZones asks until a replica has answered, if the zones are needed. Status waits for nobody for long, and one that has heard
// from nobody looks like that of a grid without zones.
func learnZones(ctx context.Context, api apiv1connect.GridClient, plan *provision.Plan, needed bool) error {
	for {
		status, err := api.Status(ctx, connect.NewRequest(new(apiv1.StatusRequest)))
		if err != nil {
			return apiError{err}
		}
		if heard := plan.LearnZones(status.Msg); heard || !needed {
			return nil
		}
		if pause(ctx, zonesPause) != nil {
			return errors.New("no replica answers the gateway")
		}
	}
}

// dialPlanned finds the gateways as dial does: --dir beats the environment. The token is always the plan's own,
// so that no other grid obeys.
func dialPlanned(cmd *cobra.Command, plan *provision.Plan) (*client.Client, error) {
	config, err := plannedConfig(cmd, plan)
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

func plannedConfig(cmd *cobra.Command, plan *provision.Plan) (config client.Config, err error) {
	config = client.Config{Gateways: plan.Endpoints(), CA: plan.Authority()}
	if config.Token, err = plan.Pass(); err != nil {
		return config, err
	}
	if endpoints := namedEndpoints(cmd); endpoints != "" {
		config.Gateways = strings.Split(endpoints, ",")
	}
	if path := setting(cmd, "ca", "MERIDIAN_CA"); path != "" {
		other, err := textfile.Read(path)
		if err != nil {
			return config, fmt.Errorf("--ca: %w", err)
		}
		config.CA = append(config.CA, other...)
	}
	return config, nil
}

func addGroupCommand() *cobra.Command {
	var hosts hostFlags
	var join string
	var replicas int
	cmd := &cobra.Command{
		Use:   "add-group",
		Short: "Add a group to a running grid",
		Long: `For a local grid, add-group starts the new group and returns when it can take services.

For a provisioned one it takes two steps, so that no service is placed on a group that
isn't running: --hosts writes the new nodes' folders, and once they run, --join lets them in.
Both ask the running grid first, so that no group's number is given out twice.

Groups may differ in size. New services go to the largest, and neither rebalance nor the
autopilot moves one to a smaller group. The registry keeps the size that it began with.

If it times out or is interrupted, run it again within a day: it goes on with the same group.`,
		Example: `  meridian add-group
  meridian add-group --replicas 5
  meridian add-group --dir grid --hosts-file more-hosts
  meridian add-group --dir grid --join 3`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			plan, err := provision.Open(gridDir(cmd))
			switch sized := cmd.Flags().Changed("replicas"); {
			case err != nil:
				return err
			case join != "" && sized:
				return misuse(cmd, errors.New("--join takes no --replicas: the group got its size when its folders were written"))
			case join != "":
				return joinGroup(cmd, plan, join)
			case !sized:
				replicas = plan.Grid.Size(grid.Registry)
			}
			if err := topology.CheckSize(replicas); err != nil {
				return misuse(cmd, fmt.Errorf("--replicas: %w", err))
			} else if plan.Local() {
				return addLocalGroup(cmd, plan, replicas)
			}
			var given provision.Zoning
			machines, err := hosts.read(cmd, &given)
			if err != nil {
				return misuse(cmd, err)
			}
			return changeGrid(cmd, func(ctx context.Context, c hold) error {
				if err := c.checkBuild(ctx); err != nil { // the new disks get this program's formats
					return apiError{err}
				}
				if err := c.plan.Add(given); err != nil {
					return err
				}
				begun := intentIn(gridDir(cmd), "add-group", machines, replicas)
				group, err := c.addGroup(ctx, cmd, replicas, machines, begun)
				if err != nil {
					return adviseOnZones(fmt.Errorf("no group was added: %w", apiError{err}))
				}
				then := fmt.Sprintf("When they run: meridian add-group --dir %s --join %v", gridDir(cmd), group)
				return begun.endUnless(handOut(cmd, c.plan, c.plan.Grid.Group(group), then))
			})
		},
	}
	hosts.add(cmd)
	cmd.Flags().IntVar(&replicas, "replicas", 0, "replicas in the new group (default: as many as in the registry)")
	cmd.Flags().StringVar(&join, "join", "", "let in this group, whose nodes are now running")
	return cmd
}

// addGroup goes on with the group of an unfinished run, if the registry has reserved its number for that run's key.
func (c hold) addGroup(ctx context.Context, cmd *cobra.Command, replicas int, machines []string, begun intent) (grid.GroupID, error) {
	name, key, _ := strings.Cut(begun.recall(), " ")
	if group, err := grid.ParseGroup(name); err == nil && slices.Contains(provision.MissingGroups(&c.plan.Grid, c.listed), group) {
		if err := c.plan.ReserveGroup(ctx, c.api, group, key); err == nil {
			fmt.Fprintln(cmd.ErrOrStderr(), goingOn)
			return group, c.plan.FinishGroup(group)
		} else if code := connect.CodeOf(err); code != connect.CodeFailedPrecondition && code != connect.CodeAlreadyExists {
			return 0, err
		}
	}
	return c.plan.AddGroupOf(replicas, machines, func(group grid.GroupID) error {
		key := rand.Text()
		if err := begun.begin(fmt.Sprint(group, " ", key)); err != nil {
			return err
		}
		return c.plan.ReserveGroup(ctx, c.api, group, key)
	})
}

// reportGroup says how a new group gets work, which depends on the largest of the others that are to stay.
func reportGroup(cmd *cobra.Command, plan *provision.Plan, group grid.GroupID, replicas int, listed []*apiv1.Group) error {
	largest := 0
	for _, other := range listed {
		if other.Group != uint32(group) && !other.Draining && !other.Retired {
			largest = max(largest, int(other.Replicas))
		}
	}
	then := `"meridian rebalance --even services" gives it work.`
	if replicas < largest {
		then = fmt.Sprintf("It has %s and another has %d. While larger groups take services, it gets only those that you name it for, and those of groups as small.",
			counted(replicas, "replica"), largest)
	} else if replicas > largest && largest > 0 {
		then = `New services go to the largest groups, and "meridian drain" empties a smaller one.`
	}
	if registry := plan.Grid.Size(grid.Registry); replicas > registry {
		then += fmt.Sprintf(" The registry keeps its %s.", counted(registry, "replica"))
	}
	return report(cmd, map[string]any{"group": group, "replicas": replicas}, "Group %v is part of the grid. %s", group, then)
}

// openCurrent is openLocal for a change that a grid of an earlier build can't take.
func openCurrent(cmd *cobra.Command, remoteFlags ...string) (*localgrid.Grid, error) {
	g, err := openLocal(cmd, namedEndpoints(cmd), remoteFlags...)
	if err == nil && slices.Compare(g.Formats(), formats.Current) < 0 {
		return nil, errOlderGrid()
	}
	return g, err
}

func addLocalGroup(cmd *cobra.Command, plan *provision.Plan, replicas int) error {
	g, err := openCurrent(cmd, "hosts", "hosts-file")
	if err != nil {
		return err
	}
	ctx, cancel := readiness(cmd)
	defer cancel()
	begun := intentIn(gridDir(cmd), "add-group")
	group, err := grid.ParseGroup(begun.recall())
	resumes := err == nil && len(plan.Grid.Group(group)) > 0
	if size := plan.Grid.Size(group); resumes && size != replicas {
		return advise(fmt.Errorf("an earlier run was interrupted while it added group %v, of %s", group, counted(size, "replica")),
			`Finish that first: "meridian add-group --replicas %d".`, size)
	}
	if resumes {
		err = g.FinishGroup(ctx, group)
	}
	if resumes && !errors.Is(err, localgrid.ErrOvertaken) {
		fmt.Fprintln(cmd.ErrOrStderr(), goingOn)
	} else if err = begun.begin(fmt.Sprint(slices.Max(plan.Grid.Groups()) + 1)); err == nil {
		group, err = g.AddGroupOf(ctx, replicas)
	}
	if err != nil {
		return err
	}
	listed, err := g.ListGroups(ctx)
	if err != nil {
		return err
	}
	return begun.endUnless(reportGroup(cmd, plan, group, replicas, listed))
}

func joinGroup(cmd *cobra.Command, plan *provision.Plan, name string) error {
	group, err := grid.ParseGroup(name)
	if err != nil {
		return err
	}
	if plan.Local() {
		return advise(errors.New("a local grid's groups join by themselves"), `Run "meridian up" to start any that were interrupted.`)
	}
	var listed []*apiv1.Group
	err = changeGrid(cmd, func(ctx context.Context, c hold) error {
		if err := c.checkBuild(ctx); err != nil {
			return err
		}
		listed = c.listed.GetGroups()
		return c.plan.AnnounceGroup(ctx, c.api, group)
	})
	if err != nil {
		return apiError{err}
	}
	return reportGroup(cmd, plan, group, plan.Grid.Size(group), listed)
}

func replaceCommand() *cobra.Command {
	var host string
	var given provision.Zoning
	cmd := &cobra.Command{
		Use:   "replace NODE",
		Short: "Replace a dead machine",
		Long: `Replace gives a node new credentials and an empty disk. Its peers then refuse the old
machine for good, should it come back, and the new one catches up from its group.

It refuses unless a majority of the group stays, and is ready and in touch: the old
machine is ended even if the new one never starts. Its key ends within seconds, at the nodes
that can be reached. At the others it ends when they meet the new one, or next ask the registry,
which they do every 30 to 90 s. Whatever --dir holds of the old one is kept in set-aside/ there.

On a local grid it returns when the replacement is ready. For a provisioned grid it writes
the folder to run on the new machine. That needs a gateway and the registry to answer. If
they can't, --unchecked goes on without them: you must then know yourself that the group can
spare the machine, and that no other copy of the plan has replaced it. If you are wrong,
confirmed calls can be lost.

If it times out or is interrupted, run it again within a day: it goes on with the same replacement.`,
		Example: `  meridian replace 2/4
  meridian replace registry/0 --dir grid --host spare1`,
		Args: arguments("NODE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := topology.ParseNode(args[0])
			if err != nil {
				return err
			}
			plan, err := provision.Open(gridDir(cmd))
			if err != nil {
				return err
			}
			if plan.Local() {
				return replaceLocal(cmd, id)
			}
			return changeGrid(cmd, func(ctx context.Context, c hold) error {
				if err := c.plan.Add(given); err != nil {
					return err
				}
				var build rollout.Build
				if c.api != nil && id.Group == grid.Gateways { // afterwards there may be no gateway to ask
					if build, err = rollout.BuildFor(ctx, c.api, id); err != nil {
						return fmt.Errorf("the grid can't be asked for its build, so nothing was changed: %w", apiError{err})
					}
				}
				begun := intentIn(gridDir(cmd), "replace", id)
				m, _ := c.plan.Grid.Find(id)
				if begun.recall() == string(m.Statement()) && c.plan.HasFolder(m) && cmp.Or(host, provision.Host(m)) == provision.Host(m) {
					fmt.Fprintln(cmd.ErrOrStderr(), goingOn)
				} else if m, err = c.replace(ctx, id, host, begun); err != nil {
					return adviseOnZones(err)
				}
				if c.api != nil && id.Group != grid.Gateways { // the rest of the group has just been found ready
					build, err = rollout.BuildFor(ctx, c.api, id)
				}
				if err == nil {
					err = build.Mark(c.plan.Folder(id))
				}
				if err != nil {
					return advise(fmt.Errorf("the old machine has been ended, and the new folder is not whole: %w", apiError{err}), "Run the command again.")
				}
				return begun.endUnless(handOut(cmd, c.plan, []topology.Member{m}, "It needs no --init: it catches up from its group."))
			}, id)
		},
	}
	addHostFlag(cmd, &host, &given, "(default: the old one's)")
	addZoneLossFlag(cmd, &given.AllowZoneLoss)
	// Gains a way to replace a replica while no gateway or registry answers; the time saved was not measured. Off, since without
	// the check a group can lose a replica that it can't spare. Turn it on only if those are down, and you know that the rest of
	// the group is a sound majority. See journal/bugs/L10-replace-ends-a-needed-replica.md.
	cmd.Flags().Bool("unchecked", false, "go on if no gateway or no registry answers")
	return cmd
}

// replace issues credentials only once the registry has accepted them.
func (c hold) replace(ctx context.Context, id grid.NodeID, host string, begun intent) (topology.Member, error) {
	intend := func(m topology.Member) error { return begun.begin(string(m.Statement())) }
	if c.api == nil {
		return c.plan.ReplaceByLeap(id, host, intend) // the new node introduces itself to its peers
	}
	// The machines that were replaced unchecked are not to be counted on either.
	version := c.listed.Version
	for _, m := range c.plan.Unannounced(c.listed, id.Group) {
		if m.ID() == id {
			continue
		}
		if err := c.plan.AnnounceReplacement(ctx, c.api, m, version, true); err != nil {
			return m, fmt.Errorf("telling the registry of the earlier replacement of %v: %w", m.ID(), apiError{err})
		}
		version++
	}
	approve := func(m topology.Member) error {
		err := c.plan.AnnounceReplacement(ctx, c.api, m, version, false)
		if mayHaveHappened(err) {
			return advise(fmt.Errorf("the old machine may or may not have been ended, and no folder was written: %w", apiError{err}), "Run the command again.")
		} else if err != nil {
			return fmt.Errorf("node %v was not replaced: %w", id, apiError{err})
		}
		return intend(m)
	}
	// Another copy of the plan may have given out generations unchecked.
	for replace := c.plan.Replace; ; replace = c.plan.ReplaceByLeap {
		if m, err := replace(id, host, approve); connect.CodeOf(err) != connect.CodeAlreadyExists {
			return m, err
		}
	}
}

func replaceLocal(cmd *cobra.Command, id grid.NodeID) error {
	g, err := openLocal(cmd, namedEndpoints(cmd), "host")
	if err != nil {
		return err
	}
	ctx, cancel := readiness(cmd)
	defer cancel()
	begun, n := intentIn(gridDir(cmd), "replace", id), g.Node(id)
	if n == nil {
		return fmt.Errorf("the grid has no node %v", id)
	}
	if ended, present := begun.recall(), fmt.Sprint(n.Generation()); ended != "" && ended != present && n.Running() {
		fmt.Fprintln(cmd.ErrOrStderr(), goingOn)
		n, err = g.FinishReplacement(ctx, id)
	} else if err = begun.begin(present); err == nil {
		n, err = g.Replace(ctx, id)
	}
	if err != nil {
		return err
	}
	return begun.endUnless(report(cmd, map[string]any{"node": id.String(), "pid": n.PID()}, "Node %v has been replaced, and has caught up.", id))
}

func tokenEndAllCommand() *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "end-all",
		Short: "End every token, by drawing a new key",
		Long: `End-all draws a new key for tokens in the grid's folder, and writes a new operator.token.
It needs no token itself. A local grid's gateways are restarted with the key. On other
machines the old tokens work until you have copied it to a gateway, and restarted that. The
other gateways then let nobody in until they have it too.`,
		Example: "  meridian token end-all --yes",
		Args:    arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			plan, err := provision.Open(gridDir(cmd))
			switch {
			case err != nil:
				return err
			case !yes:
				return advise(errors.New("every client would need a new token"), "Give --yes to go on.")
			case plan.Local():
				err = endLocalTokens(cmd)
			default:
				err = endTokens(gridDir(cmd))
			}
			if err != nil {
				return err
			}
			said, file := "All tokens have ended.", filepath.Join(gridDir(cmd), provision.TokenFile)
			if !plan.Local() {
				said = "The old tokens may work until each gateway has the token.key of its folder in " + gridDir(cmd) + ", and has been restarted."
			}
			return report(cmd, map[string]any{"token_file": file, "ended": plan.Local()}, "%s\nThe operator's new token is in %s.", said, file)
		},
	}
	// Gains the end of every token at once; that was not measured. Off, since all clients are locked out until they have new
	// ones. Give it when the key to tokens may have leaked. See journal/bugs/H13-ended-tokens-come-back.md.
	cmd.Flags().BoolVar(&yes, "yes", false, "go on, though every client then needs a new token")
	return cmd
}

func endLocalTokens(cmd *cobra.Command) error {
	g, err := openLocal(cmd, namedEndpoints(cmd))
	if err != nil {
		return err
	}
	ctx, cancel := readiness(cmd)
	defer cancel()
	return g.EndTokens(ctx)
}

func endTokens(dir string) error {
	unlock, err := provision.Lock(dir)
	if err != nil {
		return err
	}
	defer unlock()
	plan, err := provision.Open(dir)
	if err != nil {
		return err
	}
	return plan.EndTokens()
}
