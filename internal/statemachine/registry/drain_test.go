package registry

import (
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
)

func TestADrainOffersADeletedServiceToEachGroupAndThenSaysWhyNoneTookIt(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(3, 3)
	h.want("", `delete{address:"s3"}`, "")
	for range 2 {
		for heir := range uint32(2) {
			h.want("", `drain{group:2}`, "")
			moves := h.listMoves(&apiv1.ListMovesRequest{Active: true}).Moves
			if len(moves) != 1 || moves[0].Destination != heir {
				t.Fatalf("the moves are %v, want one to group %d", moves, heir)
			}
			h.apply(h.slice(nil, heir, &control.Message{Kind: &control.Message_Failed{Failed: &control.Failed{Move: moves[0].Id, Reason: "no disk to spare"}}}))
			h.acknowledge()
		}
		h.want("", `drain{group:2}`, "no disk to spare")
	}
}
