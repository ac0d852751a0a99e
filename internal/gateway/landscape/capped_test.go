package landscape

import (
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

func TestCappedCallsCountAsOfferedToTheServicesThatAreRefused(t *testing.T) {
	byOwner := map[uint32][]*control.Refused{1: {{Address: "hot", Owner: 1, Cause: control.Refused_BACKLOG, PerSecond: 100}}}
	loads := []*control.Load{nil, {Top: []*control.ServiceLoad{{Address: "hot", CallsPerSecond: 900}, {Address: "quiet", CallsPerSecond: 50}}}}
	countCapped(byOwner, map[grid.GroupID]float64{1: 0.5}, loads)
	if added := byOwner[1][1:]; len(added) != 1 || added[0].Address != "hot" || added[0].PerSecond != 500 {
		t.Errorf("it added %v", added)
	}
}
