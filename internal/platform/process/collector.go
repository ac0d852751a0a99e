package process

import (
	"runtime"
	"sync/atomic"
	"time"
	_ "unsafe" // for go:linkname
)

// The runtime promises to keep this for such use: go.dev/issue/67401. No metric says whether a collection is under way.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	_       [3]byte
	_       uint64
}

// collecting reports whether the garbage collector is marking.
func collecting() bool { return writeBarrier.enabled }

const (
	// sweepPoll is how often the sockets are looked at while the collector sweeps. Each look takes some microseconds.
	sweepPoll = 250 * time.Microsecond
	// longestSweep ends a watch on a core that is never idle, where nothing shows that the sweep is over.
	longestSweep = 50 * time.Millisecond
)

// A sweepWatch keeps a process with one processor from going deaf after each collection.
//
// Go looks at sockets only when no goroutine can run, and its sweeper always can until it has freed all garbage. That takes up to
// 10 ms. The only other time that Go looks is when it has stopped the world, which with one processor stops nobody. See journal/fresh-memory.md.
type sweepWatch struct{ watching atomic.Bool }

// notice is to be called at least once in each collection that matters.
func (w *sweepWatch) notice() {
	if collecting() && !w.watching.Swap(true) {
		go w.watch()
	}
}

func (w *sweepWatch) watch() {
	defer w.watching.Store(false)
	for collecting() {
		time.Sleep(collectionPoll)
	}
	var unused runtime.MemStats
	for began := time.Now(); time.Since(began) < longestSweep; {
		for since := time.Now(); time.Since(since) < sweepPoll; {
			runtime.Gosched()
		}
		if _, runnable := goroutines(); runnable == 0 {
			return
		}
		runtime.ReadMemStats(&unused)
	}
}
