package process

import "meridian/internal/x"

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxParallelism is the most goroutines that share a spread, its caller among them.
const maxParallelism = 4

// A spread is a set of jobs, each taken by whichever goroutine is free first. So nobody waits for one that
// is slow to wake: by then there may be nothing left for it.
type spread struct {
	job  func(i int)
	n    int32
	next atomic.Int32
	left sync.WaitGroup
}

func (s *spread) help(helper bool) {
	for i := s.next.Add(1) - 1; i < s.n; i = s.next.Add(1) - 1 {
		s.job(int(i))
		s.left.Done()
		if helper && s.next.Load() < s.n && x.Now().Yield {
			yield()()
		}
	}
}

// Spread implements world.World.
func (w *World) Spread(n int, job func(i int)) {
	if w.spreads == nil {
		w.spreads = make(chan *spread)
		w.parallelism = min(runtime.GOMAXPROCS(0), maxParallelism)
		for range w.parallelism - 1 {
			go func(spreads <-chan *spread) { // they stay, because growing a stack costs more than a job
				for s := range spreads {
					s.help(true)
				}
			}(w.spreads)
		}
	}
	if w.parallelism == 1 {
		for i := range n {
			job(i)
		}
		return
	}
	began := w.Elapsed()
	defer func() { w.crowd.worked += w.Elapsed() - began }()
	parallelism := min(n, w.parallelism)
	if w.crowd.look(began, readCPUTimes); w.crowd.alone {
		parallelism = 1
	}
	if x.Now().Alone {
		parallelism = 1
	}
	s := &spread{job: job, n: int32(n)}
	s.left.Add(n)
	for range parallelism - 1 {
		select {
		case w.spreads <- s:
		default:
		}
	}
	s.help(false)
	s.left.Wait()
}
