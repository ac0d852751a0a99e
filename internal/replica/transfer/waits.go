package transfer

import (
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

// Waits compares how long a leader's entries now take with how long they do when copies can't be the cause: while there are none,
// or when the verdicts have already brought them down to their least rate. It learns from no other time. A copy keeps the
// waits near their bound, so a bound that followed those would rise for as long as the copy lasts.
//
// The bound is above nine tenths of the usual means. On a crowded machine those vary several times over, and
// a copy that gave way to each would never leave its least rate. See journal/delays-that-copies-do-not-cause.md.
type Waits struct {
	Limits *limits.Transfer

	// Of the present interval:
	beganAt time.Duration
	total   time.Duration
	entries int
	cleared bool // one of those has left no call waiting

	steps    int64
	calledAt time.Duration   // when those last changed
	usual    []time.Duration // the latest means that copies can't have caused, oldest first
	delayed  int             // the recent verdicts that slow copies, less those that speed them up
	quick    int             // intervals in a row whose mean was under half of the usual
	strain   control.Strain
}

const (
	// usualIntervals is how many means are kept.
	usualIntervals = 48
	// They rise by this part of themselves with each delay at the least rate. The load may have changed, but the copy may be the cause even so.
	usualStep = 100
	// After quickIntervals the older half of the means are forgotten. A spell of long waits, such as an import, must not hide the next delay.
	quickIntervals = 4
)

// An Entry is what Waits is told of one.
type Entry struct {
	Wait       time.Duration // from its proposal until its results could leave
	Steps      int64         // that the group's services have taken so far
	Backlogged bool          // it left calls waiting
	Copying    bool          // its group had a move under way
}

// Add takes an entry whose results can leave now.
func (w *Waits) Add(now time.Duration, e Entry) {
	if w.total, w.entries, w.cleared = w.total+e.Wait, w.entries+1, w.cleared || !e.Backlogged; e.Steps != w.steps {
		w.steps, w.calledAt = e.Steps, now
	}
	if !w.Limits.RateInterval.Reached(now - w.beganAt) {
		return
	}
	if now-w.calledAt > staleIntervals*w.Limits.RateInterval.Get() { // nobody is there to be delayed
		w.strain = control.Strain_CALM
	} else {
		w.judge(w.total/time.Duration(w.entries), e.Copying)
	}
	w.beganAt, w.total, w.entries, w.cleared = now, 0, 0, false
}

func (w *Waits) judge(mean time.Duration, copying bool) {
	if len(w.usual) == 0 {
		w.learn(mean)
	}
	sorted := slices.Sorted(slices.Values(w.usual))
	median, high := sorted[len(sorted)/2], sorted[len(sorted)*9/10]
	switch {
	case !w.cleared:
		w.strain = control.Strain_OVERLOADED
	case mean > max(median*3/2, high) && w.Limits.UnnoticedWait.Exceeded(mean-median):
		w.strain = control.Strain_DELAYED
	default:
		w.strain = control.Strain_CALM
	}
	if w.strain == control.Strain_CALM {
		w.delayed = max(w.delayed-1, 0)
	} else {
		w.delayed = min(w.delayed+1, staleIntervals)
	}
	if w.quick++; mean >= median/2 {
		w.quick = 0
	}
	switch {
	case w.quick >= quickIntervals:
		w.usual, w.quick = append(slices.Delete(w.usual, 0, (len(w.usual)+1)/2), mean), 0
	case !copying || len(w.usual) < staleIntervals: // a new leader has nothing else to go by
		w.learn(mean)
	case w.delayed == staleIntervals && w.strain == control.Strain_DELAYED:
		for i := range w.usual {
			w.usual[i] += w.usual[i] / usualStep
		}
	}
}

func (w *Waits) learn(mean time.Duration) {
	if w.usual = append(w.usual, mean); len(w.usual) > usualIntervals {
		w.usual = slices.Delete(w.usual, 0, 1)
	}
}

// Strain returns the verdict on the last interval.
func (w *Waits) Strain() control.Strain { return w.strain }
