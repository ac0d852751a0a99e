package egress

import (
	"cmp"
	"fmt"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
)

type state uint8

const (
	proving   state = iota // it waits for its service's row: see owners.go
	vetting                // it waits for its tenant's rules
	queued                 // it waits for a flight
	resting                // an attempt has failed, and it waits before the next
	claiming               // it has a flight, and waits for its grant
	sending                // it has a flight, and the Client has it
	reporting              // it has ended, and waits for its group to acknowledge that
	done
)

// A job is a request in the hands of this Sender.
type job struct {
	outside.Subject
	Attempt
	origin  origin
	address string       // of its service, once its origin is proven
	group   grid.GroupID // that has last spoken of it
	tenant  *tenant
	host    *host
	charge  int

	state    state
	deadline time.Duration // of its timeout, which begins anew at its first attempt. When reporting, of ReportPatience
	tried    bool
	spokeAt  time.Duration // when its group last had word of it
	granted  bool
	revoked  bool // while it was being sent

	last    Result // of its attempts, and Sent if any may have been
	backoff time.Duration
	retryAt time.Duration

	news                     outside.News
	outcome                  []byte
	waitsForWindow, inWindow bool // if that is large
}

func (s *Sender) add(j *job) {
	s.jobs[j.Key], s.ordered, j.host = j, append(s.ordered, j), j.tenant.host(j.Host)
	s.count(j, +1)
}

func (s *Sender) count(j *job, sign int) {
	s.bytes, j.tenant.bytes, j.host.bytes = s.bytes+sign*j.charge, j.tenant.bytes+sign*j.charge, j.host.bytes+sign*j.charge
}

// enter is the only way to change a job's state, and keeps the counts of flights true.
func (s *Sender) enter(j *job, next state) {
	flies := func(st state) int {
		if st == claiming || st == sending {
			return 1
		}
		return 0
	}
	more := flies(next) - flies(j.state)
	s.flights, j.tenant.flights, j.host.flights = s.flights+more, j.tenant.flights+more, j.host.flights+more
	j.state = next
}

// drop forgets a job. One that is being sent keeps its flight until that ends.
func (s *Sender) drop(j *job) {
	if j.revoked = true; j.state == sending {
		return
	}
	s.enter(j, done)
	s.count(j, -1)
	delete(s.jobs, j.Key)
	j.tenant.responseBytes -= len(j.outcome)
	s.leaveWindow(j)
	s.reportLarge(j.tenant)
	j.Attempt, j.outcome = Attempt{}, nil
}

// obeyRules ends a job that its tenant's rules don't let through, and reports whether they do.
func (s *Sender) obeyRules(j *job) bool {
	switch r := j.tenant.rules.judge(&j.Attempt); {
	case r.refusal != nil:
		s.fail(j, r.refusal.Error())
	case r.later:
		s.decline(j)
	default:
		return true
	}
	return false
}

// begin takes a job whose turn has come.
func (s *Sender) begin(j *job) {
	switch {
	case s.now >= j.deadline:
		s.timeOut(j)
	case !s.obeyRules(j):
	case j.AtMostOnce && !j.granted:
		s.enter(j, claiming)
		j.Claim = s.world.Random() | 1
		s.say(j, outside.Working, nil)
	default:
		s.enter(j, sending)
		s.counts.attempts.Add(1)
		if !j.tried { // or a backlog would settle where every request is sent, and none has time to be answered
			j.tried, j.deadline = true, s.now+j.Timeout
		}
		a := j.tenant.rules.fill(j.Attempt)
		a.Timeout = j.deadline - s.now
		s.cfg.Client.Send(a, func(r Result) { s.do(func() { s.takeResult(j, r) }) })
	}
}

// grant comes again with each word that the job is in hand, and so tells where its service has moved.
func (s *Sender) grant(j *job, from grid.GroupID) {
	if j.group = from; j.state == claiming {
		j.granted = true
		s.begin(j)
	}
}

func (s *Sender) takeResult(j *job, r Result) {
	if j.state != sending { // it has been abandoned
		return
	}
	s.enter(j, resting)
	r.Sent = r.Sent || j.last.Sent
	j.backoff = s.limits.LastRetry.Clamp(cmp.Or(2*j.backoff, s.limits.FirstRetry.Use()))
	switch j.last, j.retryAt = r, s.now+j.backoff; {
	case j.revoked:
		s.drop(j)
	case r.Failure == "":
		s.end(j, outside.Answered, outside.JoinOutcome(r.Head, r.Body))
	case len(r.Head) > 0 || r.Lasting || j.AtMostOnce && r.Sent || j.retryAt >= j.deadline:
		s.fail(j, r.Failure)
	case s.draining:
		s.decline(j)
	}
}

