package node

import (
	"log/slog"
	"maps"
	"slices"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// Whatever the registry answers, what a node learns from it is what the node knows after a restart.
func FuzzDirectory(f *testing.F) {
	const question = 7
	listed := &apiv1.DirectoryResponse{Replicas: []*apiv1.Replica{
		{Group: "0", Index: 1, Address: "b:1", Generation: 2}, {Group: "registry", Address: "c:1"},
		{Group: "none", Address: "d:1"}, {Group: "1", Index: 1 << 16, Address: "e:1"},
	}}
	report := &control.Report{Registry: control.Append(nil, request.NewResponse(listed, nil))}
	f.Add(grid.AppendExchange(nil, grid.FrameResponse, question, control.Append(nil, report)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		follower := newFollower(nil, nil, 1)
		follower.id = question
		if len(frame) == 0 || !follower.take(grid.NodeID{Group: grid.Registry}, frame) {
			return // the transport delivers no empty frame
		}
		members, _, _ := decodeDirectory(<-follower.answers)

		folder := topology.Folder(t.TempDir())
		open := func() *directory {
			d, err := openDirectory(folder, nil, member(0, 1<<32-1, "a:1"), slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			d.changed = func() {}
			return d
		}
		d := open()
		if err := d.Learn(members...); err != nil {
			t.Fatal(err)
		}
		if learned, restarted := *d.members.Load(), *open().members.Load(); !maps.Equal(learned, restarted) {
			t.Errorf("%v is %v after a restart", learned, restarted)
		}
	})
}

func TestTheRegistryCannotNameMembersThatNoGridHas(t *testing.T) {
	listed := &apiv1.DirectoryResponse{
		Groups: slices.Repeat([]*apiv1.Group{{Group: 3, Retired: true, Signature: []byte("any")}}, 2),
		Replicas: []*apiv1.Replica{
			{Group: "0", Index: 1, Address: "b:1"}, {Group: "0", Index: 100, Address: "c:1"}, {Group: "0", Address: string(make([]byte, 60_000))},
		},
	}
	members, retired, _ := decodeDirectory(control.Append(nil, &control.Report{Registry: control.Append(nil, request.NewResponse(listed, nil))}))
	if len(members) != 1 || members[0] != member(1, 1, "b:1") || len(retired) != 1 {
		t.Errorf("it took %d members, and the retired groups %v", len(members), retired)
	}
}
