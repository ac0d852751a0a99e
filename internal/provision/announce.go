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

// Announce tells a running grid of the groups and replacements in the plan that it doesn't know. It may
// be repeated.
func (p *Plan) Announce(ctx context.Context, api apiv1connect.GridClient) error {
	listed, err := api.Directory(ctx, connect.NewRequest(&apiv1.DirectoryRequest{}))
	if err != nil {
		return fmt.Errorf("reading the registry's directory: %w", err)
	}
	for _, group := range MissingGroups(&p.Grid, listed.Msg) {
		if _, err := api.AddGroup(ctx, connect.NewRequest(AddGroupRequest(&p.Grid, group))); err != nil {
			return fmt.Errorf("adding group %v: %w", group, err)
		}
	}
	known := map[string]uint32{}
	for _, r := range listed.Msg.Replicas {
		known[fmt.Sprintf("%s/%d", r.Group, r.Index)] = r.Generation
	}
	for _, m := range p.Grid.Members {
		if m.Generation <= max(known[m.ID().String()], 1) {
			continue
		}
		replica := &apiv1.Replica{Group: m.Node.Group.String(), Index: uint32(m.Node.Index), Address: m.Address, Generation: m.Generation}
		if _, err := api.SetReplica(ctx, connect.NewRequest(&apiv1.SetReplicaRequest{Replica: replica})); err != nil {
			return fmt.Errorf("announcing node %v: %w", m.ID(), err)
		}
	}
	return nil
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
