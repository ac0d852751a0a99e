package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/testservice"
)

// clients holds all that is called from outside the grid.
type clients struct {
	sessions []*session
	open     int        // calls that have no outcome yet
	outcomes []*outcome // of tasks
	attempts []attempt  // by serial number, in a wide seed
	forgot   bool       // some deferred reply will never be given

	metFaults bool // random ones, which may keep a client from its service for any time
}

// A session is one client's calls to one service.
type session struct {
	name     string
	id       grid.SessionID
	service  *service
	gateway  *gateway // that it tries first
	began    grid.Time
	skew     time.Duration // of its clock
	patience time.Duration // the least timeout of an attempt
	eras     router.EraSource
	marksAll bool        // it marks all of its calls as in doubt
	attempt  func(*call) // a scenario's own way to make and repeat attempts
	numbers  uint64
	pending  []*call // by number
	over     bool    // it has been told that a record has expired, and makes no more calls
	hole     uint64  // the first number that it gave up with no outcome, or 0
}

type call struct {
	session   *session
	number    uint64
	method    string
	body      []byte
	firstSent grid.Time
	sentAt    time.Duration
	era       grid.Era
	attempts  int
	refusals  int  // of those attempts
	forgotten bool // its handler puts the reply off, and never gives it
	withdrawn bool
	outcome   *outcome
	done      func(*outcome)
}

func (s *simulation) newSession(to *service) *session {
	n := len(s.clients.sessions) + 1
	c := &session{
		name: fmt.Sprint("client ", n), id: grid.SessionID{uint64(n), s.Rand.Uint64()},
		service: to, gateway: pick(s.Rand, s.gateways...), began: s.TrueTime(),
	}
	if s.Chance(s.setup.eras) {
		c.eras = router.ClientsEra
	}
	s.clients.sessions = append(s.clients.sessions, c)
	return c
}

// received returns the number up to which the client has all outcomes.
func (c *session) received() uint64 {
	if len(c.pending) > 0 {
		return c.pending[0].number - 1
	}
	return c.numbers
}

// perform has a session's service do a task. The outcome goes to the audit.
func (s *simulation) perform(from *session, task testservice.Task) *call {
	return s.performBy(0, from, task)
}

// performBy is perform with a deadline in wall time.
func (s *simulation) performBy(deadline grid.Time, from *session, task testservice.Task) *call {
	if deadline != 0 {
		s.deadlines.of[callID{from.name, from.numbers + 1}] = deadline
	}
	task.Session, task.Number = from.name, from.numbers+1
	task.Reserve = s.shared.Host.StoredBytes.Get() < 1<<30
	s.clients.forgot = s.clients.forgot || task.Ending == testservice.Never
	revivals := from.service.revivals
	c := s.call(from, testservice.Method, task.Encode(), func(o *outcome) {
		o.ending = task.Ending
		s.clients.outcomes = append(s.clients.outcomes, o)
		if o.callee.revivals != revivals && o.status == grid.Replied && s.group(o.route.Owner).destroyed {
			return // the reply has outlasted its group, and quotes a line that the revival has lost
		}
		if mark, err := testservice.DecodeMark(o.body); err == nil && o.status == grid.Replied {
			o.callee.confirmed = max(o.callee.confirmed, mark.Line)
		}
	})
	c.forgotten = task.Ending == testservice.Never
	return c
}

// call resends a call, through any gateway, until it has an outcome.
func (s *simulation) call(from *session, method string, body []byte, done func(*outcome)) *call {
	from.numbers++
	c := &call{session: from, number: from.numbers, method: method, body: body, firstSent: s.TrueTime().Add(from.skew), sentAt: s.Now(), done: done}
	if from.eras == router.ClientsEra {
		c.era = from.service.era
	}
	from.pending = append(from.pending, c)
	s.clients.open++
	s.quotas.sent[callID{from.name, c.number}] = s.quotas.now
	s.attempt(c)
	return c
}

func (s *simulation) attempt(c *call) {
	if c.session.attempt != nil {
		c.session.attempt(c)
		return
	}
	if c.attempts > 0 || s.Chance(s.setup.wandering) {
		c.session.gateway = pick(s.Rand, s.gateways...)
	}
	s.attemptThrough(c.session.gateway, c)
}

