package registry

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/registry/request"
)

// upgradePartition returns the letters of the migrations that the partition's row puts in force, or the refusal. The migration X fails.
func (h *harness) upgradePartition(number int, code, migration string, history *apiv1.MigrationHistory) string {
	plan, err := h.tryUpgrade(&apiv1.UpgradeRequest{Address: grid.PartitionAddress("cart", number), Module: &apiv1.Module{Code: []byte(code)}, Migration: migration, History: history})
	if err != nil {
		return err.Error()
	}
	return plan
}

func (h *harness) tryUpgrade(u *apiv1.UpgradeRequest) (result string, err error) {
	before := len(h.told)
	id, orders := h.begin(&request.Command{Operator: true, Kind: &request.Command_Upgrade{Upgrade: u}})
	if len(orders) > 0 && u.Migration == "X" {
		h.migrated(orders[0], []byte("it is missing"))
	} else if len(orders) > 0 {
		h.migrated(orders[0], nil)
	}
	if _, err := request.Decode(h.responses[id][0], nil); err != nil {
		return "", err
	}
	for _, m := range h.told[before:] {
		for _, row := range m.GetRows().GetRows() {
			for _, inForce := range row.InForce.GetMigrations() {
				result += inForce.Name
			}
		}
	}
	return result, nil
}

// L4002 to L4004, S4116 and S4118.
func TestEachModuleOfAClassHasItsMigrations(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 1)
	must(0, h.do(deployClass("cart", 2), nil))(t)
	for i, step := range []struct {
		partitions            []int
		code, migration, want string
	}{
		{[]int{0}, "v2", "X", "it is missing"},
		{[]int{0}, "v2", "A", "A"},
		{[]int{1}, "v3", "", "either of two modules"},
		{[]int{1, 0}, "v3", "A", "A"},
		{[]int{0, 1}, "v4", "", "A"},
		{[]int{0, 1}, "code", "", ""},
		{[]int{0, 1}, "v2", "", "A"},
		{[]int{0, 1}, "code", "", ""},
		{[]int{0, 1}, "v5", "B", "B"},
		{[]int{0, 1}, "v6", "A", "BA"},
		{[]int{0, 1}, "v5", "", "B"},
	} {
		for _, number := range step.partitions {
			got := h.upgradePartition(number, step.code, step.migration, nil)
			if got != step.want && (len(step.want) < 5 || !strings.Contains(got, step.want)) {
				t.Fatalf("step %d, %+v: %s", i, step, got)
			}
		}
	}
}

func TestTheRegistryTakesAnImportedClassesHistoryOnce(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 1)
	deploy := deployClass("cart", 2)
	deploy.GetDeploy().Class.Partition.Importing, deploy.GetDeploy().Class.Secret = true, testSecret
	must(0, h.do(deploy, nil))(t)
	history := func(code string, names ...string) *apiv1.MigrationHistory {
		told, hash := migrations.New(), sha256.Sum256([]byte(code))
		var plan migrations.Plan
		for _, name := range names {
			plan = told.With(plan, name, grid.MigrationRun(name, ""))
		}
		told.Record(hash[:], plan)
		return told.MigrationHistory
	}
	malformed, withForgotten := history("code", "A"), history("code", "A")
	malformed.Modules[0].InForce[0] = 1
	withForgotten.Migrations = append(withForgotten.Migrations, new(apiv1.ClassMigration))
	for i, step := range []struct {
		history         *apiv1.MigrationHistory
		migration, want string
	}{
		{malformed, "", "malformed"},
		{history("other code", "A"), "", "try again"},
		{withForgotten, "", "A"},
		{history("code", "B"), "A", "A"},
		{nil, "B", "has forgotten the name"},
	} {
		if got := h.upgradePartition(0, "v2", step.migration, step.history); got != step.want && (len(step.want) < 5 || !strings.Contains(got, step.want)) {
			t.Fatalf("step %d: %s", i, got)
		}
	}
}

// S4115.
func TestAMoveWaitsOnlyForTheOwnerToWithdrawOrRunAMigration(t *testing.T) {
	for _, failure := range [][]byte{[]byte("withdrawn"), nil} {
		h := newHarness(t, true)
		h.found(2, 1)
		c := upgradeOf(1, &apiv1.Module{Code: []byte("v2")})
		c.GetUpgrade().Migration = "m"
		_, orders := h.begin(c)
		before := len(h.told)
		since := func() (kinds string) {
			for _, m := range h.told[before:] {
				if m.GetWithdrawMigration() != nil {
					kinds += "withdraw "
				} else if m.GetBegin() != nil {
					kinds += "begin "
				} else if module := m.GetModule(); module != nil {
					kinds += fmt.Sprintf("%s ", module.Code)
				}
			}
			return kinds
		}
		for _, stage := range []bool{true, false} {
			answer := new(apiv1.OrderResponse)
			must(0, h.do(parse(t, fmt.Sprintf(`operator:true order{request{moves{address:"s1" group:1} stage:%t}}`, stage), new(request.Command)), answer))(t)
			if (len(answer.Refusals) > 0) != stage {
				t.Fatalf("staged: %t: %v", stage, answer)
			}
		}
		if got := since(); got != "withdraw code " {
			t.Fatalf("before the owner's answer the groups were told: %s", got)
		}
		h.migrated(orders[0], failure)
		if got, want := since(), map[bool]string{true: "withdraw code v2 begin ", false: "withdraw code begin "}[failure == nil]; got != want {
			t.Errorf("the groups were told %q, and not %q", got, want)
		}
	}
}
