package registry

import (
	"errors"
	"fmt"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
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
