package host

import (
	"unsafe"

	"meridian/internal/platform/prefetch"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/fifo"
	"meridian/internal/storage/store"
)

// Most turns are one message long, and all that they touch has left the processor's caches since the service's last turn. One after
// another, those waits for memory would take longer than the work. So a shard asks for the memory of several turns at once, a level of
// pointers at a time, and the waits overlap. This changes nothing but the time: journal/short-hot-path.md has the figures.

const prefetchedTurns, prefetchedMessages = 16, 4

// prefetch prepares the next turns of a queue, and returns how many.
func (w *shard) prefetch(q *fifo.Queue[*service]) int {
	var all [prefetchedTurns]*service
	next := all[:min(q.Len(), len(all))]
	for i := range next {
		next[i] = *q.At(i)
		prefetch.Start(next[i], unsafe.Offsetof(next[i].retainedBytes))
	}
	keys := w.fetched[:0]
	for _, s := range next {
		prefetch.Value(&w.host.rows[s.id])
		s.mail.Services.Prefetch()
		if s.mail.OutcomeBytes() > 0 || s.mail.Clients.Len() > 0 {
			prefetch.Start(&s.outgoing, unsafe.Offsetof(s.timers)-unsafe.Offsetof(s.outgoing))
		}
		if key := s.firstRead.Expected(); key != nil {
			keys = append(keys, store.Key{Space: s.space, Name: key})
		}
	}
	w.store.Fetch(keys)
	for _, s := range next {
		for i := range min(s.mail.Services.Len(), prefetchedMessages) {
			prefetch.Start(&s.mail.Services.At(i)[0], messageStart)
		}
	}
	for _, s := range next {
		for i := range min(s.mail.Services.Len(), prefetchedMessages) {
			w.prefetchRecords(s, s.mail.Services.At(i))
		}
	}
	return len(next)
}

// messageStart is as much of a message as is asked for.
const messageStart = 128

// prefetchAhead keeps a long turn as far ahead as prefetch has begun it. It follows each message that is taken.
func (w *shard) prefetchAhead(s *service) {
	if q := &s.mail.Services; q.Len() >= prefetchedMessages {
		if w.prefetchRecords(s, q.At(prefetchedMessages-1)); q.Len() >= 2*prefetchedMessages {
			prefetch.Start(&q.At(2*prefetchedMessages - 1)[0], messageStart)
		}
	}
}

func (w *shard) prefetchRecords(s *service, message []byte) {
	kind, _, _, rest := grid.Header(message)
	fields := wire.Read(rest)
	from := fields.Uint()
	if from >= uint64(len(w.host.rows)) {
		return
	}
	switch prefetch.Value(&w.host.rows[from]); kind {
	case grid.KindCall:
		s.incoming.Prefetch(grid.ServiceID(from))
	case grid.KindOutcome:
		grid.ReadBacklog(&fields)
		s.outgoing.Prefetch(fields.Uint(), grid.ServiceID(from))
	}
}

// Foresee implements machine.Foreseer. Posting a message takes its receiver's row, then that service, and then the end of its queue.
func (h *Host) Foresee(messages [][]byte) {
	rows := h.foreseen[:0]
	for _, message := range messages {
		kind, to, _, rest := grid.Header(message)
		if int(to) < len(h.rows) {
			rows = append(rows, &h.rows[to])
			prefetch.Value(&h.rows[to])
		}
		fields := wire.Read(rest)
		if from := fields.Uint(); kind <= grid.KindOutcome && from < uint64(len(h.rows)) {
			prefetch.Value(&h.rows[from])
		}
	}
	for _, r := range rows {
		if r.service != nil {
			prefetch.Start(r.service, unsafe.Offsetof(r.service.mail)+unsafe.Offsetof(r.service.mail.Clients))
		}
	}
	for _, r := range rows {
		if r.service != nil {
			r.service.mail.Services.PrefetchEnd()
		}
	}
	h.foreseen = rows
}
