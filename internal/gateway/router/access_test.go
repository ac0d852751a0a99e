package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

func TestAStrangersCallNeverJoinsAServicesQueue(t *testing.T) {
	s, private := newScript(t), row("b", 0, 1)
	private.Access = &control.Access{Tenant: "acme", WasOpen: true}
	for range 2 { // before the router has the row, and after
		s.call("b", 1)
		s.resolved(private)
		s.wantOutcomes("1:unknown_address")
		s.wantAttempts("")
	}

	// A call that is newer than the question waits for another: the service has been opened between the two.
	s.call("b", 1)
	s.pass(time.Millisecond)
	s.call("b", 2)
	s.resolved(private)
	s.wantOutcomes("1:unknown_address")
	private.Access.OpenToAll = true
	s.resolved(private)
	s.wantAttempts("0/0@1[2]")
}

func TestACallToAServiceThatHasBeenClosedFindsNoAddress(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.wantAttempts("0/0@1[2]")
	s.answer(0, grid.Private, home, 2)
	s.wantOutcomes("2:unknown_address")
}
