package localgrid

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
)

// AddGateway starts one more gateway, and returns when it serves. It tells intend of the member before it writes anything.
// If begun is the statement of a member of which an interrupted call has told, it goes on with that one.
func (g *Grid) AddGateway(ctx context.Context, begun string, intend func(topology.Member) error) (*Node, error) {
	release, err := g.claim()
	if err != nil {
		return nil, err
	}
	defer release()
	if err := g.consult(ctx); err != nil {
		return nil, err
	}
	m, resumes := g.plan.BegunGateway(begun)
	if resumes {
		err = g.plan.FinishGateway(m)
	} else {
		m, err = g.plan.AddGateway(provision.Host(g.plan.Grid.Members[0]), 1, intend)
	}
	if err != nil {
		return nil, err
	}
	return g.startReplacement(ctx, m)
}

// RemoveGateway stops a gateway cleanly, and then ends its key. It may be repeated. It changes nothing unless another gateway reaches the registry.
func (g *Grid) RemoveGateway(ctx context.Context, id grid.NodeID) error {
	release, err := g.claim()
	if err != nil {
		return err
	}
	defer release()
	if err := g.consult(ctx); err != nil {
		return err
	}
	if err := g.plan.CheckRemoval(id); err != nil {
		return err
	}
	heir := g.otherGateway(ctx, id)
	if heir == nil {
		return errors.New("no other gateway runs and reaches the registry, so nothing was changed: bring those back first")
	}
	if n := g.Node(id); n != nil {
		if err := n.Stop(); err != nil {
			return err
		}
	}
	if err := g.plan.RemoveGateway(id, 1, func(m topology.Member) error { return g.plan.AnnounceReplacement(ctx, heir, m, 0, true) }); err != nil {
		return fmt.Errorf("%v has been stopped, and may not have been removed: run this again: %w", id, err)
	}
	return errors.Join(g.loadChanged(), g.writeManifest())
}

// otherGateway returns a client of one that reaches the registry, or nil.
func (g *Grid) otherGateway(ctx context.Context, besides grid.NodeID) apiv1connect.GridClient {
	for _, n := range slices.DeleteFunc(g.Group(grid.Gateways), func(n *Node) bool { return n.ID == besides || !n.Running() }) {
		api := apiv1connect.NewGridClient(operator{g}, n.Admin())
		attempt, cancel := context.WithTimeout(ctx, requestTimeout)
		_, err := api.Directory(attempt, connect.NewRequest(new(apiv1.DirectoryRequest)))
		if cancel(); err == nil {
			return api
		}
	}
	return nil
}