func (s *simulation) attemptThrough(g *gateway, c *call) {
	c.attempts++
	attempt, from, madeAt := c.attempts, c.session, s.Now()
	wasFirst := from.received() >= c.number-1
	again := func() {
		if c.outcome == nil && c.attempts == attempt {
			s.count("client resent")
			s.attempt(c)
		}
	}
	timeout := max(s.Between(500*time.Millisecond, 8*time.Second), from.patience)
	body, hear := s.numberAttempt(c)
	g.router.Call([]router.Call{{
		Address: []byte(from.service.address), Method: []byte(c.method), Body: body, Timeout: timeout,
		Caller: from.service.caller(), Session: from.id, Number: c.number, Received: min(from.received(), c.number-1), FirstSent: c.firstSent,
		Eras: from.eras, Era: c.era, Deadline: s.deadlineOf(c), InDoubt: from.marksAll || s.lively && attempt%2 == 0,
	}}, func(o router.Outcome) {
		s.checkNotStale(c, madeAt, o)
		if hear(o); o.Code == code.Gap && wasFirst && c.outcome == nil && from.service.revivals > 0 {
			o.Code = code.UnknownSession // a move's source had only the beginning of the session, and nobody will send the rest again
		}
		if !s.take(c, s.takeEra(c, o)) {
			s.After(s.Between(20*time.Millisecond, 500*time.Millisecond), again)
		}
	})
	if s.Chance(s.setup.impatience) {
		timeout = s.Between(100*time.Microsecond, timeout)
	}
	s.After(timeout, again) // the gateway may die with it
}

// deadlineOf returns that of a call's next attempt. A client withdraws a call whose reply will never be given, once that is overdue.
func (s *simulation) deadlineOf(c *call) grid.Time {
	id := callID{c.session.name, c.number}
	if c.forgotten && s.handled[id] && s.Now()-c.sentAt >= grid.OverdueReply {
		c.withdrawn = true
		return grid.Withdrawn
	}
	return s.deadlines.of[id]
}

// take reports whether what a gateway has said ends the call.
func (s *simulation) take(c *call, said router.Outcome) bool {
	from := c.session
	o := &outcome{
		callID: callID{from.name, c.number}, callee: from.service, body: said.Body, route: said.Route,
		mayExpire: s.TrueTime().Sub(c.firstSent) >= s.shared.Client.OutcomeTTL.Get(), waited: s.Now() - c.sentAt,
		amidRevival: s.operator.reviving,
	}
	o.mayExpire = o.mayExpire || said.Code == code.Expired && (s.wrongTimeMayHaveSettled() || s.lostWithGroup(from.service))
	s.count("gateway said " + said.Code.String())
	switch said.Code {
	case code.Replied:
		o.status = grid.Replied
	case code.Rejected:
		if o.status = grid.Rejected; string(o.body) == grid.ReasonDeadline && !c.withdrawn {
			s.checkMissed(o.callID)
		}
	case code.NoReply:
		o.status = grid.NoReply
	case code.Expired:
		o.status = grid.Expired
	default:
		// The record of a session is lost with a dead group, and its client has to begin another.
		if lost := said.Code == code.UnknownSession && c.number > 1 && s.lostWithGroup(from.service); !lost && !s.hopeless(c) {
			return c.outcome != nil
		}
		o.status, o.mayExpire = grid.UnknownSession, true
		from.hole = cmp.Or(from.hole, c.number)
	}
	if c.outcome == nil {
		s.finish(c, o)
	} else if was := c.outcome; max(was.status, o.status) <= grid.NoReply && (was.status != o.status || !bytes.Equal(was.body, o.body)) {
		s.fail("promise 1: %v has had two outcomes: %d %q and %d %q", o, was.status, was.body, o.status, o.body)
	}
	return true
}

// hopeless reports whether a call may be refused for ever: for its age, or for a lower number that has expired.
// While there are faults, only a session's oldest call is given up. After them, those behind a hole needn't take turns.
func (s *simulation) hopeless(c *call) bool {
	from, now := c.session, s.TrueTime()
	waited := s.Now()-c.sentAt > 2*s.shared.Client.MaxGapWait.Get()
	stale := waited && now.Sub(c.firstSent) >= s.shared.Client.OutcomeTTL.Get() && s.reached["event: stamp out of step"] > 0
	idle := waited && s.mayBeForgotten(from)
	behindHole := waited && !s.lively && from.hole != 0 && c.number > from.hole
	return c.outcome == nil && (from.pending[0] == c || behindHole) && (stale || c.number > 1 && (from.over || idle))
}

// mayBeForgotten reports whether a session is old enough for its service to have dropped its record.
func (s *simulation) mayBeForgotten(c *session) bool {
	return s.TrueTime().Sub(c.began) >= s.shared.Client.SessionTTL.Get()
}

func (s *simulation) finish(c *call, o *outcome) {
	from := c.session
	c.outcome = o
	from.pending = slices.DeleteFunc(from.pending, func(other *call) bool { return other == c })
	from.over = from.over || o.status > grid.NoReply
	s.clients.open--
	c.done(o)
}

func (c *clients) pending() string {
	if c.open == 0 {
		return ""
	}
	for _, from := range c.sessions {
		if len(from.pending) > 0 {
			first := from.pending[0]
			return fmt.Sprintf("%d calls have no outcome, such as call %d from %s to %s, sent at %v",
				c.open, first.number, from.name, from.service.address, first.sentAt)
		}
	}
	return ""
}
