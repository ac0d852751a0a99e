package host

import (
	"errors"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/executor"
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
	var e *executor.Effects
	if s.partition {
		e = w.migratePartition(s, order, result)
	} else {
		e = w.migrateService(s, order, result)
	}
	if e.Err != nil {
		s.module, result.Failure = before, append([]byte{}, e.Err.Error()...)
		w.env.Note("migration failed")
	} else {
		w.env.Note("migrated")
	}
	if !e.Verdict.Undone() {
		result.Recorded, w.migrated = e.Err == nil && order.run != 0, append(w.migrated, result)
	}
	return e.Fuel
}

func (w *shard) migrateService(s *service, order *migrationOrder, result *control.Migrated) *executor.Effects {
	runs := s.migrationRuns()
	if result.RanBefore = order.run != 0 && grid.RepeatsMigration(runs, order.run); result.RanBefore && s.module != order.module {
		return &executor.Effects{Err: errors.New(grid.MigratedAlready(string(order.method)))}
	} else if result.RanBefore {
		return new(executor.Effects)
	}
	s.module = order.module
	e := w.run(w.prepare(s, fromMail, sandbox.KindMigration, order.method, nil))
	if e.Err == nil && order.run != 0 {
		s.setMigrationRuns(append(runs, order.run))
	}
	return e
}

// withdrawMigration refuses the service's migration, if that is still waiting. The registry has a move that waits for the answer.
func (h *Host) withdrawMigration(id grid.ServiceID) {
	if !h.knows(id) || h.rows[id].service == nil {
		return
	}
	s := h.rows[id].service
	var message []byte
	var m grid.Message
	if i := slices.IndexFunc(h.migrations, func(m waitingMigration) bool { return m.service == s }); i >= 0 {
		message = h.migrations[i].message
		h.migrations = slices.Delete(h.migrations, i, i+1)
	} else if message = s.takeMigration(); message == nil {
		return
	}
	_ = m.Decode(message) // this group has made it
	h.env.Note("migration withdrawn")
	h.tellMigrated(&control.Migrated{Service: uint32(id), Number: m.Number, Failure: []byte("it was still waiting when the service was to be moved: give it again after the move")})
}

// takeMigration removes the migration from the service's mailbox, if one is there.
func (s *service) takeMigration() []byte {
	q := &s.mail.Services
	for i := range q.Len() {
		if grid.Kind(q.At(i)[0]) != grid.KindMigrate {
			continue
		}
		q.Rearrange(func(messages [][]byte) {
			migration := messages[i]
			messages[i+copy(messages[i:], messages[i+1:])] = migration
		})
		if i < s.lookup.first[fromMail] {
			s.lookup.first[fromMail]--
		}
		return s.mail.TakeLast(q)
	}
	return nil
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
