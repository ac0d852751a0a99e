package host

import (
	"encoding/binary"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// A service records the migrations that its data has had, whatever their modules, in the step that runs each. Backups and exports
// have that record with the data, so it is right whenever the data is from. A partition has a roster instead: see partition_migrations.go.

var (
	// migratedKey holds a module's hash, which nothing reads any more, and then each run.
	migratedKey = []byte{record.TagMigrated}
	// bornWithKey holds a plan while a revival loads the service. If the service turns out to begin empty, it is born with that.
	bornWithKey = []byte{record.TagMigrated, 0}
)

// readRuns takes the value under migratedKey.
func readRuns(value []byte) (runs []uint64) {
	for rest := value[min(len(value), len(modules.Hash{})):]; len(rest) >= 8; rest = rest[8:] {
		runs = append(runs, binary.BigEndian.Uint64(rest))
	}
	return runs
}

func (s *service) migrationRuns() []uint64 {
	value, _ := s.records.Get(migratedKey)
	return readRuns(value)
}

func (s *service) setMigrationRuns(runs []uint64) {
	if len(runs) == 0 {
		return
	}
	value := slices.Clone(s.module[:])
	for _, run := range runs[len(runs)-s.shard.env.Limits.Registry.MaxMigrationRuns.Clamp(len(runs)):] {
		value = binary.BigEndian.AppendUint64(value, run)
	}
	s.writeRecord(migratedKey, value)
}

// setModule takes a row's module, and the migrations that the row names, if any.
func (s *service) setModule(module modules.Hash, inForce *control.InForce) {
	switch {
	case s.deleted:
	case s.phase() == awaitingBackup && inForce != nil:
		s.writeRecord(bornWithKey, appendPlan(nil, inForce.Migrations))
	case s.partition && !s.partial() && (module != s.module || inForce != nil) && s.module != modules.Hash{}:
		s.switchRoster(module, inForce)
	}
	s.module, s.unsaved = module, true
}

// settleMigrations ends a revival's loading. A service that the backup lacks begins with its latest code, which writes data of the
// latest form. One that waits for its import again will have the export's data.
func (s *service) settleMigrations(beginsEmpty, awaitsImport bool) {
	value, found := s.records.Get(bornWithKey)
	if !found {
		return
	}
	plan := readPlan(value)
	s.records.Erase(bornWithKey, store.SumOf(bornWithKey, value))
	if s.partition && beginsEmpty {
		roster, _, _, _ := s.rosterAfter(&migrationOrder{module: s.module, plan: plan, isInForce: true})
		s.storeRoster(roster)
	} else if !s.partition && (beginsEmpty || awaitsImport) {
		s.setMigrationRuns(plan.Runs())
	}
}

func (s *service) writeRecord(key, value []byte) {
	var replaced store.Sum
	if old, ok := s.records.Get(key); ok {
		replaced = store.SumOf(key, old)
	}
	s.records.Write(key, value, replaced)
}
