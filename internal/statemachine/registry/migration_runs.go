package registry

import (
	"bytes"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/registry/record"
)

// A service runs a migration once, whatever module brings it. Its own record decides that: see host/migration_runs.go. The registry's
// copy answers a repeat without waiting for the service, and says what one that a revival begins empty is born with.
//
// For a partition the copy has only the runs since it got its module, and is of use only until the class's history is known.

// migrationRun names one run of a migration.
func migrationRun(u *apiv1.UpgradeRequest) uint64 {
	return grid.MigrationRun(u.Migration, u.Again)
}

// hasMigrated reports whether the registry knows that an upgrade repeats a migration. Its client may never have heard of the first run.
func hasMigrated(s *record.Service, u *apiv1.UpgradeRequest) bool {
	return u.Migration != "" && s.Class == nil && s.Revivals == 0 && grid.RepeatsMigration(s.Migrated, migrationRun(u))
}

// mayHaveMigrated reports whether a service has had an upgrade from before format 26, which listed no migrations. A module that
// differs proves nothing then: each release builds another from the same source.
func mayHaveMigrated(s *record.Service) bool {
	return s.Upgraded != 0 && !s.AlwaysListed && !s.ModuleListed
}

// noteMigrations comes before a service gets the module of an upgrade that has succeeded. If its owner was not asked, ran is nil.
func (r *Registry) noteMigrations(s *record.Service, u *apiv1.UpgradeRequest, ran *control.Migrated) {
	s.AlwaysListed = s.AlwaysListed || s.Upgraded == 0
	if !bytes.Equal(s.Module, u.Module.Hash) {
		if s.ModuleListed = s.ModuleListed || u.Migration != ""; s.Class != nil {
			s.Migrated = nil
		}
	}
	if ran != nil && !ran.Recorded && u.Migration != "" { // it has waited through the rollout, and counts as an upgrade of the earlier release
		s.AlwaysListed, s.ModuleListed = false, false
	}
	if u.Migration != "" && !grid.RepeatsMigration(s.Migrated, migrationRun(u)) {
		s.Migrated = r.latestRuns(append(s.Migrated, migrationRun(u)))
	}
}

func (r *Registry) latestRuns(runs []uint64) []uint64 {
	return runs[len(runs)-r.limits.MaxMigrationRuns.Clamp(len(runs)):]
}

// bornWith returns the migrations that a new import counts as having run, and a revived service if its backup lacks it. It is nil for none.
func (r *Registry) bornWith(s *record.Service) *control.InForce {
	runs := s.Migrated
	if r.knowsHistory(s) && r.historyOfClass(s).Knows(s.Module) {
		return r.planOfRevival(s, s.Module)
	} else if s.Export != "" || s.UnnamedImport {
		runs = s.ImportedRuns
	}
	if len(runs) == 0 {
		return nil
	}
	return &control.InForce{Migrations: migrations.Nameless(runs), OnlyIfEmpty: true}
}
