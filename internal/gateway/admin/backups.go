package admin

import (
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/formats"
	"meridian/internal/statemachine/registry/request"
)

// errOlderCommand refuses a command that holds no answers, such as a schedule that has outlived a rollout.
func errOlderCommand() error {
	return errorf(connect.CodeFailedPrecondition, "this program is older than the grid (formats %v), and its backup would not be of one moment: "+
		"run the command, or restart the schedule, with the grid's program", formats.Current)
}

// Backup begins or records a backup. Package backup takes the steps between.
func (s *Server) Backup(ctx context.Context, r *connect.Request[apiv1.BackupRequest]) (*connect.Response[apiv1.BackupResponse], error) {
	if r.Msg.GetBegin() != "" && !r.Msg.HoldsAnswers {
		return nil, errOlderCommand()
	}
	response, err := command[apiv1.BackupResponse](ctx, s, &request.Command{Kind: &request.Command_Backup{Backup: r.Msg}})
	if err == nil { // a gateway reaches only replicas of its own formats
		response.Msg.Replicas, response.Msg.Formats = uint32(s.cfg.Sizes(grid.Registry)), formats.Current.String()
		response.Msg.HoldsAnswers = true
		s.learnMembers(watching(ctx))
		for i, size := range response.Msg.GroupReplicas { // the registry may have yet to be told of a first group's, which every gateway knows
			response.Msg.GroupReplicas[i] = max(size, uint32(s.cfg.Sizes(grid.GroupID(response.Msg.Groups[i]))))
		}
	}
	return response, err
}

// Snapshot passes one step on to a replica.
func (s *Server) Snapshot(ctx context.Context, r *connect.Request[apiv1.SnapshotRequest]) (*connect.Response[apiv1.SnapshotResponse], error) {
	in := r.Msg
	if in.Group > uint32(grid.Registry) || !s.hasReplica(ctx, grid.GroupID(in.Group), in.Replica) {
		return nil, invalid("the grid has no replica %d/%d", in.Group, in.Replica)
	}
	node := grid.NodeID{Group: grid.GroupID(in.Group), Index: uint16(in.Replica)}
	q := &control.Question{Kind: &control.Question_Snapshot{Snapshot: in}}
	switch in.Step {
	case apiv1.SnapshotRequest_STEP_HOLD, apiv1.SnapshotRequest_STEP_CUT, apiv1.SnapshotRequest_STEP_RESUME:
		return respond(s.stepCut(ctx, node.Group, q))
	}
	timeout := queryTimeout
	if in.Step == apiv1.SnapshotRequest_STEP_UNSPECIFIED || in.Step == apiv1.SnapshotRequest_STEP_RELEASE {
		timeout = glanceTimeout
	}
	encoded, err := await(ctx, func(done func([]byte, error)) { s.cfg.Router.AskForBulk(node, q, within(ctx, timeout), done) })
	report := new(control.Report)
	switch {
	case err != nil || proto.Unmarshal(encoded, report) != nil:
		return nil, errorf(connect.CodeFailedPrecondition, "replica %v has not answered", node)
	case report.Error != "":
		return nil, errorf(connect.CodeFailedPrecondition, "replica %v: %s", node, report.Error)
	case report.Snapshot == nil:
		return connect.NewResponse(new(apiv1.SnapshotResponse)), nil
	}
	return connect.NewResponse(report.Snapshot), nil
}

// stepCut refuses a number that the registry has not given out. The groups would pass it, and with it the cuts of later backups.
// That is checked in a cut's first step, so that answers aren't held for it.
func (s *Server) stepCut(ctx context.Context, group grid.GroupID, q *control.Question) (*apiv1.SnapshotResponse, error) {
	if in := q.GetSnapshot(); in.Step == apiv1.SnapshotRequest_STEP_CUT && in.Hold == nil {
		return nil, errOlderCommand()
	} else if in.Step == apiv1.SnapshotRequest_STEP_HOLD {
		survey, err := s.survey(ctx, false, queryTimeout)
		if err != nil {
			return nil, err
		} else if in.Cut > survey.Backups.GetLastCut() {
			return nil, invalid("no backup has begun with cut %d", in.Cut)
		}
	}
	report, err := s.ask(ctx, group, q, queryTimeout)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.Unwrap(err)) // its backup needs another cut
	}
	return &apiv1.SnapshotResponse{Holds: report.GetSnapshot().GetHolds()}, nil
}
