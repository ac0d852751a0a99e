package replica

import "meridian/internal/platform/world"

// A lastLane keeps back one function until its caller has woken all other lanes. Go runs the goroutine that was woken last on
// the waker's own thread, and the others once a further thread has woken up, or on one core when the first has finished. So a
// flush, which takes microseconds to start and which the commit waits for, starts before its entry is run.
type lastLane struct {
	world.Lane
	kept func()
}

// Do implements world.Lane, but belongs to the control lane.
func (l *lastLane) Do(f func()) {
	l.start()
	l.kept = f
}

func (l *lastLane) start() {
	if f := l.kept; f != nil {
		l.kept = nil
		l.Lane.Do(f)
	}
}
