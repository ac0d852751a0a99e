package router

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A Call is a client's call, with the identity that makes it safe to resend. Its fields must keep to the
// limits in package grid, and its address must be UTF-8.
type Call struct {
	Address   []byte
	Method    []byte
	Body      []byte
	Caller    grid.Caller // is kept, and must never change
	Session   grid.SessionID
	Number    uint64 // from 1, for each session and service
	Received  uint64 // the client has the outcomes up to this number; if that is Number, this is no call but only an acknowledgement
	FirstSent grid.Time
	Eras      EraSource
	Era       grid.Era
	Deadline  grid.Time // the wall time after which it is rejected instead of begun, or 0
	Timeout   time.Duration
	// Patience, if it is above Timeout, is how long the caller will go on resending. It decides whether the call would
	// wait too long. While the call waits in a backlog that is being served, it takes the place of Timeout.
	Patience time.Duration
	// DeferredTimeout, if it is above Timeout, takes its place once the service has taken the call.
	DeferredTimeout time.Duration
	// InDoubt says that an attempt through another router, or an earlier one here, may have run. Its session stands still until it has an
	// outcome, so it is old work, and is not refused to shorten a queue. claims.go bounds that.
	InDoubt bool
	Tag     uint64 // comes back in the Outcome

	instance instance // once the router has taken that out of the address
}

// An Outcome ends a Call.
type Outcome struct {
	Tag   uint64
	Code  outcome.Code
	Route grid.Route // where the call ran, if it did
	Body  []byte     // the reply, or the reason for a reject or refusal; it may be kept, but not changed
	// TakenBy is the service's route, after a timeout of a call that the service has taken.
	TakenBy grid.Route
	// Era is the service's, if it has given one and the call uses eras. With Returned it is the call's own.
	Era grid.Era
	// RetryAfter says when to try again, after a refusal for want of capacity.
	RetryAfter time.Duration
	// TurnedAway says that none of this router's attempts has run or will. Another router's may have.
	TurnedAway bool
	// Returned is the body of a call that the router has given back unfinished, after Resign. So it does with one whose
	// identity was made for it (RoutersEra), if the service turns out to have lost that session.
	Returned *[]byte
}

// Call sends calls in the order given, and calls done once for each. The caller must leave the slice,
// and the bytes that it points to, as they are. A call whose identity is already under way joins that one.
func (r *Router) Call(calls []Call, done func(Outcome)) {
	r.cfg.Timeline.Serve()
	r.do(func() {
		for i := range calls {
			r.tracker.accept(&calls[i], r.meteredCall(&calls[i], done))
		}
	})
}

// Then calls f once the router has taken, and so copied, the calls that it was given before.
func (r *Router) Then(f func()) { r.lane.Do(f) }
