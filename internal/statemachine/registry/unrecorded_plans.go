package registry

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/registry/record"
)

// When the registry takes a class's history from its partitions, it believes only the plans that a partition which was never revived
// has on record as a module's last. Any other plan is the operator's to state, and the upgrade that needs it is refused until then.
// The rows show which modules there were. They give one plan only, so that a class can go back one release: see previousPlan.

// A stay is a partition's time with one module.
type stay struct {
	module []byte
	named  []uint64 // the runs that its upgrades have named
	recent bool     // no row since has been dropped. A move's row is kept for good, and may lie before a gap
}

// stays returns those that the rows still show, the present one first.
func (r *Registry) stays(s *record.Service) (all []stay) {
	for then := range record.Each[record.Service](r.records, record.Key(record.HistoryKeys, uint64(s.Id)), historyKey(s.Id, r.state.Version)) {
		if len(all) == 0 || !bytes.Equal(all[len(all)-1].module, then.Module) {
			all = append(all, stay{slices.Clone(then.Module), slices.Clone(then.Migrated), then.Version >= s.EditsFrom})
		}
	}
	return all
}

func hasRun(stays []stay, module []byte) bool {
	return slices.ContainsFunc(stays, func(s stay) bool { return bytes.Equal(s.module, module) })
}

func namesOnly(s stay, plan migrations.Plan) bool {
	return !slices.ContainsFunc(s.named, func(run uint64) bool { return plan.Repeated(run) == 0 })
}

func rowsShowAll(s *record.Service) bool {
	return s.EditsFrom == 0 && s.Export == "" && !s.UnnamedImport
}

func wasRevived(s *record.Service) bool { return s.Revivals > 0 }

// mayHaveLostUpgrades reports whether no partition's record is sure to be the class's last.
func mayHaveLostUpgrades(partitions []*record.Service) bool {
	return !slices.ContainsFunc(partitions, func(s *record.Service) bool { return !s.Deleted && !wasRevived(s) }) && anyUpgraded(partitions)
}

func anyUpgraded(partitions []*record.Service) bool {
	return slices.ContainsFunc(partitions, func(s *record.Service) bool { return s.Upgraded != 0 })
}

// sift returns the history that the partitions' records state, and what they leave open.
func (r *Registry) sift(told migrations.History, partitions []*record.Service) (migrations.History, *record.Doubts) {
	h, doubts := migrations.New(), &record.Doubts{Lost: mayHaveLostUpgrades(partitions)}
	h.Migrations = migrations.Plan{}.Plus(told.Migrations...)
	doubted := map[string]bool{}
	doubt := func(module []byte) {
		if !doubted[string(module)] {
			doubted[string(module)], doubts.Modules = true, append(doubts.Modules, module)
		}
	}
	for _, m := range told.Modules {
		if doubts.Lost || m.Outdated {
			doubt(m.Hash)
		} else {
			h.Record(m.Hash, told.At(m.InForce))
		}
	}
	var witness *record.Service
	var seen []stay
	alike := true
	for _, p := range partitions {
		stays := r.stays(p)
		for _, s := range stays {
			if !wasRevived(p) && len(h.Migrations) == 0 && !h.Knows(s.module) { // a list never shrinks, so there has been none
				h.Record(s.module, nil)
			}
			doubt(s.module)
		}
		if !wasRevived(p) && witness == nil {
			witness, seen = p, stays
		} else if !wasRevived(p) {
			alike = alike && slices.EqualFunc(seen, stays, func(a, b stay) bool { return bytes.Equal(a.module, b.module) && slices.Equal(a.named, b.named) })
		}
	}
	if alike && len(seen) > 1 && !h.Knows(seen[1].module) {
		if plan, proved := previousPlan(told, witness, seen); proved {
			h.Record(seen[1].module, plan)
		}
	}
	doubts.Modules = slices.DeleteFunc(doubts.Modules, h.Knows)
	return h, doubts
}

