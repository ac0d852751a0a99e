package registry

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// S1561. Each group has one service, with a module of its own that fills its budget.
func TestNoBudgetKeepsARevivedServiceFromAGroup(t *testing.T) {
	for roomy, heir := range map[bool]uint32{false: 1, true: 2} {
		h := newHarness(t, true)
		h.found(3, 3)
		must(0, errors.Join(h.operate(`upgrade{address:"s2" module{code:"two."}}`), h.operate(`upgrade{address:"s3" module{code:"more"}}`),
			h.operate(fmt.Sprintf("set_module_budget{bytes:%d}", grid.ModuleMemory(4)))))(t)
		if roomy {
			must(0, h.operate(fmt.Sprintf("set_module_budget{group:2 bytes:%d}", 2*grid.ModuleMemory(4))))(t)
		}
		must(0, h.reviveGroup0())(t)
		for _, c := range []struct {
			service, to                 uint32
			operator, revival, accepted bool
		}{{1, 3 - heir, true, false, false}, {3, 1, true, true, false}, {1, 3 - heir, false, true, false}, {1, 3 - heir, true, true, true}} {
			order, response := moveOf(c.service, c.to), new(apiv1.OrderResponse)
			order.Subject, order.Operator, order.GetOrder().Request.Revival = "olga", c.operator, c.revival
			must(0, h.do(order, response))(t)
			if (len(response.Moves) == 1) != c.accepted || c.accepted && response.Moves[0].Source != heir {
				t.Errorf("from the heir %d, %+v: %v", heir, c, response)
			}
		}
	}
}

// S1561.
func TestAFullRegistryTakesTheCodeOfABackup(t *testing.T) {
	const reserve = 64 << 20
	limit := &defaults.Registry.MaxModuleBytes
	for refusal, fill := range map[string]func(*harness){
		"no room for more": func(*harness) { limit.Set(int64(len("code"))) },
		"disks are full": func(h *harness) {
			h.observations = &control.Observations{Disk: &control.DiskCredit{Limit: reserve, Reserve: reserve}}
			h.apply(nil)
			h.observations = nil
		},
	} {
		t.Run(refusal, func(t *testing.T) {
			defer limit.Set(limit.Get())
			h := newHarness(t, true)
			h.found(2, 3)
			fill(h)
			must(0, h.reviveGroup0())(t)
			h.expectRefusal(h.operate(`deploy{module{code:"old1"}}`), refusal)
			store := func(code string, operator bool) ([]byte, error) {
				c, stored := deployOne("", 0, []byte(code)), new(apiv1.DeployResponse)
				c.Subject, c.Operator, c.GetDeploy().Services, c.GetDeploy().Revival = "olga", operator, nil, true
				err := h.do(c, stored)
				return stored.Module, err
			}
			_, err := store("old1", false)
			h.expectRefusal(err, refusal)
			for i, hash := range [][]byte{must(store("old1", true))(t), must(store("old3", true))(t)} { // the second must not push out the first
				c := upgradeOf(uint32(2*i+1), &apiv1.Module{Hash: hash})
				c.Operator, c.GetUpgrade().Revival = true, true
				must(0, h.do(c, nil))(t)
			}
		})
	}
}

// S1846.
func TestAnHeirKeepsTheModuleOfAPlannedRevival(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 2)
	must(0, errors.Join(h.operate(`upgrade{address:"s2" module{code:"two."}}`), h.operate(`revival_backup:"b" condemn_group:0`),
		h.operate(`upgrade{address:"s2" module{code:"more"}}`), h.operate(`retire_group{dead:true backup:"b"}`)))(t)
}

// withOwnModulesOnGroup0 founds groups of which only 0 has services. Each of those has a module of its own.
func withOwnModulesOnGroup0(t *testing.T, groups uint32, services int) *harness {
	h := newHarness(t, true)
	h.found(groups, 0)
	for i := range services {
		must(0, h.operate(fmt.Sprintf(`deploy{module{code:"own%d"} services{address:"lost%[1]d" group:0}}`, i)))(t)
	}
	return h
}

func wantServices(t *testing.T, h *harness, want ...uint32) {
	t.Helper()
	listed := new(apiv1.DirectoryResponse)
	must(0, h.query(&request.Query{Kind: &request.Query_Directory{Directory: new(apiv1.DirectoryRequest)}}, listed))(t)
	var got []uint32
	for _, g := range listed.Groups {
		got = append(got, g.Services)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the groups have %v services, want %v", got, want)
	}
}

// P2042.
func TestRevivedServicesAreSpreadThoughTheirModulesDiffer(t *testing.T) {
	h := withOwnModulesOnGroup0(t, 4, 6)
	must(0, h.reviveGroup0())(t)
	wantServices(t, h, 0, 2, 2, 2)
}

// P2041.
func TestADeployDoesNotChangeTheHeirOfAPlannedRevival(t *testing.T) {
	h := withOwnModulesOnGroup0(t, 3, 1)
	must(0, errors.Join(h.operate(`revival_backup:"b" condemn_group:0`), h.operate(`deploy{module{code:"code"} services{address:"new"}}`),
		h.operate(`retire_group{dead:true backup:"b"}`)))(t)
	wantServices(t, h, 0, 2, 0)
}

func TestAPlannedHeirThatCanNoLongerTakeAServiceIsPassedOver(t *testing.T) {
	most := &defaults.Registry.MaxGroupServices
	const deploy = `deploy{module{code:"code"} services{address:"new" group:1}}`
	for name, spoil := range map[string]func(*harness) error{
		"drained": func(h *harness) error { return h.operate(`drain{group:1}`) },
		"services": func(h *harness) error {
			most.Set(1)
			return h.operate(deploy)
		},
		"budget": func(h *harness) error {
			return errors.Join(h.operate(deploy), h.operate(fmt.Sprintf("set_module_budget{group:1 bytes:%d}", grid.ModuleMemory(4))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer most.Set(most.Get())
			h := withOwnModulesOnGroup0(t, 3, 1)
			must(0, errors.Join(h.operate(`revival_backup:"b" condemn_group:0`), spoil(h)))(t)
			h.expectRefusal(h.operate(`retire_group{dead:true backup:"b"}`), "group 2 has yet to compile")
			must(0, h.operate(`retire_group{dead:true backup:"b"}`))(t)
		})
	}
}

// P2190.
func TestDeploysOnAPlannedHeirDoNotChangeIt(t *testing.T) {
	h := withOwnModulesOnGroup0(t, 3, 1)
	must(0, errors.Join(h.operate(`revival_backup:"b" condemn_group:0`),
		h.operate(`deploy{module{code:"code"} services{address:"a" group:1} services{address:"b" group:1}}`), h.operate(`retire_group{dead:true backup:"b"}`)))(t)
	wantServices(t, h, 0, 3, 0)
}

// P2153.
func TestAFullGroupDoesNotInheritBecauseItHasTheModule(t *testing.T) {
	h := withOwnModulesOnGroup0(t, 4, 1)
	must(0, errors.Join(h.operate(`deploy{module{code:"own0"} services{address:"a" group:3} services{address:"b" group:3}}`),
		h.operate(`revival_backup:"b" condemn_group:0`), h.operate(`drain{group:1}`)))(t)
	h.expectRefusal(h.operate(`retire_group{dead:true backup:"b"}`), "group 2 has yet to compile")
	must(0, h.operate(`retire_group{dead:true backup:"b"}`))(t)
	wantServices(t, h, 0, 0, 1, 2)
}
