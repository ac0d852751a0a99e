package registry

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

// K58. The services of group 1 can call until it hears, so the command must not say that they can't.
func TestACloseIsNotConfirmedWhileAnotherGroupIsCutOff(t *testing.T) {
	h := newHarness(t, false)
	h.found(2, 2)
	set := func(a *apiv1.Audience) *request.Command {
		return &request.Command{Kind: &request.Command_SetAudience{SetAudience: &apiv1.SetAudienceRequest{Address: address(1), Audience: a}}}
	}
	must(0, h.do(set(&apiv1.Audience{All: true}), nil))(t)
	h.down[1] = true
	r := h.request(set(nil))
	h.apply(machine.Inputs(nil).Request(r))
	h.acknowledge()
	h.pass(time.Hour)
	_, err := request.Decode(h.responses[r.ID][0], nil)
	h.expectRefusal(err, "group 1 has not heard")
}
