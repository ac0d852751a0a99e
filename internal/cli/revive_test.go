package cli

import (
	"context"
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
