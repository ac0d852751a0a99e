package client

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// A service gives its era with each outcome, and a call carries the last one that was known when it got its number. That matters only
// to a service whose clocks were once ahead, and that can't tell by a call's stamp that it is fresh. It refuses such a call if that has no recent
// era, and names one. So only the first call to such a service costs a second round trip.

// eras has the last era of each address that has a flow. The flows to one address share it.
type eras map[string]*grid.Era

func (e eras) of(address string) *grid.Era {
	if e[address] == nil {
		e[address] = new(grid.Era)
	}
	return e[address]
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
