// Package mailbox holds the messages that wait for a service, and counts their memory.
//
// Most wait in one of two queues. A call that came before its predecessor waits apart (early.go), and so does one whose reply has no
// room (lines.go). All are in the group's custody: they are saved with its checkpoint, and are no part of the service's space.
package mailbox

import (
	"maps"
	"slices"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/prefetch"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/fifo"
	"meridian/internal/statemachine/host/sessions"
)

// MessageBytes is what a message is charged beyond its own bytes.
const MessageBytes = 48

// Charge returns the memory that a waiting message is charged.
func Charge(message []byte) int { return len(message) + MessageBytes }

// Totals add up the mailboxes of one shard.
type Totals struct{ Bytes, Lines int }

// A Mailbox is all that waits for one service.
type Mailbox struct {
	totals   *Totals
	messages *int
	bytes    int
	// Parts of that.
	outcomeBytes, lineBytes int

	Services, Clients Queue // by who has sent the messages

	LookAt   grid.Time         // in the service's clock: no line is to be tried before
	lines    fifo.Queue[*Line] // in the order of their next turns
	byCaller map[grid.ServiceID]*Line

	early     map[earlyKey][]byte
	holds     map[sessions.CallID]*hold
	heldBytes int
}

// CountIn names the counters that the mailbox adds to: its shard's, and one for the number of its messages.
func (m *Mailbox) CountIn(totals *Totals, messages *int) { m.totals, m.messages = totals, messages }

// Bytes returns the charge for all that waits.
func (m *Mailbox) Bytes() int { return m.bytes }

// ActiveBytes is Bytes without the lines, which may stand for as long as a group is down.
func (m *Mailbox) ActiveBytes() int { return m.bytes - m.lineBytes }

// OutcomeBytes returns the charge for outcomes.
func (m *Mailbox) OutcomeBytes() int { return m.outcomeBytes }

// Queued counts the messages in the two queues.
func (m *Mailbox) Queued() int { return m.Services.Len() + m.Clients.Len() }

// Waiting counts all that waits. The attempts at one early call count as one.
func (m *Mailbox) Waiting() int {
	n := m.Queued() + len(m.early) + len(m.holds)
	for l := range m.Lines {
		n += l.Len()
	}
	return n
}

// Count counts a message in (+1) or out (-1). The mailbox does so for all that it holds. Its owner does for those that it has borrowed.
func (m *Mailbox) Count(message []byte, sign int) {
	m.addBytes(sign * Charge(message))
	if *m.messages += sign; len(message) > 0 && grid.Kind(message[0]) == grid.KindOutcome {
		m.outcomeBytes += sign * Charge(message)
	}
}

func (m *Mailbox) addBytes(bytes int) {
	m.bytes += bytes
	m.totals.Bytes += bytes
}

// A Queue is messages in the order in which they are to be handled.
type Queue struct {
	messages fifo.Queue[[]byte]
	posted   int // in this entry
	Pace
}

// A Pace says how fast a queue has been served.
type Pace struct {
	estimate admission.Queue
	MovedAt  grid.Time // when a message last left it, or joined it while it was empty
}

// Len counts the messages.
func (q *Queue) Len() int { return q.messages.Len() }

// At returns a message, counted from the front.
func (q *Queue) At(i int) []byte { return *q.messages.At(i) }

// Reorder takes the queue's own messages in another order. It comes after Posts.EndEntry.
func (q *Queue) Reorder(messages [][]byte) {
	for i, message := range messages {
		*q.messages.At(i) = message
	}
}

// Rearrange has a function put the queue's messages in another order. It may come before Posts.EndEntry.
func (q *Queue) Rearrange(arrange func(messages [][]byte)) {
	q.copyPosted()
	messages := slices.AppendSeq(make([][]byte, 0, q.Len()), q.messages.All)
	arrange(messages)
	q.Reorder(messages)
}

func (q *Queue) copyPosted() {
	for i := max(0, q.Len()-q.posted); i < q.Len(); i++ {
		*q.messages.At(i) = slices.Clone(q.At(i))
	}
	q.posted = 0
}

