package rollout

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/identity/topology"
	"meridian/internal/node/program"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
)

// A Build is what a replacement's folder is to name, if the grid has had a rollout. Its host may still start an
// earlier build. That leaves only at its group's halt, and a group that was added since the rollout has none.
type Build struct{ peer *apiv1.NodeRollout } // that runs it, or nil if none is to be named

// BuildFor asks which build the rest of a node's group runs.
func BuildFor(ctx context.Context, api apiv1connect.GridClient, id grid.NodeID) (Build, error) {
	view, err := askOnce(ctx, api.Rollout, new(apiv1.RolloutRequest))
	if connect.CodeOf(err) == connect.CodeUnimplemented || err == nil && view.Registry != nil && orderIn(view).Id == 0 {
		return Build{}, nil
	} else if err != nil {
		return Build{}, err
	}
	i := slices.IndexFunc(view.Nodes, func(n *apiv1.NodeRollout) bool {
		return groupOf(n) == id.Group.String() && n.Node != id.String() && n.Ready && n.Order == 0 && n.Program != nil
	})
	if i < 0 {
		return Build{}, nil
	}
	return Build{view.Nodes[i]}, nil
}

// Mark has a new folder name the build.
func (b Build) Mark(folder topology.Folder) error {
	if b.peer == nil {
		return nil
	}
	return program.OpenStore(folder).Begin(program.SumOf(b.peer.Program), versions.Parse(b.peer.Formats))
}
