package client

import (
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// Sessions belong to a token's identity. Under another, the same name is another session: a resend would run again, and nothing can fetch
// an earlier attempt's outcome, or withdraw it. So when a renewed token has another identity, a link leaves all of its sessions.
// Its calls in doubt end as unknown. One of those may yet run, so its caller's later calls to that service are refused until it is too old.

// strayLife is how long after its stamp an attempt may run, though this machine's clock is as far ahead as a group allows.
const strayLife = grid.OutcomeTTL + grid.MaxStampLead

// assume takes the identity of a new connection, before anything is sent on that.
func (l *link) assume(identity token.Identity) {
	if identity == l.identity {
		return
	}
	l.identity = identity
	clear(l.acks)
	clear(l.spareNames)
	for _, f := range l.flows {
		l.leaveSession(f)
	}
}

// leaveSession leaves a flow with a new name, and only held calls.
func (l *link) leaveSession(f *flow) {
	f.hole = nil
	for c, next := f.first, (*call)(nil); c != f.held; c = next {
		if next = c.next; !c.doubted {
			continue
		}
		if c.number > f.begun {
			l.strays[f.flowKey] = max(l.strays[f.flowKey], c.stampedAt+strayLife)
		}
		l.fail(c, newError(outcome.Timeout, "the call was sent, and then the client was given a token that has other sessions"))
		l.remove(c)
	}
	if f.first != f.held {
		l.unnumber(f.first)
	}
	for f.held != nil && l.mayBeOvertaken(f.flowKey) {
		l.fail(f.held, l.behindStray(f.flowKey))
		l.remove(f.held)
	}
	if f.number > 0 || f.closed {
		f.begin(f.generation + 1)
	}
}

// mayBeOvertaken reports whether an attempt under an earlier identity could still run after a new call.
func (l *link) mayBeOvertaken(key flowKey) bool { return l.now < l.strays[key] }

func (l *link) behindStray(key flowKey) *Error {
	err := newError(outcome.Unavailable, "an earlier call of this session, made with a token of another kind or subject, may still run: wait, or use a new session")
	err.RetryAfter = (l.strays[key] - l.now).Round(time.Second)
	return err
}
