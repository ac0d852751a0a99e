package disk

import (
	"sync"
	"sync/atomic"

	"meridian/internal/platform/bulk"
	"meridian/internal/platform/process"
)

const (
	// scribeAfterBytes spares small copies a thread.
	scribeAfterBytes = 1 << 20
	// scribeBuffers is how many may wait. They last while their lane waits for an entry to end.
	scribeBuffers = 16
)

// A scribe writes the rest of a long table on a thread of its own, while its lane goes on with the next pages. Most of a copy's time is
// the kernel's, in finding memory for the file. The kernel can interrupt that for a call, so it needs none of Go's processors and takes no turns.
// See journal/a-large-copy-on-small-machines.md.
type scribe struct {
	out     *trickle
	queue   chan []byte // nil while it has no thread
	thread  sync.WaitGroup
	failure atomic.Pointer[error]
}

// Write may report the failure of an earlier one.
func (s *scribe) Write(p []byte) (int, error) {
	if err := s.err(); err != nil {
		return 0, err
	}
	if s.queue == nil {
		if s.out.written < scribeAfterBytes {
			return s.out.Write(p)
		}
		s.queue, s.out.apart = make(chan []byte, scribeBuffers), true
		s.thread.Go(s.work)
	}
	s.queue <- append(bulk.Take(len(p))[:0], p...)
	return len(p), nil
}

func (s *scribe) work() {
	process.RunApart()
	for p := range s.queue {
		if s.err() == nil {
			if _, err := s.out.Write(p); err != nil {
				s.failure.Store(&err)
			}
		}
		bulk.Give(p)
	}
}

// finish returns when the file has all that was written.
func (s *scribe) finish() error {
	if s.queue != nil {
		close(s.queue)
		s.thread.Wait()
		s.queue, s.out.apart = nil, false
	}
	return s.err()
}

func (s *scribe) err() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}
