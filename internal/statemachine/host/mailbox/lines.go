package mailbox

import (
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/fifo"
)

// A Capacity is what a reply needs: so many bytes toward a service. The zero value needs none.
type Capacity struct {
	Toward grid.ServiceID
	Bytes  int
}

// A Line is a call that has been postponed until its reply has room, and those of its caller's messages that must stay behind it.
// It is never empty between steps.
type Line struct {
	From  grid.ServiceID
	Needs Capacity // before its first is tried again
	Seed  uint64   // of the randomness that its first has had, or 0

	messages fifo.Queue[[]byte]
}

// Len counts the messages.
func (l *Line) Len() int { return l.messages.Len() }

// LineCount counts the lines.
func (m *Mailbox) LineCount() int { return m.lines.Len() }

// Lines yields them in the order of their next turns.
func (m *Mailbox) Lines(yield func(*Line) bool) { m.lines.All(yield) }

// LineOf returns a caller's line, or nil.
func (m *Mailbox) LineOf(from grid.ServiceID) *Line { return m.byCaller[from] }

// Postpone begins a line with a copy of a call.
func (m *Mailbox) Postpone(call []byte, from grid.ServiceID, needs Capacity, seed uint64) {
	m.Join(m.addLine(&Line{From: from, Needs: needs, Seed: seed}), call)
}

func (m *Mailbox) addLine(l *Line) *Line {
	if m.byCaller == nil {
		m.byCaller = map[grid.ServiceID]*Line{}
	}
	m.byCaller[l.From] = l
	m.totals.Lines++
	m.lines.Push(l)
	return l
}

// Join adds a copy of a message to a line.
func (m *Mailbox) Join(l *Line, message []byte) {
	l.messages.Push(slices.Clone(message))
	m.countInLine(message, +1)
}

func (m *Mailbox) countInLine(message []byte, sign int) {
	m.Count(message, sign)
	m.lineBytes += sign * Charge(message)
}

// FirstLine returns the line whose turn it is.
func (m *Mailbox) FirstLine() *Line { return *m.lines.At(0) }

// TryFirstLine passes that line's first message to handle, and puts it back unless that reports it done.
func (m *Mailbox) TryFirstLine(handle func(message []byte) (done bool)) {
	l := m.FirstLine()
	message := l.messages.Pop()
	if m.countInLine(message, -1); !handle(message) {
		l.messages.PushFront(message)
		m.countInLine(message, +1)
	}
}

// NextLine ends the first line's turn.
func (m *Mailbox) NextLine() {
	if l := m.lines.Pop(); l.Len() > 0 {
		m.lines.Push(l)
	} else {
		delete(m.byCaller, l.From)
		m.totals.Lines--
	}
}

// EndLines is for a freeze. What the lines have goes back to the front of the queue, and wherever that goes.
func (m *Mailbox) EndLines() {
	for m.lines.Len() > 0 {
		for l := m.FirstLine(); l.Len() > 0; {
			m.Return(l.messages.PopBack())
		}
		m.NextLine()
	}
	m.byCaller, m.lineBytes, m.LookAt = nil, 0, 0
}
