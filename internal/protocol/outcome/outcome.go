// Package outcome names the ways in which a client's call can end, and sorts them into the kinds that
// must never be confused. The router, the gateway and the Go client all read this one table.
package outcome

import "net/http"

// A Kind says what a caller may conclude.
type Kind string

const (
	// Reply: the call ran once, and this is its reply.
	Reply Kind = "reply"
	// Reject: the call had no effect and never will. Its number is used up.
	Reject Kind = "reject"
	// Refusal: this attempt was not accepted. It says nothing about other attempts.
	Refusal Kind = "refusal"
	// Unknown: the call may have run, or may yet run.
	Unknown Kind = "outcome_unknown"
)

// A Code is one way for a call to end. The numbers travel between gateways and clients, so they are fixed.
type Code uint8

// The codes. The table below says what each means.
const (
	Replied Code = iota
	Rejected
	NoReply
	Expired
	Timeout
	Unavailable
	Busy
	Gap
	UnknownSession
	BadStamp
	UnknownAddress
	Malformed
	TooLarge
	Unauthenticated
	Forbidden
	RateLimited
	NotFound
	WrongMethod
	Overloaded
	StaleEra
)

type meaning struct {
	name      string
	kind      Kind
	retryable bool
	status    int
	title     string
}

var meanings = [...]meaning{
	Replied:         {"replied", Reply, false, http.StatusOK, "the service replied"},
	Rejected:        {"rejected", Reject, false, http.StatusUnprocessableEntity, "the call was rejected, and had no effect"},
	NoReply:         {"no_reply", Unknown, false, http.StatusBadGateway, "the call ran, and the service gave no reply"},
	Expired:         {"expired", Unknown, false, http.StatusGone, "the call may have run, but its outcome is no longer kept"},
	Timeout:         {"timeout", Unknown, true, http.StatusGatewayTimeout, "no outcome came in time, and the call may have run"},
	Unavailable:     {"unavailable", Refusal, true, http.StatusServiceUnavailable, "the service's group can't be reached"},
	Busy:            {"busy", Refusal, true, http.StatusServiceUnavailable, "there is no room for the call now"},
	Gap:             {"gap", Refusal, true, http.StatusConflict, "a lower number of this session has not come: send that first"},
	UnknownSession:  {"unknown_session", Refusal, false, http.StatusConflict, "the service has no record of this session, which may have expired: begin a session with number 1"},
	BadStamp:        {"bad_stamp", Refusal, false, http.StatusBadRequest, "the call's time is too far from the grid's: check the client's clock, and `meridian status` for the grid's"},
	UnknownAddress:  {"unknown_address", Refusal, false, http.StatusNotFound, "no service has this address"},
	Malformed:       {"malformed", Refusal, false, http.StatusBadRequest, "the request is malformed"},
	TooLarge:        {"too_large", Refusal, false, http.StatusRequestEntityTooLarge, "the call is too large"},
	Unauthenticated: {"unauthenticated", Refusal, false, http.StatusUnauthorized, "a valid token is needed"},
	Forbidden:       {"forbidden", Refusal, false, http.StatusForbidden, "the token's role doesn't allow this"},
	RateLimited:     {"rate_limited", Refusal, true, http.StatusTooManyRequests, "the token has reached its limit"},
	NotFound:        {"not_found", Refusal, false, http.StatusNotFound, "there is nothing at this path"},
	WrongMethod:     {"wrong_method", Refusal, false, http.StatusMethodNotAllowed, "this path takes another HTTP method"},
	Overloaded:      {"overloaded", Refusal, true, http.StatusServiceUnavailable, "the service has more calls than it can take in time"},
	StaleEra:        {"stale_era", Refusal, false, http.StatusConflict, "the service can't tell this call from those that it has forgotten: make it with the service's era"},
}

func (c Code) meaning() *meaning {
	if int(c) < len(meanings) {
		return &meanings[c]
	}
	// A code from a newer gateway: only the weakest conclusion is safe.
	return &meaning{"unrecognized", Unknown, false, http.StatusBadGateway, "the gateway gave an answer that this client doesn't know"}
}

// Codes is the number of codes, which count from 0.
const Codes = len(meanings)

func (c Code) String() string { return c.meaning().name }

// Kind returns what the caller may conclude.
func (c Code) Kind() Kind { return c.meaning().kind }

// Retryable reports whether sending the same call again, with the same identity, may end otherwise.
func (c Code) Retryable() bool { return c.meaning().retryable }

// HTTPStatus returns the status of the response that carries c.
func (c Code) HTTPStatus() int { return c.meaning().status }

// Title says what c means, in a sentence.
func (c Code) Title() string { return c.meaning().title }

// Ran reports whether the call has had its turn, so that the session's next number may run.
func (c Code) Ran() bool { return c == Replied || c == Rejected || c == NoReply }

// Parse is the inverse of Code.String.
func Parse(name string) (Code, bool) {
	for c := range meanings {
		if meanings[c].name == name {
			return Code(c), true
		}
	}
	return 0, false
}
