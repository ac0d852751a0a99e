package router

import (
	"testing"

	"meridian/internal/protocol/outcome"
)

// P3120. A client sends a query again only if it is unavailable, so that must be the code for every kind of waiting in vain.
func TestAQueryWhoseOwnCallHasWaitedInVainIsUnavailable(t *testing.T) {
	for ofCall, want := range map[outcome.Code]outcome.Code{
		outcome.Timeout:    outcome.Unavailable,
		outcome.Busy:       outcome.Unavailable,
		outcome.Overloaded: outcome.Overloaded,
		outcome.Rejected:   outcome.Rejected,
	} {
		var got Outcome
		new(querier).passOn(&query{done: func(o Outcome) { got = o }}, Outcome{Code: ofCall, Body: []byte("the reason")})
		if got.Code != want || ofCall != outcome.Timeout && string(got.Body) != "the reason" {
			t.Errorf("a call's %v ends its query as %v: %s", ofCall, got.Code, got.Body)
		}
	}
}
