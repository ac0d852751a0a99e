package router

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/tracing/timeline"
)

// A Call is a client's call, with the identity that makes it safe to resend. Its fields must keep to the
// limits in package grid, and its address must be UTF-8.
type Call struct {
	Address   []byte
	Method    []byte
	Body      []byte
	Caller    grid.Caller // is kept, and must never change
	Session   grid.SessionID
	Number    uint64 // from 1, for each session and service
	Received  uint64 // the client has the outcomes up to this number; if that is Number, this is no call but only an acknowledgement
	FirstSent grid.Time
	Eras      EraSource
	Era       grid.Era
	Deadline  grid.Time // the wall time after which it is rejected instead of begun, or 0
	Timeout   time.Duration
	// Patience, if it is above Timeout, is how long the caller will go on resending. It decides whether the call would
	// wait too long. While the call waits in a backlog that is being served, it takes the place of Timeout.
	Patience time.Duration
	// DeferredTimeout, if it is above Timeout, takes its place once the service has taken the call.
	DeferredTimeout time.Duration
	Tag             uint64 // comes back in the Outcome
}

// An Outcome ends a Call.
type Outcome struct {
	Tag   uint64
	Code  outcome.Code
	Route grid.Route // where the call ran, if it did
	Body  []byte     // the reply, or the reason for a reject or refusal; it may be kept, but not changed
	// Era is the service's, if it has given one and the call uses eras. With Returned it is the call's own.
	Era grid.Era
	// RetryAfter says when to try again, after a refusal for want of capacity.
	RetryAfter time.Duration
	// TurnedAway says that none of this router's attempts has run or will. Another router's may have.
	TurnedAway bool
	// Returned is the body of a call that the router has given back unfinished, after Resign.
	Returned *[]byte
}

// Call sends calls in the order given, and calls done once for each. The caller must leave the slice,
// and the bytes that it points to, as they are. A call whose identity is already under way joins that one.
func (r *Router) Call(calls []Call, done func(Outcome)) {
	r.cfg.Timeline.Serve()
	r.do(func() {
		for i := range calls {
			r.accept(&calls[i], done)
		}
	})
}

// Then calls f once the router has taken, and so copied, the calls that it was given before.
func (r *Router) Then(f func()) { r.lane.Do(f) }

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
	held                     // to be sent as soon as the service's route, leader and window allow
	flying                   // its latest attempt has had no answer
	taken                    // it has left the service's queue, and its outcome is still to come
	closing                  // refused in a way that resending won't cure; other attempts may be open
)

// A call is one identity under way.
type call struct {
	*flow
	number    uint64
	caller    grid.Caller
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
	sentAt   time.Duration    // of the latest attempt; before the first, of arrival; when taken or closing, since when
	takenAt  time.Duration    // when it first was, since it was last told of a gap; or 0
	backoff  time.Duration

	outcomeMayBeLost bool // some of its group's answers have been lost since it was last taken

	avoided     bool // its latest attempt named groups to avoid
	awaitsLower bool // it has come before a lower number, so it names none, and waits for that in its group

	ticket    ticket
	countedIn *largeBytes // see largeCalls

	place  uint64 // in its service's queue
	heldAt int    // in service.held
	due    time.Duration
	timer  *list
	links  [listKinds]link
}

// inWindow reports whether a call counts in its service's window. One that was taken before costs the service little.
func (c *call) inWindow() bool { return c.state == flying && !c.wasTaken }

// timeLeft returns for how long its latest caller may go on waiting.
func (c *call) timeLeft(now time.Duration) time.Duration {
	return c.waiters[len(c.waiters)-1].waitLimit - now
}

func (r *Router) accept(in *Call, done func(Outcome)) {
	if r.resigned {
		done(returned(in.Tag, in.Body, false))
		return
	}
	s := r.service(in.Address)
	id := flowID{s, in.Session}
	f := s.flows.find(in.Session)
	c := f.call(in.Number)
	if s.id != 0 && !s.admits(in.Caller) {
		r.holdStranger(s, in, done)
		return
	}
	s.noteSubject(in.Session.Subject())
	if c == nil {
		if o, refused := r.turnAway(id, f, in); refused {
			o.Tag, o.TurnedAway = in.Tag, true
			done(o)
			return
		}
		if f == nil {
			f = s.flows.add(id)
		}
		c = r.newCall(f, in)
		r.enqueue(s, c, f.insert(c))
	} else if stampsApart(c, in) {
		done(Outcome{Tag: in.Tag, Code: outcome.Unavailable}) // until that one has ended
		return
	} else if c.state == closing {
		s.setState(c, held)
	}
	f.received = max(f.received, in.Received)
	w := waiter{done, in.Tag, len(c.waiters) > 0, r.now + in.Timeout, r.now + max(in.Timeout, in.Patience), r.now + in.DeferredTimeout}
	if len(in.Method)+len(in.Body) < len(c.payload) {
		// It is no true resend. Its caller has counted fewer bytes than the call holds, so it may not keep the call here.
		last := c.waiters[len(c.waiters)-1]
		w.until, w.waitLimit, w.deferred = min(w.until, last.until), min(w.waitLimit, last.waitLimit), min(w.deferred, last.deferred)
	}
	c.waiters = append(c.waiters, w)
	r.reviewBy(c, w.until)
	if c.ack && c.state == held && s.pause > 0 && s.reachable() {
		r.send(c) // it passes a queue that stands, perhaps for want of it
	}
	r.release(s)
}

