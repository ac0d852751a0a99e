package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// An orderTaker notes each order's key, and answers with a code.
type orderTaker struct {
	apiv1connect.GridClient
	code connect.Code
	key  string
}

func (g *orderTaker) Order(_ context.Context, r *connect.Request[apiv1.OrderRequest]) (*connect.Response[apiv1.OrderResponse], error) {
	if g.key = r.Msg.Key; g.code != 0 {
		return nil, connect.NewError(g.code, errors.New("no"))
	}
	return connect.NewResponse(new(apiv1.OrderResponse)), nil
}

func TestASwapThatIsRunAgainAfterATimeoutIsTheSameOrder(t *testing.T) {
	grid, dir := new(orderTaker), t.TempDir()
	for i, run := range []struct {
		code    connect.Code
		sameKey bool
	}{
		{connect.CodeUnavailable, false},
		{connect.CodeUnavailable, true},
		{0, true},
		{connect.CodeFailedPrecondition, false},
		{0, false},
	} {
		before := grid.key
		r := &remote{cmd: swapCommand(), api: grid, dir: dir, out: io.Discard, errOut: io.Discard}
		r.config.Timeout, grid.code = time.Millisecond, run.code
		new(ordering).give(t.Context(), r, &apiv1.OrderRequest{Swaps: []*apiv1.Swap{{A: "alice", B: "bob"}}})
		if (grid.key == before) != run.sameKey {
			t.Errorf("run %d has the key %q, after %q", i, grid.key, before)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}
