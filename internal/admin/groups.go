package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/registry/request"
)

// Directory lists the groups, and the replicas that the topology may not know.
func (s *Server) Directory(ctx context.Context, r *connect.Request[apiv1.DirectoryRequest]) (*connect.Response[apiv1.DirectoryResponse], error) {
	return query[apiv1.DirectoryResponse](ctx, s, &request.Query{Kind: &request.Query_Directory{Directory: r.Msg}})
}

// AddGroup makes a group part of the grid.
func (s *Server) AddGroup(ctx context.Context, r *connect.Request[apiv1.AddGroupRequest]) (*connect.Response[apiv1.AddGroupResponse], error) {
	if n := len(r.Msg.Addresses); n != 0 && n != s.cfg.Replicas {
		return nil, invalid("every group of this grid has %d replicas, not %d", s.cfg.Replicas, n)
	}
	return command[apiv1.AddGroupResponse](ctx, s, &request.Command{Kind: &request.Command_AddGroup{AddGroup: r.Msg}})
}

// SetReplica records a replica's new machine.
func (s *Server) SetReplica(ctx context.Context, r *connect.Request[apiv1.SetReplicaRequest]) (*connect.Response[apiv1.SetReplicaResponse], error) {
	if replica := r.Msg.Replica; replica.GetGroup() != grid.Gateways.String() && int(replica.GetIndex()) >= s.cfg.Replicas {
		return nil, invalid("a group's replicas are numbered from 0 to %d", s.cfg.Replicas-1)
	}
	return command[apiv1.SetReplicaResponse](ctx, s, &request.Command{Kind: &request.Command_SetReplica{SetReplica: r.Msg}})
}

// TrustDisks goes straight to the replicas, since the group that needs it has no leader, and may be the registry.
func (s *Server) TrustDisks(ctx context.Context, r *connect.Request[apiv1.TrustDisksRequest]) (*connect.Response[apiv1.TrustDisksResponse], error) {
	group, err := grid.ParseGroup(r.Msg.Group)
	if err != nil || group == grid.Gateways {
		return nil, invalid("%.64q is not a group: give its number, or registry", r.Msg.Group)
	}
	trust := &control.Question{Kind: &control.Question_TrustDisks{TrustDisks: true}}
	response := new(apiv1.TrustDisksResponse)
	for i, heard := range inParallel(s.replicasOf(group), func(node grid.NodeID) bool {
		report, err := s.askNode(ctx, node, trust, 2*glanceTimeout)
		return err == nil && report.Error == ""
	}) {
		if heard {
			response.Replicas = append(response.Replicas, uint32(i))
		}
	}
	if len(response.Replicas) == 0 {
		return nil, unavailable("no replica of %s has answered", nameOf(group))
	}
	s.note(ctx, "trust-disks", fmt.Sprintf("%s, replicas %v", nameOf(group), response.Replicas))
	return connect.NewResponse(response), nil
}

// Drain closes a group, and says what is left to do.
func (s *Server) Drain(ctx context.Context, r *connect.Request[apiv1.DrainRequest]) (*connect.Response[apiv1.DrainResponse], error) {
	response := new(apiv1.DrainResponse)
	err := s.submit(ctx, &request.Command{Kind: &request.Command_Drain{Drain: r.Msg}}, nil, commandTimeout)
	if err != nil || r.Msg.Undo {
		return respond(response, err)
	}
	if response.Plan, err = s.planDrain(ctx, r.Msg.Group); err != nil {
		return nil, err
	}
	response.Services, response.WaitingFor, err = s.keepsGroup(ctx, r.Msg.Group)
	response.Safe = len(response.WaitingFor) == 0
	return respond(response, err)
}

// RetireGroup refuses unless Drain would call it safe.
func (s *Server) RetireGroup(ctx context.Context, r *connect.Request[apiv1.RetireGroupRequest]) (*connect.Response[apiv1.RetireGroupResponse], error) {
	_, reasons, err := s.keepsGroup(ctx, r.Msg.Group)
	if err != nil {
		return nil, err
	}
	if len(reasons) > 0 {
		return nil, errorf(connect.CodeFailedPrecondition, "group %d is still needed: it waits for %s; run meridian drain %[1]d", r.Msg.Group, strings.Join(reasons, ", and for "))
	}
	return command[apiv1.RetireGroupResponse](ctx, s, &request.Command{Kind: &request.Command_RetireGroup{RetireGroup: r.Msg}})
}

// keepsGroup returns what has to happen before a group can go without taking a call with it.
//
// The three looks follow a call's path, so that none slips between two of them. Once every group has the
// table in which this one owns nothing, none sends it anything new. Once their streams to it are then seen
// empty, it has all that they ever sent. And once its own are then seen empty, it has passed all that on.
func (s *Server) keepsGroup(ctx context.Context, id uint32) (services uint32, reasons []string, err error) {
	survey, err := s.survey(ctx, true, queryTimeout)
	if err != nil {
		return 0, nil, err
	}
	i := slices.IndexFunc(survey.Groups, func(g *apiv1.Group) bool { return g.Group == id })
	if i < 0 {
		return 0, nil, nil // the registry says why
	}
	group := survey.Groups[i]
	if reasons = registryNeeds(survey, group); len(reasons) > 0 {
		return group.Services, reasons, nil
	}
	others := slices.Delete(slices.Clone(survey.Groups), i, i+1)
	for _, other := range inParallel(others, func(g *apiv1.Group) *apiv1.GroupStatus { return s.groupStatus(ctx, g) }) {
		if other.Condition == apiv1.Condition_CONDITION_DOWN || other.Leader == nil {
			reasons = append(reasons, fmt.Sprintf("group %s to come back, which may hold calls for it", other.Name))
		} else if slices.ContainsFunc(other.Backlog, func(b *apiv1.Backlog) bool { return b.To == fmt.Sprint(id) }) {
			reasons = append(reasons, fmt.Sprintf("the calls that group %s has sent it", other.Name))
		}
	}
	return 0, append(reasons, stillHolds(s.groupStatus(ctx, group))...), nil
}

func registryNeeds(survey *request.Survey, group *apiv1.Group) (reasons []string) {
	if group.Services > 0 {
		reasons = append(reasons, fmt.Sprintf("%d services to move", group.Services))
	}
	if slices.ContainsFunc(survey.Moving, func(m *request.Moving) bool { return m.Source == group.Group || m.Destination == group.Group }) {
		reasons = append(reasons, "its moves to end")
	}
	if len(reasons) == 0 && len(survey.Behind) > 0 {
		reasons = append(reasons, fmt.Sprintf("groups %v to hear of the latest table", survey.Behind))
	}
	return reasons
}

func stillHolds(status *apiv1.GroupStatus) (reasons []string) {
	if status.Condition == apiv1.Condition_CONDITION_DOWN || status.Leader == nil || status.Load == nil {
		return []string{"it to answer"}
	}
	if status.Load.Waiting > 0 || len(status.Backlog) > 0 {
		reasons = append(reasons, "the calls that it holds to be passed on")
	}
	if status.Load.OldCopies > 0 {
		reasons = append(reasons, fmt.Sprintf("%d old copies to be freed, which slow replicas may still read", status.Load.OldCopies))
	}
	return reasons
}
