package mailbox

import "meridian/internal/protocol/grid"

// A stub keeps the place of a message that waits on the disk. It has the key of that message as its body, and one of these marks.
const (
	SpilledCall    grid.Time   = -1 // as its deadline
	SpilledOutcome grid.Status = 14
)

// IsStub reports whether a message is a stub.
func IsStub(m *grid.Message) bool { return m.Deadline == SpilledCall || m.Status == SpilledOutcome }

// IsEncodedStub is IsStub for a message that has not been decoded.
func IsEncodedStub(message []byte) bool {
	var m grid.Message
	return m.Decode(message) == nil && IsStub(&m)
}
