package provision

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/grid"
	"meridian/internal/topology"
)

// AddGroupRequest describes a group to the registry.
func AddGroupRequest(t *topology.Topology, group grid.GroupID) *apiv1.AddGroupRequest {
	request := &apiv1.AddGroupRequest{Group: uint32(group)}
	for _, m := range t.Group(group) {
		request.Addresses = append(request.Addresses, m.Address)
	}
	return request
}

// AnnounceGroup makes a group that is running part of the grid. It may be repeated.
func (p *Plan) AnnounceGroup(ctx context.Context, api apiv1connect.GridClient, group grid.GroupID) error {
	if len(p.Grid.Group(group)) == 0 {
		return fmt.Errorf("group %v has not been provisioned", group)
	}
	_, err := api.AddGroup(ctx, connect.NewRequest(AddGroupRequest(&p.Grid, group)))
	return err
}

// AnnounceReplacement tells the registry of a node's new machine. It may be repeated.
func AnnounceReplacement(ctx context.Context, api apiv1connect.GridClient, m topology.Member) error {
	replica := &apiv1.Replica{Group: m.Node.Group.String(), Index: uint32(m.Node.Index), Address: m.Address, Generation: m.Generation}
	_, err := api.SetReplica(ctx, connect.NewRequest(&apiv1.SetReplicaRequest{Replica: replica}))
	return err
}

// MissingGroups returns the groups of a topology that the registry has never had.
func MissingGroups(t *topology.Topology, listed *apiv1.DirectoryResponse) (missing []grid.GroupID) {
	known := map[grid.GroupID]bool{}
	for _, g := range listed.Groups {
		known[grid.GroupID(g.Group)] = true
	}
	for _, group := range t.Groups() {
		if !known[group] {
			missing = append(missing, group)
		}
	}
	return missing
}
