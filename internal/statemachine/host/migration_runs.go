package host

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// The registry lists the migrations that a service has run, so that none runs twice. A revival takes the data back to a moment
// that the registry doesn't know. So the service has a record of them too, which is written with the data and revived with it.

// migratedKey holds a module's hash, and then each run with that module.
var migratedKey = []byte{record.TagMigrated}

// A migrationOrder is the body of a grid.KindMigrate. Before format 26 that ended with the method.
type migrationOrder struct {
	module         modules.Hash
	method         []byte
	run            uint64
	unlessRecorded bool
	missed         []byte // see instances.Upgrade
}

// endOfMethod is in no text.
var endOfMethod = []byte{0xff}

func encodeMigration(m *control.Migrate) []byte {
	b := wire.Bool(binary.BigEndian.AppendUint64(slices.Concat(m.Module, []byte(m.Method), endOfMethod), m.Run), m.UnlessRecorded)
	return instances.AppendMissed(b, m.Missed)
}

func decodeMigration(body []byte) migrationOrder {
	method, rest, _ := bytes.Cut(body[len(modules.Hash{}):], endOfMethod)
	order := migrationOrder{module: modules.Hash(body), method: method}
	if len(rest) > 8 {
		order.run, order.unlessRecorded, order.missed = binary.BigEndian.Uint64(rest), rest[8] != 0, rest[9:]
	}
	return order
}

// migrationRuns returns those with the service's present module.
func (s *service) migrationRuns() (runs []uint64) {
	value, _ := s.records.Get(migratedKey)
	for rest, ok := bytes.CutPrefix(value, s.module[:]); ok && len(rest) >= 8; rest = rest[8:] {
		runs = append(runs, binary.BigEndian.Uint64(rest))
	}
	return runs
}

// setModule takes a row's module. Other code begins with no runs, as in the registry's list. But a revival loads the record
// first, and only then brings back the code that it belongs to.
func (s *service) setModule(module modules.Hash) {
	if module != s.module && s.partition && !s.partial() {
		s.switchMigrations(module)
	}
	if module != s.module && s.phase() != awaitingBackup {
		if old, ok := s.records.Get(migratedKey); ok {
			s.records.Erase(migratedKey, store.SumOf(migratedKey, old))
		}
	}
	s.module, s.unsaved = module, true
}

func (s *service) recordMigration(run uint64) {
	runs, value := append(s.migrationRuns(), run), slices.Clone(s.module[:])
	for _, run := range runs[len(runs)-s.shard.env.Limits.Registry.MaxMigrationRuns.Clamp(len(runs)):] {
		value = binary.BigEndian.AppendUint64(value, run)
	}
	s.writeMigrated(value)
}

func (s *service) writeMigrated(value []byte) {
	var replaced store.Sum
	if old, ok := s.records.Get(migratedKey); ok {
		replaced = store.SumOf(migratedKey, old)
	}
	s.records.Write(migratedKey, value, replaced)
}
