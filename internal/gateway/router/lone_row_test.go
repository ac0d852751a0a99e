package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
)

func TestAServiceThatOnlyItsOwnerKnowsIsFoundWithoutTheRegistry(t *testing.T) {
	if knownbug.Open(t, "S1828", `the call was never sent`) {
		return
	}
	s := newScript(t)
	s.call("b", 1)
	for end := s.now + scriptTimeout + time.Second; s.now < end; {
		if s.lookUpWith(map[grid.GroupID]*control.Row{0: nil, 1: row("b", 1, 1)}); s.attempts() != "" {
			return
		}
	}
	t.Error("the call was never sent:", s.outcomes)
}
