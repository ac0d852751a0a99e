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

// A movedBack grid has carried out the order with the first key, and its service has been moved back since.
type movedBack struct{ orderTaker }

func (g *movedBack) Order(ctx context.Context, r *connect.Request[apiv1.OrderRequest]) (*connect.Response[apiv1.OrderResponse], error) {
	if r.Msg.Key != g.key || g.code != 0 {
		return g.orderTaker.Order(ctx, r)
	}
	return connect.NewResponse(&apiv1.OrderResponse{Repeated: true, Moves: []*apiv1.Move{{Address: "alice", Destination: 1, Phase: apiv1.Phase_PHASE_DONE}}}), nil
}

func (g *movedBack) Where(context.Context, *connect.Request[apiv1.WhereRequest]) (*connect.Response[apiv1.WhereResponse], error) {
	return connect.NewResponse(new(apiv1.WhereResponse)), nil
}

// P1012.
func TestASwapDoesNotGoOnWithAnOrderThatHasBeenOvertaken(t *testing.T) {
	grid, dir := new(movedBack), t.TempDir()
	for _, code := range []connect.Code{connect.CodeUnavailable, 0} {
		before := grid.key
		r := &remote{cmd: swapCommand(), api: grid, dir: dir, out: io.Discard, errOut: io.Discard, json: true}
		r.config.Timeout, grid.code = time.Millisecond, code
		(&ordering{noWait: true}).give(t.Context(), r, &apiv1.OrderRequest{Swaps: []*apiv1.Swap{{A: "alice", B: "bob"}}})
		if grid.key == before {
			t.Error("no new order was given")
		}
	}
}

// P2131.
func TestASwapThatCouldNotReportIsTheSameOrderWhenItIsRunAgain(t *testing.T) {
	grid, dir := new(orderTaker), t.TempDir()
	reader, closed := io.Pipe()
	reader.Close()
	var keys []string
	for _, out := range []io.Writer{closed, io.Discard, io.Discard} {
		r := &remote{cmd: swapCommand(), api: grid, dir: dir, out: out, errOut: io.Discard}
		r.config.Timeout = time.Minute
		if err := new(ordering).give(t.Context(), r, &apiv1.OrderRequest{Swaps: []*apiv1.Swap{{A: "alice", B: "bob"}}}); (err == nil) != (out == io.Discard) {
			t.Fatalf("run %d has ended with %v", len(keys), err)
		}
		keys = append(keys, grid.key)
	}
	if keys[0] != keys[1] || keys[1] == keys[2] {
		t.Errorf("the runs have the keys %q, and only the first two should share one", keys)
	}
}
