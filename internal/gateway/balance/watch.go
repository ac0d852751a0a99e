package balance

import "time"

// A Watch tells the autopilot when a group needs relief: not in a burst, nor while it only works off a
// backlog, as it does after relief. Its zero value has seen nothing.
type Watch struct {
	pressed, hot spell
	waiting      int64
}

// A Reading is what one look at a group shows.
type Reading struct {
	Busy     float64 // over the last few seconds
	Lately   float64 // since the last look
	Waiting  int64   // calls that have not run yet
	Refusing bool
	Short    bool // see Group.Short
}

const (
	// pressedFor is how long a group must be found unable to keep up. Callers suffer meanwhile, so it is as short as will show the services' loads.
	pressedFor = 400 * time.Millisecond
	// hotFor is how long one that keeps up must be found hot, or short of room.
	hotFor = time.Second
	// flatOut is the load from which a group is taken not to keep up.
	flatOut = 0.9
	// minBacklog is the least number of waiting calls whose rise or fall means anything.
	minBacklog = 1000
)

// A spell is a time in which every look has found the same.
type spell struct {
	on    bool
	since time.Duration
}

func (s *spell) lasts(now time.Duration, found bool, least time.Duration) bool {
	if !s.on {
		s.since = now
	}
	s.on = found
	return found && now-s.since >= least
}

// Look takes a reading, and reports whether the group needs relief.
func (w *Watch) Look(now time.Duration, r Reading, hot float64) bool {
	backlogged, step := max(w.waiting, r.Waiting) >= minBacklog, w.waiting/20
	piling, recovering := backlogged && r.Waiting > w.waiting+step, backlogged && r.Waiting < w.waiting-step
	// A small backlog is too uneven to end a spell. But while it shrinks, the trouble may be over before a move could help.
	shrinking := r.Waiting < w.waiting && !r.Refusing
	w.waiting = r.Waiting
	pressed := w.pressed.lasts(now, piling || r.Lately > hot && (r.Refusing || r.Lately >= flatOut && !recovering), pressedFor)
	return w.hot.lasts(now, r.Short || r.Busy > hot && !recovering, hotFor) || pressed && !shrinking
}

// Overloaded judges by one look whether a group fails to keep up.
func (r Reading) Overloaded() bool {
	return r.Busy >= flatOut || r.Busy > DefaultHot && (r.Refusing || r.Waiting >= minBacklog)
}

// Pressed reports whether the last look found that the group doesn't keep up.
func (w *Watch) Pressed() bool { return w.pressed.on }
