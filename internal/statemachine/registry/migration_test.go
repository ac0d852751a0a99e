package registry

import (
	"fmt"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

// begin gives a command, and returns its id and the migrations that groups are told to run.
func (h *harness) begin(c *request.Command) (id uint64, orders []told) {
	before, r := len(h.told), h.request(c)
	h.apply(machine.Inputs(nil).Request(r))
	h.compile(before)
	h.acknowledge()
	for _, m := range h.told[before:] {
		if m.GetMigrate() != nil {
			orders = append(orders, m)
		}
	}
	return r.ID, orders
}

// migrated answers for a service's owner.
func (h *harness) migrated(order told, failure []byte) {
	m, before := order.GetMigrate(), len(h.told)
	h.apply(h.slice(nil, order.to, &control.Message{Kind: &control.Message_Migrated{Migrated: &control.Migrated{Service: m.Service, Number: m.Number, Failure: failure, Recorded: failure == nil && m.Run != 0}}}))
	h.compile(before)
	h.acknowledge()
}

func TestAnUpgradeThatIsGivenAgainMigratesOnce(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 1)
	for i, step := range []struct {
		code, migration, again string
		fails, runs, refused   bool
	}{
		{code: "v2", migration: "cents", fails: true, runs: true},
		{code: "v2", migration: "cents", runs: true},
		{code: "v2", migration: "cents"},
		{code: "v2", migration: "index", runs: true},
		{code: "v2"},
		{code: "v2", migration: "cents"},
		{code: "v2", migration: "cents", again: "monday", runs: true},
		{code: "v2", migration: "cents", again: "monday"},
		{code: "v2, rebuilt", migration: "cents", refused: true}, // L4005
		{code: "v1"},
		{code: "v2", migration: "index", refused: true},
		{code: "v2", migration: "index", again: "monday", runs: true},
	} {
		c := upgradeOf(1, &apiv1.Module{Code: []byte(step.code)})
		c.GetUpgrade().Migration, c.GetUpgrade().Again = step.migration, step.again
		id, orders := h.begin(c)
		if (len(orders) > 0) != step.runs {
			t.Fatalf("step %d, %+v: %d migrations were ordered", i, step, len(orders))
		}
		if step.fails {
			h.migrated(orders[0], []byte("no"))
		} else if step.runs {
			h.migrated(orders[0], nil)
		}
		answer := new(apiv1.UpgradeResponse)
		if _, err := request.Decode(h.responses[id][0], answer); (err != nil) != (step.fails || step.refused) || answer.MigratedBefore != (!step.runs && !step.refused && step.migration != "") {
			t.Errorf("step %d, %+v: %v, %v", i, step, answer, err)
		}
	}
}

func TestTheModulesOfWaitingMigrationsCountAgainstTheBudget(t *testing.T) {
	for tenant, fit := range map[string]int{"": 6, "acme": 2} {
		h := newTenancy(t)
		h.want("", fmt.Sprintf("set_module_budget{bytes:%d}", 7*grid.ModuleMemory(4)), "")
		deploy := `deploy{module{code:"code"}`
		for i := range 9 {
			deploy += fmt.Sprintf(`services{address:"acme:%d" group:0}`, i)
		}
		h.want("acme", deploy+"}", "")
		accepted := 0
		for i := range 8 {
			c := parse(t, fmt.Sprintf(`upgrade{address:"acme:%d" module{code:"new%[1]d"} migration:"m"}`, i), new(request.Command))
			if tenant != "" {
				c.Tenant, c.Subject = tenant, "bob"
			}
			id, orders := h.begin(c)
			if accepted += len(orders); len(orders) == 0 {
				if _, err := request.Decode(h.responses[id][0], nil); !strings.Contains(fmt.Sprint(err), "budget") {
					t.Fatal(err)
				}
			}
		}
		if accepted != fit {
			t.Errorf("%d migrations of %q were accepted, and %d fit", accepted, tenant, fit)
		}
	}
}

func TestTheOwnerDecidesTheDeletionOfAnExportedService(t *testing.T) {
	h := newTenancy(t)
	for _, failure := range [][]byte{[]byte("its keys have changed"), nil} {
		id, orders := h.begin(parse(t, `delete{exported{address:"s1" digest:7}}`, new(request.Command)))
		if len(orders) != 1 || orders[0].GetMigrate().DeleteIf.GetDigest() != 7 {
			t.Fatalf("the owner was told %v", orders)
		}
		h.want("", `where{address:"s1"}`, "")
		h.want("", `upgrade{address:"s1" module{code:"code"}}`, "is being deleted")
		h.migrated(orders[0], failure)
		if _, err := request.Decode(h.responses[id][0], nil); failure != nil {
			h.expectRefusal(err, `"s1" was not deleted: its keys have changed`)
		} else {
			must(0, err)(t)
		}
	}
	h.want("", `where{address:"s1"}`, "has been deleted")
	h.want("acme", `delete{exported{address:"s1"}}`, "not an address of the tenant")
	h.want("", `delete{address:"a" exported{address:"b"}}`, "not both")
}

// L5045.
func TestNoExportComesBetweenAnotherAndItsDeletion(t *testing.T) {
	h := newTenancy(t)
	const export, deletion = `to_change:true to_export:true where{address:"s1"}`, `delete{exported{address:"s1" digest:7}}`
	h.want("", export, "")
	delayed := fmt.Sprintf("as_of:%d %s", h.leader.Index(), deletion)
	h.want("", export, "")
	h.want("", delayed, "has overtaken")

	_, orders := h.begin(parse(t, fmt.Sprintf("as_of:%d %s", h.leader.Index(), deletion), new(request.Command)))
	h.want("", export, "is being deleted")
	h.migrated(orders[0], []byte("its keys have changed"))
	h.want("", export, "")
}
