package client

import (
	"errors"
	"time"

	"meridian/internal/protocol/outcome"
)

// The three kinds of failure. Every error from a call is exactly one of them, by errors.Is.
var (
	// ErrRejected: the call had its turn and was rejected. It had no effect, and never will.
	ErrRejected = errors.New("rejected")
	// ErrRefused: no attempt at the call was accepted. It had no effect, and never will.
	ErrRefused = errors.New("refused")
	// ErrOutcomeUnknown: the call may have run, or may yet run, though not twice and not out of order.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// An Error is why a call has no reply.
type Error struct {
	Kind       error         // ErrRejected, ErrRefused or ErrOutcomeUnknown
	Code       string        // as in docs/http.md, such as "unknown_address" or "timeout"
	Detail     string        // for a reject, the reason that the service or its group gave
	Retryable  bool          // the call had no effect, and a new one may fare better
	RetryAfter time.Duration // if a limit was reached, about when it is worth making that call; Detail says whose limit
	Group      int           // where the call had its turn, if Epoch is not 0
	Epoch      uint32

	cause error // the context's error or a *ProxyError, if that is what ended the wait
}

func (e *Error) Error() string {
	if e.Kind == ErrRejected {
		return "rejected: " + e.Detail
	}
	return e.Kind.Error() + " (" + e.Code + "): " + e.Detail
}

// Unwrap gives the kind and, if a context ended the call, its error.
func (e *Error) Unwrap() []error {
	if e.cause != nil {
		return []error{e.Kind, e.cause}
	}
	return []error{e.Kind}
}

func newError(code outcome.Code, detail string) *Error {
	e := &Error{Kind: ErrOutcomeUnknown, Code: code.String(), Detail: detail}
	switch code.Kind() {
	case outcome.Reject:
		e.Kind = ErrRejected
	case outcome.Refusal:
		e.Kind, e.Retryable = ErrRefused, code.Retryable()
	}
	if detail == "" {
		e.Detail = code.Title()
	}
	return e
}

// isFinal reports whether a gateway has turned a connection away for a reason that won't pass.
func isFinal(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && !e.Retryable
}

func hasCode(err error, code outcome.Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code.String()
}
