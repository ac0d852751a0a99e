package host

import (
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// A migration waits in its service's mailbox, so it is saved, charged and tried like any message. The step that runs
// it also changes the module, so no handler sees the new code with the old data, or the reverse. registry/migration.go has the rest.

func (h *Host) onMigrate(m *control.Migrate) {
	id := grid.ServiceID(m.Service)
	if !h.knows(id) || h.rows[id].service == nil || len(m.Module) != len(moduleHash{}) {
		h.tellMigrated(&control.Migrated{Service: m.Service, Number: m.Number, Failure: []byte("its group doesn't have the service")})
		return
	}
	message := grid.Message{Kind: grid.KindMigrate, To: id, From: id, Epoch: h.rows[id].Epoch, Number: m.Number, Body: slices.Concat(m.Module, []byte(m.Method))}
	h.post(h.rows[id].service, message.Append(nil))
}

func (w *shard) migrate(s *service, m *grid.Message) int64 {
	if w.host.rows[s.id].Deleted { // the registry has ended it, and may have taken the module back
		return 0
	}
	before := s.module
	s.module = moduleHash(m.Body)
	e := w.run(w.prepare(s, fromMail, sandbox.KindMigration, m.Body[len(before):], nil))
	result := &control.Migrated{Service: uint32(s.id), Number: m.Number}
	if e.Err != nil {
		s.module, result.Failure = before, append([]byte{}, e.Err.Error()...)
		w.env.Note("migration failed")
	} else {
		w.env.Note("migrated")
	}
	if !e.Verdict.Undone() {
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
