package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

const maxTallying = 4

// Usage adds up what each service has counted for itself. The groups answer at different moments, so one that is moving may be
// listed twice, or not at all. It is taken from its later owner, and the groups are asked again until none is missing.
func (s *Server) Usage(ctx context.Context, r *connect.Request[apiv1.UsageRequest]) (*connect.Response[apiv1.UsageResponse], error) {
	response := new(apiv1.UsageResponse)
	listed, err := s.ListTenants(ctx, connect.NewRequest(&apiv1.ListTenantsRequest{Name: r.Msg.Tenant}))
	if err != nil || len(listed.Msg.Tenants) == 0 {
		return respond(response, err)
	}
	done, err := s.tallying.take(ctx) // the groups' lists are charged to no token
	if err != nil {
		return nil, err
	}
	defer done()
	tallies, q := map[string]*tally{}, new(control.UsageQuestion)
	for _, t := range listed.Msg.Tenants {
		if tallies[t.Name] = newTally(); len(listed.Msg.Tenants) == 1 {
			q.Tenant = t.Name
		}
	}
	for began := time.Now(); ; {
		response.Unreachable = s.askUsage(ctx, q, tallies)
		missing := slices.ContainsFunc(slices.Collect(maps.Values(tallies)), (*tally).incomplete)
		if !missing || len(response.Unreachable) > 0 || time.Since(began) > queryTimeout || !process.Sleep(ctx, askAgain) {
			break
		}
	}
	for _, t := range listed.Msg.Tenants {
		response.Tenants = append(response.Tenants, tallies[t.Name].sum(t, r.Msg.Services))
	}
	return connect.NewResponse(response), nil
}

// askUsage asks every group once, and returns those that don't answer.
func (s *Server) askUsage(ctx context.Context, q *control.UsageQuestion, tallies map[string]*tally) (unreachable []uint32) {
	groups, _ := s.knownGroups(ctx)
	for i, report := range inParallel(groups, func(g *apiv1.Group) *control.Report {
		report, _ := s.ask(ctx, grid.GroupID(g.Group), &control.Question{Kind: &control.Question_Usage{Usage: q}, Confirmed: true}, electionTime)
		return report
	}) {
		if report == nil {
			unreachable = append(unreachable, groups[i].Group)
		}
		for _, part := range report.GetUsage() {
			if t := tallies[part.Tenant]; t != nil {
				t.add(part)
			}
		}
	}
	return unreachable
}

// A tally gathers the groups' answers about one tenant.
type tally struct {
	rows     int // how many services it has ever had, by the newest table
	services map[string]*control.ServiceUsage
}

func newTally() *tally { return &tally{services: map[string]*control.ServiceUsage{}} }

func (t *tally) add(part *control.TenantUsage) {
	t.rows = max(t.rows, int(part.Rows))
	for _, u := range part.Services {
		if u.Epoch >= t.services[u.Address].GetEpoch() {
			t.services[u.Address] = u
		}
	}
}

func (t *tally) incomplete() bool { return len(t.services) < t.rows }

func (t *tally) sum(tenant *apiv1.Tenant, each bool) *apiv1.TenantUsage {
	sum, cpu := &apiv1.TenantUsage{Tenant: tenant, Incomplete: t.incomplete() || len(t.services) < int(tenant.Services)}, time.Duration(0)
	for _, address := range slices.Sorted(maps.Keys(t.services)) {
		u := t.services[address]
		if sum.Calls, sum.Bytes, cpu = sum.Calls+u.Calls, sum.Bytes+u.Bytes, cpu+time.Duration(u.CpuNanos); each {
			sum.Services = append(sum.Services, &apiv1.ServiceUsage{
				Address: address, Calls: u.Calls, CpuSeconds: time.Duration(u.CpuNanos).Seconds(), Bytes: u.Bytes, Deleted: u.Deleted,
			})
		}
	}
	sum.CpuSeconds = cpu.Seconds()
	return sum
}
