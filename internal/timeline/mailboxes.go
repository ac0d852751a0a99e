package timeline

import "meridian/internal/grid"

// A Mailbox describes a service whose messages an entry has left waiting.
type Mailbox struct {
	Service grid.ServiceID
	Why     Kind         // Backlog, Slowed, Unadmitted or Frozen
	Entry   uint64       // the index of the entry
	Peer    grid.GroupID // a frozen service's destination
	Handled uint64       // the messages that the service has ever handled
	Waiting int
}

// Mailboxes turns what each entry leaves waiting into spans. A mailbox is served in order, so it is enough
// to note how many messages are in it, and to see when the service has handled that many more.
//
// It belongs to one lane, and its zero value is ready.
type Mailboxes struct {
	open map[mailboxKey]*backlog
}

// A service can be frozen, or have unadmitted calls, at the same time as it has a backlog.
type mailboxKey struct {
	service grid.ServiceID
	why     Kind
}

type backlog struct {
	Span
	until uint64 // the count of handled messages at which it ends
}

// Note takes one mailbox at the end of an entry.
func (m *Mailboxes) Note(r *Recorder, now grid.Time, box Mailbox) {
	key := mailboxKey{box.Service, box.Why}
	if box.Why == Slowed {
		key.why = Backlog
	}
	b := m.open[key]
	switch {
	case b == nil:
		if b = new(backlog); m.open == nil {
			m.open = map[mailboxKey]*backlog{}
		}
		m.open[key] = b
	case key.why == Backlog && box.Handled >= b.until:
		b.End = now
		r.Add(b.Span)
	default:
		if b.End = now; box.Why == Slowed {
			b.Kind = Slowed
		}
		return
	}
	*b = backlog{Span{Kind: box.Why, Start: now, End: now, Entry: box.Entry, Service: box.Service, Peer: box.Peer}, box.Handled + uint64(box.Waiting)}
}

// EndEntry records the spans of the mailboxes that were not noted at this time, and so have stopped waiting.
func (m *Mailboxes) EndEntry(r *Recorder, now grid.Time) {
	for key, b := range m.open {
		if b.End != now {
			b.End = now
			r.Add(b.Span)
			delete(m.open, key)
		}
	}
}
