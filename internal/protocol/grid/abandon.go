package grid

import (
	"time"

	"meridian/internal/protocol/wire"
)

// MethodAbandon ends some of a service's deferred replies that have no timeout, and runs no handler. A gateway calls it for the
// service's owner. Its body is an Abandon, and its reply an Abandoned. As a call, it runs once, and follows its service through a move.
const MethodAbandon = "$abandon"

// An Abandon selects the replies.
type Abandon struct{ OlderThan time.Duration }

// Encode returns the call's body.
func (a Abandon) Encode() []byte { return wire.Uint(nil, a.OlderThan) }

// DecodeAbandon is the inverse of Encode.
func DecodeAbandon(body []byte) (Abandon, error) {
	r := wire.Read(body)
	a := Abandon{time.Duration(r.Uint())}
	if a.OlderThan < 0 || r.More() {
		r.Fail()
	}
	return a, r.Err()
}

// Abandoned counts the replies that one call has ended, and the selected ones that were too many for it.
type Abandoned struct{ Ended, Left uint64 }

// Encode returns the reply's body.
func (a Abandoned) Encode() []byte { return wire.Uint(wire.Uint(nil, a.Ended), a.Left) }

// DecodeAbandoned is the inverse of Encode.
func DecodeAbandoned(body []byte) (Abandoned, error) {
	r := wire.Read(body)
	a := Abandoned{r.Uint(), r.Uint()}
	return a, r.Err()
}
