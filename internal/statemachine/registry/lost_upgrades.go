package registry

import (
	"bytes"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/registry/record"
)

// If all of a class's partitions are revived before the registry has its history, only the rows show the migrations since the backup,
// and not their names. When the registry takes the history, it records those as owed. From then on there is one rule: while a migration
// is owed, the class gets no module or plan that its history lacks, except by an upgrade that repeats the oldest or gives it up.

// owedRuns returns, for each upgrade, what it may have put in force after the backup and no partition has in force now.
func owedRuns(h migrations.History, partitions []*record.Service, past []pastUpgrade) [][]uint64 {
	owed := make([][]uint64, len(past))
	if slices.ContainsFunc(partitions, func(s *record.Service) bool { return s.Revivals == 0 }) {
		return owed
	}
	var accounted []uint64
	for _, s := range partitions {
		plan, _ := h.Of(s.Module)
		accounted = append(accounted, withoutRuns(plan.Runs(), accounted)...)
	}
	for i := earliestBackup(h, partitions, past) + 1; i < len(past); i++ {
		plan, _ := h.Of(past[i].module)
		for _, run := range append(plan.Runs(), past[i].named...) {
			if !grid.RepeatsMigration(accounted, run) {
				owed[i], accounted = append(owed[i], run), append(accounted, run)
			}
		}
	}
	return owed
}

// earliestBackup returns the first upgrade that can have left the partitions as they are, or -1: it has one of their modules, and no
// migration that they list is yet to be named.
func earliestBackup(h migrations.History, partitions []*record.Service, past []pastUpgrade) int {
	from := 0
	for _, m := range h.Migrations {
		from = max(from, slices.IndexFunc(past, func(u pastUpgrade) bool { return slices.Contains(u.named, m.Run) }))
	}
	for i := from; i < len(past); i++ {
		if slices.ContainsFunc(partitions, func(s *record.Service) bool { return bytes.Equal(s.Module, past[i].module) }) {
			return i
		}
	}
	return -1
}

func lostUpgradesKey(s *record.Service) []byte {
	class, _ := grid.ClassOf(s.Address)
	return record.NamedKey(record.LostUpgradeKeys, class)
}

func (r *Registry) lostUpgrades(s *record.Service) *record.LostUpgrades {
	lost := new(record.LostUpgrades)
	r.records.Get(lostUpgradesKey(s), lost)
	return lost
}

func (r *Registry) keepLostUpgrades(s *record.Service, lost *record.LostUpgrades) {
	if len(lost.GetUpgrades()) > 0 {
		r.records.Put(lostUpgradesKey(s), lost)
	} else {
		r.records.Delete(lostUpgradesKey(s))
	}
}

// takeIn moves upgrades into the history, up to the first that is owed.
func takeIn(h migrations.History, lost *record.LostUpgrades) {
	for ; len(lost.Upgrades) > 0 && lost.Upgrades[0].Owed == 0; lost.Upgrades = lost.Upgrades[1:] {
		if u := lost.Upgrades[0]; u.Proved {
			h.Extend(u.Module, namedPlan(h, u.Plan))
		}
	}
}

// namedPlan leaves out the runs that the history lacks.
func namedPlan(h migrations.History, runs []uint64) (plan migrations.Plan) {
	for _, run := range runs {
		if i := slices.IndexFunc(h.Migrations, func(m *apiv1.ClassMigration) bool { return m.Run == run }); i >= 0 {
			plan = append(plan, h.Migrations[i])
		}
	}
	return plan
}

// repay applies the rule, and reports whether the upgrade repeats what is owed or gives it up. The history and the lost upgrades are then
// as they are to be once it has succeeded.
func (r *Registry) repay(h migrations.History, lost *record.LostUpgrades, s *record.Service, u *apiv1.UpgradeRequest) (bool, error) {
	if len(lost.Upgrades) == 0 {
		return false, nil
	}
	before, known := h.Of(u.Module.Hash)
	plan := h.Next(nil, u.Module.Hash, u.Migration, migrationRun(u))
	added, repeated, isOwedWithModule := withoutRuns(plan.Runs(), before.Runs()), -1, false
	for i, l := range lost.Upgrades {
		if l.Owed != 0 && plan.Has(l.Owed) && (len(added) == 0 || added[0] == l.Owed) {
			repeated = i
		}
		isOwedWithModule = isOwedWithModule || l.Owed != 0 && bytes.Equal(l.Module, u.Module.Hash)
	}
	// What the history has already is no step past an owed migration, unless it passes for the upgrade that has brought one.
	if repeated < 0 && known && len(added) == 0 && (u.Migration != "" || !isOwedWithModule && !u.SkipLost || r.followsAnother(s, u)) {
		return false, nil
	}
	for i, l := range lost.Upgrades {
		switch {
		case l.Owed == 0 || repeated >= 0 && i > repeated:
			continue
		case i <= repeated && plan.Has(l.Owed):
			h.Migrations = migrations.Plan(h.Migrations).Plus(plan...)
		case u.SkipLost:
			for _, other := range lost.Upgrades {
				other.Plan = withoutRuns(other.Plan, []uint64{l.Owed})
			}
		default:
			return false, conflict("nothing was changed, since a revival has lost the record of a migration that came with module %x. "+
				"Repeat the class's upgrades in their order, each with its --migrate and --again, beginning with that one. "+
				"If the data must not have it, as when it was taken back, add --skip-lost to the upgrade that you mean", l.Module)
		}
		l.Owed = 0
	}
	takeIn(h, lost)
	return true, nil
}

// followsAnother reports whether an upgrade changes a partition's module to one that another has.
func (r *Registry) followsAnother(s *record.Service, u *apiv1.UpgradeRequest) bool {
	hasIt := func(p *record.Service) bool { return !p.Deleted && bytes.Equal(p.Module, u.Module.Hash) }
	return !hasIt(s) && slices.ContainsFunc(r.partitionsBeside(s), hasIt)
}
