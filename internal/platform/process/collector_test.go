package process

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"
)

// Beside a goroutine that can always run, as the sweeper can, only Go's monitor looks at the sockets, and never twice in 10 ms.
func TestSocketsAreHeardWhileTheCollectorSweeps(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var swept atomic.Bool
	defer swept.Store(true)
	go func() {
		for !swept.Load() {
			runtime.Gosched()
		}
	}()
	var w sweepWatch
	deadline := time.Now().Add(time.Minute)
	for heard := false; !heard; {
		go runtime.GC()
		for began := time.Now(); !w.watching.Load() && time.Since(began) < time.Second; runtime.Gosched() { // or that collection has passed unseen
			w.notice()
		}
		for w.watching.Load() { // it must end though the core is never idle
			began := time.Now()
			for range 5 {
				yield()()
			}
			if heard = heard || time.Since(began) < 10*time.Millisecond; began.After(deadline) {
				t.Fatalf("the watch goes on, and has heard the sockets: %t", heard)
			}
		}
		if !heard && time.Now().After(deadline) {
			t.Fatal("nobody but the monitor looks at the sockets")
		}
	}
}
