package registry

import (
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

const defaultServiceLimit = 1000

// Answer implements machine.Logic.
func (r *Registry) Answer(q *control.Question) *control.Report {
	switch kind := q.Kind.(type) {
	case *control.Question_Resolve:
		return &control.Report{Rows: r.resolve(kind.Resolve.Addresses)}
	case *control.Question_Load:
		return &control.Report{Load: &control.Load{Version: r.state.Version}}
	case *control.Question_Registry:
		query := new(request.Query)
		if err := proto.Unmarshal(kind.Registry, query); err != nil {
			return &control.Report{Registry: r.encode(request.NewResponse(nil, err))}
		}
		if query.MinIndex > r.env.Index {
			return &control.Report{Error: "this replica of the registry is behind"}
		}
		return &control.Report{Registry: r.encode(request.NewResponse(r.query(query)))}
	}
	return &control.Report{Error: "the registry has no answer to this question"}
}

func (r *Registry) query(q *request.Query) (proto.Message, error) {
	in := scope{q.Tenant == nil, q.GetTenant()}
	switch kind := q.Kind.(type) {
	case *request.Query_Services:
		return r.listServices(kind.Services, in), nil
	case *request.Query_Moves:
		return r.moves.List(kind.Moves, in.has)
	case *request.Query_DryRun:
		return r.dryRun(kind.DryRun)
	case *request.Query_Rollout:
		return r.rolloutState(), nil
	case *request.Query_Directory:
		return r.directory(), nil
	case *request.Query_Tokens:
		return r.listTokens(in), nil
	case *request.Query_Tenants:
		return r.listTenants(kind.Tenants, in)
	case *request.Query_Egress:
		return r.listEgress(kind.Egress.GetTenant(), in), nil
	case *request.Query_EgressPolicy:
		return r.egressPolicy(kind.EgressPolicy), nil
	case *request.Query_Revocations:
		return r.revocations(q.UserKeysKnown), nil
	case *request.Query_Audit:
		return r.listAudit(kind.Audit), nil
	case *request.Query_Owners:
		return r.owners(kind.Owners)
	case *request.Query_Module:
		return r.module(kind.Module)
	case *request.Query_Survey:
		return r.survey(kind.Survey), nil
	}
	return nil, invalid("the registry doesn't know this query")
}

func (r *Registry) resolve(addresses []string) *control.Rows {
	rows := &control.Rows{Version: r.state.Version}
	for _, address := range addresses {
		if s, ok := r.addresses.Get(address); ok {
			rows.Rows = append(rows.Rows, rowOf(s))
		}
	}
	return rows
}

func (r *Registry) listServices(q *apiv1.ListServicesRequest, in scope) *apiv1.ListServicesResponse {
	named := map[string]*record.Service{}
	for _, address := range slices.Compact(slices.Sorted(slices.Values(q.Addresses))) {
		for _, s := range r.named(address) {
			named[s.Address] = s
		}
	}
	limit := max(defaultServiceLimit, len(named))
	if q.Limit > 0 {
		limit = int(q.Limit)
	}
	limit = r.limits.MaxBatch.Clamp(limit)
	response := &apiv1.ListServicesResponse{Version: r.state.Version}
	consider := func(address string, s *record.Service) bool {
		if s.Deleted || !in.has(s.Tenant) || q.Pinned && !s.Pinned || q.Group != nil && q.GetGroup() != s.Owner || !strings.Contains(address, q.Search) {
			return true
		}
		if q.RevivedFrom != nil && (s.Revivals == 0 || s.RevivedFrom != q.GetRevivedFrom()) {
			return true
		}
		response.Total++
		switch {
		case address <= q.After:
		case len(response.Services) < limit:
			response.Services = append(response.Services, r.describe(s))
		default:
			response.Next = response.Services[limit-1].Address
		}
		return true
	}
	if len(q.Addresses) == 0 && in.tenant != "" {
		for s := range r.liveUnder(in.tenant) {
			consider(s.Address, s)
		}
	} else if len(q.Addresses) == 0 {
		r.addresses.Scan(consider)
	}
	for _, address := range slices.Sorted(maps.Keys(named)) {
		consider(address, named[address])
	}
	return response
}

func (r *Registry) survey(q *request.SurveyQuery) *request.Survey {
	now := max(r.env.Now, r.env.SteadyAt(grid.Time(q.Now)))
	s := &request.Survey{
		Version: r.state.Version, Groups: r.directory().Groups, Backups: r.state.Backups,
		Acked: map[uint32]uint64{}, Owed: map[uint32]uint64{},
	}
	for _, g := range r.state.Groups {
		if !g.Retired && (g.MissedFrom != 0 || r.env.Streams.Backlog(grid.GroupID(g.Id)) > 0) {
			s.Behind = append(s.Behind, g.Id)
			s.Acked[g.Id], s.Owed[g.Id] = r.env.Streams.Acked(grid.GroupID(g.Id)), r.env.Streams.Mark(grid.GroupID(g.Id))
			if g.MissedFrom != 0 { // those rows have yet to be sent
				s.Owed[g.Id] = math.MaxUint64
			}
		}
	}
	r.surveyAutopilot(s, now)
	r.moves.Survey(s, q.Services)
	s.Migrations = r.waitingMigrations()
	if !q.Services {
		return s
	}
	for _, g := range r.state.Groups {
		if !g.Retired && r.drained(g) {
			s.Drained = append(s.Drained, g.Id)
		}
	}
	for _, service := range r.services {
		if r.staysPut(service) {
			s.Pinned = append(s.Pinned, service.Id)
		}
		if r.resting(service, now) {
			s.Resting = append(s.Resting, service.Id)
			if service.TrialPrice > 0 {
				s.Trials = append(s.Trials, &request.Trial{Service: service.Id, Price: service.TrialPrice})
			}
		}
	}
	return s
}
