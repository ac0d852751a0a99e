package process

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"time"

	"meridian/internal/timeline"
)

// call runs one of a lane's functions, and records it by name if calls may have waited long for it.
func (l *lane) call(f func()) {
	if delay := l.world.SyncDelay; l.syncs && delay != nil {
		time.Sleep(time.Duration(delay.Load()))
	}
	r := l.world.Timeline
	if r == nil || l.busy == 0 {
		f()
		return
	}
	start := r.Now()
	f()
	if end := r.Now(); end.Sub(start) >= noticeable {
		name := path.Base(runtime.FuncForPC(reflect.ValueOf(f).Pointer()).Name())
		r.Add(timeline.Span{Kind: l.busy, Start: start, End: end, Note: strings.TrimSuffix(name, "-fm")})
	}
}
