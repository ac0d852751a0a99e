package host

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// A service records the migrations that its data has had, whatever their modules, in the step that runs each. Backups and exports
// have that record with the data, so it is right whenever the data is from. A partition has a roster instead: see partition_migrations.go.

var (
	// migratedKey holds a module's hash, which nothing reads any more, and then each run.
	migratedKey = []byte{record.TagMigrated}
	// inForceKey holds a row's module and control.InForce, while a revival loads the service. No data may be written until then.
	inForceKey = []byte{record.TagMigrated, 0}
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
		s.writeRecord(inForceKey, control.Append(slices.Clone(module[:]), inForce))
	case s.partition && !s.partial() && (module != s.module || inForce != nil) && s.module != modules.Hash{}:
		s.switchRoster(module, inForce)
	}
	s.module, s.unsaved = module, true
}

// settleMigrations ends a revival's loading, and takes the migrations that the registry has named. A service that the backup lacks
// begins with its latest code, which writes data of the latest form. One that waits for its import again will have the export's data.
func (s *service) settleMigrations(beginsEmpty, awaitsImport bool) {
	value, found := s.records.Get(inForceKey)
	if !found {
		return
	}
	inForce, sameModule := new(control.InForce), modules.Hash(value) == s.module
	_ = proto.Unmarshal(value[len(s.module):], inForce) // a group has written it
	s.records.Erase(inForceKey, store.SumOf(inForceKey, value))
	if s.partition && sameModule && !awaitsImport && (beginsEmpty || !inForce.OnlyIfEmpty) {
		roster, _, _, _ := s.rosterAfter(&migrationOrder{module: s.module, plan: inForce.Migrations, isInForce: true, confirmed: inForce.Confirmed})
		s.storeRoster(roster)
	} else if !s.partition && (beginsEmpty || awaitsImport) {
		s.setMigrationRuns(migrations.Plan(inForce.Migrations).Runs())
	}
}

func (s *service) writeRecord(key, value []byte) {
	var replaced store.Sum
	if old, ok := s.records.Get(key); ok {
		replaced = store.SumOf(key, old)
	}
	s.records.Write(key, value, replaced)
}