// stampsApart reports whether two calls of one number have different stamps or eras. A service judges each by its own, so what it says of
// the one, such as that it has expired, must not be told to whoever waits for the other. An acknowledgement has no stamp.
func stampsApart(c *call, in *Call) bool {
	return (c.firstSent != in.FirstSent || c.era != in.Era || c.eras != in.Eras) && !c.ack && in.Received != in.Number
}

func (r *Router) newCall(f *flow, in *Call) *call {
	var c *call
	if n := len(r.spare); n > 0 {
		c, r.spare = r.spare[n-1], r.spare[:n-1]
	} else {
		c = new(call)
	}
	c.flow, c.caller, c.number, c.firstSent, c.deadline = f, in.Caller, in.Number, in.FirstSent, in.Deadline
	c.payload = append(append(slices.Grow(c.payload, len(in.Method)+len(in.Body)), in.Method...), in.Body...)
	c.methodLen, c.refusal, c.backoff = len(in.Method), outcome.Unavailable, r.limits.FirstResend.Get()
	c.ack, c.eras, c.era = in.Received == in.Number, in.Eras, f.service.eraFor(in)
	c.arrived, c.sentAt, c.late = r.now, r.now, r.pastDeadline(c)
	return c
}

// send adds an attempt to the frame for the service's owner.
func (r *Router) send(c *call) {
	s, g := c.service, c.service.group
	if c.sent {
		r.counts.resends.Add(1)
	}
	r.counts.attempts.Add(1)
	if t, late := r.cfg.Timeline, r.now-c.arrived; late > time.Millisecond && c == s.calls.first {
		t.Add(timeline.Span{Kind: timeline.Resent, Start: t.Now().Add(-late), Service: s.id})
	}
	method, body := c.payload[:c.methodLen], c.payload[c.methodLen:]
	if s.window.Limited() && !c.sent && r.pastDeadline(c) {
		// It only has to use up its number. If the group's clock disagrees, it is refused and sent again in full.
		method, body = nil, nil
	}
	s.setState(c, flying)
	c.sent, c.sentAt = true, r.now
	if !slices.Contains(c.sentTo, g) {
		c.sentTo = append(c.sentTo, g)
	}
	if method != nil && r.isLarge(c) {
		g.large.count(c)
	}

	if len(g.frame) == 0 {
		g.frame = append(g.frame, byte(grid.FrameCalls))
	}
	attempt := grid.ClientCall{
		To: s.id, Epoch: s.route.Epoch, Gateway: r.cfg.Gateway, Attempt: r.openAttempt(c), Caller: c.caller,
		Session: c.session, Number: c.number, Received: min(c.received, c.number-1), FirstSent: c.firstSent,
		Era: c.era, Deadline: c.deadline, Method: method,
	}
	if c.ack {
		attempt.Received = c.number
	} else if !c.awaitsLower && !c.wasTaken {
		attempt.Avoid = s.groupQueue.tenant.avoid
	}
	c.avoided = attempt.Avoid != 0
	if c.takenAt != 0 {
		attempt.Waited = r.now - c.takenAt
	}
	// The body ends the encoding, so only the head has to be encoded aside to learn the length.
	var buffer [128 + grid.MaxMethodBytes + grid.MaxCallerBytes]byte
	head := attempt.Append(buffer[:0])
	g.frame = append(append(binary.AppendUvarint(g.frame, uint64(len(head)+len(body))), head...), body...)
	if r.limits.FrameBytes.Reached(len(g.frame)) {
		r.sendFrame(g)
	} else if !g.filled {
		g.filled = true
		r.filled = append(r.filled, g)
	}
}

