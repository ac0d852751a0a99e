package localgrid

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/grid"
	"meridian/internal/process"
	"meridian/internal/provision"
	"meridian/internal/topology"
)

// AddGroup starts one more group, and returns when it can be given services.
func (g *Grid) AddGroup(ctx context.Context) (grid.GroupID, error) {
	g.planning.Lock()
	defer g.planning.Unlock()
	group, err := g.plan.AddGroup([]string{provision.Host(g.plan.Grid.Members[0])})
	if err != nil {
		return 0, err
	}
	if err := g.join(ctx, g.plan.Grid.Group(group)); err != nil {
		return 0, err
	}
	return group, g.retry(ctx, func(ctx context.Context, api apiv1connect.GridClient) error {
		return g.plan.AnnounceGroup(ctx, api, group)
	})
}

// Replace does what an operator does about a dead machine: it gives the node new credentials, a new
// address and an empty disk. It returns the new Node when that has caught up.
func (g *Grid) Replace(ctx context.Context, id grid.NodeID) (*Node, error) {
	g.planning.Lock()
	defer g.planning.Unlock()
	old := g.Node(id)
	if old == nil {
		return nil, fmt.Errorf("the grid has no node %v", id)
	}
	if err := errors.Join(g.plan.CheckReplace(id), g.checkOthers(ctx, id)); err != nil {
		return nil, err
	}
	if err := errors.Join(old.Wipe(), old.unmount()); err != nil {
		return nil, err
	}
	m, err := g.plan.Replace(id, "")
	if err != nil {
		return nil, err
	}
	if err := g.join(ctx, []topology.Member{m}); err != nil {
		return nil, err
	}
	return g.Node(id), g.retry(ctx, func(ctx context.Context, api apiv1connect.GridClient) error {
		return provision.AnnounceReplacement(ctx, api, m)
	})
}

// electionPatience is how long a replacement waits for the other replicas to be ready. They aren't during an
// election, and the machine that has just died may have been the leader.
const electionPatience = 5 * time.Second

// checkOthers refuses to discard a disk unless the rest of its group can do without it.
func (g *Grid) checkOthers(ctx context.Context, id grid.NodeID) error {
	group := g.Group(id.Group)
	needed, began := grid.Majority(len(group)), time.Now()
	for id.Group != grid.Gateways {
		ready := 0
		for _, n := range group {
			if n.ID == id {
				continue
			}
			if _, err := n.get(ctx, "/readyz"); err == nil {
				ready++
			}
		}
		if ready >= needed {
			break
		}
		if time.Since(began) > electionPatience || !process.Sleep(ctx, electionPatience/100) {
			return fmt.Errorf("only %d other replicas of group %v are ready, and %d must be: bring them back first", ready, id.Group, needed)
		}
	}
	return nil
}

func (g *Grid) join(ctx context.Context, members []topology.Member) error {
	if err := g.load(members); err != nil {
		return err
	}
	var nodes []*Node
	for _, m := range members {
		nodes = append(nodes, g.Node(m.ID()))
	}
	return g.bringUp(ctx, nodes)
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
		attemptCtx, cancel := context.WithTimeout(ctx, requestPatience)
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

// An operator sends requests with a grid's token.
type operator struct{ grid *Grid }

func (o operator) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+o.grid.Token())
	return o.grid.client.Do(request)
}

// Roll restarts nodes with the program at binary, or with the same one if that is empty. It stops one at
// a time, and only in a group whose other nodes are all ready. It tells done of each.
func (g *Grid) Roll(ctx context.Context, nodes []*Node, binary string, done func(*Node)) error {
	if binary != "" {
		if err := g.installBinary(binary); err != nil {
			return err
		}
	}
	for _, n := range nodes {
		others := slices.DeleteFunc(g.Group(n.ID.Group), func(other *Node) bool { return other == n })
		if n.Running() {
			if err := waitReady(ctx, others); err != nil {
				return fmt.Errorf("not stopping node %v: %w", n.ID, err)
			}
		}
		if err := errors.Join(n.Stop(), n.Restart()); err != nil {
			return fmt.Errorf("node %v: %w", n.ID, err)
		}
		if err := waitReady(ctx, []*Node{n}); err != nil {
			return err
		}
		done(n)
	}
	return nil
}
