package registry

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

func TestAMoveKeepsTheLongestWaitThatItIsOffered(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 1)
	do := func(c *request.Command) {
		t.Helper()
		if err := h.do(c, nil); err != nil {
			t.Fatal(err)
		}
	}
	offer := func(wait, want time.Duration) {
		t.Helper()
		before := h.listMoves(new(apiv1.ListMovesRequest)).Sequence
		call := &apiv1.Explanation{Wait: durationpb.New(wait)}
		do(&request.Command{Kind: &request.Command_LongestWaits{LongestWaits: &request.LongestWaits{
			Waits: []*request.LongestWait{{Move: 99, Call: call}, {Move: 1}, {Move: 1, Call: call}},
		}}})
		h.twin.restart(t)
		if got := h.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{1}}).Moves[0].LongestWait.GetWait().AsDuration(); got != want {
			t.Errorf("offered %v, it has %v, want %v", wait, got, want)
		}
		if len(h.listMoves(&apiv1.ListMovesRequest{ChangedSince: &before}).Moves) > 0 || h.listMoves(new(apiv1.ListMovesRequest)).Moves[0].LongestWait != nil {
			t.Error("the wait shows in other lists")
		}
	}
	do(orderOf(&request.Order{Request: &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: address(1), Group: 1}}}}))
	offer(5, 5)
	do(&request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Ids: []uint64{1}}}})
	offer(4, 5)
	offer(6, 6)
}
