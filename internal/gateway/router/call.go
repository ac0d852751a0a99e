package router

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A tracker has the calls that are under way. It sends each to its service's owner, and ends it with an outcome or a refusal.
type tracker struct {
	*env
	links    *links
	asker    *asker
	resolver *resolver
	admitter *admitter

	active   []*service // all that have calls, and until the next tick some that no longer do
	filled   []*group   // those with calls in their buffers
	open     int        // calls
	spare    []*call
	attempt  grid.AttemptID // the latest; it starts at random, so that those of an earlier life are not ours
	timers   timers
	holes    holes
	claims   claims
	doubts   doubts
	history  history
	resigned bool

	questions  uint64 // for eras, so far
	erasWanted bool   // some group may have services to be asked about
}

type waiter struct {
	done      func(Outcome)
	tag       uint64
	joined    bool          // the call was under way when it came
	until     time.Duration // its timeout
	waitLimit time.Duration // the latest to which that may be put off in a backlog
	deferred  time.Duration // its timeout for a call that the service has taken
}

type callState uint8

const (
	outside callState = iota // not in its service's queue
	eraless                  // it waits for its service's era: see eras.go
	held                     // to be sent as soon as the service's route, leader and window allow
	parked                   // it is out of order in an overload, and waits for its turn: see parked.go
	flying                   // its latest attempt has had no answer
	taken                    // it has left the service's queue, and its outcome is still to come
	closing                  // it has been refused, and waits for what becomes of its other attempts
)

// A call is one identity under way.
type call struct {
	*flow
	number    uint64
	caller    grid.Caller
	instance  instance // with a copy of its key
	firstSent grid.Time
	era       grid.Era
	deadline  grid.Time
	payload   []byte // the method and then the body; a copy, so that a slow call pins no one's batch
	methodLen int
	waiters   []waiter
	arrived   time.Duration

	state    callState
	eras     EraSource
	refusal  outcome.Code // what to report if it ends with no attempt open
	doubted  bool         // an attempt that is not among the open ones may run
	sent     bool
	wasTaken bool
	ack      bool             // it only acknowledges
	late     bool             // it came after its deadline, so it may be a resend that only wants its outcome
	open     []grid.AttemptID // those that have not been turned away, oldest first
	sentTo   []*group         // the groups whose word on it counts
	opened   time.Duration    // none of them was sent before this
	sentAt   time.Duration    // of the latest attempt; before the first, of arrival; when taken or closing, since when; when parked, until when at least
	takenAt  time.Duration    // when it first was, since it was last told of a gap; or 0
	backoff  time.Duration

	waitingFrom time.Duration // since when it has waited for the grid, or never while it waits for its service: see waits.go

	onwardUntil time.Duration // when the calls that its handler has made should have begun, if they wait long

	outcomeMayBeLost bool // some of its group's answers have been lost since it was last taken

	avoided    bool   // its latest attempt named groups to avoid
	behindHole bool   // its group has refused a lower number while it was on its way
	avoidsNone bool   // it is in doubt, or has come before a lower number and is to wait for that in its group
	acksAll    bool   // its latest attempt acknowledged all lower numbers, so its client will send none of them
	awaited    bool   // a higher number had been accepted when it came
	inTurn     bool   // it is parked, and the number before it has run or is about to
	polls      uint16 // how often it has been parked with no call to wait for

	ticket    ticket
	claimant  *claimant   // if it counts as old work
	countedIn *largeBytes // see largeCalls

	place  uint64 // in its service's queue
	turn   uint64 // see turns
	heldAt int    // in service.held
	due    time.Duration
	timer  *list
	links  [listKinds]link
}

// needsTurn reports whether a call has yet to be run. An acknowledgement, or a call that was taken before, costs its service little.
func (c *call) needsTurn() bool { return !c.ack && !c.wasTaken }

// inWindow reports whether a call counts in its service's window.
func (c *call) inWindow() bool { return c.state == flying && c.needsTurn() }

// expectedQueue returns the overloaded queue to which the call will probably lead, or nil.
func (c *call) expectedQueue() *groupQueue { return c.service.lead.expected(c.payload[:c.methodLen]) }

// timeLeft returns for how long its latest caller may go on waiting.
func (c *call) timeLeft(now time.Duration) time.Duration {
	return c.waiters[len(c.waiters)-1].waitLimit - now
}

func (t *tracker) accept(in *Call, done func(Outcome)) {
	if in.Eras == AsksForEra {
		in = t.asQuestion(*in)
	}
	if c, isInstance := asInstance(in); isInstance && grid.CheckKey(c.instance.key) != nil {
		done(Outcome{Tag: in.Tag, Code: outcome.UnknownAddress})
		return
	} else if isInstance {
		in = &c
	}
	t.enter(in, done, false)
}

