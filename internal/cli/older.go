package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
)

// A gateway ignores the fields of a request that its build doesn't know, and then does what was not asked: it moves a service that was
// to be staged, or issues a token for every service. Every operator has a newer program than the grid for a time, since that runs the
// rollout. So this program changes nothing on a grid with older formats.

// suitsOlderGrids is true of the requests that only read, and of those that an operator may need to get a rollout through.
func suitsOlderGrids(request any) bool {
	switch q := request.(type) {
	case *apiv1.StatusRequest:
		return !q.ProveDisks // which it would take to be proved
	case *apiv1.CallRequest, *apiv1.TrustDisksRequest, *apiv1.BackupRequest, *apiv1.SnapshotRequest,
		*apiv1.WhereRequest, *apiv1.ListServicesRequest, *apiv1.ListMovesRequest, *apiv1.WaitsRequest, *apiv1.ExplainRequest, *apiv1.SlowCallsRequest,
		*apiv1.PlanRequest, *apiv1.GetAutopilotRequest, *apiv1.TopRequest, *apiv1.ListTenantsRequest, *apiv1.UsageRequest, *apiv1.ListEgressRequest, *apiv1.DirectoryRequest,
		*apiv1.LogsRequest, *apiv1.InspectRequest, *apiv1.ListTokensRequest, *apiv1.AuditRequest:
		return true
	}
	return false
}

// checkBuild refuses a grid whose formats are older than this program's.
func (r *remote) checkBuild(ctx context.Context) error {
	if r.upToDate.Load() {
		return nil
	}
	// Every response names the formats. A gateway refuses this request by itself, so it doesn't wait for a registry that is down.
	_, err := r.api.Where(ctx, connect.NewRequest(&apiv1.WhereRequest{Address: strings.Repeat("?", 1024)}))
	refusal, ok := errors.AsType[*connect.Error](err)
	if !ok || !connect.IsWireError(err) || !slices.Contains([]connect.Code{connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodePermissionDenied}, refusal.Code()) {
		return err
	}
	if slices.Compare(versions.Parse(refusal.Meta().Get(apiv1.FormatsHeader)), formats.Current) < 0 {
		return connect.NewError(connect.CodeFailedPrecondition, errOlderGrid())
	}
	r.upToDate.Store(true)
	return nil
}

func (c hold) checkBuild(ctx context.Context) error { return (&remote{api: c.api}).checkBuild(ctx) }

func errOlderGrid() error {
	return fmt.Errorf("the grid is older than this program (formats %v), and might ignore part of the request, "+
		`which was not sent. Use the grid's own program, or first run "meridian rollout"`, formats.Current)
}
