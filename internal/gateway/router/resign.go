package router

import (
	"bytes"

	"meridian/internal/protocol/outcome"
)

// Resign gives every open call back to its caller, and every later one at once, so that they can be sent through another
// gateway. See Outcome.Returned.
func (r *Router) Resign() {
	r.do(func() {
		r.tracker.resign()
		r.querier.resign()
	})
}

func (t *tracker) resign() {
	t.resigned = true
	for _, s := range t.active {
		for c := s.calls.first; c != nil; c = s.calls.first {
			o := returned(0, c.payload[c.methodLen:], c.mayRun())
			o.Era = c.era
			t.finish(c, o)
		}
	}
}

func returned(tag uint64, body []byte, mayRun bool) Outcome {
	return Outcome{Tag: tag, Code: outcome.Timeout, Returned: new(bytes.Clone(body)), TurnedAway: !mayRun}
}
