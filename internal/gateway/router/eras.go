package router

import (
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
)

// eraFor returns the era of a new call.
func (s *service) eraFor(in *Call) grid.Era {
	if in.Eras == RoutersEra {
		return s.era
	}
	return in.Era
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
	case a.Era <= c.era:
		t.retryLater(c, outcome.Unavailable)
	default:
		t.acknowledged(c)
		c.era = a.Era
		c.service.setState(c, held)
	}
}