// enter puts a call in its service's queue. It needs no access if it is under way, or cleared: a call that is known to have run,
// or a question that a lookup has just let in.
func (t *tracker) enter(in *Call, done func(Outcome), cleared bool) {
	if t.resigned {
		done(returned(in.Tag, in.Body, false))
		return
	}
	s := t.resolver.serviceFor(in)
	id := flowID{s, in.Session}
	f := s.flows.find(in.Session)
	c := f.call(in.Number)
	if s.id != 0 && c == nil && !cleared && !s.letsIn(in) {
		t.holdStranger(s, in, done)
		return
	}
	if t.answersAtOnce(s, in) {
		done(s.eraAnswer(in.Tag, in.instance))
		return
	}
	s.noteSubject(in.Session.Subject())
	ack := in.Received == in.Number
	if !ack {
		s.kind = kindOf(in.Method)
	}
	if c == nil {
		above, resent := f.above(in.Number), t.leftInDoubt(id, in.Number)
		old := !ack && (in.InDoubt || resent || above != nil) && t.claims.honours(in.Session.Subject(), t.now)
		awaited := above != nil && (old || t.overtakesFew(above.number, in.Number))
		if o, refused := t.turnAway(id, in, old, awaited || resent); refused {
			if o.Tag, o.TurnedAway = in.Tag, true; o.Code == outcome.Overloaded {
				s.groupQueue.tenant.traffic.Of[s.kind].Refused++
			}
			done(o)
			return
		}
		if f == nil {
			f = s.flows.add(id)
		}
		c = t.newCall(f, in)
		c.awaited = awaited
		noRoom := (awaited || resent) && !old && !c.ack && !t.takeRoom(c)
		if !c.ack {
			c.ticket.capBy(c.expectedQueue())
		}
		f.insert(c)
		if t.enqueue(s, c, above); noRoom {
			t.park(c)
		} else if old {
			c.avoidsNone = in.InDoubt || resent
			if t.claim(c); s.window.Limited() && !t.links.down(s.group) {
				t.chargeClaim(c, s.groupQueue, t.expectedWait(s, s.backlog()))
			}
		}
	} else if stampsApart(c, in) {
		done(Outcome{Tag: in.Tag, Code: outcome.Unavailable}) // until that one has ended
		return
	} else if c.state == closing {
		s.setState(c, held)
	}
	f.received = max(f.received, in.Received)
	w := waiter{done, in.Tag, len(c.waiters) > 0, t.now + in.Timeout, t.now + max(in.Timeout, in.Patience), t.now + in.DeferredTimeout}
	if len(in.Method)+len(in.Body) < len(c.payload) {
		// It is no true resend. Its caller has counted fewer bytes than the call holds, so it may not keep the call here.
		last := c.waiters[len(c.waiters)-1]
		w.until, w.waitLimit, w.deferred = min(w.until, last.until), min(w.waitLimit, last.waitLimit), min(w.deferred, last.deferred)
	}
	c.waiters = append(c.waiters, w)
	t.reviewBy(c, w.until)
	if in.Deadline == grid.Withdrawn && c.wasTaken && c.deadline != grid.Withdrawn {
		c.deadline = grid.Withdrawn // its service must hear of that, for it may end a deferred reply
		if c.state == taken && s.reachable() {
			t.send(c)
		}
	}
	if c.ack && c.state == held && s.reachable() {
		t.send(c) // it passes the queue, which may stand for want of it
	}
	t.release(s)
}

// overtakesFew reports whether a number is near enough below an accepted one to count as awaited.
func (t *tracker) overtakesFew(accepted, number uint64) bool {
	return !t.limits.MaxOvertaken.Exceeded(int(min(accepted-number, math.MaxInt32)))
}

// stampsApart reports whether two calls of one number have different stamps or eras. A service judges each by its own, so what it says of
// the one, such as that it has expired, must not be told to whoever waits for the other. An acknowledgement has no stamp.
func stampsApart(c *call, in *Call) bool {
	return (c.firstSent != in.FirstSent || c.era != in.Era || c.eras != in.Eras) && !c.ack && in.Received != in.Number
}

