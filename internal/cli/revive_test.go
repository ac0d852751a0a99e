package cli

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/backup"
)

// A listingGrid only lists its services.
type listingGrid struct {
	apiv1connect.GridClient
	services []*apiv1.Service
}

func (g listingGrid) ListServices(context.Context, *connect.Request[apiv1.ListServicesRequest]) (*connect.Response[apiv1.ListServicesResponse], error) {
	return connect.NewResponse(&apiv1.ListServicesResponse{Services: g.services}), nil
}

// L1892. The source of a move has no state to go back to if the service left it before it was loaded.
func TestADryRunSaysThatAMovingServiceMayGoBackToTheBackup(t *testing.T) {
	var said strings.Builder
	api := listingGrid{services: []*apiv1.Service{
		{Id: 1, Address: "plain", Epoch: 2, Move: 1},
		{Id: 2, Address: "revived", Epoch: 3, Move: 2, Revivals: 1},
	}}
	v := revival{
		remote: &remote{api: api, config: client.Config{Timeout: time.Minute}, errOut: &said},
		loss:   &apiv1.BackupResponse{WithSource: []uint32{1, 2}},
	}
	err := v.confirm(t.Context(), new(backup.Manifest), nil, new(apiv1.RetireGroupRequest))
	if err == nil || !strings.Contains(err.Error(), "nothing was changed") {
		t.Errorf("the dry run ended with: %v", err)
	}
	const want = "whose sources still have their states: plain, revived (or to the backup, if its last revival had yet to load it)."
	if !strings.Contains(said.String(), want) {
		t.Errorf("%q is missing from:\n%s", want, &said)
	}
}

// An orderedGrid takes every order, and carries out none.
type orderedGrid struct {
	apiv1connect.GridClient
	groups *[]uint32
}

func (g orderedGrid) Order(_ context.Context, r *connect.Request[apiv1.OrderRequest]) (*connect.Response[apiv1.OrderResponse], error) {
	*g.groups = append(*g.groups, r.Msg.Moves[0].Group)
	return connect.NewResponse(&apiv1.OrderResponse{Order: 1, Moves: []*apiv1.Move{{Id: 1}}}), nil
}

func (orderedGrid) ListMoves(context.Context, *connect.Request[apiv1.ListMovesRequest]) (*connect.Response[apiv1.ListMovesResponse], error) {
	return connect.NewResponse(&apiv1.ListMovesResponse{Moves: []*apiv1.Move{{Id: 1, Phase: apiv1.Phase_PHASE_ABORTED}}}), nil
}

// P4322.
func TestAServiceThatFindsNoRoomGoesToASmallerGroupLast(t *testing.T) {
	var said strings.Builder
	var groups []uint32
	v := revival{
		remote: &remote{api: orderedGrid{groups: &groups}, config: client.Config{Timeout: time.Minute}, out: &said, errOut: &said},
		group:  1, loss: &apiv1.BackupResponse{Groups: []uint32{0, 1, 2, 3}, GroupReplicas: []uint32{1, 3, 3, 3}},
	}
	v.moveOn(t.Context(), &apiv1.Service{Address: "s", Group: 2}, map[uint32]bool{})
	if !slices.Equal(groups, []uint32{3, 0}) || strings.Count(said.String(), "Warning") != 1 || !strings.Contains(said.String(), "group 0 has only 1 replica") {
		t.Errorf("it has tried the groups %v, and said:\n%s", groups, &said)
	}
}
