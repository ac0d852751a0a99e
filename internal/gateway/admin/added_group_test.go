package admin_test

import (
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

// S420: a gateway is down while a group is added, and the registry is down when it comes back.
func TestAGatewayMeetsAnAddedGroupWithoutTheRegistry(t *testing.T) {
	t.Parallel()
	for name, retire := range map[string]bool{"no gateway can relay": false, "a first group has been retired meanwhile": true} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: 1, Gateways: 2})
			first, second, away := operatorAt(g, 0), operatorAt(g, 1), g.Group(grid.Gateways)[1]
			eventually(t, "the gateway has the list of revoked tokens", func() bool {
				_, err := second.Directory(t.Context(), connect.NewRequest(new(apiv1.DirectoryRequest)))
				return err == nil
			})
			code, err := guestbuild.Dir(t.Context(), "../../../examples/counter")
			if err := errors.Join(err, away.Stop()); err != nil {
				t.Fatal(err)
			}
			added, err := g.AddGroup(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if retire {
				eventually(t, "group 1 has retired", func() bool {
					first.Drain(t.Context(), connect.NewRequest(&apiv1.DrainRequest{Group: 1}))
					_, err := first.RetireGroup(t.Context(), connect.NewRequest(signed(t, g, &apiv1.RetireGroupRequest{Group: 1})))
					return err == nil
				})
				first.kill(t, 1)
			}
			ask(t, first.Deploy, &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "c", Group: new(uint32(added))}}})
			if first.kill(t, grid.Registry); !retire {
				first.kill(t, grid.Gateways)
			}
			if err := away.Restart(); err != nil {
				t.Fatal(err)
			}
			eventually(t, "the service can be called", func() bool {
				_, err := second.Call(t.Context(), connect.NewRequest(&apiv1.CallRequest{Address: "c", Method: "get"}))
				return err == nil
			})
		})
	}
}

// S430: a gateway is down while every machine of the registry is replaced, and no other gateway is left to relay for it.
func TestAGatewayFindsARegistryThatWasReplacedWhileItWasDown(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 3, Gateways: 2})
	first, second, away := operatorAt(g, 0), operatorAt(g, 1), g.Group(grid.Gateways)[1]
	if err := away.Stop(); err != nil {
		t.Fatal(err)
	}
	for _, old := range g.Group(grid.Registry) {
		if _, err := g.Replace(t.Context(), old.ID); err != nil {
			t.Fatal(err)
		}
	}
	first.kill(t, grid.Gateways)
	if err := away.Restart(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the gateway reaches the registry", func() bool {
		_, err := second.Directory(t.Context(), connect.NewRequest(new(apiv1.DirectoryRequest)))
		return err == nil
	})
}

// P162: a gateway starts while the registry is down, in a grid that has gained one group and lost another.
func TestAGatewayThatHasNotHeardTheRegistryKnowsTodaysGroups(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: 1})
	o := operatorAt(g, 0)
	if _, err := g.AddGroup(t.Context()); err != nil {
		t.Fatal(err)
	}
	eventually(t, "group 1 has retired", func() bool {
		o.Drain(t.Context(), connect.NewRequest(&apiv1.DrainRequest{Group: 1}))
		_, err := o.RetireGroup(t.Context(), connect.NewRequest(signed(t, g, &apiv1.RetireGroupRequest{Group: 1})))
		return err == nil
	})
	eventually(t, "the gateway has reached group 2", func() bool {
		status, err := o.Status(t.Context(), connect.NewRequest(new(apiv1.StatusRequest)))
		return err == nil && slices.ContainsFunc(status.Msg.Groups, func(s *apiv1.GroupStatus) bool { return s.Group == 2 && s.Leader != nil })
	})
	o.kill(t, grid.Registry)
	o.kill(t, 2)
	check := func(when string) {
		var listed []uint32
		eventually(t, "there is a status", func() bool {
			status, err := o.Status(t.Context(), connect.NewRequest(new(apiv1.StatusRequest)))
			if err == nil {
				for _, group := range status.Msg.Groups {
					listed = append(listed, group.Group)
				}
			}
			return err == nil
		})
		if !slices.Equal(listed, []uint32{0, 2, uint32(grid.Registry)}) {
			t.Errorf("%s status lists the groups %v", when, listed)
		}
	}
	check("before the restart")
	o.kill(t, grid.Gateways)
	if err := g.Group(grid.Gateways)[0].Restart(); err != nil {
		t.Fatal(err)
	}
	check("after the restart")
}
