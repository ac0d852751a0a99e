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

// MarkReplacement has a new folder name the build that its group runs, if the grid has had a rollout. Its host may still start an
// earlier build. That leaves only at its group's halt, and a group that was added since the rollout has none.
func MarkReplacement(ctx context.Context, api apiv1connect.GridClient, id grid.NodeID, folder topology.Folder) error {
	view, err := askOnce(ctx, api.Rollout, new(apiv1.RolloutRequest))
	if connect.CodeOf(err) == connect.CodeUnimplemented || err == nil && view.Registry != nil && orderIn(view).Id == 0 {
		return nil
	} else if err != nil {
		return err
	}
	i := slices.IndexFunc(view.Nodes, func(n *apiv1.NodeRollout) bool {
		return groupOf(n) == id.Group.String() && n.Node != id.String() && n.Ready && n.Order == 0 && n.Program != nil
	})
	if i < 0 {
		return nil
	}
	return program.OpenStore(folder).Begin(program.SumOf(view.Nodes[i].Program), versions.Parse(view.Nodes[i].Formats))
}
