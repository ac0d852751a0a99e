package registry

import (
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

// Move 1 takes service 3 to group 0. An order of services 2 and 3 is previewed, and then something else happens.
func TestAnOrderIsRefusedIfItsPreviewIsOutdated(t *testing.T) {
	cancel := func() *request.Command {
		return &request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Ids: []uint64{1}}}}
	}
	staged := func(c *request.Command) *request.Command { c.GetOrder().Request.Stage = true; return c }
	for name, c := range map[string]struct {
		first, meanwhile *request.Command
		to               uint32
		stage, passes    bool
	}{
		"a refused service is free again":   {first: moveOf(3, 0), to: 3, meanwhile: cancel()},
		"one that was on its way is not":    {first: moveOf(3, 0), to: 0, meanwhile: cancel()},
		"the staged copy has gone":          {first: staged(moveOf(3, 0)), to: 0, meanwhile: cancel()},
		"a staged copy would be dropped":    {first: moveOf(3, 0), to: 3, meanwhile: staged(moveOf(2, 0))},
		"an accepted service is moving":     {first: moveOf(3, 0), to: 3, meanwhile: moveOf(2, 0)},
		"another service is moving":         {first: moveOf(3, 0), to: 3, meanwhile: moveOf(1, 1), passes: true},
		"the same moves are staged instead": {first: moveOf(3, 0), to: 3, meanwhile: moveOf(1, 1), stage: true, passes: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, true)
			h.found(4, 3)
			must(0, h.do(c.first, nil))(t)
			order, dry, answer := moveOf(2, c.to), new(apiv1.OrderResponse), new(apiv1.OrderResponse)
			wanted := order.GetOrder().Request
			wanted.Moves, wanted.AcceptInPlace = append(wanted.Moves, &apiv1.Placement{Address: address(3), Group: c.to}), true
			h.query(&request.Query{Kind: &request.Query_DryRun{DryRun: order.GetOrder()}}, dry)
			must(0, h.do(c.meanwhile, nil))(t)
			before := len(h.listMoves(new(apiv1.ListMovesRequest)).Moves)
			wanted.Preview, wanted.Stage = dry.Preview, c.stage
			if err := h.do(order, answer); !c.passes {
				h.expectRefusal(err, "outdated")
			} else if before++; err != nil {
				t.Fatal(err)
			}
			if after := h.listMoves(new(apiv1.ListMovesRequest)).Moves; len(after) != before {
				t.Errorf("the moves are %v", after)
			}
		})
	}
}
