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
	"meridian/internal/testing/knownbug"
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
	c.revive(backup, false, 0, 1)
	return c
}

const unrecorded, lostRecord = "no record says", "may have lost the record"

// L5320, L5322 and L5601.
func TestAModuleWhosePlanNoRecordStatesNeedsAStatement(t *testing.T) {
	newEarlierClass(t, "1", "2A", "3", "4B", "5A", "6").expectPlans(t, "5", "AB", "1", unrecorded, "3", unrecorded, "3A", unrecorded, "3=A", "A", "6", "AB", "3", "A")
	newEarlierClass(t, "1", "2A", "1", "1A", "3", "4B").expectPlans(t, "1", unrecorded, "1=A", "A")
	newEarlierClass(t, "1", "2A", "1", "1A", "3A").expectPlans(t, "1", unrecorded)
	newEarlierClass(t, "1A", "0", "2", "1B").expectPlans(t, "2", unrecorded)
	edits := slices.Repeat([]string{"8", "9"}, keptEdits)
	newEarlierClass(t, slices.Concat([]string{"1A", "0"}, edits, []string{"1B"})...).expectPlans(t, "9", unrecorded)
	newEarlierClass(t, append(edits, "1A", "2", "3B")...).expectPlans(t, "2", "A")
	newEarlierClass(t, "1", "2", "3").expectPlans(t, "4A", "A", "1", "")
}

func TestAModuleThatNoRecordNamesIsNotTakenForNewCode(t *testing.T) {
	if knownbug.Open(t, "L5544", `1 has "", and not "A"`) {
		return
	}
	c := newEarlierClass(t, "1A", "2", "0")
	c.reimport()
	if plan, err := c.upgrade("1"); err == nil && plan != "A" {
		t.Errorf(`1 has %q, and not "A"`, plan)
	}
}

func TestAnEmptyPartitionWhoseModuleNoOtherNamesIsAskedAbout(t *testing.T) {
	if knownbug.Open(t, "L5665", `it lacks "", and not "A"`) {
		return
	}
	c := newEarlierClass(t, "1A", "2")
	c.upgradePartition27(1, "3")
	if lacks := c.lackedIfEmpty(); lacks != "A" {
		t.Errorf(`it lacks %q, and not "A"`, lacks)
	}
}

func TestGoingBackOneReleaseAsksNothingAfterAMend(t *testing.T) {
	if knownbug.Open(t, "P5663", unrecorded) {
		return
	}
	c := newEarlierClass(t)
	c.upgradePartition27(0, "1A")
	c.upgrade27("2A")
	c.upgrade27("3")
	c.expectPlans(t, "2", "A")
}

// L5662.
func TestARevivedPartitionIsNotUpgradedByItsOwnRecord(t *testing.T) {
	c := newEarlierClass(t, "1A")
	backup := c.data[0]
	c.upgrade27("2B")
	c.revive(backup, false, 0)
	_, err := c.h.tryUpgrade(c.request(0, "3"))
	c.h.expectRefusal(err, "upgrade --class")
}

// L5606.
func TestARevivedPartitionIsNoWitness(t *testing.T) {
	c := newEarlierClass(t, "1A", "2")
	backup := c.data[0]
	c.upgrade27("3B")
	c.revive(backup, true, 0)
	for _, step := range []string{"4", "5", "6B"} {
		c.upgrade27(step)
	}
	c.expectPlans(t, "5", unrecorded, "7", "AB")
}

// L5321, L5441, L5600 and L5605.
func TestAfterAWholeRevivalEachUpgradeStatesItsPlan(t *testing.T) {
	revivedAfter(t, 0, "2A", "3B", "4").expectPlans(t, "4", lostRecord, "5", lostRecord, "3B", lostRecord, "2", lostRecord, "2X=", "it is missing",
		"2A=", "A", "5", lostRecord, "3B=A", "AB", "4", lostRecord, "4=A,B", "AB", "5", "AB", "2", "A")
	revivedAfter(t, 1, "1", "1A", "1B").expectPlans(t, "2", lostRecord, "1", lostRecord, "1B", lostRecord)
	revivedAfter(t, 1, "1A", "0", "2").expectPlans(t, "3", lostRecord, "3=", "", "4", "", "1", unrecorded)
	revivedAfter(t, 1, "1A", "0", "2B", "3A").expectPlans(t, "2B=", "B", "4", lostRecord, "3A=B", "BA", "4=B,A", "BA")
	revivedAfter(t, 0).expectPlans(t, "1", "")
}

// L5602 and P5603.
func TestALostUpgradeWithALabelCanBeRepeated(t *testing.T) {
	revivedAfter(t, 2, "1A/x", "0", "2A", "3B").expectPlans(t, "2A=", "A", "3B=A", "AB")
	revivedAfter(t, 3, "1A", "2B", "1", "3A/x").expectPlans(t, "3A/x=A", "AA", "4", "have had: A,B,A#2", "4=A,A#2", "AA")
}

// L5604.
func TestAClassThatBeganEmptyIsToldToRepeatNothing(t *testing.T) {
	c := newEarlierClass(t, "1", "1A")
	c.revive(partition27{module: "1"}, true, 0, 1)
	c.expectPlans(t, "3", "all if the revival began the class empty", "3=", "")
}

// L5541 and L5542.
func TestNeitherLaterEditsNorOnePartitionsUpgradeHideALoss(t *testing.T) {
	revivedAfter(t, 0, append([]string{"1A"}, slices.Repeat([]string{"8", "9"}, keptEdits)...)...).expectPlans(t, "2", lostRecord)
	c := revivedAfter(t, 0, "1A")
	_, err := c.h.tryUpgrade(c.request(0, "2"))
	c.h.expectRefusal(err, "upgrade --class")
}

func TestAStatementNamesEachOfTheClassesMigrationsOnce(t *testing.T) {
	newEarlierClass(t, "1A").expectPlans(t, "2=B", "must come by --migrate", "2=A,A", "named twice", "2=A#2", "have had: A", "2", "A")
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
	t.Run("and the advice names all that must run first", func(t *testing.T) { // L5543
		newEarlierClass(t).expectPlans(t, "2A", "A", "3U", "AU", "0", "", "4A/x", "--in-force A,U.", "4A/x=A,U", "AUA",
			"5U/x", "AUAU", "3", "AU", "6A/y", "--in-force A,U,A#2,U#2.", "6A/y=A,U,A#2,U#2", "AUAUA")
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
