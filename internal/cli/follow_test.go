package cli

import (
	"testing"
	"time"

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
