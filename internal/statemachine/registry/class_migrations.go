package registry

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// The registry keeps each class's migrations.History, and a partition gets its module and its plan together: in its row, or in the order
// to try a migration. A migration enters the history only when a partition has answered that its trial has passed. So whatever a partition
// has missed, by a revival or an upgrade that was cut short, its next upgrade makes it like the others.
//
// The history of a class that was imported, or deployed by format 27, is in its partitions. Its first upgrade brings that here.

// partitionsBeside returns all partitions of one's class.
func (r *Registry) partitionsBeside(s *record.Service) []*record.Service {
	class, _ := grid.ClassOf(s.Address)
	return r.partitions(class)
}

func (r *Registry) knowsHistory(s *record.Service) bool {
	return s.Class != nil && r.partitionsBeside(s)[0].HistoryKnown
}

func historyOfClassKey(s *record.Service) []byte {
	class, _ := grid.ClassOf(s.Address)
	return record.NamedKey(record.MigrationKeys, class)
}

func (r *Registry) historyOfClass(s *record.Service) migrations.History {
	h := migrations.New()
	r.records.Get(historyOfClassKey(s), h.MigrationHistory)
	return h
}

// beginHistory takes any partition of a class.
func (r *Registry) beginHistory(s *record.Service, h migrations.History) {
	first := r.partitionsBeside(s)[0]
	first.HistoryKnown = true
	r.records.Put(record.Key(record.ServiceKeys, uint64(first.Id)), first)
	r.records.Put(historyOfClassKey(s), h.MigrationHistory)
}

// dropHistory follows the deletion of a partition.
func (r *Registry) dropHistory(s *record.Service) {
	if r.knowsHistory(s) && !slices.ContainsFunc(r.partitionsBeside(s), func(p *record.Service) bool { return !p.Deleted }) {
		r.records.Delete(historyOfClassKey(s))
		r.records.Delete(doubtsKey(s))
	}
}

// adoptHistory takes what an upgrade says that the partitions have recorded, unless the registry knows already.
func (r *Registry) adoptHistory(s *record.Service, told *apiv1.MigrationHistory) error {
	if told == nil || s.Class == nil || r.knowsHistory(s) {
		return nil
	}
	seen := migrations.History{MigrationHistory: told}
	if err := seen.Check(); err != nil {
		return invalid("%v", err)
	}
	partitions := slices.DeleteFunc(slices.Clone(r.partitionsBeside(s)), func(p *record.Service) bool { return p.Deleted })
	for _, p := range partitions {
		if !seen.Knows(p.Module) || p.Migration != 0 {
			return conflict("nothing was changed, since %q is being upgraded, or has been since its migrations were read: try again", p.Address)
		}
	}
	h, doubts := r.sift(seen, partitions)
	if err := r.vetRosters(s, h.Migrations, nil); err != nil {
		return err
	}
	r.keepDoubts(s, doubts)
	r.beginHistory(s, h)
	return nil
}

// planUpgrade returns what is to be in force in a partition after an upgrade.
func (r *Registry) planUpgrade(s *record.Service, u *apiv1.UpgradeRequest) (plan migrations.Plan, err error) {
	h, run := r.historyOfClass(s), migrationRun(u)
	if u.InForce == nil {
		plan, err = r.recordedPlan(h, s, u)
	} else if plan, err = h.Stated(u.InForce.Names); err != nil {
		err = invalid("nothing was changed, since %v. %s", err, choices(h))
	}
	if err != nil {
		return nil, err
	}
	if u.Migration != "" && u.Again == "" && h.HasForgotten() && migrations.Plan(h.Migrations).Repeated(run) == 0 {
		return nil, conflict("nothing was changed, since some instances may have run the migration %q already: an earlier release has forgotten the name of one "+
			"that was taken back. If this is another, add --again with any label. If it is that one, first make it pass over the data that has the new form", u.Migration)
	}
	plan = h.With(plan, u.Migration, run)
	return plan, r.vetGrowth(h, s, plan)
}

// recordedPlan is for an upgrade that states none.
func (r *Registry) recordedPlan(h migrations.History, s *record.Service, u *apiv1.UpgradeRequest) (plan migrations.Plan, err error) {
	if err := r.vetRecorded(h, s, u); err != nil {
		return nil, err
	}
	run := migrationRun(u)
	if plan = h.Next(nil, u.Module.Hash, u.Migration, run); !h.Knows(u.Module.Hash) {
		plan, err = r.inherit(h, s, u)
	}
	if meant, _ := h.Of(meantModule(s)); err == nil && u.Again != "" && !h.Next(meant, u.Module.Hash, "", 0).Has(run) {
		err = vetRerun(h, u, meant, plan)
	}
	return plan, err
}

// inherit returns a new module's plan, which follows the present one. A revival doesn't change which that is, but an upgrade that was cut short leaves two.
func (r *Registry) inherit(h migrations.History, s *record.Service, u *apiv1.UpgradeRequest) (migrations.Plan, error) {
	var first []byte
	run, seen := migrationRun(u), map[string]bool{}
	plan := h.With(nil, u.Migration, run)
	for _, p := range r.partitionsBeside(s) {
		module := meantModule(p)
		if p.Deleted || seen[string(module)] {
			continue
		}
		seen[string(module)] = true
		present, known := h.Of(module)
		if !known {
			return nil, askPlan(h, fmt.Sprintf("module %x, which %q has had", module, p.Address))
		}
		if next := h.With(present, u.Migration, run); first == nil {
			first, plan = module, next
		} else if !next.Equal(plan) {
			others, _ := h.Of(first)
			return nil, conflict("nothing was changed, since new code could follow either of two modules that the class's partitions have: %x with %v, or %x with %v. "+
				"First upgrade the class to the one that you mean", first, others, module, present)
		}
	}
	return plan, nil
}

