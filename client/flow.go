package client

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// A flow is the unfinished calls of one session to one service, in order. The first of them have numbers,
// and the rest are held. A call gets its number only as it is first written to a connection.
//
// The service runs numbers in order, so a number that never runs, a hole, stops all behind it. That is a
// hazard, and also the proof by which a flow goes on:
//
//   - A call that may have run is never dropped, even when its caller has stopped waiting. It is resent until
//     it has an outcome, or the grid says that it is too old to run. Otherwise a stray attempt could run after a
//     later call. The client's own clock is no judge of that, but it is a witness: see withdraws.
//   - A call whose every attempt was refused can be dropped, and leaves a hole. Nothing behind that has run, or will while it
//     stands. holes.go says how a flow goes on from there.
//   - So can one in doubt, if the service lacks the number before it after that call has expired.
//   - A flow that is closed gives out no numbers until its numbered calls have ended. Then it begins again from 1, under a name
//     that has never been used. If those are only waiting for their replies, a new flow takes over: see bypass.
//
// All of this runs under the link's lock.
type flow struct {
	flowKey
	address    []byte
	era        *knownEra // see eras.go
	question   question
	generation uint64
	toInstance bool   // see instances.go
	partition  string // from which it has borrowed its name
	name       []byte // of the session, as the grid sees it
	made       uint64 // how many calls it has had
	number     uint64 // the last one given out
	expired    uint64 // the highest whose call has expired
	begun      uint64 // the highest whose call is known to have run, so all lower ones have had their turns
	closed     bool
	acked      uint64 // the highest that has had an ack of its own
	owed       int    // about the bytes of outcomes that the service keeps for want of one
	pinned     int    // about the bytes of those behind the first call, which none can cover until that has ended
	left       int    // how many of the owed bytes are counted in link.left

	first, last *call
	held        *call // the first with no number
	timely      *call // the first that is not overdue
	overdue     int   // calls that have outlasted the timeout
	listed      bool  // in link.busy
	paced       bool  // in pacer.waiting
	prepaid     bool  // its question has had its turn at the pacer, so its next call needs none
	idleSince   time.Duration
	ranAt       time.Duration // when the last call that has run was stamped

	hole      *call         // the first that is to lose its number, and still has it
	holeAt    time.Duration // since when there has been one
	holeKnown bool          // the gateway has left it, and refuses the numbers behind it too

	limited bool // some of the retries were refused for the token's limits
	ran     int  // calls that have run since the last of those were sent

	retries []*call       // those to be sent again, and some that have since left or lost their numbers
	retryAt time.Duration // when; 0 if there are none
	pause   time.Duration
	refusal pipeline.Outcome // the latest that named a limit
}

type flowKey struct {
	session *Session
	target  string
}

type call struct {
	flow       *flow // nil once it has left
	prev, next *call
	payload    []byte // the method and then the body
	methodLen  int
	done       func(Reply, error) // nil once the caller has been told
	deadline   time.Duration      // when the caller stops waiting
	beginBy    uint64             // the caller's deadline for its beginning, in milliseconds since 1970; 0 is none

	place     uint64 // its flow's made, when it was made
	madeThen  uint64 // the same, at its latest attempt
	number    uint64
	firstSent int64         // in milliseconds since 1970
	stampedAt time.Duration // the same moment, by the steady clock
	era       grid.Era      // its flow's at that moment
	sentAt    time.Duration // of the latest attempt
	tag       uint64        // of the attempt that is in flight; 0 if none is
	doubted   bool          // some earlier attempt may have run, or may yet
	orphaned  bool          // the call before it had expired when the latest attempt was sent
	wasFirst  bool          // all calls before it had ended by then
	acksAll   bool          // it was alone at its latest attempt, which so acknowledged all earlier outcomes
	badStamp  bool          // its latest attempt has ended with that refusal
	overdue   bool          // counted in its flow's
	refusal   outcome.Code  // of the latest attempt; 0 if there was none
	forbidden *Error        // while it was in doubt. It is withdrawn from then on, to find out whether that is its end
}

