package registry

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

func TestAModuleMayWaitItsTurnForAsLongAsItsGroupCompilesOthers(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 0)
	order := new(apiv1.OrderRequest)
	for i := range 4 {
		must(0, h.do(deployOne(fmt.Sprint("s", i), 0, fmt.Append(nil, "code", i)), nil))(t)
		order.Moves = append(order.Moves, &apiv1.Placement{Address: fmt.Sprint("s", i), Group: 1})
	}
	h.told = nil
	deploy := h.request(deployOne("behind", 1, []byte("other")))
	h.apply(machine.Inputs(nil).Request(h.request(orderOf(&request.Order{Request: order}))).Request(deploy))
	h.acknowledge()
	var modules [][]byte
	for _, m := range h.told {
		if m.GetModule() != nil {
			modules = append(modules, m.GetModule().Hash)
		}
	}
	last := func() *apiv1.Move { return h.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{4}}).Moves[0] }
	for _, hash := range modules[:2] {
		h.pass(40 * time.Second)
		h.apply(h.slice(nil, 1, moduleReady(hash)))
		h.acknowledge()
	}
	if last().Phase != apiv1.Phase_PHASE_QUEUED || len(h.responses[deploy.ID]) > 0 {
		t.Fatalf("while the group compiles, the deploy has %d answers, and the move is %v", len(h.responses[deploy.ID]), last())
	}
	if h.pass(61 * time.Second); last().Phase != apiv1.Phase_PHASE_ABORTED || len(h.responses[deploy.ID]) == 0 {
		t.Errorf("once it has stopped, the deploy has %d answers, and the move is %v", len(h.responses[deploy.ID]), last())
	}
}

// They pass through the destination's log, in front of its calls (S4100).
func TestAnOrdersModulesAreSentOneAtATime(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 0)
	order := new(apiv1.OrderRequest)
	for i := range 4 {
		must(0, h.do(deployOne(fmt.Sprint("s", i), 0, bytes.Repeat([]byte{byte(i)}, 2<<20)), nil))(t)
		order.Moves = append(order.Moves, &apiv1.Placement{Address: fmt.Sprint("s", i), Group: 1})
		h.pass(time.Second)
	}
	h.told = nil
	h.apply(machine.Inputs(nil).Request(h.request(orderOf(&request.Order{Request: order}))))
	for _, want := range []int{1, 2, 3, 4, 4} {
		h.acknowledge()
		sent := map[string]int{}
		for _, m := range h.told {
			if m.GetModule() != nil {
				sent[string(m.GetModule().Hash)]++
			}
		}
		if len(sent) != want || slices.Max(slices.Collect(maps.Values(sent))) > 1 {
			t.Fatalf("%d modules have been sent, want %d, each once", len(sent), want)
		}
		h.pass(140 * time.Millisecond)
	}
}
