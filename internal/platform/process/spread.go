package process

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxHands is the most goroutines that share a spread, its caller among them.
const maxHands = 4

// A spread is a set of jobs, each taken by whichever goroutine is free first. So nobody waits for one that
// is slow to wake: by then there may be nothing left for it.
type spread struct {
	job  func(i int)
	n    int32
	next atomic.Int32
	left sync.WaitGroup
}

func (s *spread) help() {
	for i := s.next.Add(1) - 1; i < s.n; i = s.next.Add(1) - 1 {
		s.job(int(i))
		s.left.Done()
	}
}

// Spread implements world.World.
func (w *World) Spread(n int, job func(i int)) {
	if w.spreads == nil {
		w.spreads = make(chan *spread)
		w.hands = min(runtime.GOMAXPROCS(0), maxHands)
		for range w.hands - 1 {
			go func(spreads <-chan *spread) { // they stay, because growing a stack costs more than a job
				for s := range spreads {
					s.help()
				}
			}(w.spreads)
		}
	}
	if w.hands == 1 {
		for i := range n {
			job(i)
		}
		return
	}
	began := w.Elapsed()
	defer func() { w.crowd.worked += w.Elapsed() - began }()
	hands := min(n, w.hands)
	if w.crowd.look(began, readCPUTimes); w.crowd.alone {
		hands = 1
	}
	s := &spread{job: job, n: int32(n)}
	s.left.Add(n)
	for range hands - 1 {
		select {
		case w.spreads <- s:
		default:
		}
	}
	s.help()
	s.left.Wait()
}