func (c *call) mayRun() bool { return c.tag != 0 || c.doubted }

// withdraws reports whether a call's resends ask the grid to stop it for good. A group that has been down doesn't trust its own
// clock for that, and would only refuse the stamp, which ends no doubt. Only the first call does, since a later one would
// expire all before it, and it takes a gap to free the rest. A withdrawal also ends a deferred reply. So while its
// caller waits, a call is withdrawn only straight after that refusal: any other attempt may have run.
func (l *link) withdraws(c *call) bool {
	return c == c.flow.first && l.now-c.stampedAt > grid.OutcomeTTL && (c.done == nil || c.badStamp)
}

// needsFreshStamp reports whether a call that no attempt can run has waited so long that the grid might find it too old. A stamp belongs
// to an identity, so it gets a new one of those.
func (l *link) needsFreshStamp(c *call) bool {
	return !c.mayRun() && l.now-c.stampedAt > grid.OutcomeTTL/2
}

const (
	// attemptTimeout is how long one gateway may work on a call before the client thinks again.
	attemptTimeout = 10 * time.Second
	// flowTTL is how long an idle flow is kept: well inside the time that a service remembers it.
	flowTTL = grid.SessionTTL / 4

	// maxOverdue is where a flow stops sending once the client is half full, so that a dead group can't fill it with calls
	// that may not be dropped. Calls whose replies are put off look the same, and a later call may be the one to bring those.
	maxOverdue = 16

	// leastRetries is how many calls a flow at its token's limit sends again at a time, if none has run.
	leastRetries = 64

	shortestPause = 20 * time.Millisecond
	longestPause  = time.Second
)

func newFlow(key flowKey, era *knownEra) *flow {
	f := &flow{flowKey: key, address: []byte(key.target), era: era, toInstance: grid.InstanceKey(key.target) != ""}
	f.begin(key.session.floor.Load())
	return f
}

func (f *flow) begin(generation uint64) {
	f.generation, f.number, f.expired, f.closed = generation, 0, 0, false
	f.acked, f.owed, f.pinned, f.begun = 0, 0, 0, 0
	if f.toInstance {
		f.name = nil
	} else {
		f.name = strconv.AppendUint(append(append(f.name[:0], f.session.name...), '.'), generation, 10)
	}
}

func (f *flow) push(c *call) {
	f.made++
	c.flow, c.prev, c.place = f, f.last, f.made
	if f.last == nil {
		f.first = c
	} else {
		f.last.next = c
	}
	if f.last = c; f.held == nil {
		f.held = c
	}
	if f.timely == nil {
		f.timely = c
	}
}

// remove takes a call out of its flow for good.
func (l *link) remove(c *call) {
	f := c.flow
	if f.held == c {
		f.held = c.next
	}
	if f.timely == c {
		f.timely = c.next
	}
	if c.prev == nil {
		f.first = c.next
	} else {
		c.prev.next = c.next
	}
	if c.next == nil {
		f.last = c.prev
	} else {
		c.next.prev = c.prev
	}
	if c.overdue {
		f.overdue--
	}
	l.forgetAttempt(c)
	l.client.release(len(c.payload))
	c.flow, c.prev, c.next, f.idleSince = nil, nil, nil, l.now
}

func (l *link) forgetAttempt(c *call) {
	if c.tag != 0 {
		delete(l.attempts, c.tag)
		c.tag = 0
	}
}

// heldBack reports whether a flow must send no new calls: see maxOverdue.
func (l *link) heldBack(f *flow) bool { return f.overdue >= maxOverdue && l.client.halfFull() }

