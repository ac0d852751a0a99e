package host

import (
	"encoding/binary"
	"errors"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/topics"
	"meridian/internal/storage/store"
)

// Why the host turns down a message in its service's place.
const (
	errDeleted    sandbox.Reject = "the service has been deleted"
	errImporting  sandbox.Reject = "the service is still being imported"
	errBadImport  sandbox.Reject = "not a page of an exported service, or the service is not being imported"
	errOpen       sandbox.Reject = grid.OpenAlready
	errImportHash sandbox.Reject = "what was imported doesn't match the digest"
)

// programFor returns the service's module, or a program of the host's own for a message that must not reach that.
func (w *shard) programFor(t *handler) sandbox.Program {
	s, method := t.service, t.message.Method
	switch phase := s.phase(); {
	case s.deleted:
		return failing{errDeleted}
	case phase != running && t.message.Kind == sandbox.KindOutcome: // an outcome is kept after a failure, and dropped after a reject
		return failing{errors.New(string(errWaiting))}
	case phase == awaitingBackup && t.operator && string(method) == grid.MethodRevive:
		return importer{s}
	case phase == awaitingBackup: // any other page would spoil the backup's digest, and escape the quota
		return failing{errWaiting}
	case t.source == fromClients && (string(method) == grid.MethodImport || string(method) == grid.MethodOpen):
		return importer{s}
	case phase == awaitingImport:
		return failing{errImporting}
	case phase != running:
		return failing{errWaiting}
	}
	program, err := w.program(&s.module)
	if err != nil {
		return failing{err}
	} else if s.partition {
		return w.scope(t, program)
	}
	return program
}

type failing struct{ err error }

func (f failing) Run(sandbox.Host, *sandbox.Message, int64) (int64, error) { return 0, f.err }

// An importer writes the pages of an exported service, and opens the service once they match their digest.
type importer struct{ *service }

func (s importer) Run(h sandbox.Host, m *sandbox.Message, _ int64) (used int64, err error) {
	if string(m.Method) == grid.MethodOpen {
		return 0, s.open(m.Body)
	}
	if used = int64(len(m.Body)) * budgets.WriteByteWork; !s.partial() {
		return used, errBadImport
	}
	maxKey := 1 + topics.MaxKeyBytes
	if s.partition {
		maxKey += instances.MaxPrefixBytes
	}
	err = store.EachPair(m.Body, func(key, value []byte) error {
		if len(key) == 0 || key[0] != record.TagData || len(key) > maxKey || len(value) > sandbox.MaxValue {
			return errBadImport
		}
		used += budgets.RecordWork
		// An export has no timers. A file that was made by hand can set only so many.
		if instance, is := instances.Unerased(key[1:], value); is && s.partition && s.timers.Len() < s.shard.limits.MaxTimers.Get() {
			s.eraseLater(instance)
		}
		return h.Put(key[1:], value)
	})
	return used, err
}

func (s importer) open(digest []byte) error {
	switch s.shard.executor.Flush(); {
	case len(digest) != 8:
		return errBadImport
	case s.phase() == awaitingBackup || s.phase() == awaitingResume:
		return errWaiting
	case binary.LittleEndian.Uint64(digest) == s.data.Digest:
		s.importing, s.loaded = false, loadedNothing // or it was already: an import may be repeated if its answer was lost
		return nil
	case !s.importing:
		return errOpen
	}
	return errImportHash
}
