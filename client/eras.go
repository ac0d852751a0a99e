package client

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// A call carries the era that its service had lately when the call got its number. A service that can't tell by the stamp that a call is
// fresh refuses it without one. If that refusal were lost, the call would be in doubt, and could only expire. So a flow that knows no
// recent era holds its calls, and asks the gateway. Each outcome brings a newer era, so a flow that is in use asks only once.
//
// A question is no attempt: whatever becomes of it, the calls that wait for it have not been sent. The gateways of earlier releases
// know no questions, and get the last era or 0.

const (
	// eraTTL leaves a call all of its OutcomeTTL before its era is too old, though the gateway has had that for a while: see router/eras.go.
	eraTTL = grid.SessionTTL / 5
	// eraOutage is how long a link may have had no gateway before it doubts its eras. The grid may have been restored meanwhile.
	eraOutage = time.Second
)

// A knownEra is the last that a service has given.
type knownEra struct {
	grid.Era
	until     time.Duration // when it is no longer given to new calls
	partition string        // of an instance
}

// eras has that of each address that has a flow. The flows to one address share it.
type eras map[string]*knownEra

func (e eras) of(address string) *knownEra {
	if e[address] == nil {
		e[address] = new(knownEra)
	}
	return e[address]
}

func (e eras) outdate() {
	for _, known := range e {
		known.until = 0
	}
}

// A question is a flow's, for its service's era.
type question struct {
	open     bool
	madeThen uint64 // its flow's made, when it was sent
}

func (l *link) noteEra(f *flow, era grid.Era) {
	if era != 0 {
		f.era.Era, f.era.until = era, l.now+eraTTL
	}
}

// lacksEra reports whether a flow must ask before it gives out a number.
func (l *link) lacksEra(f *flow) bool { return l.conn.givesEras && l.now >= f.era.until }

// askForEra needs a held call.
func (l *link) askForEra(f *flow) {
	if f.question.open || f.retryAt != 0 || !l.pacer.admits(f) {
		return
	}
	tag := l.nextTag()
	f.question, l.questions[tag] = question{true, f.made}, f
	l.write(&pipeline.Call{Tag: tag, Address: f.address, UsesEras: true, Timeout: uint64(min(l.waitLimit(f.held), attemptTimeout).Milliseconds())})
}

// settleQuestion takes the gateway's answer. A refusal is what the held calls would have been told.
func (l *link) settleQuestion(f *flow, o *pipeline.Outcome) {
	delete(l.questions, o.Tag)
	f.question.open = false
	f.noteLimit(o)
	switch {
	case o.Era != 0:
		l.noteEra(f, o.Era)
		f.prepaid, f.era.partition = f.held != nil, string(o.Body)
	case f.held == nil:
	case o.Code.Kind() == outcome.Refusal && !o.Code.Retryable():
		for f.held != nil && f.held.place <= f.question.madeThen { // the service may have been deployed before the later ones were made
			l.report(f.held, o)
			l.remove(f.held)
		}
	default:
		if f.held.refusal = outcome.Unavailable; o.Code.Kind() == outcome.Refusal {
			f.held.refusal = o.Code
		}
		l.pause(f)
	}
	l.advance(f)
}

// forgetQuestions follows the end of a connection.
func (l *link) forgetQuestions() {
	for _, f := range l.questions {
		f.question.open = false
	}
	clear(l.questions)
}

// refusedForEra reports whether a call would fare better with the era that its refusal names.
func refusedForEra(o *pipeline.Outcome) bool {
	return o.Code == outcome.StaleEra || o.Code == outcome.BadStamp && o.Era != 0
}

// renew takes that refusal of a call. An era belongs to an identity, so the call needs a new identity, which is safe only if no
// attempt at it can have run.
func (l *link) renew(c *call, era grid.Era) {
	if c.refusal = outcome.Unavailable; era == c.era {
		l.tryAgain(c)
	} else {
		l.giveUpNumber(c)
	}
}
