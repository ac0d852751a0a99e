package requests

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
)

// A Step is what the host is to do about a request. The zero Step is nothing.
type Step struct {
	Tell  outside.Verb // to a gateway, or 0
	Offer uint64       // its number, if that is an offer

	Ends    bool // give it this outcome, and then Remove it
	Status  grid.Status
	Outcome []byte // see outside.JoinOutcome
}

// Why a request is Lost, if no gateway has said.
const (
	ReasonSilence = "the gateway that was to send the request has fallen silent"
	ReasonBackup  = "the request has come from a backup, and may have been sent since"
	// ReasonEarlier follows a gateway's own reason for sending nothing.
	ReasonEarlier = "; but an earlier attempt may have reached the server"
)

func end(status grid.Status, outcome []byte) Step {
	return Step{Ends: true, Status: status, Outcome: outcome}
}

// Review looks at a request that is due, or a Successor. The series is the service's present one.
func (t *Table) Review(number uint64, clock grid.Time, series grid.EraSeries) Step {
	r, p := t.Find(number), t.progress.Edit(progressKey(number))
	p.due = clock.Add(t.limits.ReviewEvery.Use())
	p.silences++
	switch once := r.Head.AtMostOnce(); {
	case once && r.Series != series:
		return end(grid.Lost, outside.JoinOutcome(nil, ReasonBackup))
	case p.claim != 0 && t.limits.ClaimSilences.Reached(p.silences):
		return end(grid.Lost, outside.JoinOutcome(nil, ReasonSilence))
	case p.claim != 0, !p.declined && !t.limits.OfferSilences.Reached(p.silences):
		return Step{}
	case !p.declined && !once:
		p.doubted = true
	}
	p.offers, p.silences, p.declined = p.offers+1, 0, false
	t.index(number, false)
	return Step{Tell: outside.Offer, Offer: p.offers}
}

// Hear takes a gateway's report. Those may come late, twice or in any order.
func (t *Table) Hear(report *outside.Report, clock grid.Time, series grid.EraSeries) Step {
	r := t.Find(report.Number)
	if r == nil || r.Key != report.Key || !t.concerns(r, report, series) {
		if report.News == outside.Working {
			return Step{Tell: outside.Revoke}
		}
		return Step{}
	}
	p := t.progress.Edit(progressKey(report.Number))
	switch report.News {
	case outside.Working:
		if p.due, p.silences, p.declines = clock.Add(t.limits.ReviewEvery.Use()), 0, 0; report.Claim == 0 {
			return Step{}
		}
		p.claim, p.declined = report.Claim, false
		t.index(report.Number, false)
		return Step{Tell: outside.Grant}
	case outside.Declined:
		p.due = clock.Add(t.limits.ReviewEvery.Use() << p.declines)
		p.claim, p.declined, p.declines = 0, true, t.limits.MaxDoublings.Clamp(p.declines+1)
		t.index(report.Number, true)
		return Step{}
	case outside.Answered:
		return end(grid.Replied, report.Outcome)
	case outside.Unread:
		return end(grid.NoReply, report.Outcome)
	case outside.Unsent:
		if !p.doubted && r.Series == series {
			return end(grid.Rejected, report.Outcome)
		}
		_, reason := outside.SplitOutcome(report.Outcome)
		return end(grid.Lost, outside.JoinOutcome(nil, string(reason)+ReasonEarlier))
	}
	return end(grid.Lost, report.Outcome)
}

// concerns reports whether a report is from a gateway whose word on the request counts.
func (t *Table) concerns(r *Request, report *outside.Report, series grid.EraSeries) bool {
	p := t.progress.Find(progressKey(report.Number))
	if r.Head.AtMostOnce() {
		return r.Series == series && (p.claim == 0 || p.claim == report.Claim)
	}
	// Any attempt's response will do. But a failure says nothing of a later offer, which may yet succeed.
	return report.Offer == p.offers || report.News == outside.Answered || report.News == outside.Working
}
