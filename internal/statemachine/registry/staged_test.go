package registry

import (
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/knownbug"
)

// withTwoStaged has order 1 stage services 1 and 3, which are on group 0, by the moves 1 and 2.
func withTwoStaged(t *testing.T) tenancy {
	h := tenancy{newHarness(t, true), t}
	h.found(2, 3)
	h.want("", `order{request{stage:true moves{address:"s1" group:1} moves{address:"s3" group:1}}}`, "")
	h.apply(h.slice(nil, 0, begun(1, 100), begun(2, 100)))
	h.apply(h.slice(nil, 1, progress(1, control.Progress_STAGED), progress(2, control.Progress_STAGED)))
	h.acknowledge()
	return h
}

func (h *harness) viewOfMove(id uint64) *apiv1.Move {
	return h.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{id}}).Moves[0]
}

func TestADrainDropsAStagedCopyThatIsPaused(t *testing.T) {
	h := withTwoStaged(t)
	h.want("", `steer{ids:1 paused:true}`, "")
	h.want("", `drain{group:0}`, "")
	h.want("", `order{request{moves{address:"s1" group:1} moves{address:"s3" group:1}}}`, "")
	if dropped := h.viewOfMove(1); !strings.Contains(dropped.AbortReason, "drained") {
		t.Fatalf("the paused move is %v", dropped)
	}
	for _, id := range []uint64{2, 3} {
		if m := h.viewOfMove(id); m.Paused || m.Staged || m.Phase != apiv1.Phase_PHASE_COPYING {
			t.Errorf("the drain's move is %v", m)
		}
	}
}

func TestAStagingOrderNoLongerNamesAMoveThatAnotherHasFinished(t *testing.T) {
	h := withTwoStaged(t)
	must(0, h.do(moveOf(1, 1), nil))(t)
	h.want("", `steer{order:1 paused:true bytes_per_second:5}`, "")
	if finished, other := h.viewOfMove(1), h.viewOfMove(2); finished.Paused || finished.RateLimit != 0 || !other.Paused {
		t.Errorf("after a pause, the moves are %v and %v", finished, other)
	}
	h.want("", `cancel{order:1}`, "")
	if finished, other := h.viewOfMove(1), h.viewOfMove(2); finished.Phase.Ended() || other.Phase != apiv1.Phase_PHASE_ABORTED {
		t.Fatalf("after a cancel, the moves are %v and %v", finished, other)
	}

	h.apply(h.slice(nil, 1, prepared(1), settled(1)))
	h.apply(h.slice(nil, 0, left(1)))
	for order, want := range []int{0, 1} {
		back := new(apiv1.OrderResponse)
		must(0, h.do(orderOf(&request.Order{Request: new(apiv1.OrderRequest), BackOf: uint64(order + 1)}), back))(t)
		if len(back.Moves) != want {
			t.Errorf("the way back of order %d is %v", order+1, back)
		}
	}
}

func TestALargeOrderMovesTinyServicesWithoutTheirStagedCopies(t *testing.T) {
	many := uint32(defaults.Registry.ReviewedPerMs.Get()) + 1
	h := newHarness(t, true)
	h.found(2, 2*many)
	tiny := defaults.Registry.MoveCostBytes.Get()
	give := func(stage bool) []*apiv1.Move {
		o, response := &request.Order{Request: &apiv1.OrderRequest{Stage: stage}}, new(apiv1.OrderResponse)
		for i := range many {
			o.Request.Moves = append(o.Request.Moves, &apiv1.Placement{Address: address(2*i + 1), Group: 1})
			o.Sizes = append(o.Sizes, &request.Size{Service: 2*i + 1, Bytes: tiny})
		}
		if !stage { // one has grown since, and one could not be measured
			o.Sizes[0].Bytes, o.Sizes[1].Bytes = tiny+1, 0
		}
		must(0, h.do(orderOf(o), response))(t)
		return response.Moves
	}
	give(true)
	staged := give(true)
	must(0, h.do(&request.Command{Kind: &request.Command_Steer{Steer: &apiv1.SteerRequest{Ids: []uint64{staged[2].Id}, Paused: new(true)}}}, nil))(t)
	for i, m := range give(false) {
		if kept := m.Id == staged[i].Id; kept != (i < 3) || m.Staged || staged[i].Order != 1 {
			t.Fatalf("%v is finished by %v", staged[i], m)
		}
	}
}

func TestAStagingOrderSaysWhichOrderHasItsMove(t *testing.T) {
	h := withTwoStaged(t)
	must(0, h.do(moveOf(1, 1), nil))(t)
	answer := new(apiv1.CancelResponse)
	must(0, h.do(&request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Order: 1}}}, answer))(t)
	if len(answer.Moves) != 1 || len(answer.Refusals) != 1 || !strings.Contains(answer.Refusals[0].Reason, "order 2 has it") {
		t.Errorf("the answer is %v", answer)
	}
}

// orderOfMany sends to group 1 enough services of this size for an order that drops tiny copies.
func orderOfMany(h *harness, t *testing.T, stage bool, bytes int64) []*apiv1.Move {
	o, response := &request.Order{Request: &apiv1.OrderRequest{Stage: stage}}, new(apiv1.OrderResponse)
	for i := range uint32(defaults.Registry.ReviewedPerMs.Get()) + 1 {
		o.Request.Moves = append(o.Request.Moves, &apiv1.Placement{Address: address(2*i + 1), Group: 1})
		o.Sizes = append(o.Sizes, &request.Size{Service: 2*i + 1, Bytes: bytes})
	}
	must(0, h.do(orderOf(o), response))(t)
	return response.Moves
}

func TestAWayBackDropsNoCopyForAnOldSize(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(2, 2*uint32(defaults.Registry.ReviewedPerMs.Get()+1))
	for _, m := range orderOfMany(h.harness, t, false, 100) {
		h.apply(h.slice(nil, 0, begun(m.Id, 100)))
		sealed := prepared(m.Id)
		sealed.GetPrepared().Seal = &control.Seal{Bytes: 100}
		h.apply(h.slice(nil, 1, sealed, settled(m.Id)))
		h.apply(h.slice(nil, 0, left(m.Id)))
		h.acknowledge()
	}
	staged, back := new(apiv1.OrderResponse), new(apiv1.OrderResponse)
	must(0, h.do(orderOf(&request.Order{Request: &apiv1.OrderRequest{Stage: true, Moves: []*apiv1.Placement{{Address: address(1), Group: 0}}}}), staged))(t)
	must(0, h.do(orderOf(&request.Order{Request: new(apiv1.OrderRequest), BackOf: 1}), back))(t)
	if m := h.viewOfMove(staged.Moves[0].Id); m.Phase.Ended() || m.Staged || len(back.Refusals) > 0 {
		t.Errorf("the staged move is %v, and the refusals are %v", m, back.Refusals)
	}
}

func TestALargeOrderThatWasNotMeasuredDropsTinyCopies(t *testing.T) {
	if knownbug.Open(t, "P5404", `the tiny copy was kept`) {
		return
	}
	h := newHarness(t, true)
	h.found(2, 2*uint32(defaults.Registry.ReviewedPerMs.Get()+1))
	staged := orderOfMany(h, t, true, 100)
	if m := orderOfMany(h, t, false, 0)[0]; m.Id == staged[0].Id {
		t.Errorf("the tiny copy was kept: %v", m)
	}
}