func (t *tracker) newCall(f *flow, in *Call) *call {
	t.open++
	var c *call
	if n := len(t.spare); n > 0 {
		c, t.spare = t.spare[n-1], t.spare[:n-1]
	} else {
		c = new(call)
	}
	c.flow, c.caller, c.number, c.firstSent, c.deadline = f, in.Caller, in.Number, in.FirstSent, in.Deadline
	c.payload = append(append(slices.Grow(c.payload, len(in.Method)+len(in.Body)), in.Method...), in.Body...)
	c.methodLen, c.refusal, c.backoff = len(in.Method), outcome.Unavailable, t.limits.FirstResend.Get()
	c.ack, c.eras = in.Received == in.Number, in.Eras
	if in.Eras == ClientsEra {
		c.era = in.Era
	}
	c.ticket.kind, c.instance = f.service.kind, instance{append(c.instance.key, in.instance.key...), in.instance.hash}
	c.arrived, c.waitingFrom, c.sentAt, c.late = t.now, t.now, t.now, t.pastDeadline(c)
	return c
}

// send adds an attempt to the frame for the service's owner.
func (t *tracker) send(c *call) {
	s, g := c.service, c.service.group
	if c.sent {
		t.counts.resends.Add(1)
	}
	t.counts.attempts.Add(1)
	t.recordAttempt(c)
	method, body := c.payload[:c.methodLen], c.payload[c.methodLen:]
	if s.window.Limited() && !c.sent && t.pastDeadline(c) {
		// It only has to use up its number. If the group's clock disagrees, it is refused and sent again in full.
		method, body = nil, nil
	}
	s.setState(c, flying)
	c.sent, c.sentAt = true, t.now
	if !slices.Contains(c.sentTo, g) {
		c.sentTo = append(c.sentTo, g)
	}
	if method != nil && t.isLarge(c) {
		g.large.count(c)
	}

	refusable := !c.mayRun() && !c.avoidsNone && !c.wasTaken // a refusal says nothing while another attempt may run
	attempt := grid.ClientCall{
		To: s.id, Epoch: s.route.Epoch, Gateway: t.cfg.Gateway, Attempt: t.openAttempt(c), Caller: c.caller, Instance: c.instance.key,
		Session: c.session, Number: c.number, Received: min(c.received, c.number-1), FirstSent: c.firstSent,
		Era: c.era, Deadline: c.deadline, Method: method,
	}
	if c.ack {
		attempt.Received = c.number
	} else if c.behindHole {
		attempt.Avoid = grid.AllGroups // so that it gets its gap at once, like the attempt before
	} else if refusable {
		attempt.Avoid, attempt.Shun = t.admitter.avoided(s.groupQueue.tenant), t.admitter.strains.shunnedFrom(s, t.now)
	}
	c.avoided, c.acksAll = attempt.Avoid != 0, attempt.Received >= c.number-1
	if c.takenAt != 0 {
		attempt.Waited = t.now - c.takenAt
	}
	// The body ends the encoding, so only the head has to be encoded aside to learn the length.
	var buffer [128 + grid.MaxMethodBytes + grid.MaxCallerBytes + grid.MaxKeyBytes]byte
	t.post(g, attempt.Append(buffer[:0]), body)
}

// post adds a message, which is in two parts, to a group's frame.
func (t *tracker) post(g *group, head, body []byte) {
	if len(g.frame) == 0 {
		g.frame = append(g.frame, byte(grid.FrameCalls))
	}
	g.frame = append(append(binary.AppendUvarint(g.frame, uint64(len(head)+len(body))), head...), body...)
	if t.limits.FrameBytes.Reached(len(g.frame)) {
		t.links.sendFrame(g)
	} else if !g.filled {
		g.filled = true
		t.filled = append(t.filled, g)
	}
}

func (t *tracker) openAttempt(c *call) grid.AttemptID {
	switch {
	case len(c.open) == 0:
		c.opened = t.now
	case t.limits.MaxOpen.Reached(len(c.open)):
		c.open, c.doubted = slices.Delete(c.open, 0, 1), true
	}
	c.doubted = c.doubted || t.cfg.Repeats
	t.attempt++
	c.open = append(c.open, t.attempt)
	return t.attempt
}

// closeAttempt reports whether the attempt was open. One that wasn't has been turned away before, or was
// made for an earlier request with this identity, and says nothing of those that are open.
func (c *call) closeAttempt(id grid.AttemptID) bool {
	i := slices.Index(c.open, id)
	if i >= 0 {
		c.open = slices.Delete(c.open, i, i+1)
	}
	return i >= 0
}

func (c *call) mayRun() bool { return len(c.open) > 0 || c.doubted }

// timeout is what a waiter is told of a call that may still run.
func (c *call) timeout(tag uint64) Outcome {
	o := Outcome{Tag: tag, Code: outcome.Timeout}
	if c.takenAt != 0 && c.service.reachable() {
		o.TakenBy = c.service.route
	}
	return o
}

