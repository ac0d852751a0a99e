package testservice

import "meridian/internal/sandbox"

const (
	// MigratedEdition is the one edition that needs a migration first. No other may run after that.
	MigratedEdition = 9
	// Migration succeeds, and FailingMigration writes the same and then fails.
	Migration, FailingMigration = "migrate", "fail"

	keyMigrated = "m"
)

func (r *run) migrate() {
	if r.migrated() {
		r.alarm("its migration ran twice")
	}
	if r.put([]byte(keyMigrated), nil); string(r.m.Method) != Migration {
		r.check(sandbox.Reject(AsAsked))
	}
}

func (r *run) migrated() bool {
	_, ok := r.host.Get([]byte(keyMigrated))
	return ok
}

func (r *run) checkEdition() {
	if migrated := r.migrated(); migrated != (r.edition == MigratedEdition) {
		r.alarm("edition %d runs, and whether its data has been migrated is %v", r.edition, migrated)
	}
}
