package client

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// placedPin is a change that has its sequence, and so is the only request that is sent.
func placedPin() *connect.Request[apiv1.PinRequest] {
	request := connect.NewRequest(new(apiv1.PinRequest))
	request.Header().Set(apiv1.AsOfHeader, "99")
	return request
}

type sequencer struct {
	apiv1connect.UnimplementedGridHandler
	sequence atomic.Uint64
	pins     chan string
}

func (s *sequencer) ListMoves(context.Context, *connect.Request[apiv1.ListMovesRequest]) (*connect.Response[apiv1.ListMovesResponse], error) {
	return connect.NewResponse(&apiv1.ListMovesResponse{Sequence: s.sequence.Add(1)}), nil
}

func (s *sequencer) Pin(_ context.Context, r *connect.Request[apiv1.PinRequest]) (*connect.Response[apiv1.PinResponse], error) {
	s.pins <- r.Header().Get(apiv1.AsOfHeader)
	return connect.NewResponse(new(apiv1.PinResponse)), nil
}

// K6.
func TestEachChangeSaysAsOfWhenItWasAskedFor(t *testing.T) {
	grid := &sequencer{pins: make(chan string, 1)}
	_, handler := apiv1connect.NewGridHandler(grid)
	gateway := httptest.NewServer(handler)
	defer gateway.Close()
	c, _ := New(Config{Gateways: []string{gateway.URL}})
	defer c.Close()
	c.api.routes[0].onlyHTTP1.Store(true)
	pin := func(request *connect.Request[apiv1.PinRequest], want string) {
		if _, err := c.Grid().Pin(t.Context(), request); err != nil {
			t.Fatal(err)
		}
		if got := <-grid.pins; got != want {
			t.Errorf("a change is as of %q, want %s", got, want)
		}
	}
	plain := connect.NewRequest(new(apiv1.PinRequest))
	pin(plain, "1")
	pin(placedPin(), "99")
	pin(plain, "2")
}
