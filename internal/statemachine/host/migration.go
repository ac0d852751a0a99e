package host

import (
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/modules"
)

// A migration waits in its service's mailbox, so it is saved, charged and tried like any message. The step that runs
// it also changes the module, so no handler sees the new code with the old data, or the reverse. registry/migration.go has the rest.
//
// Clients' calls are in a queue of their own. So it enters the mailbox only when those that were waiting have left that.

var migrationsKey = []byte("waiting")

// A waitingMigration has yet to enter its service's mailbox.
type waitingMigration struct {
	service *service
	after   int // its clientsTaken
	message []byte
}

func (h *Host) onMigrate(m *control.Migrate) {
	id := grid.ServiceID(m.Service)
	if !h.knows(id) || h.rows[id].service == nil || m.DeleteIf == nil && len(m.Module) != len(modules.Hash{}) {
		h.tellMigrated(&control.Migrated{Service: m.Service, Number: m.Number, Failure: []byte("its group doesn't have the service")})
		return
	}
	if m.DeleteIf != nil {
		h.tellMigrated(&control.Migrated{Service: m.Service, Number: m.Number, Failure: h.deleteExported(h.rows[id].service, m.DeleteIf)})
		return
	}
	message := grid.Message{Kind: grid.KindMigrate, To: id, From: id, Epoch: h.rows[id].Epoch, Number: m.Number, Body: encodeMigration(m)}
	s := h.rows[id].service
	h.migrations = append(h.migrations, waitingMigration{s, s.clientsTaken + s.mail.Clients.Len(), message.Append(nil)})
	h.postMigrations()
}

// postMigrations posts those whose turn has come, and returns when it wants the next entry.
func (h *Host) postMigrations() grid.Time {
	wake := grid.Never
	h.migrations = slices.DeleteFunc(h.migrations, func(m waitingMigration) bool {
		s := m.service
		if s.clientsTaken < m.after && s.mail.Clients.Len() > 0 && (s.leaving == nil || s.leaving.State.IsStaged()) {
			return false
		}
		h.post(s, m.message)
		wake = h.env.Now
		return true
	})
	return wake
}

// keepMigrationBehind is for a client's call that goes to the front from some place in its queue.
func (h *Host) keepMigrationBehind(s *service, place int) {
	for i := range h.migrations {
		if m := &h.migrations[i]; m.service == s && s.clientsTaken+place >= m.after {
			m.after++
		}
	}
}

// saveMigrations leaves no pair if none waits, so the store is the same whenever a replica has saved.
func (h *Host) saveMigrations() {
	var b []byte
	for _, m := range h.migrations {
		b = wire.Bytes(wire.Uint(wire.Uint(b, m.service.id), m.after-m.service.clientsTaken), m.message)
	}
	if b != nil {
		h.env.Store.Set(keyspace.Migrations, migrationsKey, b)
	} else if h.savedMigrations {
		h.env.Store.Unset(keyspace.Migrations, migrationsKey)
	}
	h.savedMigrations = b != nil
}

func (h *Host) loadMigrations() {
	var value []byte
	value, h.savedMigrations = h.env.Store.Get(keyspace.Migrations, migrationsKey)
	for r := wire.Read(value); r.More(); {
		if s := h.readService(&r); s != nil {
			h.migrations = append(h.migrations, waitingMigration{s, int(r.Uint()), slices.Clone(r.Bytes())})
		}
	}
}

func (w *shard) migrate(s *service, m *grid.Message) int64 {
	if w.host.rows[s.id].Deleted { // the registry has ended it, and may have taken the module back
		return 0
	}
	before, order := s.module, decodeMigration(m.Body)
	result := &control.Migrated{Service: uint32(s.id), Number: m.Number}
	mayBeRecorded := order.unlessRecorded && before == order.module && len(order.missed) == 0
	if s.module = order.module; mayBeRecorded && grid.RepeatsMigration(s.migrationRuns(), order.run) {
		result.RanBefore, result.Recorded, w.migrated = true, true, append(w.migrated, result)
		return 0
	}
	t := w.prepare(s, fromMail, sandbox.KindMigration, order.method, nil)
	if s.partition {
		key, err := s.firstInstance()
		if err != nil {
			s.module, result.Failure, w.migrated = before, []byte(err.Error()), append(w.migrated, result)
			return 0
		}
		t.upgrade = &instances.Upgrade{From: instances.Module(before), To: instances.Module(s.module), RunID: order.run, Missed: order.missed}
		forInstance(t, key)
	}
	e := w.run(t)
	if e.Err != nil {
		s.module, result.Failure = before, append([]byte{}, e.Err.Error()...)
		w.env.Note("migration failed")
	} else {
		result.RanBefore = s.partition && t.upgrade.Repeated
		w.env.Note("migrated")
	}
	if !e.Verdict.Undone() {
		if result.Recorded = e.Err == nil && order.run != 0; result.Recorded {
			s.recordMigration(order.run)
		}
		w.migrated = append(w.migrated, result)
	}
	return e.Fuel
}

func (h *Host) reportMigrations(w *shard) {
	for _, result := range w.migrated {
		h.tellMigrated(result)
	}
	w.migrated = nil
}

func (h *Host) tellMigrated(m *control.Migrated) {
	h.tellRegistry(&control.Message{Kind: &control.Message_Migrated{Migrated: m}})
}
