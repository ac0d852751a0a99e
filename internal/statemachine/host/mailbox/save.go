package mailbox

import (
	"slices"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/fifo"
	"meridian/internal/statemachine/host/sessions"
)

const (
	// sharedMessageBytes is the size from which a waiting message is a part of its own in a checkpoint.
	sharedMessageBytes = 128
	// PartBytes is the size of the parts that the others are copied into.
	PartBytes = 64 << 10
)

// Parts are those of a checkpoint that come before the buffer which is being appended to.
type Parts [][]byte

// append adds a message. All but the shortest are shared and not copied, so that full mailboxes don't lengthen the pause for a checkpoint.
func (p *Parts) append(b, message []byte) []byte {
	if cap(b)-len(b) < 2*sharedMessageBytes {
		*p, b = append(*p, b), make([]byte, 0, PartBytes)
	}
	if len(message) < sharedMessageBytes {
		return wire.Bytes(b, message)
	}
	b = wire.Uint(b, len(message))
	*p = append(*p, b, message)
	return b[len(b):]
}

// AppendMessages adds a list of messages, which must never change.
func (p *Parts) AppendMessages(b []byte, messages [][]byte) []byte {
	b = wire.Uint(b, len(messages))
	for _, message := range messages {
		b = p.append(b, message)
	}
	return b
}

func (p *Parts) appendQueue(b []byte, messages *fifo.Queue[[]byte]) []byte {
	b = wire.Uint(b, messages.Len())
	for message := range messages.All {
		b = p.append(b, message)
	}
	return b
}

// ReadMessages returns copies of what AppendMessages wrote.
func ReadMessages(r *wire.Reader) (messages [][]byte) {
	for range r.Count() {
		if message := r.Bytes(); len(message) > 0 {
			messages = append(messages, slices.Clone(message))
		}
	}
	return messages
}

// AppendQueues encodes the two queues.
func (m *Mailbox) AppendQueues(b []byte, parts *Parts) []byte {
	for _, q := range m.Queues() {
		b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, q.estimate.Since), q.estimate.From), q.estimate.Served), q.MovedAt)
		b = parts.appendQueue(b, &q.messages)
	}
	return b
}

// ReadQueues reads what AppendQueues wrote.
func (m *Mailbox) ReadQueues(r *wire.Reader) {
	for _, q := range m.Queues() {
		q.Pace = Pace{admission.Queue{Since: time.Duration(r.Uint()), From: time.Duration(r.Uint()), Served: int(r.Uint())}, grid.Time(r.Uint())}
		for _, message := range ReadMessages(r) {
			q.messages.Push(message)
			m.Count(message, +1)
		}
	}
}

// AppendRest encodes the lines and the early calls.
func (m *Mailbox) AppendRest(b []byte, parts *Parts) []byte {
	b = wire.Uint(wire.Uint(b, m.LookAt), m.lines.Len())
	for l := range m.Lines {
		b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, l.From), l.Needs.Toward), l.Needs.Bytes), l.Seed)
		b = parts.appendQueue(b, &l.messages)
	}
	b = wire.Uint(b, len(m.early))
	for _, key := range m.earlyInOrder() {
		b = parts.append(wire.Uint(wire.Uint(b, key.from), key.after), m.early[key])
	}
	b = wire.Uint(b, len(m.holds))
	for _, id := range m.holdsInOrder() {
		b = parts.AppendMessages(wire.Uint(wire.Uint(id.Session.Append(b), id.Number), m.holds[id].until), m.holds[id].attempts)
	}
	return b
}

// ReadRest reads what AppendRest wrote.
func (m *Mailbox) ReadRest(r *wire.Reader, mostAttempts *limits.Count) {
	m.LookAt = grid.Time(r.Uint())
	for range r.Count() {
		l := m.addLine(&Line{
			From: grid.ServiceID(r.Uint()), Needs: Capacity{grid.ServiceID(r.Uint()), int(r.Uint())}, Seed: r.Uint(),
		})
		for _, message := range ReadMessages(r) {
			l.messages.Push(message)
			m.countInLine(message, +1)
		}
		if l.Len() == 0 {
			r.Fail()
		}
	}
	for range r.Count() {
		m.KeepEarly(grid.ServiceID(r.Uint()), r.Uint(), r.Bytes())
	}
	for range r.Count() {
		id, until := sessions.CallID{Session: sessions.ReadID(r), Number: r.Uint()}, grid.Time(r.Uint())
		for _, attempt := range ReadMessages(r) {
			m.Hold(id, attempt, until, mostAttempts)
		}
	}
}
