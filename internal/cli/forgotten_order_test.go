package cli

import (
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
)

// Its moves may have been aborted.
func TestARepeatOfAnOrderWhoseMovesAreForgottenIsNoSuccess(t *testing.T) {
	err := new(ordering).conclude(t.Context(), new(remote), &apiv1.OrderResponse{Order: 7, Repeated: true})
	if err == nil || !strings.Contains(err.Error(), "no longer kept") {
		t.Errorf("got %v", err)
	}
}
