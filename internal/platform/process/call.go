package process

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"meridian/internal/tracing/timeline"
)

// sleepOut waits for a delay that may be shortened meanwhile, as when a disk that hung comes back.
func sleepOut(delay *atomic.Int64) {
	const poll = 50 * time.Millisecond
	for slept := time.Duration(0); slept < time.Duration(delay.Load()); slept += poll {
		time.Sleep(min(time.Duration(delay.Load())-slept, poll))
	}
}

// call runs one of a lane's functions, and records it by name if calls may have waited long for it.
func (l *lane) call(f func()) {
	if delay := l.world.SyncDelay; l.syncs && delay != nil {
		sleepOut(delay)
	}
	r := l.world.Timeline
	if r == nil || l.busy == 0 {
		f()
		return
	}
	var thread int
	var delayed time.Duration
	start := r.Now()
	if l.busy == timeline.MachineBusy && r.Serving(start) {
		thread, delayed = l.delays.read()
	}
	f()
	end := r.Now()
	if end.Sub(start) < noticeable {
		return
	}
	name := path.Base(runtime.FuncForPC(reflect.ValueOf(f).Pointer()).Name())
	r.Add(timeline.Span{Kind: l.busy, Start: start, End: end, Note: strings.TrimSuffix(name, "-fm")})
	if thread == 0 {
		return
	}
	// Nothing is known if the goroutine has changed its thread.
	if same, delay := l.delays.read(); same == thread && delay-delayed >= end.Sub(start)/4 {
		r.Add(timeline.Span{Kind: timeline.Preempted, Start: start, End: end, Number: uint64(delay - delayed)})
	}
}
