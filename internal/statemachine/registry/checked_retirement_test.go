package registry

import (
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

// A gateway finds nothing on its way to a group that has only a deleted service. Then a drain moves that one.
func TestARetirementIsRefusedIfTheGroupHasHadAServiceSinceItsCheck(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 2)
	version := func() uint64 {
		survey := new(request.Survey)
		must(0, h.query(&request.Query{Kind: &request.Query_Survey{Survey: new(request.SurveyQuery)}}, survey))(t)
		return survey.Version
	}
	retire := func(checked uint64) error {
		return h.do(&request.Command{CheckedVersion: &checked, Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: 1}}}, nil)
	}
	must(0, h.do(&request.Command{Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: address(2)}}}, nil))(t)
	early := version()
	must(0, h.do(&request.Command{Kind: &request.Command_Drain{Drain: &apiv1.DrainRequest{Group: 1}}}, nil))(t)
	const move = 1
	h.apply(h.slice(nil, 1, begun(move, 0)))
	h.apply(h.slice(h.slice(nil, 0, prepared(move), settled(move)), 1, left(move)))
	h.acknowledge()
	h.twin.restart(t)
	h.expectRefusal(retire(early), "since it was checked")

	late := version()
	must(0, h.do(upgradeOf(1, &apiv1.Module{Code: []byte("new")}), nil))(t) // other groups' services may change
	must(0, retire(late))(t)
}
