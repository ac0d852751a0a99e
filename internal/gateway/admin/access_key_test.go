package admin

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// A oneTokenRegistry answers with the first token that it was given, as the registry does for one key.
type oneTokenRegistry struct {
	fullRegistry
	first *apiv1.Token
}

func (o *oneTokenRegistry) Send(to grid.NodeID, _ grid.Channel, frame []byte) {
	id, body, _ := grid.DecodeExchange(frame[1:])
	c := new(request.Command)
	if grid.FrameKind(frame[0]) != grid.FrameSubmit || proto.Unmarshal(body, c) != nil {
		return
	}
	r := <-o.asker
	if o.first == nil {
		o.first = c.GetIssueToken()
	}
	o.asker <- r
	r.Receive(to, grid.AppendExchange(nil, grid.FrameResponse, id, control.Append(nil, request.NewResponse(o.first, nil))))
}

func TestAKeyThatIsUsedAgainGivesNoLongerTokenThanWasAskedFor(t *testing.T) {
	registry := &oneTokenRegistry{fullRegistry: fullRegistry{make(chan *router.Router, 1)}}
	w := process.New(registry, new(process.Clock))
	defer w.Stop()
	r := router.New(router.Config{Sizes: grid.AllOf(1)}, w)
	registry.asker <- r
	r.Receive(grid.NodeID{Group: grid.Registry}, grid.Leadership{Term: 1, Known: true}.Frame())
	s, operator := New(Config{Router: r, Sizes: grid.AllOf(1), Key: token.NewKey()}), WithKey(WithCaller(t.Context(), token.Claims{Role: token.Operate}), "k")
	for i, life := range []time.Duration{time.Hour, time.Hour, time.Minute} {
		_, err := s.IssueToken(operator, connect.NewRequest(&apiv1.IssueTokenRequest{Subject: "ann", Role: "call", Life: durationpb.New(life)}))
		if life == time.Hour && err != nil || life < time.Hour && connect.CodeOf(err) != connect.CodeAlreadyExists {
			t.Errorf("request %d: %v", i, err)
		}
	}
}
