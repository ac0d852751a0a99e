package cli

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
)

func TestAnOrderThatFinishesAStagedMoveIsTimedFromItself(t *testing.T) {
	at := func(second int64) *timestamppb.Timestamp { return &timestamppb.Timestamp{Seconds: second} }
	steps := []*apiv1.Step{{At: at(100)}, {At: at(101)}, {At: at(131)}, {At: at(132)}}
	for ordered, want := range map[*timestamppb.Timestamp]time.Duration{nil: 32 * time.Second, at(130): 2 * time.Second} {
		if got := tally([]*apiv1.Move{{Timeline: steps, OrderedAt: ordered}}); got.last.Sub(got.first) != want {
			t.Errorf("ordered at %v, it took %v, want %v", ordered, got.last.Sub(got.first), want)
		}
	}
}

// A move is done once its destination has settled, which may be before a slow source has said how long the freeze was.
func TestAnOrderNamesItsLongestFreezeOnlyIfAllAreKnown(t *testing.T) {
	known := &apiv1.Move{Phase: apiv1.Phase_PHASE_DONE, Receipt: &apiv1.Receipt{Freeze: durationpb.New(20 * time.Millisecond)}}
	unknown := &apiv1.Move{Phase: apiv1.Phase_PHASE_DONE, Receipt: new(apiv1.Receipt)}
	aborted := &apiv1.Move{Phase: apiv1.Phase_PHASE_ABORTED}
	for other, want := range map[*apiv1.Move]string{aborted: "the longest freeze was 20ms.", unknown: "a source has yet to report its freeze."} {
		var said strings.Builder
		if writeOutcome(&said, &apiv1.OrderResponse{Moves: []*apiv1.Move{known, other}}); !strings.HasSuffix(said.String(), "moved; "+want+"\n") {
			t.Errorf("%q is missing from:\n%s", want, &said)
		}
	}
}