// Prefetch asks the processor for the front of the queue.
func (q *Queue) Prefetch() {
	if q.Len() > 0 {
		prefetch.Value(q.messages.At(0))
	}
}

// PrefetchEnd asks it for the place of the next message that is posted.
func (q *Queue) PrefetchEnd() {
	if end := q.messages.End(); end != nil {
		prefetch.Value(end)
	}
}

// Wait estimates how long a further message would wait.
func (q *Queue) Wait(now grid.Time) time.Duration {
	if q.Len() == 0 {
		return 0
	}
	return q.estimate.Wait(time.Duration(now), q.Len())
}

// Queues returns both.
func (m *Mailbox) Queues() [2]*Queue { return [...]*Queue{&m.Services, &m.Clients} }

func (m *Mailbox) queueFor(message []byte) *Queue {
	if grid.Kind(message[0]) == grid.KindClientCall {
		return &m.Clients
	}
	return &m.Services
}

// Posts are the queues that have had a message in the entry at hand.
type Posts []*Queue

// Post adds a message, which it doesn't copy before Posts.EndEntry.
func (m *Mailbox) Post(message []byte, now grid.Time, posts *Posts) {
	q := m.queueFor(message)
	if q.posted++; q.posted == 1 {
		*posts = append(*posts, q)
	}
	if q.Len() == 0 {
		q.estimate.Begin(time.Duration(now))
		q.MovedAt = now
	}
	q.messages.Push(message)
	m.Count(message, +1)
}

// EndEntry copies the messages that have not run in their own entry. Each would keep all of that in memory.
func (p *Posts) EndEntry() {
	for _, q := range *p {
		q.copyPosted()
	}
	clear(*p)
	*p = (*p)[:0]
}

// Take returns the first message of a queue, to be handled now.
func (m *Mailbox) Take(q *Queue, now grid.Time) []byte {
	q.estimate.Serve(time.Duration(now))
	q.MovedAt = now
	message := q.messages.Pop()
	m.Count(message, -1)
	return message
}

// TakeLast returns the last message of a queue, which will not be handled.
func (m *Mailbox) TakeLast(q *Queue) []byte {
	message := q.messages.PopBack()
	m.Count(message, -1)
	return message
}

// PutFirst adds a message ahead of all in its queue.
func (m *Mailbox) PutFirst(message []byte) {
	m.Return(message)
	m.Count(message, +1)
}

// Borrow takes the first message of a queue, which stays charged to the mailbox.
func (q *Queue) Borrow() []byte { return q.messages.Pop() }

// Return puts a borrowed message ahead of all in its queue.
func (m *Mailbox) Return(message []byte) { m.queueFor(message).messages.PushFront(message) }

// ForgetPace follows a pause that says nothing of how fast the queues are served.
func (m *Mailbox) ForgetPace(now grid.Time) {
	for _, q := range m.Queues() {
		q.estimate.Begin(time.Duration(now))
	}
}

// Drain empties a mailbox that has no lines, in an order that all replicas share.
func (m *Mailbox) Drain(take func(message []byte)) {
	for _, key := range m.earlyInOrder() {
		m.Count(m.early[key], -1)
		take(m.early[key])
	}
	m.early = nil
	for _, id := range m.holdsInOrder() {
		for _, attempt := range m.TakeHeld(id) {
			take(attempt)
		}
	}
	for _, q := range [...]*Queue{&m.Clients, &m.Services} {
		for q.Len() > 0 {
			m.Count(q.At(0), -1)
			take(q.Borrow())
		}
	}
}

// FromServices yields all messages that services have sent, wherever they wait, in no order.
func (m *Mailbox) FromServices(yield func([]byte) bool) {
	all := slices.AppendSeq(slices.Collect(maps.Values(m.early)), m.Services.messages.All)
	for l := range m.Lines {
		all = slices.AppendSeq(all, l.messages.All)
	}
	slices.Values(all)(yield)
}
