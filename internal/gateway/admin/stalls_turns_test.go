package admin

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
)

// The server has no router, so a request that was worked on would panic.
func TestOnlyAFewExplanationsAreWorkedOnAtOnce(t *testing.T) {
	s := New(Config{})
	for range maxExplainers {
		s.turnToExplain(t.Context())
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, explained := s.Explain(ctx, connect.NewRequest(&apiv1.ExplainRequest{Start: timestamppb.Now(), Wait: durationpb.New(time.Second)}))
	_, found := s.SlowCalls(ctx, connect.NewRequest(new(apiv1.SlowCallsRequest)))
	if !errors.Is(explained, context.Canceled) || !errors.Is(found, context.Canceled) {
		t.Error(explained, found)
	}
}