// vetRerun refuses a plan that runs a migration once more, and lacks another that is in force now, or has been since the first run.
// That other may have undone it, and an instance that has slept through it would be migrated twice in a row.
func vetRerun(h migrations.History, u *apiv1.UpgradeRequest, present, plan migrations.Plan) error {
	all := migrations.Plan(h.Migrations)
	hasItsName := func(m *apiv1.ClassMigration) bool {
		return grid.RepeatsMigration([]uint64{m.Run}, grid.MigrationRun(u.Migration, ""))
	}
	first := slices.IndexFunc(all, hasItsName)
	if first < 0 || all[first].Run == migrationRun(u) {
		return nil
	}
	whole := slices.DeleteFunc(present.Plus(plan...).Plus(all[first:]...), func(m *apiv1.ClassMigration) bool { return m.Run == 0 || m.Run == migrationRun(u) })
	lacking := slices.DeleteFunc(slices.Clone(whole), func(m *apiv1.ClassMigration) bool { return hasItsName(m) || plan.Has(m.Run) })
	if len(lacking) > 0 {
		inOrder := slices.DeleteFunc(slices.Clone(all), func(m *apiv1.ClassMigration) bool { return !whole.Has(m.Run) })
		return conflict("nothing was changed, since this module would have %v out of force, and an instance that has not run that would run %q twice in a row. "+
			"To have each instance run all that it has missed first, give code that has them all, and add --in-force %s. Leave out only what no instance needs",
			lacking, u.Migration, strings.Join(h.Names(inOrder), ","))
	}
	return nil
}

// meantModule is the one that a partition was last upgraded to, whatever a revival has given it.
func meantModule(s *record.Service) []byte {
	if s.ModuleBeforeRevival != nil {
		return s.ModuleBeforeRevival
	}
	return s.Module
}

func (r *Registry) vetGrowth(h migrations.History, s *record.Service, plan migrations.Plan) error {
	if err := h.Fits(plan); err != nil {
		return conflict("%v", err)
	}
	if all := migrations.Plan(h.Migrations).Plus(plan...); len(all) > len(h.Migrations) {
		return r.vetRosters(s, all, all[len(h.Migrations):])
	}
	return nil
}

// vetRosters refuses migrations whose record in every partition would take a tenant further beyond its bytes than accepted work may.
// A partition can't refuse its row. All count, since the partitions may have yet to get the earlier ones.
func (r *Registry) vetRosters(s *record.Service, all, added migrations.Plan) error {
	t, ok := r.tenants.Get(s.Tenant)
	if !ok || t.View.Quotas.GetBytes() == 0 {
		return nil
	}
	quota, partitions := t.View.Quotas.GetBytes(), int64(len(r.partitionsBeside(s)))
	needed := partitions * added.StoredBytes()
	if needed > 0 {
		for _, stored := range t.Bytes {
			needed += stored
		}
	}
	if needed = max(needed, partitions*all.StoredBytes()); needed-quota > quota/8 && r.env.Limits.Host.QuotaGrace.Exceeded(needed-quota) {
		return request.Refuse(request.Response_FULL, "%s: each of the class's %d partitions records its migrations, so it would store %d, and may store %d",
			grid.OverQuotaOf(s.Tenant, "bytes"), partitions, needed, quota)
	}
	return nil
}

// notePlan comes before a partition gets the module of an upgrade that has succeeded. It returns what its row is to say.
func (r *Registry) notePlan(s *record.Service, u *apiv1.UpgradeRequest, plan migrations.Plan) *control.InForce {
	switch {
	case s.Class == nil:
		return nil
	case forRevival(s, u):
		if s.ModuleBeforeRevival == nil && !bytes.Equal(s.Module, u.Module.Hash) {
			s.ModuleBeforeRevival = s.Module
		}
		return r.planOfRevival(s, u.Module.Hash)
	}
	if s.ModuleBeforeRevival = nil; !r.knowsHistory(s) {
		if len(u.Missed) > 0 && u.Missed[0].Name == "" {
			s.Spared, s.SparedWith = r.latestRuns(migrations.Plan(u.Missed).Runs()), s.Module
		}
		return nil
	}
	h := r.historyOfClass(s)
	if u.InForce != nil {
		plan = h.At(h.Record(u.Module.Hash, plan))
		r.settle(s, u)
	} else {
		plan = h.Extend(u.Module.Hash, plan) // another partition's trial may have passed meanwhile
	}
	r.records.Put(historyOfClassKey(s), h.MigrationHistory)
	inForce := &control.InForce{Migrations: plan}
	if wasRevived(s) {
		inForce.Confirmed = h.Fingerprints()
	}
	return inForce
}

// planOfRevival returns nil if the history lacks the module. The backup may be from before the partition was spared some migrations.
func (r *Registry) planOfRevival(s *record.Service, module []byte) *control.InForce {
	plan, known := r.historyOfClass(s).Of(module)
	if !known {
		return nil
	}
	for i, m := range plan {
		if bytes.Equal(module, s.SparedWith) && slices.Contains(s.Spared, m.Run) {
			plan[i] = &apiv1.ClassMigration{Run: m.Run}
		}
	}
	return &control.InForce{Migrations: plan}
}

func forRevival(s *record.Service, u *apiv1.UpgradeRequest) bool {
	return u.Revival && s.Revivals > 0 && u.Migration == ""
}
