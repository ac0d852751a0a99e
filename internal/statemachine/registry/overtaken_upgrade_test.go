package registry

import (
	"bytes"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

// An upgrade waits for its module, and the operator goes back to the old one, which needs no compiling.
func TestAnUpgradeThatWasOvertakenDoesNotUndoTheLaterOne(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 2)
	before := len(h.told)
	first, other := h.request(upgradeOf(1, &apiv1.Module{Code: []byte("bad")})), h.request(upgradeOf(2, &apiv1.Module{Code: []byte("bad")}))
	h.apply(machine.Inputs(nil).Request(first).Request(other))
	later := new(apiv1.UpgradeResponse)
	must(0, h.do(upgradeOf(1, &apiv1.Module{Code: []byte("code")}), later))(t)
	h.twin.restart(t)
	h.compile(before)
	h.acknowledge()

	_, err := request.Decode(h.responses[first.ID][0], nil)
	h.expectRefusal(err, "has overtaken")
	must(request.Decode(h.responses[other.ID][0], nil))(t)
	now := new(apiv1.WhereResponse)
	must(0, h.do(&request.Command{Kind: &request.Command_Where{Where: &apiv1.WhereRequest{Address: address(1)}}}, now))(t)
	if !bytes.Equal(now.Service.Module, later.Service.Module) {
		t.Errorf("the service runs %.6x, and the last upgrade was to %.6x", now.Service.Module, later.Service.Module)
	}
}

// A gateway has looked the service up, and is then cut off while it goes on resending.
func TestAnUpgradeThatWasHeldUpOnItsWayDoesNotUndoALaterOne(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 2)
	seen := new(apiv1.WhereResponse)
	must(0, h.do(&request.Command{Kind: &request.Command_Where{Where: &apiv1.WhereRequest{Address: address(1)}}}, seen))(t)
	late := func(id uint32) error {
		c := upgradeOf(id, &apiv1.Module{Code: []byte("bad")})
		c.CheckedVersion = &seen.Version
		return h.do(c, nil)
	}
	must(0, h.do(upgradeOf(1, &apiv1.Module{Code: []byte("code")}), nil))(t)
	h.twin.restart(t)
	h.expectRefusal(late(1), "has overtaken")
	must(0, late(2))(t)
}
