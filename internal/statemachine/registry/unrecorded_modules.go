package registry

import (
	"bytes"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/registry/record"
)

// Format 27's lists name only some of the modules that a class has run, and a revival may have lost their ends. A partition's earlier
// rows name the rest, each with the migrations that its upgrades have named. Such a module is never taken for new code: either the rows
// prove its plan, or the upgrade is refused.

// rowsOf returns a service's earlier rows and its present one, oldest first.
func (r *Registry) rowsOf(s *record.Service) (rows []*record.Service) {
	for then := range record.Each[record.Service](r.records, record.Key(record.HistoryKeys, uint64(s.Id)), historyKey(s.Id, r.state.Version)) {
		rows = append(rows, &record.Service{Module: slices.Clone(then.Module), Migrated: slices.Clone(then.Migrated)})
	}
	slices.Reverse(rows)
	return rows
}

// recallModules replays a partition's upgrades, and adds the modules that the history lacks. It adds none unless the rows begin with a
// deploy, have no gap, and agree with all that the partitions have recorded.
func (r *Registry) recallModules(h migrations.History, s *record.Service) {
	if s.EditsFrom != 0 || s.Export != "" || s.UnnamedImport {
		return
	}
	replayed, wentBack := migrations.New(), false
	var present migrations.Plan
	for _, then := range r.rowsOf(s) {
		plan := replayed.Next(present, then.Module, "", 0)
		wentBack = wentBack || !plan.Equal(present) // format 27 did that by another rule, so new modules' plans are unknown from here
		for _, run := range then.Migrated {
			listed := migrations.Plan(h.Migrations).Repeated(run)
			if listed == 0 {
				return
			}
			plan = plan.Plus(&apiv1.ClassMigration{Run: listed})
		}
		if present = plan; !wentBack || replayed.Knows(then.Module) {
			replayed.Record(then.Module, plan)
		}
	}
	for _, m := range replayed.Modules {
		if plan, known := h.Of(m.Hash); known && !plan.Equal(replayed.At(m.InForce)) {
			return
		}
	}
	for _, m := range replayed.Modules {
		if !h.Knows(m.Hash) {
			h.Record(m.Hash, replayed.At(m.InForce))
		}
	}
}

// vetUnrecorded refuses an upgrade whose plan depends on what the rows show to have happened, and the history lacks.
func (r *Registry) vetUnrecorded(h migrations.History, s *record.Service, u *apiv1.UpgradeRequest) error {
	known := h.Knows(u.Module.Hash)
	if known && (s.Revivals == 0 || u.Migration != "") {
		return nil
	}
	rows := r.rowsOf(s)
	hasTarget := func(then *record.Service) bool { return bytes.Equal(then.Module, u.Module.Hash) }
	ranBefore := slices.ContainsFunc(rows, hasTarget)
	if s.Revivals > 0 && !h.HasForgotten() {
		followsLost := !known && (ranBefore || !h.Knows(meantModule(s)))
		for _, then := range rows {
			lost := slices.IndexFunc(then.Migrated, func(run uint64) bool { return migrations.Plan(h.Migrations).Repeated(run) == 0 })
			if lost < 0 || !followsLost && !hasTarget(then) {
				continue
			} else if then.Migrated[lost] == migrationRun(u) {
				return nil
			}
			return conflict("nothing was changed, since a revival has lost the record of a migration that came with module %x. "+
				"Repeat the class's upgrades in their order, each with its --migrate, beginning with that one", then.Module)
		}
	}
	if !known && ranBefore && len(h.Migrations) > 0 && u.Migration == "" {
		return conflict("nothing was changed, since the class has run this module, and no record says which migrations were in force with it. " +
			"To keep those that are in force now, upgrade to a new build of it, or name the last of them with --migrate")
	}
	return nil
}
