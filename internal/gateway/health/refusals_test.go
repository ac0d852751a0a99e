package health

import (
	"slices"
	"testing"

	"meridian/internal/protocol/control"
)

func TestRefusalsAreReportedAtTheGroupOfTheirService(t *testing.T) {
	p := newPair()
	p.groups[0].Load.Refused = []*control.Refused{
		{Address: "greedy", Owner: 1, Cause: control.Refused_BACKLOG, PerSecond: 300},
		{Owner: 1, Cause: control.Refused_BACKLOG, PerSecond: 1000},
	}
	p.groups[1].AtGateway = []*control.Refused{{Address: "greedy", Owner: 1, Cause: control.Refused_GATEWAY, PerSecond: 200}}
	status := Judge(p.groups, p.survey)
	want := []string{
		"group 1: greedy is refused 500 calls/s, mostly because it has too many calls waiting, so other services may not send more",
		`group 1: other services are refused 1000 calls/s: see "meridian top --by refused"`,
	}
	if !slices.Equal(status.Refusing, want) || status.Condition != healthy || status.Groups[0].Load.Refused != nil || status.Groups[1].Load.Refused.PerSecond != 1500 {
		t.Error(status)
	}
	if len(Causes()) != len(control.Refused_Cause_name) {
		t.Error("a cause has no description")
	}
}
