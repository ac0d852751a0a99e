package registry

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// classAfter takes steps such as "2A", which is the module 2 with the migration A. The module "code" is the first.
func classAfter(t *testing.T, steps ...string) (*harness, *Registry, *record.Service) {
	h := newHarness(t, false)
	r := h.exposeLeader()
	h.found(1, 1)
	must(0, h.do(deployClass("cart", 1), nil))(t)
	for _, step := range steps {
		h.upgradePartition(0, step[:1], step[1:], nil)
	}
	return h, r, r.partitions("cart")[0]
}

func editionHash(code string) []byte {
	hash := sha256.Sum256([]byte(code))
	return hash[:]
}

// expectPlans takes steps, each with the plan that it gives or some words of its refusal.
func (c *earlierClass) expectPlans(t *testing.T, pairs ...string) {
	t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		plan, err := c.upgrade(pair[0])
		if refusal := strings.Contains(pair[1], " "); refusal != (err != nil) || refusal && !strings.Contains(err.Error(), pair[1]) || !refusal && plan != pair[1] {
			t.Fatalf("%s has %q, and not %q: %v", pair[0], plan, pair[1], err)
		}
	}
}

// revivedAfter returns a class that has lost all but its first steps.
func revivedAfter(t *testing.T, kept int, steps ...string) *earlierClass {
	c, backup := newEarlierClass(t, steps...), partition27{module: "0"}
	for _, step := range steps[:kept] {
		backup = backup.after(step)
	}
	c.revive(backup)
	return c
}

const unrecorded, lostRecord = "no record says", "has lost the record"

// L5320 and L5322.
func TestTheRowsProveAModulesPlanOrItsUpgradeIsRefused(t *testing.T) {
	steps := []string{"1", "2A", "3", "4B", "5A", "6"}
	newEarlierClass(t, steps...).expectPlans(t, "0", "", "1", "", "2", "A", "3", "A", "4", "AB", "5", "AB")
	disagreeing := newEarlierClass(t, steps...)
	disagreeing.data = partition27{"6", []listed27{{name: "A"}, {name: "C"}, {name: "B"}}}
	disagreeing.expectPlans(t, "3", unrecorded, "6", "ACB", "n", "ACB")
}

// L5321.
func TestUpgradesThatARevivalHasLostAreRepeatedInOrder(t *testing.T) {
	revivedAfter(t, 0, "2A", "3B", "4").expectPlans(t, "4", lostRecord, "5", lostRecord, "3B", lostRecord, "2", lostRecord,
		"2A", "A", "5", lostRecord, "3B", "AB", "4", "AB")
}

// L5441.
func TestALostMigrationThatCameWithNoNewCodeIsRepeated(t *testing.T) {
	revivedAfter(t, 1, "1", "1A", "1B").expectPlans(t, "2", lostRecord, "1", lostRecord, "1B", lostRecord, "1A", "A", "2", lostRecord, "1B", "AB", "2", "AB")
}

func TestLostMigrationsAreGivenUpOnlyAsFarAsAsked(t *testing.T) {
	revivedAfter(t, 0, "1A", "2B", "3C").expectPlans(t, "0", "", "4", lostRecord, "2B!", "B", "2B!", "B", "4", lostRecord, "3C", "BC")
	revivedAfter(t, 0, "0A").expectPlans(t, "1X!", "it is missing", "1", lostRecord, "0!", "", "1", "", "2A", "A")
}

func TestARevivalThatHasLostNoMigrationAsksNothing(t *testing.T) {
	revivedAfter(t, 3, "1A", "2", "0", "3").expectPlans(t, "4", "")
	revivedAfter(t, 3, "1A", "0", "2B", "3B").expectPlans(t, "4", "B")
	begunEmpty := newEarlierClass(t, "1A", "2")
	begunEmpty.revive(partition27{module: "2"})
	begunEmpty.expectPlans(t, "3", "")
}

// P5442.
func TestAModuleJustBeforeAKnownOneHasItsPlan(t *testing.T) {
	newEarlierClass(t, "1", "2A", "1", "3A", "4", "5").expectPlans(t, "4", "A")
}

