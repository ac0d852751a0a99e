package admin

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/registry/request"
)

// A fullRegistry has no module, and no room for one. It remembers that the command with the key "done" was carried out.
type fullRegistry struct{ asker chan *router.Router }

func (fullRegistry) RoundTrip(grid.NodeID) time.Duration { return 0 }

func (f fullRegistry) Send(to grid.NodeID, _ grid.Channel, frame []byte) {
	id, body, _ := grid.DecodeExchange(frame[1:])
	c := new(request.Command)
	if grid.FrameKind(frame[0]) != grid.FrameSubmit || proto.Unmarshal(body, c) != nil {
		return
	}
	var refusal error
	if len(c.GetDeploy().GetModule().GetCode()) > 0 {
		refusal = request.Refuse(request.Response_FULL, "no room")
	} else if c.Key != "done" && c.GetDeploy().GetKey() != "done" {
		refusal = request.Refuse(request.Response_NOT_FOUND, "no such module")
	}
	r := <-f.asker
	f.asker <- r
	r.Receive(to, grid.AppendExchange(nil, grid.FrameResponse, id, control.Append(nil, request.NewResponse(nil, refusal))))
}

func TestAResendIsAnsweredByItsKeyThoughItsModuleIsRefused(t *testing.T) {
	registry := fullRegistry{make(chan *router.Router, 1)}
	w := process.New(registry, new(process.Clock))
	defer w.Stop()
	r := router.New(router.Config{Sizes: grid.AllOf(1)}, w)
	registry.asker <- r
	r.Receive(grid.NodeID{Group: grid.Registry}, grid.Leadership{Term: 1, Known: true}.Frame())
	for refused, verdict := range map[connect.Code]error{connect.CodeResourceExhausted: nil, connect.CodeInvalidArgument: sandbox.ErrInvalidModule} {
		s := New(Config{Router: r, Sizes: grid.AllOf(1), Check: func([]byte) error { return verdict }})
		s.founded.Store(true)
		operator := WithCaller(t.Context(), token.Claims{Role: token.Operate})
		for _, key := range []string{"done", "new", ""} {
			module, services := &apiv1.Module{Code: []byte("code")}, []*apiv1.NewService{{Address: "a", Group: new(uint32)}}
			_, upgrade := s.Upgrade(WithKey(operator, key), connect.NewRequest(&apiv1.UpgradeRequest{Address: "a", Module: module}))
			_, deploy := s.Deploy(WithKey(operator, key), connect.NewRequest(&apiv1.DeployRequest{Module: module, Services: services}))
			_, named := s.Deploy(operator, connect.NewRequest(&apiv1.DeployRequest{Key: key, Module: module, Services: services}))
			for _, err := range []error{upgrade, deploy, named} {
				if key == "done" && err != nil || key != "done" && connect.CodeOf(err) != refused {
					t.Fatalf("with the key %q and a module that is refused as %v: %v", key, refused, errors.Join(upgrade, deploy, named))
				}
			}
		}
	}
}

func TestOnlyAnOperatorMayStoreAModuleWithTooMuchMachineCode(t *testing.T) {
	registry := fullRegistry{make(chan *router.Router, 1)}
	w := process.New(registry, new(process.Clock))
	defer w.Stop()
	r := router.New(router.Config{Sizes: grid.AllOf(1)}, w)
	registry.asker <- r
	r.Receive(grid.NodeID{Group: grid.Registry}, grid.Leadership{Term: 1, Known: true}.Frame())
	const reachesTheRegistry = connect.CodeResourceExhausted
	for _, c := range []struct {
		verdict error
		role    token.Role
		revival bool
		want    connect.Code
	}{
		{sandbox.ErrBloated, token.Operate, true, reachesTheRegistry},
		{sandbox.ErrBloated, token.Operate, false, reachesTheRegistry},
		{sandbox.ErrBloated, token.Deploy, false, connect.CodeInvalidArgument},
		{sandbox.ErrBloated, token.Deploy, true, connect.CodeInvalidArgument},
		{sandbox.ErrInvalidModule, token.Operate, true, connect.CodeInvalidArgument},
	} {
		s := New(Config{Router: r, Sizes: grid.AllOf(1), Check: func([]byte) error { return c.verdict }})
		_, err := s.storeModule(WithCaller(t.Context(), token.Claims{Role: c.role}), &apiv1.Module{Code: []byte("code")}, c.revival)
		if connect.CodeOf(err) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
