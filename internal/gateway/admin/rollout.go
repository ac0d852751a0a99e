package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/upgrade"
)

// An Upgrader is what a rollout needs of the gateway's node.
type Upgrader interface {
	// Survey asks every node how far it is, and gives each the instruction, unless that is nil. It waits for none for long.
	Survey(context.Context, *apiv1.SignedStaging) []*apiv1.NodeRollout
	// Verify checks an order's signature.
	Verify(*upgrade.Order) error
	// AskEarlierBuild asks a replica that has yet to switch for its health, or gives it the operator's word on its disk. It
	// returns nil for any other node or question, and if there is no answer.
	AskEarlierBuild(context.Context, grid.NodeID, *control.Question) *control.Report
	Agent() *upgrade.Agent
	Members() []grid.NodeID
}

// Rollout takes one step of an upgrade. Package rollout decides which.
func (s *Server) Rollout(ctx context.Context, r *connect.Request[apiv1.RolloutRequest]) (*connect.Response[apiv1.RolloutResponse], error) {
	if s.cfg.Upgrader == nil {
		return nil, errorf(connect.CodeFailedPrecondition, "this gateway is no node of a grid")
	}
	if r.Msg.Step == nil || r.Msg.GetStage() != nil {
		state := s.rolloutState(ctx)
		if state != nil { // which has confirmed the leader
			s.learnMembers(watching(ctx))
		}
		return connect.NewResponse(&apiv1.RolloutResponse{Registry: orderOf(state), Nodes: s.cfg.Upgrader.Survey(ctx, r.Msg.GetStage())}), nil
	}
	step, err := s.rolloutStep(r.Msg)
	if err != nil {
		return nil, err
	}
	if step.GetOrder() != nil { // the registry may halt for it before it has answered, so the caller is not kept waiting
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, queryTimeout)
		defer cancel()
	}
	state := new(request.RolloutState)
	if err := s.submit(ctx, &request.Command{Kind: &request.Command_Rollout{Rollout: step}}, state, commandTimeout); err != nil {
		return nil, err
	}
	if order := step.GetOrder(); order != nil {
		s.cfg.Upgrader.Agent().Follow(order)
	}
	return connect.NewResponse(&apiv1.RolloutResponse{Registry: orderOf(state)}), nil
}

// rolloutStep checks what the registry can't.
func (s *Server) rolloutStep(r *apiv1.RolloutRequest) (*request.RolloutStep, error) {
	step, order := &request.RolloutStep{AbortMoves: r.AbortMoves}, new(upgrade.Order)
	switch kind := r.Step.(type) {
	case *apiv1.RolloutRequest_Withdraw:
		step.Kind = &request.RolloutStep_Withdraw{Withdraw: kind.Withdraw}
	case *apiv1.RolloutRequest_Prepare:
		if proto.Unmarshal(kind.Prepare, order) != nil || !order.IsFrom(formats.Current) {
			return nil, invalid("this is no order to leave the grid's formats, %v", formats.Current)
		}
		step.Kind = &request.RolloutStep_Prepare{Prepare: order}
	case *apiv1.RolloutRequest_Order:
		if proto.Unmarshal(kind.Order, order) != nil || s.cfg.Upgrader.Verify(order) != nil {
			return nil, errorf(connect.CodePermissionDenied, "the order is not signed by this grid's authority")
		}
		step.Kind = &request.RolloutStep_Order{Order: order}
	}
	return step, nil
}

// rolloutState returns nil if the registry doesn't answer in time.
func (s *Server) rolloutState(ctx context.Context) *request.RolloutState {
	state := new(request.RolloutState)
	if _, err := s.query(ctx, &request.Query{Kind: &request.Query_Rollout{Rollout: true}}, state, glanceTimeout); err != nil {
		return nil
	}
	return state
}

func orderOf(state *request.RolloutState) *apiv1.RolloutOrder {
	if state == nil {
		return nil
	}
	return &apiv1.RolloutOrder{Order: control.Append(nil, state.Order), Ordered: state.Ordered, HoldsMoves: state.HoldsMoves, Moves: state.Moves}
}

// describeRollout returns a sentence for Status, or "" if no rollout is under way.
func (s *Server) describeRollout(ctx context.Context) string {
	const mostNamed = 8
	if s.cfg.Upgrader == nil {
		return ""
	}
	if state := s.rolloutState(watching(ctx)); state.GetHoldsMoves() && !state.Ordered {
		return fmt.Sprintf(`program %.6x is prepared, and no move starts until "meridian rollout" has finished, or withdrawn it`, state.Order.Program)
	}
	latest := s.cfg.Upgrader.Agent().Latest()
	if latest == nil || latest.Phase == upgrade.Phase_DONE {
		return ""
	}
	var behind []string
	groups, _ := s.knownGroups(ctx) // a group whose number was only reserved may never run
	for _, node := range s.cfg.Upgrader.Members() {
		joined := node.Group >= grid.Registry || slices.ContainsFunc(groups, func(g *apiv1.Group) bool { return g.Group == uint32(node.Group) })
		if joined && latest.Stage(node) < upgrade.Stage_SWITCHED {
			behind = append(behind, node.String())
		}
	}
	if len(behind) == 0 {
		return ""
	} else if len(behind) > mostNamed {
		behind = append(behind[:mostNamed], fmt.Sprintf("and %d more", len(behind)-mostNamed))
	}
	return fmt.Sprintf("program %.6x (formats %v) is ordered, and has yet to start on %s", latest.Order.Program, versions.Of(latest.Order.To), strings.Join(behind, ", "))
}
