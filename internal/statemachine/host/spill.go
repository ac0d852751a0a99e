package host

import (
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/storage/store"
)

// A call that has been accepted is not rejected for want of memory, and neither is an outcome that waits for a row. It is spilled on
// the disk, and a stub keeps its place: in a mailbox, among the early calls, or among the parked messages. A stub is smaller than
// the record that its caller has of the call, and the bodies count in those records too, which is what bounds both.
//
// A stub never leaves the group. It is redeemed in its turn, or follows its service by the overflow.

// A spill area names the messages that one entry spills.
type spillArea struct{ index, count uint64 }

// spill writes a call or an outcome to the disk, and returns its stub.
func (h *Host) spill(m grid.Message, message []byte) []byte {
	h.env.Note("message stowed")
	if h.spillArea.index != h.env.Index {
		h.spillArea = spillArea{index: h.env.Index}
	}
	h.spillArea.count++
	m.Method, m.Body = nil, wire.Uint(wire.Uint(nil, h.spillArea.index), h.spillArea.count)
	h.env.Store.Insert(keyspace.Spill, m.Body, message)
	h.disk.Written += int64(len(message))
	if m.Kind == grid.KindCall {
		m.Deadline = mailbox.SpilledCall
	} else {
		m.Status = mailbox.SpilledOutcome
	}
	return m.Append(nil)
}

// An unspilled message is one that the merge is to remove from the store.
type unspilled struct {
	key   store.Key
	bytes int
}

// unspill turns a stub into its message, which it returns. That is nil if the stub was forged, or if the store has failed, and the entry with it.
func (w *shard) unspill(m *grid.Message) []byte {
	key := store.Key{Space: keyspace.Spill, Name: slices.Clone(m.Body)}
	w.host.programs.StoreLock().Lock()
	message, _ := w.store.Get(key.Space, key.Name)
	message = slices.Clone(message)
	w.host.programs.StoreLock().Unlock()
	if stub := *m; m.Decode(message) != nil || m.Kind != stub.Kind || m.To != stub.To || m.From != stub.From || m.Number != stub.Number {
		return nil
	}
	w.unspilled = append(w.unspilled, unspilled{key, len(message)})
	w.ledger.Charge(budgets.OutcomeWork, len(message)*budgets.UndoByteWork)
	return message
}

// discard is for messages that will never be handled.
func (w *shard) discard(messages ...[]byte) {
	for _, message := range messages {
		if m := new(grid.Message); m.Decode(message) == nil && mailbox.IsStub(m) {
			w.unspill(m)
		}
	}
}