func (r *Router) openAttempt(c *call) grid.AttemptID {
	switch {
	case len(c.open) == 0:
		c.opened = r.now
	case r.limits.MaxOpen.Reached(len(c.open)):
		c.open, c.doubted = slices.Delete(c.open, 0, 1), true
	}
	c.doubted = c.doubted || r.cfg.Repeats
	r.attempt++
	c.open = append(c.open, r.attempt)
	return r.attempt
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

// takeAnswer believes a route only from the service's owner, and an answer only from a group to which the call was sent.
// Else one stolen key could draw any service's calls, or answer them. A reply that was put off may come from the next owner
// before the last has named it. The call is then sent again as soon as the route is known, and gets its saved outcome.
func (r *Router) takeAnswer(from *group, a *grid.Answer) {
	s := r.byID[a.Service]
	if s == nil {
		return
	}
	c := s.flows.find(a.Session).call(a.Number)
	if a.Status >= grid.Expired && a.Number != 0 && (c == nil || !slices.Contains(c.open, a.Attempt)) {
		from.lateAttempt, from.lateAt = a.Attempt, r.now
	}
	backlog := s.backlog()
	if c != nil && slices.Contains(c.sentTo, from) {
		r.settle(c, a)
	}
	if from == s.group && (a.Status < grid.Expired || a.Status == grid.Taken) {
		s.answeredAt = r.now // also if it has only answered a call again: it is working through its queue
		r.pace(s, a.Wait, s.backlog() < backlog)
	}
	if from == s.group {
		r.learnRoute(s, a.Route)
	} else if a.Route.Epoch > s.route.Epoch {
		r.lookUpAgain(s)
	}
	r.release(s)
}

func (r *Router) settle(c *call, a *grid.Answer) {
	c.service.era = cmp.Or(a.Era, c.service.era)
	switch a.Status {
	case grid.Replied:
		r.answered(c, outcome.Replied, a)
	case grid.Rejected:
		r.answered(c, outcome.Rejected, a)
	case grid.NoReply:
		r.answered(c, outcome.NoReply, a)
	case grid.Taken:
		if c.state == flying && slices.Contains(c.open, a.Attempt) {
			r.acknowledged(c)
			if c.service.setState(c, taken); a.Onward.Wait > 0 {
				c.ticket.waitIn(c.service.groupQueue.tenant.queue(a.Onward.Group))
				r.admitter.noteDelay(c.ticket.queue, a.Onward.Wait)
			}
			c.sentAt, c.takenAt, c.outcomeMayBeLost = r.now, cmp.Or(c.takenAt, r.now), false
			r.reviewBy(c, r.now+r.takenWait(c))
		}
	default:
		if c.closeAttempt(a.Attempt) {
			r.turnedAway(c, a)
		}
	}
}

func (r *Router) turnedAway(c *call, a *grid.Answer) {
	switch a.Status {
	case grid.Expired:
		r.expired(c, a)
		return
	case grid.Moved:
		// Learning the route resends the whole queue once. Later bounces only close their attempts.
	case grid.Busy:
		r.retryLater(c, outcome.Busy)
	case grid.OverShare:
		if c.service.mixed {
			r.refuse(c, outcome.Busy)
		} else {
			r.retryLater(c, outcome.Busy)
		}
	case grid.NoRoomToReply:
		r.refuse(c, outcome.Busy)
	case grid.Private:
		r.lookUpAgain(c.service)
		r.refuse(c, outcome.UnknownAddress)
	case grid.OverQuota:
		r.refuseForQuota(c, a)
	case grid.Overloaded:
		r.refuseOnward(c, a.Onward.Group)
	case grid.Gap:
		if c.avoided {
			r.takeEarlyGap(c)
		} else {
			r.gap(c, outcome.Gap)
		}
	case grid.UnknownSession:
		r.gap(c, outcome.UnknownSession)
	case grid.BadStamp:
		if a.Era != 0 && !c.mayRun() { // its client needs that era
			r.answered(c, outcome.BadStamp, a)
			return
		}
		r.refuse(c, outcome.BadStamp)
	}
	if c.state == closing && len(c.open) == 0 {
		r.giveUp(c)
	}
}

func (r *Router) acknowledged(c *call) {
	s := c.service
	// The outcome may be that of the oldest attempt. Taking it for the latest would make all that was sent in
	// between look overtaken, and each of those resends would do the same in its turn.
	s.answeredAt, s.reached = r.now, max(s.reached, c.opened)
	s.pause = 0
	c.countAnswer()
}

func (r *Router) answered(c *call, code outcome.Code, a *grid.Answer) {
	r.acknowledged(c)
	o := Outcome{Code: code, Body: a.Body, TurnedAway: !code.Ran() && !c.mayRun()}
	if code.Ran() { // any other answer names the present owner
		o.Route = a.Route
	}
	if c.eras != NoEras {
		o.Era = a.Era
	}
	r.finish(c, o)
}

func (r *Router) retryLater(c *call, why outcome.Code) {
	if c.state != closing {
		c.refusal = why
		c.service.setState(c, held)
		r.backAway(c.service)
	}
}

// gap tells a gap that this router will fill, having lost a frame, from one that the client has left.
func (r *Router) gap(c *call, why outcome.Code) {
	c.takenAt = 0
	if before := c.flow.before(c); before != nil && before.state != closing {
		r.retryLater(c, outcome.Gap)
	} else {
		r.refuse(c, why)
	}
	c.service.pause = 0 // it has taken a call from its queue, if only to find that the call was early
}

// closingWait is how long a refused call waits for its other attempts to be turned away too.
func (r *Router) closingWait() time.Duration {
	return r.cfg.Limits.Client.MaxGapWait.Get() + r.limits.ClosingSlack.Use()
}

func (r *Router) refuse(c *call, why outcome.Code) {
	if c.state != closing {
		c.service.setState(c, closing)
		c.refusal, c.sentAt = why, r.now
		r.reviewBy(c, r.now+r.closingWait())
	}
}

func (c *call) mayRun() bool { return len(c.open) > 0 || c.doubted }

// giveUp ends a call that has no outcome, with all that can be said of it.
func (r *Router) giveUp(c *call) {
	switch s := c.service; {
	case c.mayRun():
		r.finish(c, Outcome{Code: outcome.Timeout})
	case c.refusal == outcome.Overloaded:
		r.finish(c, s.refusedByGroup)
	case c.refusal == outcome.Busy, c.refusal == outcome.Unavailable && s.window.Limited() && !r.down(s.group):
		r.finish(c, r.refusal(s, outcome.Busy, s.pause))
	default:
		r.finish(c, Outcome{Code: c.refusal})
	}
}

func (r *Router) reviewBy(c *call, at time.Duration) {
	if c.timer == nil || at < c.due {
		r.timers.set(c, at)
	}
}

// review is called when a call's timer is due. It dismisses the waiters whose time is up, and ends the call with the
// last of them. It resends a call that was taken long ago, whose outcome may have been lost.
func (r *Router) review(c *call) {
	s, due := c.service, never
	// A call that left a backlog which is being served would only be sent again, and its session would wait for it.
	served := s.window.Limited() && s.pause == 0 && !r.down(s.group)
	for i := range c.waiters {
		w := &c.waiters[i]
		if served && w.until <= r.now {
			w.until = min(w.waitLimit, r.now+r.limits.StandingWait.Get())
		}
		if c.takenAt != 0 && w.until <= r.now {
			w.until = w.deferred
		}
		if w.until > r.now {
			due = min(due, w.until)
		}
	}
	if due == never || c.state == closing && r.now-c.sentAt >= r.closingWait() {
		r.giveUp(c)
		return
	}
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool {
		if w.until <= r.now {
			w.done(Outcome{Tag: w.tag, Code: outcome.Timeout}) // not a refusal: the others keep it going
		}
		return w.until <= r.now
	})
	switch {
	case c.state == closing:
		due = min(due, c.sentAt+r.closingWait())
	case c.state != taken || !s.reachable(): // it is resent when the group has a leader again
	case r.limits.TakenResend.Reached(r.now - c.sentAt):
		r.send(c)
	case r.now-c.sentAt >= r.takenWait(c):
		c.backoff = r.backOff(c.backoff)
		r.send(c)
	default:
		due = min(due, c.sentAt+r.takenWait(c))
	}
	r.timers.set(c, due)
}

