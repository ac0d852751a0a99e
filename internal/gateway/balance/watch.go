package balance

import (
	"slices"
	"time"
)

// A Watch tells the autopilot when a group needs relief: not in a burst, nor while it only works off a
// backlog, as it does after relief. Its zero value has seen nothing.
type Watch struct {
	pressed, hot spell
	backlogs     [5]int64 // at the last looks, the latest first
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
	last := w.Backlog()
	backlogged, step := max(last, r.Waiting) >= minBacklog, last/20
	piling, recovering := backlogged && r.Waiting > last+step, backlogged && r.Waiting < last-step
	// A small backlog is too uneven to end a spell. But while it shrinks, the trouble may be over before a move could help.
	shrinking := !r.Refusing && (r.Waiting < last || !backlogged && r.Waiting < slices.Max(w.backlogs[:]))
	w.Note(r.Waiting)
	pressed := w.pressed.lasts(now, piling || r.Lately > hot && (r.Refusing || r.Lately >= flatOut && !recovering), pressedFor)
	return w.hot.lasts(now, r.Short || r.Busy > hot && !recovering, hotFor) || pressed && !shrinking
}

// Note takes only the backlog of a look, whose other figures say nothing.
func (w *Watch) Note(backlog int64) {
	copy(w.backlogs[1:], w.backlogs[:])
	w.backlogs[0] = backlog
}

// Backlog returns that of the last look.
func (w *Watch) Backlog() int64 { return w.backlogs[0] }

// Restarted returns a Watch that knows only the backlogs.
func (w *Watch) Restarted() Watch { return Watch{backlogs: w.backlogs} }

// Overloaded judges by one look whether a group fails to keep up.
func (r Reading) Overloaded() bool {
	return r.Busy >= flatOut || r.Busy > DefaultHot && (r.Refusing || r.Waiting >= minBacklog)
}

// Pressed reports whether the last look found that the group doesn't keep up.
func (w *Watch) Pressed() bool { return w.pressed.on }
