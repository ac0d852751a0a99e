package host

import (
	"slices"

	"meridian/internal/grid"
	"meridian/internal/store"
	"meridian/internal/wire"
)

// A call that has been accepted is not rejected for want of memory, and neither is an outcome that waits for a row. It is stowed on
// the disk, and a stub keeps its place: in a mailbox, among the early calls, or among the parked messages. A stub is smaller than
// the record that its caller has of the call, and the bodies count in those records too, which is what bounds both.
//
// A stub never leaves the group. It is redeemed in its turn, or follows its service by the overflow.

// A stub has the key of its message as its body, and one of these marks.
const (
	stowedCall    grid.Time   = -1 // as its deadline
	stowedOutcome grid.Status = 14
)

func isStub(m *grid.Message) bool { return m.Deadline == stowedCall || m.Status == stowedOutcome }

func isEncodedStub(message []byte) bool {
	var m grid.Message
	return m.Decode(message) == nil && isStub(&m)
}

// A stowage names the messages that one entry stows.
type stowage struct{ index, count uint64 }

// stow writes a call or an outcome to the disk, and returns its stub.
func (h *Host) stow(m grid.Message, message []byte) []byte {
	h.env.Note("message stowed")
	if h.stowage.index != h.env.Index {
		h.stowage = stowage{index: h.env.Index}
	}
	h.stowage.count++
	m.Method, m.Body = nil, wire.Uint(wire.Uint(nil, h.stowage.index), h.stowage.count)
	h.env.Store.Insert(stowSpace, m.Body, message)
	h.disk.written += int64(len(message))
	if m.Kind == grid.KindCall {
		m.Deadline = stowedCall
	} else {
		m.Status = stowedOutcome
	}
	return m.Append(nil)
}

// An unstowed message is one that the merge is to remove from the store.
type unstowed struct {
	key   store.Key
	bytes int
}

// unstow turns a stub into its message, which it returns. That is nil if the stub was forged, or if the store has failed, and the entry with it.
func (w *crew) unstow(m *grid.Message) []byte {
	key := store.Key{Space: stowSpace, Name: slices.Clone(m.Body)}
	w.host.programs.mu.Lock() // for the store's first part
	message, _ := w.store.Get(key.Space, key.Name)
	message = slices.Clone(message)
	w.host.programs.mu.Unlock()
	if stub := *m; m.Decode(message) != nil || m.Kind != stub.Kind || m.To != stub.To || m.From != stub.From || m.Number != stub.Number {
		return nil
	}
	w.unstowed = append(w.unstowed, unstowed{key, len(message)})
	w.charge(outcomeWork, len(message)*undoByteWork)
	return message
}

// discard is for a message that will never be handled.
func (w *crew) discard(message []byte) {
	if m := new(grid.Message); m.Decode(message) == nil && isStub(m) {
		w.unstow(m)
	}
}
