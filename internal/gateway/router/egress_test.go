package router

import (
	"testing"

	"meridian/internal/protocol/grid"
)

// P4300.
func TestAPostForARetiredGroupTakesItsServicesRoute(t *testing.T) {
	for _, address := range []string{"a", "never called"} {
		s := newScript(t)
		s.passLed(defaults.Router.LookupAgain.Get())
		post := func(want grid.NodeID) {
			t.Helper()
			s.Post(address, 0, []byte{byte(grid.KindTurnBack)}, nil) // the script decodes any other kind as a call
			s.pass(0)
			s.resolved(row(address, 1, 2))
			if sent := s.take(grid.FrameCalls); len(sent) != 1 || sent[0].to != want {
				t.Errorf("a post for %q has gone as %v, and not to %v", address, sent, want)
			}
		}
		post(node(0, 0))
		s.Retire(0)
		post(node(1, 0))
		post(node(1, 0))
	}
}
