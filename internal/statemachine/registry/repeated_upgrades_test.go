package registry

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// L1142.
func TestAMigrationThatAnEarlierReleaseMayHaveRunNeedsALabel(t *testing.T) {
	h := newHarness(t, false)
	r := h.exposeLeader()
	h.found(1, 1)
	r.services[0].Upgraded = r.state.Version // all that such a release has left of an upgrade
	for i, step := range []struct{ code, migration, again, want string }{
		{"code", "cents", "", "asks"},
		{"rebuilt", "cents", "", "asks"},
		{"rebuilt", "", "", "runs nothing"},
		{"rebuilt", "cents", "", "asks"},
		{"rebuilt", "index", "x", "runs"},
		{"rebuilt", "index", "", "runs nothing"},
		{"rebuilt", "cents", "", "asks"},
		{"v3", "split", "x", "runs"},
		{"v3", "split", "", "runs nothing"},
		{"v3", "join", "", "runs"},
	} {
		c := upgradeOf(1, &apiv1.Module{Code: []byte(step.code)})
		c.GetUpgrade().Migration, c.GetUpgrade().Again = step.migration, step.again
		id, orders := h.begin(c)
		got := "runs nothing"
		if len(orders) > 0 {
			got = "runs"
			h.migrated(orders[0], nil)
		}
		if _, err := request.Decode(h.responses[id][0], nil); strings.Contains(fmt.Sprint(err), "add --again") {
			got = "asks"
		} else if err != nil {
			t.Fatal(err)
		}
		if got != step.want {
			t.Errorf("step %d, %+v: it %s", i, step, got)
		}
	}
}

// S1143.
func TestNoBudgetKeepsARevivedServiceFromItsBackupsCode(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 2)
	do := func(text string) error {
		return h.do(parse(t, "operator:true "+text, new(request.Command)), nil)
	}
	must(0, errors.Join(do(fmt.Sprintf("set_module_budget{bytes:%d}", grid.ModuleMemory(4))),
		do(`revival_backup:"b" condemn_group:0`), do(`retire_group{dead:true backup:"b"}`)))(t)
	h.expectRefusal(do(`upgrade{address:"s1" module{code:"prev"}}`), "no room")
	h.expectRefusal(do(`upgrade{address:"s2" module{code:"prev"} revival:true}`), "no room")
	must(0, do(`upgrade{address:"s1" module{code:"prev"} revival:true}`))(t)
}

// L1441.
func TestAMigrationThatItsOwnerHasNotRecordedNeedsALabelAfterARevival(t *testing.T) {
	for _, code := range []string{"code", "other code"} {
		h := newHarness(t, true)
		h.found(2, 1)
		migrate := func() *request.Command {
			c := upgradeOf(1, &apiv1.Module{Code: []byte(code)})
			c.GetUpgrade().Migration = "cents"
			return c
		}
		_, orders := h.begin(migrate())
		orders[0].GetMigrate().Run = 0 // as an earlier release gives the order, or takes it
		h.migrated(orders[0], nil)
		must(0, h.do(migrate(), nil))(t)
		must(0, h.reviveGroup0())(t)
		id, orders := h.begin(migrate())
		if len(orders) > 0 {
			t.Fatalf("with %q, the migration was ordered again", code)
		}
		_, err := request.Decode(h.responses[id][0], nil)
		h.expectRefusal(err, "add --again")
	}
}

func (h *harness) operate(text string) error {
	return h.do(parse(h.t, "operator:true "+text, new(request.Command)), nil)
}

func (h *harness) reviveGroup0() error {
	return errors.Join(h.operate(`revival_backup:"b" condemn_group:0`), h.operate(`retire_group{dead:true backup:"b"}`))
}