// takenWait returns how long after it was taken a call is sent again.
func (r *Router) takenWait(c *call) time.Duration {
	if c.outcomeMayBeLost {
		return min(c.backoff, r.limits.TakenResend.Get())
	}
	return r.limits.TakenResend.Get()
}

func (r *Router) finish(c *call, o Outcome) {
	r.history.record(&c.service.waits, r.now, r.now-c.arrived)
	r.cfg.Timeline.Call(0, c.service.id, r.now-c.arrived)
	c.service.remove(c)
	c.service.flows.remove(c)
	r.timers.stop(c)
	for _, w := range c.waiters {
		if o.Tag = w.tag; w.joined && (o.Code == outcome.Gap || o.Code == outcome.UnknownSession) {
			// The service may have said so before this waiter came, and a client draws conclusions from when it was.
			w.done(Outcome{Tag: w.tag, Code: outcome.Unavailable})
		} else {
			w.done(o)
		}
	}
	if !r.limits.MaxSpareCalls.Reached(len(r.spare)) && !r.limits.MaxSparePayload.Exceeded(cap(c.payload)) {
		clear(c.waiters)
		*c = call{payload: c.payload[:0], waiters: c.waiters[:0], open: c.open[:0], sentTo: c.sentTo[:0]}
		r.spare = append(r.spare, c)
	}
}
