package registry

import (
	"bytes"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/registry/record"
)

// Format 27's lists name only some of the modules that a class has run, and a revival may have lost their ends. A partition's earlier
// rows name the rest, each with the migrations that its upgrades have named. Such a module is never taken for new code: either the rows
// prove its plan, or the upgrade is refused.

// A pastUpgrade is a row that has changed a partition's module, or named a migration.
type pastUpgrade struct {
	module []byte
	named  []uint64 // several only in the oldest row after a gap

	plan  []uint64 // in force after it, by replay27
	isNew bool     // the module is, or has got a migration
}

// pastUpgrades returns them oldest first, without those by which this build has revived the partition.
func (r *Registry) pastUpgrades(s *record.Service) (past []pastUpgrade) {
	var rows []pastUpgrade
	for then := range record.Each[record.Service](r.records, record.Key(record.HistoryKeys, uint64(s.Id)), historyKey(s.Id, r.state.Version)) {
		if then.ModuleBeforeRevival == nil {
			rows = append(rows, pastUpgrade{module: slices.Clone(then.Module), named: slices.Clone(then.Migrated)})
		}
	}
	var before pastUpgrade
	for _, row := range slices.Backward(rows) {
		u, kept := row, bytes.Equal(row.module, before.module)
		if kept {
			u.named = withoutRuns(row.named, before.named)
		}
		if before = row; !kept || len(u.named) > 0 {
			past = append(past, u)
		}
	}
	return past
}

func withoutRuns(runs, others []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(runs), func(run uint64) bool { return slices.Contains(others, run) })
}

// replay27 gives upgrades their plans by that format's rule: only the last migration could be taken back, by going to the module that it
// had left. It reports whether each module that the history knows has a plan there which the replay has given it too.
func replay27(past []pastUpgrade, h migrations.History) (agrees bool) {
	var all []uint64
	var present, left, backFrom []byte
	inForce := func() []uint64 {
		if backFrom != nil {
			return slices.Clone(all[:len(all)-1])
		}
		return slices.Clone(all)
	}
	had := map[string][][]uint64{}
	for i := range past {
		u, before := &past[i], inForce()
		if bytes.Equal(u.module, present) {
			present = nil
		} else if bytes.Equal(u.module, backFrom) {
			backFrom = nil
		} else if bytes.Equal(u.module, left) && backFrom == nil {
			backFrom = present
		}
		for _, run := range u.named {
			if !grid.RepeatsMigration(all, run) {
				had[string(present)] = append(had[string(present)], inForce()) // as the list says
				all, left, backFrom = append(inForce(), run), present, nil
			} else if !grid.RepeatsMigration(inForce(), run) {
				backFrom = nil
			}
		}
		present, u.plan = u.module, inForce()
		u.isNew = had[string(present)] == nil || len(u.named) > 0 && len(withoutRuns(u.plan, before)) > 0
		had[string(present)] = append(had[string(present)], u.plan)
	}
	return !slices.ContainsFunc(past, func(u pastUpgrade) bool {
		plan, known := h.Of(u.module)
		return known && !slices.ContainsFunc(had[string(u.module)], func(runs []uint64) bool { return slices.Equal(runs, plan.Runs()) })
	})
}

// recallUpgrades returns what the rows add to the history that a class's partitions have told. They prove plans only if they begin with
// a deploy, have no gap, and agree with that history. A module is left unknown if it has had a migration whose name was erased.
func (r *Registry) recallUpgrades(h migrations.History, partitions []*record.Service) *record.LostUpgrades {
	s := partitions[0]
	past := r.pastUpgrades(s)
	proved := s.EditsFrom == 0 && s.Export == "" && !s.UnnamedImport && replay27(past, h)
	owed := owedRuns(h, partitions, past)
	nameable := slices.Concat(slices.Concat(owed...), migrations.Plan(h.Migrations).Runs())
	recalled := new(record.LostUpgrades)
	for i, u := range past {
		proved := proved && !slices.ContainsFunc(past, func(other pastUpgrade) bool {
			return other.isNew && bytes.Equal(other.module, u.module) && len(withoutRuns(other.plan, nameable)) > 0
		})
		for _, run := range owed[i] {
			recalled.Upgrades = append(recalled.Upgrades, &record.LostUpgrades_Upgrade{Module: u.module, Owed: run, Proved: proved, Plan: u.plan})
		}
		if proved && u.isNew && len(owed[i]) == 0 && !h.Knows(u.module) {
			recalled.Upgrades = append(recalled.Upgrades, &record.LostUpgrades_Upgrade{Module: u.module, Proved: true, Plan: u.plan})
		}
	}
	return recalled
}

// vetUnrecorded refuses to go back to a module whose plan the rows have not proved.
func (r *Registry) vetUnrecorded(h migrations.History, s *record.Service, u *apiv1.UpgradeRequest) error {
	if h.Knows(u.Module.Hash) || len(h.Migrations) == 0 || u.Migration != "" ||
		!slices.ContainsFunc(r.pastUpgrades(s), func(then pastUpgrade) bool { return bytes.Equal(then.module, u.Module.Hash) }) {
		return nil
	}
	return conflict("nothing was changed, since the class has run this module, and no record says which migrations were in force with it. " +
		"To keep those that are in force now, upgrade to a new build of it, or name the last of them with --migrate")
}
