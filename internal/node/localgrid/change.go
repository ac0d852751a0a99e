package localgrid

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/gateway/health"
	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// claim keeps every other goroutine and program from changing the grid until release is called, and takes in
// what they have changed so far.
func (g *Grid) claim() (release func(), err error) {
	g.planning.Lock()
	unlock, err := provision.Lock(g.Dir())
	if err != nil {
		g.planning.Unlock()
		return nil, err
	}
	release = func() { unlock(); g.planning.Unlock() }
	if err = g.plan.Reload(); err == nil {
		err = g.loadChanged()
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (g *Grid) loadChanged() error {
	g.mu.Lock()
	g.nodes = slices.DeleteFunc(g.nodes, func(n *Node) bool { return g.plan.Latest(n.ID).Removed() })
	g.mu.Unlock()
	return g.load(slices.DeleteFunc(slices.Clone(g.plan.Grid.Members), func(m topology.Member) bool {
		n := g.Node(m.ID())
		return n != nil && n.generation == m.Generation || g.options.Host != "" && provision.Host(m) != g.options.Host
	}))
}

// consult checks the plan against the registry. It does without one that doesn't answer: all of a local grid's
// nodes are in its folder, where the plan looks before it writes.
func (g *Grid) consult(ctx context.Context, replacing ...grid.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, gateway := range slices.DeleteFunc(g.Group(grid.Gateways), func(n *Node) bool { return !n.Running() }) {
		listed, err := apiv1connect.NewGridClient(operator{g}, gateway.Admin()).Directory(ctx, connect.NewRequest(&apiv1.DirectoryRequest{}))
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			return provision.ErrNotOurs
		} else if err == nil {
			if err := g.plan.CatchUp(listed.Msg, replacing...); err != nil {
				return err
			}
			return g.loadChanged()
		}
	}
	return nil
}

// Down is Stop for a grid that other programs may change. It refuses while one does, since that could start a node
// afterwards. It returns how many nodes were running.
func (g *Grid) Down() (stopped int, err error) {
	release, err := g.claim()
	if err != nil {
		return 0, err
	}
	defer release()
	running := slices.DeleteFunc(g.Nodes(), func(n *Node) bool { return !n.Running() })
	return len(running), g.Stop()
}

// AddGroup starts one more group, and returns when it can be given services.
func (g *Grid) AddGroup(ctx context.Context) (grid.GroupID, error) {
	return g.AddGroupOf(ctx, len(g.Group(grid.Registry)))
}

// AddGroupOf is AddGroup for a group of any size.
func (g *Grid) AddGroupOf(ctx context.Context, replicas int) (grid.GroupID, error) {
	release, err := g.claim()
	if err != nil {
		return 0, err
	}
	defer release()
	if err := g.consult(ctx); err != nil {
		return 0, err
	}
	group, err := g.plan.AddGroupOf(replicas, []string{provision.Host(g.plan.Grid.Members[0])}, nil)
	if err != nil {
		return 0, err
	}
	return group, g.startGroup(ctx, group)
}

// ErrOvertaken says that a group needs no finishing, since it has been drained meanwhile.
var ErrOvertaken = errors.New("the group has joined, and has been drained since")

// FinishGroup goes on with an AddGroup that was interrupted.
func (g *Grid) FinishGroup(ctx context.Context, group grid.GroupID) error {
	release, err := g.claim()
	if err != nil {
		return err
	}
	defer release()
	listed, err := g.ListGroups(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(listed, func(l *apiv1.Group) bool { return l.Group == uint32(group) && (l.Draining || l.Retired) }) {
		return ErrOvertaken
	}
	return g.startGroup(ctx, group)
}

// ListGroups asks the registry.
func (g *Grid) ListGroups(ctx context.Context) (groups []*apiv1.Group, err error) {
	err = g.retry(ctx, func(ctx context.Context, api apiv1connect.GridClient) error {
		listed, err := api.Directory(ctx, connect.NewRequest(&apiv1.DirectoryRequest{}))
		if err == nil {
			groups = listed.Msg.Groups
		}
		return err
	})
	return groups, err
}

func (g *Grid) startGroup(ctx context.Context, group grid.GroupID) error {
	if err := g.join(ctx, g.plan.Grid.Group(group)); err != nil {
		return err
	}
	return g.retry(ctx, func(ctx context.Context, api apiv1connect.GridClient) error {
		return g.plan.AnnounceGroup(ctx, api, group)
	})
}

// Replace does what an operator does about a dead machine: it gives the node new credentials, a new
// address and an empty disk, and sets the old ones aside. It returns the new Node when that has caught up.
func (g *Grid) Replace(ctx context.Context, id grid.NodeID) (*Node, error) {
	release, err := g.claim()
	if err != nil {
		return nil, err
	}
	defer release()
	if err := g.consult(ctx, id); err != nil {
		return nil, err
	}
	old := g.Node(id)
	if old == nil {
		return nil, fmt.Errorf("the grid has no node %v", id)
	}
	if err := errors.Join(g.plan.CheckReplace(id), g.checkOthers(ctx, id)); err != nil {
		return nil, err
	}
	if err := old.withdraw(); err != nil {
		return nil, err
	}
	m, err := g.plan.Replace(id, "", nil)
	if err != nil {
		return nil, err
	}
	if id.Group == grid.Gateways {
		if err := keepPublicAddress(g.plan.Folder(id), old); err != nil {
			return nil, err
		}
	}
	return g.startReplacement(ctx, m)
}

// FinishReplacement goes on with a Replace that was interrupted after it had started the new node.
func (g *Grid) FinishReplacement(ctx context.Context, id grid.NodeID) (*Node, error) {
	release, err := g.claim()
	if err != nil {
		return nil, err
	}
	defer release()
	m, _ := g.plan.Grid.Find(id)
	return g.startReplacement(ctx, m)
}

// Generation rises with each replacement of a node.
func (n *Node) Generation() uint32 { return n.generation }

func (g *Grid) startReplacement(ctx context.Context, m topology.Member) (*Node, error) {
	if err := g.join(ctx, []topology.Member{m}); err != nil {
		return nil, err
	}
	return g.Node(m.ID()), g.retry(ctx, func(ctx context.Context, api apiv1connect.GridClient) error {
		return g.plan.AnnounceReplacement(ctx, api, m, 0, true)
	})
}

// keepPublicAddress gives a new gateway the address that its clients know. The plan doesn't have it: see claims.
func keepPublicAddress(folder topology.Folder, old *Node) error {
	config, err := folder.Config()
	if err != nil {
		return err
	}
	config.Public = strings.TrimPrefix(old.Admin(), "http://")
	return topology.WriteJSON(folder.Path(topology.ConfigFile), config)
}

// withdraw ends a node for its replacement. A bounded disk is in memory, and can't be set aside.
func (n *Node) withdraw() error {
	n.changes.Lock()
	bounded := n.volume != nil
	n.changes.Unlock()
	if bounded {
		return errors.Join(n.Wipe(), n.unmount())
	}
	return n.Kill()
}

// electionTimeout is how long a replacement waits for the other replicas to be ready. They aren't during an
// election, and the machine that has just died may have been the leader.
const electionTimeout = 5 * time.Second

// checkOthers refuses to stop a replica, or to discard its disk, unless the rest of its group can do without it.
func (g *Grid) checkOthers(ctx context.Context, id grid.NodeID) error {
	if id.Group == grid.Gateways {
		return nil
	}
	observe := func() health.Observation {
		o := health.Observation{Group: &apiv1.Group{Group: uint32(id.Group)}}
		for _, n := range g.Group(id.Group) {
			var answer *control.Health // nil if it gives none
			if n.ID != id {
				answer, _ = n.health(ctx, provenHealth)
			}
			o.Replicas = append(o.Replicas, answer)
		}
		return o
	}
	for began := time.Now(); ; {
		err := health.TryLinks(ctx, observe).CheckSpared(func(index uint32) bool { return index == uint32(id.Index) })
		if err == nil || time.Since(began) > electionTimeout || !process.Sleep(ctx, electionTimeout/100) {
			return err
		}
	}
}

func (g *Grid) join(ctx context.Context, members []topology.Member) error {
	if err := errors.Join(g.followNodes(), g.load(members)); err != nil {
		return err
	}
	var nodes []*Node
	for _, m := range members {
		nodes = append(nodes, g.Node(m.ID()))
	}
	// An interrupted run may have started some. A gateway would find its own port taken.
	if err := g.bringUp(ctx, slices.DeleteFunc(slices.Clone(nodes), (*Node).Running)); err != nil {
		return err
	}
	return waitReady(ctx, nodes)
}

// announceGroups returns when the registry knows all groups. The gateways tell it of those that the grid
// began with, so this matters for one whose AddGroup was interrupted.
func (g *Grid) announceGroups(ctx context.Context) error {
	return g.retry(ctx, func(ctx context.Context, api apiv1connect.GridClient) error {
		listed, err := api.Directory(ctx, connect.NewRequest(&apiv1.DirectoryRequest{}))
		if err != nil {
			return err
		}
		for _, group := range provision.MissingGroups(&g.plan.Grid, listed.Msg) {
			if err := g.plan.AnnounceGroup(ctx, api, group); err != nil {
				return err
			}
		}
		return nil
	})
}

// retry tries one gateway after another until ctx ends, or until it is refused for good.
func (g *Grid) retry(ctx context.Context, try func(context.Context, apiv1connect.GridClient) error) error {
	final := []connect.Code{connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeInvalidArgument}
	for attempt := 0; ; attempt++ {
		urls := g.Gateways()
		attemptCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		err := try(attemptCtx, apiv1connect.NewGridClient(operator{g}, urls[attempt%len(urls)]))
		cancel()
		if err == nil || slices.Contains(final, connect.CodeOf(err)) {
			return err
		}
		select {
		case <-time.After(readyPoll):
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		}
	}
}

// An operator sends requests with a token of its own, since the grid's first may have been revoked.
type operator struct{ grid *Grid }

func (o operator) Do(request *http.Request) (*http.Response, error) {
	pass, err := o.grid.plan.Pass()
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+pass)
	return o.grid.client.Do(request)
}

// Roll restarts nodes with the program at binary, or with the same one if that is empty. It stops one at
// a time, and only in a group whose other nodes are all ready. It tells done of each. If the first doesn't
// become ready with a new program, the grid keeps its old one.
func (g *Grid) Roll(ctx context.Context, nodes []*Node, binary string, done func(*Node)) error {
	release, err := g.claim()
	if err != nil {
		return err
	}
	defer release()
	for i, n := range nodes {
		n = g.Node(n.ID) // it may have been replaced
		others := slices.DeleteFunc(g.Group(n.ID.Group), func(other *Node) bool { return other == n })
		if n.Running() {
			err := waitReady(ctx, others)
			if err == nil && grid.Minority(len(others)+1) > 0 && !g.Retired()[n.ID.Group] { // a smaller group halts in any case
				err = g.checkOthers(ctx, n.ID)
			}
			if err != nil {
				return fmt.Errorf("not stopping node %v: %w", n.ID, err)
			}
		}
		if i == 0 && binary != "" {
			err = g.tryOn(ctx, n, binary)
		} else {
			err = n.cycle(ctx)
		}
		if err != nil {
			return err
		}
		done(n)
	}
	return nil
}

func (n *Node) cycle(ctx context.Context) error {
	if err := errors.Join(n.Stop(), n.Restart()); err != nil {
		return fmt.Errorf("node %v: %w", n.ID, err)
	}
	return waitReady(ctx, []*Node{n})
}

// tryOn restarts a node with a new program and, if that fails, again with the old one.
func (g *Grid) tryOn(ctx context.Context, n *Node, binary string) error {
	undo, err := g.tryBinary(binary)
	if err != nil {
		return err
	}
	failure := g.reinstate(binary)
	if failure == nil {
		failure = n.cycle(ctx)
	}
	if failure == nil {
		g.dropOldBinary()
		return nil
	}
	if err := undo(); err != nil {
		return errors.Join(failure, err)
	}
	g.dropOldBinary()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), restTimeout) // the failure may be that time is up
	defer cancel()
	return errors.Join(failure, errors.New("the grid keeps its old program, with which that node has been started again"), n.cycle(ctx))
}

// EndTokens ends every token, and gives the grid a new operator's. Each gateway that runs is restarted.
func (g *Grid) EndTokens(ctx context.Context) error {
	release, err := g.claim()
	if err != nil {
		return err
	}
	defer release()
	if err := g.plan.EndTokens(); err != nil {
		return err
	}
	running := slices.DeleteFunc(g.Group(grid.Gateways), func(n *Node) bool { return !n.Running() })
	return errors.Join(each(running, func(n *Node) error { return n.cycle(ctx) }), g.writeManifest())
}
