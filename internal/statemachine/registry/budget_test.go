package registry

import (
	"crypto/sha256"
	"fmt"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/placement"
	"meridian/internal/statemachine/registry/request"
)

func budgetFor(modules int, group *uint32) *request.Command {
	set := &apiv1.SetModuleBudgetRequest{Group: group, Bytes: int64(modules * grid.ModuleMemory(100))}
	return &request.Command{Kind: &request.Command_SetModuleBudget{SetModuleBudget: set}}
}

// deployCode has an operator, or else a subject, deploy the next service. It returns its group.
func (h *harness) deployCode(subject, code string, group *uint32) (uint32, error) {
	d := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte(code)}}
	list, response := new(apiv1.ListServicesResponse), new(apiv1.DeployResponse)
	must(0, h.query(&request.Query{Kind: &request.Query_Services{Services: new(apiv1.ListServicesRequest)}}, list))(h.t)
	d.Services = []*apiv1.NewService{{Address: address(list.Total + 1), Group: group}}
	if err := h.do(&request.Command{Subject: subject, Operator: subject == "", Kind: &request.Command_Deploy{Deploy: d}}, response); err != nil {
		return 0, err
	}
	return response.Services[0].Group, nil
}

func TestNoGroupIsGivenAModuleBeyondItsBudget(t *testing.T) {
	h, first, second := newHarness(t, true), new(uint32(0)), new(uint32(1))
	must(0, h.do(budgetFor(3, nil), nil))(t)
	h.found(2, 0)
	for _, code := range []string{"a", "b"} {
		must(h.deployCode("", code, first))(t)
	}
	for _, code := range []string{"a", "a", "c", "d"} { // s3 to s6
		must(h.deployCode("", code, second))(t)
	}
	h.twin.restart(t)
	_, err := h.deployCode("", "e", second)
	h.expectRefusal(err, "group 1 has no room for the module: it needs 2 MiB, and 3 others take 6 of a budget of 6")
	h.expectRefusal(h.do(upgradeOf(3, &apiv1.Module{Code: []byte("e")}), nil), "no room for the module")
	must(0, h.do(upgradeOf(6, &apiv1.Module{Code: []byte("e")}), nil))(t) // it frees its own

	order, response := new(apiv1.OrderRequest), new(apiv1.OrderResponse)
	for _, id := range []uint32{5, 6, 3} {
		order.Moves = append(order.Moves, &apiv1.Placement{Address: address(id)})
	}
	must(0, h.do(orderOf(&request.Order{Request: order}), response))(t)
	if len(response.Moves) != 2 || len(response.Refusals) != 1 || response.Refusals[0].Address != address(6) {
		t.Fatalf("only the second move was to be refused: %v", response)
	}
	_, err = h.deployCode("", "f", nil)
	h.expectRefusal(err, "no group has room for the module")
	must(0, h.do(budgetFor(4, second), nil))(t)
	if group := must(h.deployCode("", "f", nil))(t); group != 1 {
		t.Errorf("the service went to group %d, which has fewer services and no room", group)
	}
	var told []string
	for _, m := range h.told {
		if bytes := m.GetModuleBudget(); bytes != 0 {
			told = append(told, fmt.Sprintf("%d:%d", m.to, bytes>>20))
		}
	}
	if fmt.Sprint(told) != "[0:6 1:6 1:8]" {
		t.Errorf("the groups were told of these budgets: %v", told)
	}
}

func TestOneSubjectLeavesOthersRoomForModules(t *testing.T) {
	h := newHarness(t, false)
	h.found(1, 0)
	must(0, h.do(budgetFor(8, nil), nil))(t)
	for i := range 4 {
		must(h.deployCode("ann", fmt.Sprint(i), nil))(t)
	}
	_, err := h.deployCode("ann", "more", nil)
	h.expectRefusal(err, "would take 10 MiB of the budget of group 0, and may take 8")
	must(h.deployCode("bob", "more", nil))(t)
}

func TestALateBudgetDoesNotUndoTheNext(t *testing.T) {
	h, late, next := newHarness(t, false), budgetFor(1, nil), budgetFor(2, new(uint32(0)))
	h.found(1, 0)
	late.AsOf, next.AsOf = 1, 2
	must(0, h.do(next, nil))(t)
	h.expectRefusal(h.do(late, nil), "overtaken")
}

func TestTheDefaultsHaveRoomForHundredsOfGoModulesOfOneOwner(t *testing.T) {
	const size = 2_600_000
	if defaults.Host.ModuleBudget.Get()/placement.BudgetShare < 300*grid.ModuleMemory(size) || defaults.Registry.MaxModuleBytes.Get()/moduleShare < 300*size {
		t.Error("300 don't fit")
	}
}

func TestTheRegistryKeepsOnlySomeUnusedModules(t *testing.T) {
	limit := &defaults.Registry.UnusedModuleBytes
	defer limit.Set(limit.Get())
	limit.Set(20)
	h := newHarness(t, false)
	h.found(1, 1)
	var hashes [][]byte
	for n := range 6 {
		response := new(apiv1.UpgradeResponse)
		must(0, h.do(upgradeOf(1, &apiv1.Module{Code: fmt.Appendf(nil, "%10d", n)}), response))(t)
		hashes = append(hashes, response.Service.Module)
	}
	for n, hash := range hashes {
		if err := h.query(&request.Query{Kind: &request.Query_Module{Module: hash}}, new(apiv1.Module)); (err == nil) != (n >= 2) {
			t.Errorf("module %d: %v", n, err)
		}
	}
}

func TestATenantsUnusedModulesDoNotPushOutAnothers(t *testing.T) {
	limit := &defaults.Registry.UnusedModuleBytes
	defer limit.Set(limit.Get())
	limit.Set(50)
	h := newTenancy(t)
	h.want("zeta", `deploy{module{code:"zeta's old"}}`, "")
	for n := range 20 {
		h.want("acme", fmt.Sprintf(`deploy{module{code:"%10d"}}`, n), "")
	}
	for code, kept := range map[string]bool{"zeta's old": true, "         0": false, "        19": true} {
		hash := sha256.Sum256([]byte(code))
		if err := h.query(&request.Query{Kind: &request.Query_Module{Module: hash[:]}}, new(apiv1.Module)); (err == nil) != kept {
			t.Errorf("module %q: %v", code, err)
		}
	}
}
