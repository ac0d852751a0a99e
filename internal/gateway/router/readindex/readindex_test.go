package readindex

import (
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

func TestAGatewayThatKnowsTooFewReplicasStillWaitsForAMajority(t *testing.T) {
	round := Round{ID: 1, Replicas: 1}
	for from := range uint16(3) {
		frame := wire.Read(grid.Position{Round: 1, End: grid.LogEnd{Index: 7 + uint64(from)}, Counts: true, Replicas: 5}.Frame()[1:])
		if complete := round.Take(from, grid.ReadPosition(&frame)); complete != (from == 2) {
			t.Fatalf("after %d answers of 5, complete is %v", from+1, complete)
		}
	}
	if round.End().Index != 9 {
		t.Errorf("the round ends at %v", round.End())
	}
}
