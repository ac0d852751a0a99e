package admin_test

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/sandbox/guestbuild"
)

// P150: the group changes between a drain's command and its look at the grid. A resend, which its key answers, keeps the two apart.
func TestADrainIsNotSafeWhileTheRegistryWouldRefuseToRetire(t *testing.T) {
	t.Parallel()
	d := operatorAt(gridtest.StartWarm(t, localgrid.Options{Groups: 3, Replicas: 1}), 0)
	code, err := guestbuild.Dir(t.Context(), "../../../examples/counter")
	if err != nil {
		t.Fatal(err)
	}
	ask(t, d.Deploy, &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "c", Group: new(uint32(1))}}})
	for i, meanwhile := range []func(){
		func() { ask(t, d.Delete, &apiv1.DeleteRequest{Address: "c"}) },
		func() { ask(t, d.Drain, &apiv1.DrainRequest{Group: 2, Undo: true}) },
	} {
		group := uint32(i + 1)
		resend := func() *apiv1.DrainResponse {
			request := connect.NewRequest(&apiv1.DrainRequest{Group: group})
			request.Header().Set(apiv1.KeyHeader, string(rune('a'+i)))
			response, err := d.Drain(t.Context(), request)
			if err != nil {
				t.Fatal(err)
			}
			return response.Msg
		}
		resend()
		meanwhile()
		eventually(t, "the drain waits for nothing but itself", func() bool {
			state := resend()
			if state.Safe {
				_, err := d.RetireGroup(t.Context(), connect.NewRequest(signed(t, d.grid, &apiv1.RetireGroupRequest{Group: group})))
				t.Errorf("group %d is called safe, and retiring it gives: %v", group, err)
			}
			return state.Safe || state.WaitingFor[0] == "it to be drained again"
		})
		eventually(t, "a new drain calls it safe", func() bool { return ask(t, d.Drain, &apiv1.DrainRequest{Group: group}).Safe })
	}
}

// P5565: the drain is undone while its gateway waits for another group, which then answers. The waits try each of the gateway's steps.
func TestADrainThatIsUndoneDuringItsChecksIsNotSafe(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 3, Replicas: 1})
	d, other := operatorAt(g, 0), g.Group(2)[0]
	for wait := 300 * time.Millisecond; wait < 2*time.Second; wait += 500 * time.Millisecond {
		if err := other.Pause(); err != nil {
			t.Fatal(err)
		}
		safe := make(chan bool, 1)
		go func() {
			response, err := d.Drain(t.Context(), connect.NewRequest(&apiv1.DrainRequest{Group: 1}))
			safe <- err == nil && response.Msg.Safe
		}()
		eventually(t, "the group is closed", func() bool {
			return slices.ContainsFunc(ask(t, d.Directory, new(apiv1.DirectoryRequest)).Groups, (*apiv1.Group).GetDraining)
		})
		time.Sleep(wait)
		ask(t, d.Drain, &apiv1.DrainRequest{Group: 1, Undo: true})
		if err := other.Resume(); err != nil {
			t.Fatal(err)
		} else if <-safe {
			t.Errorf("undone after %v, the group is called safe to retire", wait)
		}
	}
}

// P5623: as above, but the group gets a service, and is closed again.
func TestAGroupThatGetsAServiceDuringADrainsChecksIsNotSafe(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 3, Replicas: 1})
	d, other := operatorAt(g, 0), g.Group(2)[0]
	code, err := guestbuild.Dir(t.Context(), "../../../examples/counter")
	if err != nil {
		t.Fatal(err)
	}
	ask(t, d.Deploy, &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "c", Group: new(uint32(1))}}})
	moveTo := func(group uint32) {
		ask(t, d.Order, &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: "c", Group: group}}})
		eventually(t, "the move has ended", func() bool {
			return ask(t, d.Where, &apiv1.WhereRequest{Address: "c"}).Group == group
		})
	}
	closeGroup := func() <-chan bool {
		safe := make(chan bool, 1)
		go func() {
			response, err := d.Drain(t.Context(), connect.NewRequest(&apiv1.DrainRequest{Group: 1}))
			safe <- err == nil && response.Msg.Safe
		}()
		eventually(t, "the group is closed", func() bool {
			return slices.ContainsFunc(ask(t, d.Directory, new(apiv1.DirectoryRequest)).Groups, (*apiv1.Group).GetDraining)
		})
		return safe
	}
	for wait := 100 * time.Millisecond; wait < time.Second; wait += 200 * time.Millisecond {
		moveTo(0)
		eventually(t, "the group is empty", func() bool { return ask(t, d.Drain, &apiv1.DrainRequest{Group: 1}).Safe })
		ask(t, d.Drain, &apiv1.DrainRequest{Group: 1, Undo: true})
		if err := other.Pause(); err != nil {
			t.Fatal(err)
		}
		first := closeGroup()
		time.Sleep(wait)
		ask(t, d.Drain, &apiv1.DrainRequest{Group: 1, Undo: true})
		moveTo(1)
		second := closeGroup()
		if err := other.Resume(); err != nil {
			t.Fatal(err)
		}
		if a, b := <-first, <-second; a || b {
			t.Errorf("opened after %v, the group has a service and is called safe to retire", wait)
		}
		ask(t, d.Drain, &apiv1.DrainRequest{Group: 1, Undo: true})
	}
}
