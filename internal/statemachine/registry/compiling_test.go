package registry

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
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

// They pass through the destination's log, in front of its calls (S4100, S5206).
func TestAnOrdersModulesAreSentOneAtATime(t *testing.T) {
	for name, c := range map[string]struct {
		compilesEvery int   // so many steps
		sent          []int // after each
	}{
		"the group has them in its cache": {1, []int{1, 2, 3, 4, 4}},
		"it compiles them":                {4, []int{1, 2, 2, 2, 3, 3, 3, 3, 4, 4}},
		"its compiler is stuck":           {100, []int{1, 2, 2, 2, 2, 2, 2, 2, 2, 3, 3}},
	} {
		t.Run(name, func(t *testing.T) {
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
			for step, want := range c.sent {
				h.acknowledge()
				sent := h.modulesSent()
				if distinct := slices.Compact(slices.Sorted(slices.Values(sent))); len(sent) != want || len(distinct) != want {
					t.Fatalf("after step %d, %d modules have been sent, want %d, each once", step, len(sent), want)
				}
				if h.pass(140 * time.Millisecond); (step+1)%c.compilesEvery == 0 {
					h.apply(h.slice(nil, 1, moduleReady([]byte(sent[min(step/c.compilesEvery, len(sent)-1)]))))
				}
			}
		})
	}
}

func TestModulesAreSentInTheOrderInWhichTheyWereWanted(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 0)
	h.told = nil
	var wanted []string
	for i := range 6 {
		code := bytes.Repeat([]byte{byte(i)}, 2<<20)
		hash := sha256.Sum256(code)
		wanted = append(wanted, string(hash[:]))
		h.apply(machine.Inputs(nil).Request(h.request(deployOne(fmt.Sprint("s", i), 0, code))))
		h.pass(time.Millisecond)
	}
	for range wanted {
		h.acknowledge()
		h.pass(2 * time.Second)
	}
	if sent := h.modulesSent(); !slices.Equal(sent, wanted) {
		t.Errorf("got %.2x, want %.2x", sent, wanted)
	}
}

func TestALargeModuleIsSentInPartsWithTimeBetweenThem(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 0)
	code := make([]byte, 8*control.ModulePartBytes+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(code)
	h.told = nil
	h.apply(machine.Inputs(nil).Request(h.request(deployOne("s", 0, code))))
	var got []byte
	for step := 0; len(got) < len(code); step++ {
		before := len(got)
		for _, m := range h.told {
			if part := m.GetModule(); part != nil {
				if got = append(got, part.Code...); part.More != (len(got) < len(code)) || int(part.PartsBefore)*control.ModulePartBytes != len(got)-len(part.Code) {
					t.Fatalf("at %d bytes there is part %d, and more follow: %v", len(got), part.PartsBefore, part.More)
				}
			}
		}
		if len(got)-before > control.ModulePartBytes+5 || step > 20 {
			t.Fatalf("step %d has sent from %d bytes to %d", step, before, len(got))
		}
		h.told = nil
		h.pass(10 * time.Millisecond)
	}
	if !bytes.Equal(got, code) {
		t.Error("the parts are not the module")
	}
}

// S5006: whatever else the registry has to say waits behind that.
func TestAGroupThatAcknowledgesNothingIsSentLittleOfAModule(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 0)
	h.told, h.down[0] = nil, true
	h.apply(machine.Inputs(nil).Request(h.request(deployOne("s", 0, make([]byte, 4<<20)))))
	sent := func() (bytes int) {
		for _, m := range h.told {
			bytes += len(m.GetModule().GetCode())
		}
		return bytes
	}
	if h.pass(3 * time.Second); sent() > defaults.Registry.ModuleWindowBytes.Get()+control.ModulePartBytes {
		t.Errorf("it has been sent %d bytes", sent())
	}
	h.down[0] = false
	if h.pass(time.Second); sent() != 4<<20 {
		t.Errorf("once it is back, it has been sent %d bytes", sent())
	}
}

// modulesSent returns the hashes of those that have begun.
func (h *harness) modulesSent() (hashes []string) {
	for _, m := range h.told {
		if m.GetModule() != nil && m.GetModule().PartsBefore == 0 {
			hashes = append(hashes, string(m.GetModule().Hash))
		}
	}
	return hashes
}
