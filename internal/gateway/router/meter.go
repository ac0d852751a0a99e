package router

import (
	"bytes"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A Counter takes the end of one of a service's calls or queries, on the router's lane.
type Counter func(caller grid.Caller, method string, query bool, code outcome.Code, waited time.Duration)

// Meter has the router count the calls and queries to each address for which find returns a Counter. It is asked for every one.
func (r *Router) Meter(find func(address []byte) Counter) { r.do(func() { r.findCounter = find }) }

// metered returns what is to be told of a call's end, in the place of done. The platform's own methods aren't counted:
// a gateway reads topics with one of those.
func (r *Router) metered(address, method []byte, caller grid.Caller, query bool, done func(Outcome)) func(Outcome) {
	if r.findCounter == nil || bytes.HasPrefix(method, []byte("$")) {
		return done
	}
	count := r.findCounter(address)
	if count == nil {
		return done
	}
	name, began := string(method), r.now
	return func(o Outcome) {
		if o.Returned == nil { // or it is sent again, and counts then
			count(caller, name, query, o.Code, r.now-began)
		}
		done(o)
	}
}

// meteredCall leaves out what a client sends besides its calls: acknowledgements, and questions for an era.
func (r *Router) meteredCall(c *Call, done func(Outcome)) func(Outcome) {
	if c.Received == c.Number || c.Eras == AsksForEra {
		return done
	}
	return r.metered(c.Address, c.Method, c.Caller, false, done)
}