// L5324, L5440 and L5540.
func TestARerunMayNotTakeAnotherMigrationOutOfForce(t *testing.T) {
	t.Run("at once", func(t *testing.T) { expectNoRerun(t, "2", "2A", "3U") })
	t.Run("after going back", func(t *testing.T) { expectNoRerun(t, "2", "2A", "3U", "2") })
	t.Run("with a new build", func(t *testing.T) { expectNoRerun(t, "4", "2A", "3U", "2") })
	t.Run("from the first module", func(t *testing.T) { expectNoRerun(t, "4", "1", "2A", "3U", "1") })
	t.Run("unless that is in force again", func(t *testing.T) {
		h, _, _ := classAfter(t, "2A", "3U", "2", "4U")
		if plan, err := h.tryUpgrade(rerunOfA("4")); plan != "AUA" {
			t.Errorf("it has %q: %v", plan, err)
		}
	})
	t.Run("as a repeat after a revival", func(t *testing.T) {
		c, again := newEarlierClass(t, "2A", "3U"), func(u *apiv1.UpgradeRequest) { u.Again = "second" }
		must(c.give("2A", again))(t)
		c.each(func(s *record.Service) { s.Revivals++ })
		must(c.give("3", func(u *apiv1.UpgradeRequest) { u.Revival = true }))(t)
		c.expectPlans(t, "4", lostRecord)
		if _, err := c.give("2A", again); !strings.Contains(fmt.Sprint(err), `"U" out of force`) {
			t.Error(err)
		}
		if plan, err := c.give("4A", again); plan != "AUA" {
			t.Errorf("a new build has %q: %v", plan, err)
		}
	})
}

func rerunOfA(code string) *apiv1.UpgradeRequest {
	return &apiv1.UpgradeRequest{Address: "cart#0", Module: &apiv1.Module{Code: []byte(code)}, Migration: "A", Again: "second"}
}

func expectNoRerun(t *testing.T, code string, steps ...string) {
	h, _, _ := classAfter(t, steps...)
	id, orders := h.begin(&request.Command{Operator: true, Kind: &request.Command_Upgrade{Upgrade: rerunOfA(code)}})
	if len(orders) > 0 {
		t.Fatal("the migration was ordered")
	}
	if _, err := request.Decode(h.responses[id][0], nil); !strings.Contains(fmt.Sprint(err), `"U" out of force`) {
		t.Error(err)
	}
}

// H5326.
func TestAClassesMigrationsMustFitItsTenantsBytes(t *testing.T) {
	h := newTenancy(t)
	h.want("", `set_tenant{name:"acme" quotas{bytes:1000}}`, "")
	must(0, h.do(deployClass("acme:cart", 1024), nil))(t)
	for i := range 10 {
		u := &apiv1.UpgradeRequest{Address: "acme:cart#0", Module: &apiv1.Module{Code: []byte("code")}, Migration: strings.Repeat("m", 100), Again: fmt.Sprint(i)}
		id, orders := h.begin(&request.Command{Operator: true, Kind: &request.Command_Upgrade{Upgrade: u}})
		if len(orders) > 0 {
			h.migrated(orders[0], nil)
		}
		if _, err := request.Decode(h.responses[id][0], nil); strings.Contains(fmt.Sprint(err), "quota") != (i >= 6) {
			t.Fatalf("migration %d: %v", i, err)
		}
	}
}

// S5325.
func TestLargeRowsAreCutIntoMessagesThatFitAFrame(t *testing.T) {
	h, r, s := classAfter(t)
	row := rowOf(s)
	row.InForce = &control.InForce{Migrations: migrations.Plan{{Name: strings.Repeat("m", 1<<20), Run: 1}}}
	const rows = grid.MaxFrameBytes>>20 + 1
	for range rows {
		r.unsent = append(r.unsent, change{row: row})
	}
	h.told = nil
	must(0, h.do(whereIs("cart#0"), nil))(t) // any entry sends them
	h.acknowledge()
	got := 0
	for _, m := range h.told {
		if size := len(m.Encode()); size > grid.MaxFrameBytes/2 {
			t.Errorf("a message has %d bytes", size)
		}
		got += len(m.GetRows().GetRows())
	}
	if got != rows {
		t.Errorf("%d rows were sent", got)
	}
}