// advance numbers and sends the held calls, if it may.
func (l *link) advance(f *flow) {
	l.takeBack(f)
	if f.held == nil || f.hole != nil || f.limited || l.conn == nil || l.heldBack(f) {
		return
	}
	// The service may have forgotten a flow whose calls have long not reached it. It would hold the next number, and leave that in doubt.
	// So after a long absence, a very old call gets one attempt's time to end. It gets no more, since its reply may wait for the next call.
	if f.first != f.held && l.now-f.first.stampedAt > grid.OutcomeTTL && l.now-l.backAt < attemptTimeout {
		return
	}
	count := f.number
	if f.toInstance {
		count -= grid.LeaseStart(f.number)
		f.closed = f.closed || count >= 1<<(grid.LeaseBits-1) // long before its lease is used up
	}
	if f.closed || count > 0 && f.first == f.held && l.now-f.ranAt >= flowTTL {
		if f.first != f.held {
			return
		}
		l.acknowledge(f, ackIdleBytes)
		f.begin(f.generation + 1)
	}
	if l.lacksEra(f) {
		l.askForEra(f)
		return
	}
	if f.name == nil {
		l.borrowName(f)
	}
	stamp := time.Now().UnixMilli()
	for ; f.held != nil && l.pacer.admits(f); f.held = f.held.next {
		f.number++
		f.held.number, f.held.firstSent, f.held.stampedAt, f.held.era = f.number, stamp, l.now, f.era.Era
		l.send(f.held)
	}
}

// resend sends, in order, the numbered calls that have no attempt in flight.
func (l *link) resend(f *flow) {
	f.retries, f.retryAt, f.limited = nil, 0, false
	for c := f.first; c != f.held && c != f.hole; c = c.next {
		if l.needsFreshStamp(c) {
			l.giveUpNumber(c)
			break
		}
		if c.tag == 0 {
			l.send(c)
		}
	}
	l.advance(f)
}

// resendRefused is resend for a connection that has not changed. It doesn't look at the calls that are only waiting.
// At its token's limit a flow sends about twice as many as have lately run, and no new ones. The rest would only be refused again.
func (l *link) resendRefused(f *flow) {
	due := slices.DeleteFunc(f.retries, func(c *call) bool {
		return l.conn == nil || c.flow == nil || c.number == 0 || c.tag != 0 || f.behindHole(c)
	})
	slices.SortFunc(due, func(a, b *call) int { return cmp.Compare(a.number, b.number) })
	f.retries, f.retryAt = nil, 0
	if most := max(leastRetries, 2*f.ran); f.limited && len(due) > most {
		due, f.retries, f.retryAt = due[:most], due[most:], l.now+max(f.pause, shortestPause)
	}
	f.limited, f.ran = f.retries != nil, 0
	for _, c := range due {
		if c.tag == 0 {
			l.send(c)
		}
	}
	l.advance(f)
}

func tagAfter(tag uint64) uint64 { return tag%(1<<pipeline.TagBits-1) + 1 }

func (l *link) nextTag() uint64 {
	l.tag = tagAfter(l.tag)
	return l.tag
}

func (l *link) send(c *call) {
	f := c.flow
	c.tag, c.sentAt, c.madeThen = l.nextTag(), l.now, f.made
	l.attempts[c.tag], c.acksAll = c, c == f.first && c == f.last
	c.wasFirst = c == f.first
	c.orphaned = c.wasFirst && f.expired != 0 && f.expired == c.number-1
	waitLimit, beginBy := l.waitLimit(c), c.beginBy
	method, body := c.payload[:c.methodLen], c.payload[c.methodLen:]
	if c.forbidden != nil {
		method, body, beginBy = []byte("withdrawal"), nil, pipeline.AwaitedWithdrawal
	}
	if l.withdraws(c) {
		beginBy = withdrawn
	}
	c.badStamp = false
	l.write(&pipeline.Call{
		Tag: c.tag, Address: f.address, Method: method, Body: body,
		Session: f.name, Number: c.number, Received: f.first.number - 1,
		FirstSent: uint64(c.firstSent), Era: c.era, UsesEras: l.conn != nil && l.conn.takesEras, Deadline: beginBy,
		InDoubt: c.doubted && l.conn != nil && l.conn.takesDoubts,
		Timeout: uint64(min(waitLimit, attemptTimeout).Milliseconds()), Patience: uint64(waitLimit.Milliseconds()),
	})
}

