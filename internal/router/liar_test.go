package router

import (
	"strings"
	"testing"

	"meridian/internal/grid"
	"meridian/internal/knownbug"
)

// The holder of a key of group 1 says that a service of group 0 has come to it. No move has been ordered.
func TestOneReplicasKeyCannotDrawAnotherGroupsCalls(t *testing.T) {
	if knownbug.Open(t, "H16", `the call went to the liar`) {
		return
	}
	s := newScript(t)
	lie := grid.Answer{Service: 'a', Status: grid.Moved, Route: grid.Route{Owner: 1, Epoch: 1000}}
	s.receive(node(1, 0), lie.Append([]byte{byte(grid.FrameAnswers)}))
	s.call("a", 2)
	if sent := s.attempts(); !strings.HasPrefix(sent, node(0, 0).String()) {
		t.Error("the call went to the liar:", sent)
	}
}
