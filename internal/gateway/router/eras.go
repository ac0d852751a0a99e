package router

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// An EraSource says who gives a call its grid.Era. The era is part of the identity, so that must be whoever has made the
// identity. If routers added eras to their clients' calls, a late resend would get a newer one, and could run again.
type EraSource uint8

const (
	NoEras     EraSource = iota // the client doesn't use them, and is told Expired in place of StaleEra
	ClientsEra                  // it is Call.Era, which may be 0
	RoutersEra                  // the identity was made for this one Call, so the router knows every attempt at it
	// AsksForEra marks a Call that is only a question. It has no method and no number, and never reaches the service.
	// It is Replied, with the service's era, or refused just as a first call to that address would be.
	// For an instance, the reply is the address of its partition.
	AsksForEra
)

// A first attempt must carry a recent era. If it had none, the service might have to refuse it, and if that refusal were lost, nobody
// could tell any more that the call has not run. So a question, or a call whose identity was made here, waits in its service's queue
// until the router knows an era: from a recent answer to anyone's call, or else from the owner's leader, who needs no entry to give it.
// In that queue it meets the same lookups and checks of access as any call, and so shows no more of a private service.
//
// An era is good for SessionTTL, and a call may be resent for half of that. These are the shares of SessionTTL that an era may have
// used up before a client gets it. See journal/eras.md.
const (
	cachedEraShare = 20 // in a router
	idleEraShare   = 5  // since the last entry of an idle group
)

// An eraCache has the last era that a service has given, and the calls that wait for one.
type eraCache struct {
	era        grid.Era // 0 if none is known
	eraAt      time.Duration
	eraless    list   // the calls in that state, in the order of their arrival
	eraAskedOf *group // to which a question is under way, or nil
}

// eraQuestions batches the services whose eras are wanted from one group.
type eraQuestions struct {
	queue   []*service
	running int
}

func (e *eraCache) noteEra(era grid.Era, now time.Duration) {
	if era != 0 {
		e.era, e.eraAt = era, now
	}
}

func (c *call) lacksEra() bool { return c.eras == AsksForEra || c.eras == RoutersEra && c.era == 0 }

// asQuestion numbers a question, so that it joins no other. Like an acknowledgement it is no work for its service, so it is marked as one.
func (t *tracker) asQuestion(in Call) *Call {
	t.questions++
	in.Number, in.Received = t.questions, t.questions
	return &in
}

// giveEra lets a service's eraless calls go on, or asks for their era. While the owner is down they wait even if one is known, since
// the service may come back from a backup, with other eras.
func (t *tracker) giveEra(s *service) {
	if !s.reachable() {
		return
	}
	if !t.knowsEra(s) {
		t.wantEra(s)
		return
	}
	for c := s.eraless.first; c != nil; c = s.eraless.first {
		switch {
		case !s.admits(c.caller): // it came before the service's row
			for _, w := range t.withdraw(c) {
				t.holdStranger(s, &w.call, w.done)
			}
		case c.eras == AsksForEra:
			t.finish(c, s.eraAnswer(0, c.instance))
		default:
			c.era = s.era
			s.setState(c, held)
		}
	}
}

func (t *tracker) knowsEra(s *service) bool {
	return s.era != 0 && t.now-s.eraAt <= t.cfg.Limits.Client.SessionTTL.Get()/cachedEraShare
}

func (s *service) eraAnswer(tag uint64, of instance) Outcome {
	answer := Outcome{Tag: tag, Code: outcome.Replied, Era: s.era}
	if len(of.key) > 0 {
		answer.Body = []byte(s.address)
	}
	return answer
}

// answersAtOnce reports whether a question that has been let in needs no place in the queue. About every second call to a large
// class comes after such a question.
func (t *tracker) answersAtOnce(s *service, in *Call) bool {
	return in.Eras == AsksForEra && s.reachable() && t.knowsEra(s) && s.admits(in.Caller)
}

func (t *tracker) wantEra(s *service) {
	if g := s.group; s.eraAskedOf != g {
		s.eraAskedOf, g.eras.queue = g, append(g.eras.queue, s)
		t.erasWanted = true
	}
}

// askForEras sends the questions that have gathered. Services that have to wait make larger batches.
func (t *tracker) askForEras() {
	if !t.erasWanted {
		return
	}
	t.erasWanted = false
	for _, g := range t.links.ordered {
		for q := &g.eras; len(q.queue) > 0 && !t.limits.MaxLookups.Reached(q.running); {
			n := min(len(q.queue), t.limits.LookupAddresses.Get())
			asked := slices.Clone(q.queue[:n])
			q.queue = q.queue[n:]
			t.askGroupForEras(g, asked, false)
		}
	}
}

// askGroupForEras leaves a service that gets no era to be asked about again at the next tick.
func (t *tracker) askGroupForEras(g *group, asked []*service, confirmed bool) {
	ids := make([]uint32, len(asked))
	for i, s := range asked {
		ids[i] = uint32(s.id)
	}
	question := &control.Question{Kind: &control.Question_Eras{Eras: &control.EraQuestion{Services: ids}}, Confirmed: confirmed}
	groupsTime := g.time.Steady
	g.eras.running++
	t.asker.ask(&exchange{leaderOf: g}, question, t.limits.LongSilence.Get()+2*g.roundTrip, func(report *control.Report, _ error) {
		g.eras.running--
		t.erasWanted = t.erasWanted || len(g.eras.queue) > 0
		answer := report.GetEras()
		answered := len(answer.GetEras()) == len(asked)
		idleFor := groupsTime.Sub(grid.Time(answer.GetSteadyTime()))
		if answered && !confirmed && idleFor > t.cfg.Limits.Client.SessionTTL.Get()/idleEraShare {
			t.askGroupForEras(g, asked, true) // only an entry moves its services' clocks, and a confirmed question makes one
			return
		}
		for i, s := range asked {
			if s.eraAskedOf == g {
				s.eraAskedOf = nil
			}
			switch {
			case s.group != g:
			case answered && answer.Eras[i] != 0:
				s.noteEra(grid.Era(answer.Eras[i]), t.now)
				t.release(s)
			default:
				t.resolver.lookUpAgain(s)
			}
		}
		for _, row := range answer.GetElsewhere() {
			if s := t.resolver.byID[grid.ServiceID(row.Service)]; s != nil && s.group == g {
				t.learnRoute(s, routeOf(row))
			}
		}
	})
}

// expired takes that answer to an attempt. With an era, it means that the call may be fresh, and that the service can't tell.
// Whoever has seen every attempt turned away can, and may make the call anew with that era.
func (t *tracker) expired(c *call, a *grid.Answer) {
	switch {
	case a.Era == 0 || c.eras == NoEras || c.doubted:
		t.answered(c, outcome.Expired, a)
	case len(c.open) > 0:
		t.refuse(c, outcome.Unavailable) // until those are answered too
	case c.eras == ClientsEra:
		t.answered(c, outcome.StaleEra, a)
	case a.Era.Series() == c.era.Series() && a.Era <= c.era:
		t.retryLater(c, outcome.Unavailable)
	default:
		t.acknowledged(c)
		c.era = a.Era
		c.service.setState(c, held)
	}
}