func (s *Sender) timeOut(j *job) {
	waitedFor := [...]string{
		proving: "word on its service's group", vetting: "the registry's rules", queued: "its turn among its tenant's requests", resting: "another attempt", claiming: "its group",
	}[j.state]
	s.fail(j, cmp.Or(j.last.Failure, fmt.Sprintf("the request has waited %v for %s", j.Timeout, waitedFor)))
}

// hasSentNothing reports whether that can be said of a job's offer.
func (s *Sender) hasSentNothing(j *job) bool { return !j.last.Sent && (j.AtMostOnce || !s.cfg.Repeats) }

// fail ends a job that has no whole response, with all that can be said of it.
func (s *Sender) fail(j *job, reason string) {
	news := outside.Unknown
	if len(j.last.Head) > 0 {
		news = outside.Unread
	} else if s.hasSentNothing(j) {
		news = outside.Unsent
	}
	s.end(j, news, outside.JoinOutcome(j.last.Head, reason))
}

// decline gives a job back to its group.
func (s *Sender) decline(j *job) {
	s.sayDeclined(j)
	s.drop(j)
}

// sayDeclined leaves it to silence if something may have been sent.
func (s *Sender) sayDeclined(j *job) {
	if s.counts.told[outside.Declined].Add(1); s.hasSentNothing(j) {
		s.say(j, outside.Declined, nil)
	}
}

func (s *Sender) end(j *job, news outside.News, outcome []byte) {
	s.enter(j, reporting)
	s.counts.told[news].Add(1)
	j.news, j.outcome, j.deadline, j.last, j.Body = news, outcome, s.now+s.limits.ReportPatience.Get(), Result{}, nil
	j.tenant.responseBytes += len(outcome)
	s.report(j)
}

// report sends a job's end. Large ones take turns, or a few hundred at once would crowd clients' calls out of a leader's queue.
func (s *Sender) report(j *job) {
	if t := j.tenant; !s.cfg.Limits.Host.SmallReplyBytes.Exceeded(len(j.outcome)) {
		s.say(j, j.news, j.outcome)
	} else if !j.waitsForWindow {
		s.leaveWindow(j)
		t.large, j.waitsForWindow = append(t.large, j), true
		s.reportLarge(t)
	}
}

func (s *Sender) reportLarge(t *tenant) {
	for len(t.large) > 0 && !s.limits.ReportWindow.Reached(t.windowBytes) {
		j := t.large[0]
		if t.large[0], t.large, j.waitsForWindow = nil, t.large[1:], false; j.state == reporting {
			j.inWindow, t.windowBytes = true, t.windowBytes+len(j.outcome)
			s.say(j, j.news, j.outcome)
		}
	}
}

func (s *Sender) leaveWindow(j *job) {
	if j.inWindow {
		j.inWindow, j.tenant.windowBytes = false, j.tenant.windowBytes-len(j.outcome)
	}
}

func (s *Sender) say(j *job, news outside.News, outcome []byte) {
	report := outside.Report{News: news, Subject: j.Subject, Gateway: s.cfg.Router.Self().Index}
	s.cfg.Router.Post(j.address, j.group, report.AppendHead(make([]byte, 0, 64), j.origin.service), outcome)
	j.spokeAt = s.now
}

// tend is a job's part of a tick.
func (s *Sender) tend(j *job) {
	switch {
	case j.state == done || j.revoked:
		return
	case j.state == reporting && s.now >= j.deadline:
		s.limits.ReportPatience.Use()
		s.drop(j)
		return
	case j.state < sending && s.now >= j.deadline:
		s.timeOut(j)
	case j.state == resting && s.now >= j.retryAt:
		s.queue(j)
	}
	if !s.limits.SpeakEvery.Reached(s.now - j.spokeAt) {
		return
	}
	if j.state != reporting || s.cfg.Limits.Host.SmallReplyBytes.Exceeded(len(j.outcome)) { // a large report may wait, or find no room
		s.say(j, outside.Working, nil)
	}
	if j.state == reporting {
		s.report(j)
	}
}
