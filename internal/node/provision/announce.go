package provision

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// AddGroupRequest describes a group to the registry.
func AddGroupRequest(t *topology.Topology, group grid.GroupID) *apiv1.AddGroupRequest {
	request := &apiv1.AddGroupRequest{Group: uint32(group)}
	for _, m := range t.Group(group) {
		request.Addresses = append(request.Addresses, m.Address)
	}
	return request
}

// ReserveGroup has the registry keep a group's number, so that no other copy of the plan issues credentials for it.
// It succeeds again only with the same key.
func (p *Plan) ReserveGroup(ctx context.Context, api apiv1connect.GridClient, group grid.GroupID, key string) error {
	request := connect.NewRequest(AddGroupRequest(&p.Grid, group))
	request.Msg.Reserve = true
	request.Header().Set(apiv1.KeyHeader, key)
	_, err := api.AddGroup(ctx, request)
	return err
}

// AnnounceGroup makes a group that is running part of the grid. It may be repeated.
func (p *Plan) AnnounceGroup(ctx context.Context, api apiv1connect.GridClient, group grid.GroupID) error {
	if len(p.Grid.Group(group)) == 0 {
		return fmt.Errorf("group %v has not been provisioned", group)
	}
	_, err := api.AddGroup(ctx, connect.NewRequest(AddGroupRequest(&p.Grid, group)))
	return err
}

// AnnounceReplacement tells the registry of a node's new machine. It may be repeated. It is refused if the group
// can't spare the old one, or if the directory is no longer of the given version, unless that is 0.
// Unless its credentials have been issued, it is also refused if the gateway has met a machine of that generation.
func (p *Plan) AnnounceReplacement(ctx context.Context, api apiv1connect.GridClient, m topology.Member, version uint64, issued bool) error {
	replica, err := p.vouch(m)
	if err != nil {
		return err
	}
	signature := replica.Signature
	send := func(signature []byte) error {
		replica.Signature = signature
		_, err := api.SetReplica(ctx, connect.NewRequest(&apiv1.SetReplicaRequest{Replica: replica, DirectoryVersion: version, Issued: issued}))
		return err
	}
	if !issued {
		if err := send(nil); !OnlyLacksSignature(err) {
			return err
		}
	}
	return send(signature)
}

// OnlyLacksSignature reports whether a request would have been granted with a signature: see grid.LacksSignature.
func OnlyLacksSignature(err error) bool {
	refusal, ok := errors.AsType[*connect.Error](err)
	return ok && refusal.Code() == connect.CodeInvalidArgument && strings.HasPrefix(refusal.Message(), grid.LacksSignature)
}

func (p *Plan) vouch(m topology.Member) (*apiv1.Replica, error) {
	m, err := p.authority.Vouch(m)
	return &apiv1.Replica{Group: m.Node.Group.String(), Index: uint32(m.Node.Index), Address: m.Address, Generation: m.Generation, Signature: []byte(m.Signature)}, err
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

// Listed returns the members that the registry knows of, without any that could not be saved, or reached.
func Listed(listed *apiv1.DirectoryResponse) (members []topology.Member) {
	for _, r := range listed.Replicas {
		if group, err := grid.ParseGroup(r.Group); err == nil && r.Index <= math.MaxUint16 && r.Address != "" {
			name := topology.Name{Group: group, Index: uint16(r.Index)}
			members = append(members, topology.Member{Node: name, Address: r.Address, Generation: max(r.Generation, 1), Signature: topology.Signature(r.Signature)})
		}
	}
	return members
}

// CatchUp gives a plan, which may be from a backup, the groups and replacements that the registry knows of, so
// that it gives out neither again. It refuses if the plan already has, unless that was for the node
// which is about to be replaced once more. After an error the plan must be read again.
func (p *Plan) CatchUp(listed *apiv1.DirectoryResponse, replacing ...grid.NodeID) error {
	changed, theirs := false, topology.Topology{Members: Listed(listed)}
	for _, group := range theirs.Groups() {
		if len(p.Grid.Group(group)) == 0 { // the registry lists all members of a group that was added
			p.Grid.SetSize(group, len(theirs.Group(group)))
		}
	}
	for _, m := range theirs.Members {
		own := p.Latest(m.ID())
		switch {
		case m.Node.Group != grid.Gateways && int(m.Node.Index) >= p.Grid.Size(m.Node.Group):
			return fmt.Errorf("the grid has a node %v, and this plan's group is smaller: use the newest copy of the plan", m.ID())
		case m.Generation > own.Generation && m.Removed():
			p.put(m)
			changed = true
		case m.Generation > own.Generation:
			m.Signature = ""
			p.put(m)
			_, portText, _ := net.SplitHostPort(m.Address)
			port, _ := strconv.Atoi(portText)
			sharers := p.sharers(Host(m))
			p.Taken[sharers], changed = max(p.Taken[sharers], (port-p.Port)/2+1), true
		case m.Generation < own.Generation || m.Address == own.Address:
		case m.Generation == 1 && p.Local(): // its nodes may know each other by proxies
		case m.Generation == 1:
			return fmt.Errorf("the grid's node %v is at %s, and this plan's at %s: its group was added from another copy of the plan. "+
				"Stop the nodes that this copy has made for it, and use the other copy, or a backup from before both", m.ID(), m.Address, own.Address)
		case len(replacing) == 0 || replacing[0] != m.ID():
			return fmt.Errorf("generation %d of node %v has been given out twice, for %s and %s: stop both machines, and replace it again",
				m.Generation, m.ID(), m.Address, own.Address)
		}
	}
	for _, g := range listed.Groups {
		if g.Retired && len(replacing) > 0 && replacing[0].Group == grid.GroupID(g.Group) {
			return fmt.Errorf("group %d has been retired, so it needs no replacement", g.Group)
		}
		if len(p.Grid.Group(grid.GroupID(g.Group))) == 0 {
			return fmt.Errorf("the grid has a group %d that this plan lacks: use the newest copy of the plan", g.Group)
		}
	}
	if err := p.Grid.Check(); err != nil {
		return fmt.Errorf("this plan disagrees with the grid, so use its newest copy: %w", err)
	}
	if !changed {
		return nil
	}
	return p.save()
}

// Unannounced returns the replacements in a group that the registry has not been told of.
func (p *Plan) Unannounced(listed *apiv1.DirectoryResponse, group grid.GroupID) (members []topology.Member) {
	known := topology.Topology{Members: Listed(listed)}
	for _, m := range p.Grid.Group(group) {
		if theirs, _ := known.Find(m.ID()); m.Generation > max(theirs.Generation, 1) {
			members = append(members, m)
		}
	}
	return members
}

// ErrNotOurs explains why a gateway has refused a Pass.
var ErrNotOurs = fmt.Errorf("the gateways don't have this plan's %s: they are another grid's, or have been given a new key, which belongs there too", tokenKeyFile)