// waitLimit has the gateway give up a little before the caller does, so that it can say if the call never left it.
func (l *link) waitLimit(c *call) time.Duration {
	if left := c.deadline - l.now - 2*sweepEvery; c.done != nil && left > 0 {
		return max(left, sweepEvery)
	}
	return attemptTimeout
}

func (f *flow) noteLimit(o *pipeline.Outcome) {
	if o.RetryAfter > 0 {
		f.refusal.Code, f.refusal.RetryAfter, f.refusal.Body = o.Code, o.RetryAfter, append(f.refusal.Body[:0], o.Body...)
	}
}

// settle takes the gateway's answer to a call's attempt.
func (l *link) settle(c *call, o *pipeline.Outcome) {
	f := c.flow
	l.forgetAttempt(c)
	f.noteLimit(o)
	l.noteEra(f, o.Era)
	c.badStamp = o.Code == outcome.BadStamp
	c.doubted = c.doubted && (o.Code != outcome.Forbidden || l.client.cfg.RenewToken != nil) // else every attempt had this token
	if c.doubted && o.Code == outcome.Forbidden && c.forbidden == nil {
		c.forbidden = newError(o.Code, string(o.Body))
	} else if c.forbidden != nil && o.Code == outcome.Rejected && string(o.Body) == grid.ReasonDeadline {
		l.fail(c, c.forbidden)
	}
	if o.Code == outcome.StaleEra && c.doubted && c.prev == nil {
		o.Code = outcome.Expired // a later call waits, since the refusal of one before it may yet show that it has not run
	}
	if isGap(o.Code) && c.doubted && c.wasFirst && !c.orphaned {
		o.Code = outcome.Expired // the service has forgotten or lost the numbers before it, which nobody will send again, so it can never run
	}
	switch code := o.Code; {
	case code == outcome.Timeout:
		c.doubted = true
		l.tryAgain(c)
	case code.Kind() != outcome.Refusal:
		if f.pause, f.closed = 0, f.closed || !code.Ran(); code == outcome.Expired {
			f.expired = max(f.expired, c.number)
		}
		if code.Ran() {
			f.ranAt, f.ran = max(f.ranAt, c.stampedAt), f.ran+1
		}
		f.owe(c, o)
		l.report(c, o)
		l.remove(c)
	case code == outcome.Overloaded && !c.doubted:
		l.report(c, o)
		l.leaveHole(c, true)
	case f.behindHole(c) && (code.Retryable() || isGap(code) || refusedForEra(o)):
		if c.refusal = code; f.holeKnown { // it will have another number
			c.refusal = outcome.Overloaded
		}
	case c.doubted && !(c.orphaned && isGap(code)) || c.prev != nil && isGap(code):
		if c.refusal = code; code == outcome.Overloaded {
			f.pause = min(f.pause, shortestPause) // it competes with new calls, which don't pause, and its session waits for it
		}
		l.tryAgain(c)
	case isGap(code):
		// The calls before it have ended, so the service has lost the session, or its last number.
		c.refusal = code
		l.unnumber(c)
	case refusedForEra(o):
		l.renew(c, o.Era)
	case code.Retryable():
		c.refusal = code
		l.tryAgain(c)
	default:
		l.refuse(c, o)
	}
	if c.flow != nil && c.overdue && !c.mayRun() && !f.behindHole(c) {
		l.giveUpNumber(c) // nobody waits for it, and now it can be dropped
	}
	l.advance(f)
	l.endIfIdle(f)
}

func isGap(code outcome.Code) bool { return code == outcome.Gap || code == outcome.UnknownSession }