// giveUp ends a call that has no outcome, with all that can be said of it.
func (t *tracker) giveUp(c *call) {
	switch s := c.service; {
	case c.mayRun():
		t.finish(c, c.timeout(0))
	case c.refusal == outcome.Overloaded:
		t.finish(c, s.refusedByGroup)
	case c.refusal == outcome.UnknownAddress:
		t.dismiss(c)
		t.askFates(s)
	case c.refusal == outcome.Busy, c.refusal == outcome.Unavailable && s.window.Limited() && !t.links.down(s.group):
		t.finish(c, t.refusal(s, outcome.Busy, s.pause))
	case c.eras == RoutersEra && (c.refusal == outcome.Gap || c.refusal == outcome.UnknownSession):
		t.finish(c, Outcome{Code: c.refusal, Returned: new(bytes.Clone(c.payload[c.methodLen:]))})
	default:
		t.finish(c, Outcome{Code: c.refusal})
	}
}

func (t *tracker) reviewBy(c *call, at time.Duration) {
	if c.timer == nil || at < c.due {
		t.timers.set(c, at)
	}
}

// review is called when a call's timer is due. It dismisses the waiters whose time is up, and ends the call with the
// last of them. It resends a call that was taken long ago, whose outcome may have been lost.
func (t *tracker) review(c *call) {
	s, due := c.service, never
	// A call that left a backlog which is being served would only be sent again, and its session would wait for it.
	served := s.window.Limited() && s.pause == 0 && !t.links.down(s.group)
	for i := range c.waiters {
		w := &c.waiters[i]
		if served && w.until <= t.now {
			w.until = min(w.waitLimit, t.now+t.limits.StandingWait.Get())
		}
		if c.takenAt != 0 && w.until <= t.now {
			w.until = w.deferred
		}
		if w.until > t.now {
			due = min(due, w.until)
		}
	}
	unanswered := c.state == closing && t.now-c.sentAt >= t.closingWait()
	if due == never || unanswered && c.needsItsClient() {
		t.giveUp(c)
		return
	}
	if unanswered {
		s.setState(c, held) // its open attempts may wait in the mailbox, or be lost, and only another can tell
	}
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool {
		if w.until <= t.now {
			w.done(c.timeout(w.tag)) // not a refusal: the others keep it going
		}
		return w.until <= t.now
	})
	if c.state == parked && c.sentAt <= t.now {
		t.unpark(c)
	}
	switch {
	case c.state == parked && c.sentAt > t.now:
		due = min(due, c.sentAt)
	case c.state == closing:
		due = min(due, c.sentAt+t.closingWait())
	case c.state != taken || !s.reachable(): // it is resent when the group has a leader again
	case t.limits.TakenResend.Reached(t.now - c.sentAt):
		t.send(c)
	case t.now-c.sentAt >= t.takenWait(c):
		c.backoff = t.backOff(c.backoff)
		t.send(c)
	default:
		due = min(due, c.sentAt+t.takenWait(c))
	}
	t.timers.set(c, due)
}

// takenWait returns how long after it was taken a call is sent again.
func (t *tracker) takenWait(c *call) time.Duration {
	if c.outcomeMayBeLost {
		return min(c.backoff, t.limits.TakenResend.Get())
	}
	return t.limits.TakenResend.Get()
}

func (t *tracker) finish(c *call, o Outcome) {
	t.open--
	t.recordEnd(c)
	t.noteDoubt(c, o.Code)
	c.ticket.end(o.Code.Ran(), c.state == taken)
	if c.claimant != nil {
		c.claimant.open--
	}
	c.service.remove(c)
	c.service.flows.remove(c)
	t.timers.stop(c)
	t.unparkNext(c, o.Code.Ran())
	for _, w := range c.waiters {
		if o.Tag = w.tag; w.joined && (o.Code == outcome.Gap || o.Code == outcome.UnknownSession) {
			// The service may have said so before this waiter came, and a client draws conclusions from when it was.
			w.done(Outcome{Tag: w.tag, Code: outcome.Unavailable})
		} else {
			w.done(o)
		}
	}
	if !t.limits.MaxSpareCalls.Reached(len(t.spare)) && !t.limits.MaxSparePayload.Exceeded(cap(c.payload)) {
		clear(c.waiters)
		*c = call{payload: c.payload[:0], waiters: c.waiters[:0], open: c.open[:0], sentTo: c.sentTo[:0], instance: instance{key: c.instance.key[:0]}}
		t.spare = append(t.spare, c)
	}
}
