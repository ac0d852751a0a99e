package timeline

import (
	"time"

	"meridian/internal/protocol/grid"
)

// A Mailbox describes a service whose messages an entry has left waiting.
type Mailbox struct {
	Service grid.ServiceID
	Why     Kind         // Backlog, Slowed or Frozen
	Entry   uint64       // the index of the entry
	Peer    grid.GroupID // a frozen service's destination
	Handled uint64       // the messages that the service has ever handled
	Waiting int

	// Of a frozen service: its move, and its first Work, which is a Message, a Timer that is due in some time, or "".
	Move  grid.MoveID
	Work  string
	DueIn time.Duration
}

// Mailboxes turns what each entry leaves waiting into spans. A mailbox is served in order, so it is enough
// to note how many messages are in it, and to see when the service has handled that many more. A new span
// begins whenever a quarter of the mailbox is newer than the last one, so a few overlap.
//
// It belongs to one lane, and its zero value is ready.
type Mailboxes struct {
	open map[mailboxKey]*waiting
}

// A service can be frozen at the same time as it has a backlog.
type mailboxKey struct {
	service grid.ServiceID
	why     Kind
}

type waiting struct {
	notedAt grid.Time
	spans   []openSpan // oldest first
	work    Span       // the first that a freeze holds up, if it has a Kind; it may begin in the future
}

type openSpan struct {
	Span
	until uint64 // the count of handled messages at which it ends, if it is a backlog
}

// Note takes one mailbox at the end of an entry.
func (m *Mailboxes) Note(r *Recorder, now grid.Time, box Mailbox) {
	key := mailboxKey{box.Service, box.Why}
	if box.Why == Slowed {
		key.why = Backlog
	}
	w := m.open[key]
	if w == nil {
		if w = new(waiting); m.open == nil {
			m.open = map[mailboxKey]*waiting{}
		}
		m.open[key] = w
	}
	w.notedAt = now
	if due := now.Add(box.DueIn); box.Work != "" && (w.work.Kind == 0 || due < w.work.Start) {
		w.work = Span{Kind: HeldUp, Start: due, Entry: uint64(box.Move), Service: box.Service, Note: box.Work}
	}
	for key.why == Backlog && len(w.spans) > 0 && w.spans[0].until <= box.Handled {
		w.endOldest(r, now)
	}
	if box.Why == Slowed {
		for i := range w.spans {
			w.spans[i].Kind = Slowed
		}
	}
	until := box.Handled + uint64(box.Waiting)
	if n := len(w.spans); n == 0 || until > w.spans[n-1].until+uint64(box.Waiting/4) {
		w.spans = append(w.spans, openSpan{Span{Kind: box.Why, Start: now, Entry: box.Entry, Service: box.Service, Peer: box.Peer}, until})
	}
}

func (w *waiting) endOldest(r *Recorder, now grid.Time) {
	w.spans[0].End = now
	r.Add(w.spans[0].Span)
	w.spans = w.spans[1:]
}

// EndEntry records the spans of the mailboxes that were not noted at this time, and so have stopped waiting.
func (m *Mailboxes) EndEntry(r *Recorder, now grid.Time) {
	for key, w := range m.open {
		if w.notedAt != now {
			for len(w.spans) > 0 {
				w.endOldest(r, now)
			}
			if w.work.End = now; w.work.Kind != 0 && w.work.Start < now {
				r.Add(w.work)
			}
			delete(m.open, key)
		}
	}
}
