// Package timers keeps the work that a service has to do at a later time: its timers, and the outcomes that await a retry.
//
// A timer or an outcome continues what an earlier handler has committed, and there is no caller to reject. So it stays until its
// handler has succeeded, or has returned an error of its own. Otherwise it is kept with its [Failure], and is tried again: at
// growing intervals, and at once when something has changed that may help. The service's other work goes on meanwhile.
package timers

import (
	"strings"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// A Failure is why a timer or an outcome is still there. It never changes.
type Failure struct {
	Tries   int
	Reason  string
	chance  uint64    // the service's count of chances when it happened: a new chance makes all failures due
	retryAt grid.Time // in the service's calendar
}

// maxReasonBytes is how much of an error's text is kept for status.
const maxReasonBytes = 200

// Again returns the failure that follows f, which may be nil.
func (f *Failure) Again(err error, now grid.Time, chances uint64, l *limits.Host) *Failure {
	tries, reason := 1, err.Error()
	if f != nil {
		tries += f.Tries
	}
	wait := l.TimerRetry.Use()
	for n := 1; n < tries && wait < l.LongestRetry.Get(); n++ {
		wait *= 2
	}
	return &Failure{tries, strings.Clone(reason[:min(len(reason), maxReasonBytes)]), chances, now.Add(l.LongestRetry.Clamp(wait))}
}

// AwaitingChance returns f for a failure that time is unlikely to mend. It is seldom due but for the service's next chance.
func (f Failure) AwaitingChance(now grid.Time, l *limits.Host) *Failure {
	f.retryAt = now.Add(60 * l.LongestRetry.Get())
	return &f
}

func (f *Failure) charge() int {
	if f == nil {
		return 0
	}
	return len(f.Reason)
}

func (f *Failure) append(b []byte) []byte {
	if b = wire.Bool(b, f != nil); f == nil {
		return b
	}
	return wire.Bytes(wire.Uint(wire.Uint(wire.Uint(b, f.Tries), f.chance), f.retryAt), f.Reason)
}

func readFailure(r *wire.Reader) *Failure {
	if !r.Bool() {
		return nil
	}
	return &Failure{Tries: int(r.Uint()), chance: r.Uint(), retryAt: grid.Time(r.Uint()), Reason: string(r.Bytes())}
}
