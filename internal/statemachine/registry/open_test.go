package registry

import (
	"errors"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/knownbug"
)

// The group is opened again between the command's two requests. A statement is its own signature here.
func TestASignatureThatWasRefusedCannotBeUsedAYearLater(t *testing.T) {
	if knownbug.Open(t, "H1261", `the old signature has retired the group`) {
		return
	}
	h := newHarness(t, false)
	h.exposeLeader().RequireSignatures(func(statement, signature []byte) error {
		if !slices.Equal(statement, signature) {
			return errors.New("not signed")
		}
		return nil
	})
	h.found(2, 1)
	retire := func() error {
		return h.do(&request.Command{Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: 1, Signature: grid.RetirementStatement(1)}}}, nil)
	}
	h.expectRefusal(retire(), "has not been drained")
	h.pass(365 * 24 * time.Hour)
	must(0, h.do(&request.Command{Kind: &request.Command_Drain{Drain: &apiv1.DrainRequest{Group: 1}}}, nil))(t)
	if retire() == nil {
		t.Error("the old signature has retired the group")
	}
}
