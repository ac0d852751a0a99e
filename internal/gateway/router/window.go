package router

import (
	"time"

	"meridian/internal/platform/admission"
)

// A service that can't keep up has about QueueTarget of work in its group. The router holds the rest, where waiting costs least.

// load is what the router knows of a service's backlog: the calls that are held, and those in the window.
//
// An acknowledgement alone is no part of it. That runs no handler, and each reply may bring one. If they counted, a queue that
// drains would seem to stand, and a level one to grow. See journal/bugs/S1580-acknowledgements-counted-as-a-backlog.md.
type load struct {
	heldWork int // the held calls, without acknowledgements

	window admission.Window
	queue  admission.Queue // it is measured only while the window is limited
	// shedding says that it has had calls refused for its group's overload. That goes on after a move, until its backlog has gone.
	// Else each move would let in as many calls more as it takes to find the new owner overloaded.
	shedding bool
	// owesTurn says that a call has taken the room of old work. One new call of a subject that has not overdrawn may follow it.
	owesTurn bool

	paused   bool // the service has had no room, so nothing is sent until resumeAt
	resumeAt time.Duration
	pause    time.Duration // the next one; 0 if the service has taken a call since the last

	subject uint32 // of the latest call
	mixed   bool   // calls of several subjects have come since it last had none under way
}

func (s *service) noteSubject(subject uint32) {
	s.subject, s.mixed = subject, s.calls.first != nil && (s.mixed || subject != s.subject)
}

func (s *service) overloaded() bool { return s.groupQueue.overloaded() || s.shedding }

func (s *service) backlog() int { return s.heldWork + s.window.Out }

func (t *tracker) shrink(s *service, least int) {
	if s.work == 0 {
		return
	}
	if !s.window.Limited() {
		s.queue.Begin(t.now)
	}
	s.window.Shrink(least)
}

// pace takes the wait that a service's owner has reported. First says that the report was the first acknowledgement
// of a call.
func (t *tracker) pace(s *service, wait time.Duration, first bool) {
	if first && s.window.Limited() {
		s.queue.Serve(t.now)
	}
	t.admitter.noteDelay(s.groupQueue, s.kind, wait)
	lasts := wait > min(s.group.answerTime.least(), t.limits.DelayTolerance.Get()) // until a call that is sent now can be there
	if lasts && t.limits.QueueTarget.Exceeded(wait) {
		t.shrink(s, 1)
	} else if first && (s.heldWork > 0 || !s.groupQueue.overloaded()) { // else only refusals have left it nothing to hold
		s.window.Grow(s.heldWork)
	}
}

// backAway reacts to a refusal by a service's group. The pause grows while the service takes nothing.
func (t *tracker) backAway(s *service) {
	t.shrink(s, t.limits.FirstWindow.Use())
	if !s.paused {
		s.paused, s.resumeAt = true, t.now+s.pause
		s.pause = t.limits.LongestPause.Clamp(max(2*s.pause, t.limits.TickEvery.Get()))
	}
}

// resumeGently gives a service a window after a long outage. Its backlog may be many seconds of work, and a leader that
// was only paused still has the first attempts.
func (t *tracker) resumeGently(s *service) {
	if c := s.calls.first; c != nil && t.now-c.arrived >= t.limits.LongSilence.Get() && s.heldWork > t.limits.FirstWindow.Get() && !s.window.Limited() {
		t.shrink(s, t.limits.FirstWindow.Use())
	}
}

// release sends the held calls that the service's route, leader and window allow.
func (t *tracker) release(s *service) {
	if s.eraless.first != nil {
		t.giveEra(s)
	}
	for s.maySend() && !t.awaitsTurn(s, s.firstHeld()) {
		t.dispatch(s, s.firstHeld())
	}
}

func (s *service) maySend() bool {
	return len(s.held) > 0 && s.window.Open() && !s.paused && s.reachable()
}

// dispatch sends a held call, unless it is too early or too late for that.
func (t *tracker) dispatch(s *service, c *call) {
	switch s.turns.now = max(s.turns.now, c.turn); {
	case t.tooEarly(c):
		t.park(c)
	case !s.window.Limited() || c.mayRun():
		t.send(c)
	case t.limits.LastChance.Undercut(c.timeLeft(t.now)):
		// An attempt just before the timeout would only turn a clean refusal into a doubt.
		t.giveUp(c)
	case t.pastDeadline(c) && !c.late && c == c.flow.highest:
		// No later number waits for this one, so the group needn't hear of it.
		t.refuseHeld(c, 0)
	default:
		t.send(c)
	}
}

func (t *tracker) pastDeadline(c *call) bool { return c.deadline != 0 && t.wall.Now() > c.deadline }
