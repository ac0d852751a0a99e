package registry

import (
	"crypto/sha256"
	"fmt"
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

// listedWith is a history that knows only one module.
func listedWith(code string, names ...string) migrations.History {
	h, plan := migrations.New(), migrations.Plan{}
	for _, name := range names {
		plan = h.With(plan, name, grid.MigrationRun(name, ""))
	}
	h.Record(editionHash(code), plan)
	return h
}

// L5320 and L5322.
func TestTheRowsProveAModulesPlanOrItsUpgradeIsRefused(t *testing.T) {
	_, r, s := classAfter(t, "1", "2A", "3", "4B", "5A", "6")
	told := listedWith("6", "A", "B")
	r.recallModules(told, s)
	for code, want := range map[string]string{"code": "no migration", "1": "no migration", "2": `"A"`, "3": `"A"`, "4": `"A", "B"`, "5": `"A", "B"`} {
		if plan, known := told.Of(editionHash(code)); !known || plan.String() != want {
			t.Errorf("module %s: known: %t, with %v", code, known, plan)
		}
	}
	disagreeing := listedWith("6", "A", "C", "B")
	r.recallModules(disagreeing, s)
	for code, refused := range map[string]bool{"3": true, "6": false, "new": false} {
		err := r.vetUnrecorded(disagreeing, s, &apiv1.UpgradeRequest{Module: &apiv1.Module{Hash: editionHash(code)}})
		if (err != nil) != refused {
			t.Errorf("module %s: %v", code, err)
		}
	}
}

// L5321.
func TestUpgradesThatARevivalHasLostAreRepeatedInOrder(t *testing.T) {
	_, r, s := classAfter(t, "2A", "3B", "4")
	revived := &record.Service{Id: s.Id, Revivals: 1, Module: editionHash("code"), ModuleBeforeRevival: s.Module}
	for step, refused := range map[string]bool{"4": true, "5": true, "3B": true, "2": true, "2A": false} {
		u := &apiv1.UpgradeRequest{Module: &apiv1.Module{Hash: editionHash(step[:1])}, Migration: step[1:]}
		if err := r.vetUnrecorded(listedWith("code"), revived, u); (err != nil) != refused {
			t.Errorf("%s: %v", step, err)
		}
	}
}

func TestALostMigrationThatCameWithNoNewCodeIsRepeated(t *testing.T) {
	if knownbug.Open(t, "L5441", `a new build is accepted`) {
		return
	}
	_, r, s := classAfter(t, "1", "1A")
	revived := &record.Service{Id: s.Id, Revivals: 1, Module: s.Module, ModuleBeforeRevival: s.Module}
	if r.vetUnrecorded(listedWith("1"), revived, &apiv1.UpgradeRequest{Module: &apiv1.Module{Hash: editionHash("2")}}) == nil {
		t.Error("a new build is accepted")
	}
}

func TestAModuleJustBeforeAKnownOneHasItsPlan(t *testing.T) {
	if knownbug.Open(t, "P5442", `no record says`) {
		return
	}
	_, r, s := classAfter(t, "1", "2A", "1", "3A", "4", "5")
	told := listedWith("5", "A")
	r.recallModules(told, s)
	if err := r.vetUnrecorded(told, s, &apiv1.UpgradeRequest{Module: &apiv1.Module{Hash: editionHash("4")}}); err != nil {
		t.Error(err)
	}
}

// L5324 and L5440.
func TestARerunMayNotTakeAnotherMigrationOutOfForce(t *testing.T) {
	t.Run("at once", func(t *testing.T) { expectNoRerun(t, "2A", "3U") })
	t.Run("after going back", func(t *testing.T) { expectNoRerun(t, "2A", "3U", "2") })
}

func expectNoRerun(t *testing.T, steps ...string) {
	h, _, _ := classAfter(t, steps...)
	u := &apiv1.UpgradeRequest{Address: "cart#0", Module: &apiv1.Module{Code: []byte("2")}, Migration: "A", Again: "second"}
	id, orders := h.begin(&request.Command{Operator: true, Kind: &request.Command_Upgrade{Upgrade: u}})
	if len(orders) > 0 {
		t.Fatal("the migration was ordered")
	}
	if _, err := request.Decode(h.responses[id][0], nil); !strings.Contains(fmt.Sprint(err), `take "U" out of force`) {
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
