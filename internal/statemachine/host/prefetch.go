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
	keys := w.firstReads[:0]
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
	for _, s := range next {
		for i := range min(s.mail.Services.Len(), prefetchedMessages) {
			if message := s.mail.Services.At(i); grid.Kind(message[0]) == grid.KindCall {
				_, _, _, rest := grid.Header(message)
				fields := wire.Read(rest)
				if from := fields.Uint(); from < uint64(len(w.host.rows)) {
					prefetch.Value(&w.host.rows[from])
					s.incoming.Prefetch(grid.ServiceID(from))
				}
			}
		}
	}
	w.store.Fetch(keys)
	return len(next)
}
