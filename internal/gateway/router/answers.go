package router

import (
	"bytes"
	"cmp"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/wire"
)

func (t *tracker) takeAnswers(from *group, content []byte) (answers int) {
	var answer grid.Answer
	for reader := wire.Read(content); reader.More(); answers++ {
		if answer.Read(&reader); reader.Err() == nil {
			// A body that is too large for callers to copy must not pin a frame that is much larger yet.
			if size := len(answer.Body); size > t.cfg.Limits.Replica.SmallCallBytes.Get() && size < len(content)/2 {
				answer.Body = bytes.Clone(answer.Body)
			}
			t.takeAnswer(from, &answer)
		}
	}
	t.takeTurns(from)
	return answers
}

// takeAnswer believes a route only from the service's owner, and an answer only from a group to which the call was sent.
// Else one stolen key could draw any service's calls, or answer them. See carried.go for the attempts that move with a service.
func (t *tracker) takeAnswer(from *group, a *grid.Answer) {
	s := t.resolver.byID[a.Service]
	if s == nil {
		return
	}
	c := s.flows.find(a.Session).call(a.Number)
	if a.Status >= grid.Expired && a.Number != 0 && (c == nil || !slices.Contains(c.open, a.Attempt)) {
		from.lateAttempt, from.lateAt = a.Attempt, t.now
	}
	backlog := s.backlog()
	if c != nil && slices.Contains(c.sentTo, from) {
		if c.state == flying && (a.Status < grid.Expired || a.Status == grid.Taken) {
			from.answerTime.note(t.now-c.opened, a.Wait)
		}
		t.settle(c, a)
	} else {
		t.takeCarried(s, from, a)
	}
	if from == s.group && (a.Status <= grid.Expired || a.Status == grid.Taken) { // an acknowledgement alone is told Expired
		s.answeredAt = t.now // also if it has only answered a call again: it is working through its queue
		t.pace(s, a.Wait, s.backlog() < backlog)
	}
	if from == s.group {
		t.learnRoute(s, a.Route)
	} else if a.Route.Epoch > s.route.Epoch {
		t.resolver.lookUpAgain(s)
	}
	t.release(s)
}

func (t *tracker) settle(c *call, a *grid.Answer) {
	c.service.noteEra(a.Era, t.now)
	switch a.Status {
	case grid.Replied:
		t.answered(c, outcome.Replied, a)
	case grid.Rejected:
		t.answered(c, outcome.Rejected, a)
	case grid.NoReply:
		t.answered(c, outcome.NoReply, a)
	case grid.Taken:
		if c.claimant != nil && a.Onward.Wait > 0 {
			t.chargeClaim(c, c.service.groupQueue.tenant.queue(a.Onward.Group), a.Onward.Wait)
		}
		if c.state == flying && slices.Contains(c.open, a.Attempt) {
			if c.behindHole && !c.avoided && t.holes.before(c) {
				t.finish(c, Outcome{Code: outcome.Timeout}) // the group holds it for a number that its client can't send until this has ended
				return
			}
			if t.acknowledged(c); c.avoided {
				t.noteOnward(c, a)
			}
			t.recordTaken(c)
			if c.service.setState(c, taken); a.Onward.Wait > 0 {
				t.noteOnwardWait(c, a.Onward)
			}
			c.sentAt, c.takenAt, c.outcomeMayBeLost = t.now, cmp.Or(c.takenAt, t.now), false
			t.reviewBy(c, t.now+t.takenWait(c))
			t.unparkNext(c, c.avoided || t.admitter.avoided(c.service.groupQueue.tenant) == 0)
		}
	default:
		if c.closeAttempt(a.Attempt) {
			t.turnedAway(c, a)
		}
	}
}

func (t *tracker) turnedAway(c *call, a *grid.Answer) {
	switch a.Status {
	case grid.Expired:
		t.expired(c, a)
		return
	case grid.Moved:
		// Learning the route resends the whole queue once. Later bounces only close their attempts.
	case grid.Busy:
		t.retryLater(c, outcome.Busy)
	case grid.OverShare:
		if c.service.mixed {
			t.refuse(c, outcome.Busy)
		} else {
			t.retryLater(c, outcome.Busy)
		}
	case grid.NoRoomToReply:
		t.refuse(c, outcome.Busy)
	case grid.Private:
		t.resolver.lookUpAgain(c.service)
		t.refuse(c, outcome.UnknownAddress)
	case grid.LeaseTaken:
		if !c.mayRun() {
			t.finish(c, Outcome{Code: outcome.Malformed, Body: []byte(leaseTaken), TurnedAway: true})
			return
		}
		t.refuse(c, outcome.Unavailable)
	case grid.OverQuota:
		t.refuseForQuota(c, a)
	case grid.Overloaded:
		t.refuseOnward(c, a)
	case grid.Gap:
		if c.avoided {
			t.takeEarlyGap(c)
		} else {
			t.gap(c, outcome.Gap)
		}
	case grid.UnknownSession:
		t.gap(c, outcome.UnknownSession)
	case grid.BadStamp:
		if a.Era != 0 && !c.mayRun() { // its client needs that era
			t.answered(c, outcome.BadStamp, a)
			return
		}
		t.refuse(c, outcome.BadStamp)
	}
	if c.state == closing && len(c.open) == 0 {
		t.endRefused(c)
	}
}

func (t *tracker) acknowledged(c *call) {
	s := c.service
	// The outcome may be that of the oldest attempt. Taking it for the latest would make all that was sent in
	// between look overtaken, and each of those resends would do the same in its turn.
	s.answeredAt, s.reached = t.now, max(s.reached, c.opened)
	s.pause = 0
	t.countAnswer(c)
}

func (t *tracker) answered(c *call, code outcome.Code, a *grid.Answer) {
	if t.acknowledged(c); c.avoided && !c.wasTaken {
		t.noteOnward(c, a)
	}
	o := Outcome{Code: code, Body: a.Body, TurnedAway: !code.Ran() && !c.mayRun()}
	if code.Ran() { // any other answer names the present owner
		o.Route = a.Route
	}
	if c.eras != NoEras {
		o.Era = a.Era
	}
	t.finish(c, o)
}

func (t *tracker) retryLater(c *call, why outcome.Code) {
	if c.state != closing {
		c.refusal = why
		c.service.setState(c, held)
		t.backAway(c.service)
	}
}

// gap tells a gap that this router will fill, having lost a frame, from one that the client has left.
func (t *tracker) gap(c *call, why outcome.Code) {
	c.takenAt = 0
	if before := c.flow.before(c); before != nil && before.state != closing {
		t.retryLater(c, outcome.Gap)
	} else {
		t.refuse(c, why)
	}
	c.service.pause = 0 // it has taken a call from its queue, if only to find that the call was early
}