// refuse ends a call that can never be accepted. If the address is at fault, those behind it end too, but for any that was made
// after its attempt: the service may have been deployed between the two.
func (l *link) refuse(c *call, o *pipeline.Outcome) {
	f, end := c.flow, c.next
	for o.Code == outcome.UnknownAddress && end != f.held && end.place <= c.madeThen {
		end = end.next
	}
	var refused []*call
	for ; c != end; c = c.next {
		l.report(c, o)
		refused = append(refused, c)
	}
	l.unnumber(refused[0]) // some behind it may be in doubt, and were refused all the same: this hole must never be filled
	for _, c := range refused {
		if c.flow != nil {
			l.remove(c)
		}
	}
}

// tryAgain resends a call whose attempt has ended without an outcome. An attempt that was as long as any pause
// needs none after it, and a pause would hold up all the calls behind this one.
func (l *link) tryAgain(c *call) {
	switch f := c.flow; {
	case f.behindHole(c):
	case l.needsFreshStamp(c):
		l.giveUpNumber(c)
	case f.retryAt != 0:
		f.retries, f.limited = append(f.retries, c), f.limited || c.refusal == outcome.RateLimited
	case l.now-c.sentAt >= longestPause && c.deadline > l.now+longestPause:
		l.send(c)
	default:
		f.retries, f.limited = append(f.retries, c), c.refusal == outcome.RateLimited
		l.pause(f)
	}
}

// pause has a flow try again after a while, which grows until a call has an outcome.
func (l *link) pause(f *flow) {
	if f.retryAt == 0 {
		f.pause = min(max(2*f.pause, shortestPause), longestPause)
		f.retryAt, l.retrying = l.now+f.pause, append(l.retrying, f)
	}
}

// abandon tells the caller that the wait is over, and drops the call if that is safe.
func (l *link) abandon(c *call, cause error) {
	if c.mayRun() {
		l.fail(c, l.explain(c, outcome.Timeout, cause))
		return
	}
	code := c.refusal
	if c.number == 0 && l.conn != nil && l.heldBack(c.flow) {
		code = outcome.Busy
	} else if c.number == 0 && c.flow.paced {
		code = outcome.RateLimited
	} else if code == 0 || !code.Retryable() {
		code = outcome.Unavailable
	}
	l.fail(c, l.explain(c, code, cause))
	if c.number != 0 {
		l.giveUpNumber(c)
	} else {
		l.remove(c)
	}
}

func (l *link) explain(c *call, code outcome.Code, cause error) *Error {
	e := newError(code, "")
	switch e.cause = cause; {
	case l.conn == nil && l.lastError != nil:
		e.Detail = "no gateway can be reached: " + l.lastError.Error()
	case cause != nil:
		e.Detail = cause.Error()
	case c.mayRun() && c.refusal != 0:
		e.Detail += "; lately: " + c.refusal.Title()
	case code == c.flow.refusal.Code:
		e.Detail, e.RetryAfter = string(c.flow.refusal.Body), c.flow.refusal.RetryAfter
	}
	return e
}

// sweep ends the waits that have been too long. Those end in order, so it looks only at the first call that is timely.
func (l *link) sweep(f *flow) {
	for c := f.timely; c != nil && c.deadline <= l.now; c = f.timely {
		// Abandoning a call may remove it, and any behind it.
		if l.abandon(c, nil); c.flow != nil {
			c.overdue, f.timely = true, c.next
			f.overdue++
		}
	}
	if l.now-f.idleSince >= ackEvery && !f.paced { // else its next call will do, and an ack would take that one's part of the rate
		l.acknowledge(f, ackIdleBytes)
	} else {
		l.acknowledge(f, ackSoonBytes)
	}
	l.advance(f)
	l.endIfIdle(f)
}

func (l *link) dropIdleFlows() {
	clear(l.left)
	for key, f := range l.flows {
		if f.first == nil && l.now-f.idleSince >= flowTTL {
			f.session.raiseFloor(f.generation + 1)
			delete(l.flows, key)
		}
	}
	maps.DeleteFunc(l.strays, func(key flowKey, _ time.Duration) bool { return !l.mayBeOvertaken(key) })
	l.dropSpareEras()
	l.dropSpareNames()
}
