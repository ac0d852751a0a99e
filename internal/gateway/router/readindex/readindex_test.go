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

// L4012.
func TestAReplicaWhoseCopyHasItsSeatIsNotBelieved(t *testing.T) {
	const original, twin = 5, 7
	answers := []grid.Position{
		{Incarnation: original, Roster: grid.Roster{{At: grid.LogEnd{Term: 2, Index: 1}, Holder: original}}},
		{Incarnation: 9, Roster: grid.Roster{{At: grid.LogEnd{Term: 2, Index: 2}, Holder: twin}}},
		{Incarnation: 11, End: grid.LogEnd{Index: 20}},
	}
	for _, order := range [][]uint16{{0, 1, 2}, {1, 0, 2}} {
		round := Round{ID: 1, Replicas: 3}
		for _, from := range order {
			p := answers[from]
			p.Round, p.Counts = 1, true
			frame := wire.Read(p.Frame()[1:])
			if complete := round.Take(from, grid.ReadPosition(&frame)); complete != (from == 2) {
				t.Fatalf("in the order %v, after the answer of %d, complete is %v", order, from, complete)
			}
		}
	}
}
