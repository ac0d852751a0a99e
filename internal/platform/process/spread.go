package process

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

func (s *spread) help() {
	for i := s.next.Add(1) - 1; i < s.n; i = s.next.Add(1) - 1 {
		s.job(int(i))
		s.left.Done()
	}
}

// helpWith stays between spreads, because growing a stack costs more than a job.
func helpWith(spreads <-chan *spread) {
	for s := range spreads {
		s.help()
	}
}

// InSpareTime serves world.InSpareTime. Only a privileged thread can raise its priority again, so f goes to threads that keep a low one.
func (w *World) InSpareTime(f func()) {
	if runtime.GOMAXPROCS(0) == 1 { // a thread that waits for a CPU would stop the whole process
		f()
		return
	}
	if w.spareSpreads == nil {
		w.spareSpreads = make(chan *spread)
		for range spreadCores() {
			go func(spreads <-chan *spread) {
				runInSpareTime()
				helpWith(spreads)
			}(w.spareSpreads)
		}
	}
	s := &spread{job: func(int) { f() }, n: 1}
	s.left.Add(1)
	w.sparing = true
	w.spareSpreads <- s
	s.left.Wait()
	w.sparing = false
}

func spreadCores() int { return min(runtime.GOMAXPROCS(0), maxParallelism) }

// Cores is for world.Cores.
func (w *World) Cores() int { return spreadCores() }

// Spread implements world.World.
func (w *World) Spread(n int, job func(i int)) {
	if w.spreads == nil {
		w.spreads = make(chan *spread)
		w.parallelism = spreadCores()
		for range w.parallelism - 1 {
			go helpWith(w.spreads)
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
	w.crowd.look(began, readCPUTimes)
	helpers, forgone := w.spreads, w.crowd.forgone
	if w.sparing {
		helpers, forgone = w.spareSpreads, w.crowd.forgoneInSpareTime
	}
	parallelism := min(n, w.parallelism, maxParallelism-forgone)
	s := &spread{job: job, n: int32(n)}
	s.left.Add(n)
	for range parallelism - 1 {
		select {
		case helpers <- s:
		default:
		}
	}
	s.help()
	s.left.Wait()
}