// previousPlan is that of the module before the present one, if the last release was new code. Format 27 then changed nothing but to add
// its migration. Rows with a gap prove a module new enough if they reach back to the plan's last migration: only that could have returned.
func previousPlan(told migrations.History, s *record.Service, stays []stay) (plan migrations.Plan, proved bool) {
	present, previous := stays[0], stays[1]
	plan, _ = told.Of(present.module)
	if len(present.named) > 0 {
		isLeft := func(m *apiv1.MigrationHistory_Module) bool { return m.LeftLast && bytes.Equal(m.Hash, previous.module) }
		if plan, _ = told.Of(previous.module); !slices.ContainsFunc(told.Modules, isLeft) || !namesOnly(previous, plan) {
			return nil, false
		}
	}
	reaches := len(plan) == 0 && !told.HasForgotten() || len(plan) > 0 && slices.ContainsFunc(stays[1:], namesLastOf(plan))
	return plan, previous.recent && !hasRun(stays[1:], present.module) && (rowsShowAll(s) || reaches)
}

func namesLastOf(plan migrations.Plan) func(stay) bool {
	return func(s stay) bool {
		return s.recent && slices.ContainsFunc(s.named, func(run uint64) bool { return plan.Repeated(run) == plan[len(plan)-1].Run })
	}
}

func doubtsKey(s *record.Service) []byte {
	class, _ := grid.ClassOf(s.Address)
	return record.NamedKey(record.DoubtKeys, class)
}

func (r *Registry) doubts(s *record.Service) *record.Doubts {
	doubts := new(record.Doubts)
	r.records.Get(doubtsKey(s), doubts)
	return doubts
}

func (r *Registry) keepDoubts(s *record.Service, doubts *record.Doubts) {
	if doubts.Lost || len(doubts.Modules) > 0 {
		r.records.Put(doubtsKey(s), doubts)
	} else {
		r.records.Delete(doubtsKey(s))
	}
}

// settle follows an upgrade that has stated its plan. One with a migration may be only a step on the way through the lost upgrades.
func (r *Registry) settle(s *record.Service, u *apiv1.UpgradeRequest) {
	doubts := r.doubts(s)
	doubts.Lost = doubts.Lost && u.Migration != ""
	doubts.Modules = slices.DeleteFunc(doubts.Modules, func(module []byte) bool { return bytes.Equal(module, u.Module.Hash) })
	r.keepDoubts(s, doubts)
}

// vetRecorded is for an upgrade that states no plan.
func (r *Registry) vetRecorded(h migrations.History, s *record.Service, u *apiv1.UpgradeRequest) error {
	doubts := r.doubts(s)
	if doubts.Lost {
		return conflict("nothing was changed, since a revival may have lost the record of some upgrades. Repeat each one since the backup that had --migrate, "+
			"in order, with its --migrate and --again, and with --in-force for the migrations that were in force before it. Leave out those that were taken back for good, "+
			"and all if the revival began the class empty. Then give the latest code with --in-force and no --migrate, which ends these questions. %s", choices(h))
	}
	if slices.ContainsFunc(doubts.Modules, func(module []byte) bool { return bytes.Equal(module, u.Module.Hash) }) {
		return askPlan(h, "this module")
	}
	return nil
}

func askPlan(h migrations.History, module string) error {
	return conflict("nothing was changed, since no record says which migrations were last in force with %s. "+
		"Add --in-force with those that the code which you give needs. %s", module, choices(h))
}

func choices(h migrations.History) string {
	return fmt.Sprintf("--in-force takes names in their order, with commas, or \"\" for none. The class is known to have had: %s",
		cmp.Or(strings.Join(h.Names(h.Migrations), ","), "none"))
}

// vetWithoutHistory is for an upgrade of a partition whose class's history the registry lacks. The partition would go by its own record.
func (r *Registry) vetWithoutHistory(s *record.Service, u *apiv1.UpgradeRequest) error {
	keeps := bytes.Equal(s.Module, u.Module.Hash)
	if keeps && u.Migration == "" && u.InForce == nil {
		return nil
	}
	if u.InForce != nil || wasRevived(s) && anyUpgraded(r.partitionsBeside(s)) || !keeps && (!rowsShowAll(s) || hasRun(r.stays(s), u.Module.Hash)) {
		return conflict("nothing was changed, since the record of %q alone can't say which migrations go with this upgrade. "+
			"Upgrade the whole class, with this release's \"meridian upgrade --class\"", s.Address)
	}
	return nil
}
