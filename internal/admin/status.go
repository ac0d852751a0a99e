package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/health"
	"meridian/internal/process"
	"meridian/internal/registry/request"
)

const (
	defaultTop = 20
	// electionTime is how long a group whose replicas answer is given to elect a leader, before it is called down.
	electionTime = 2 * time.Second
	electionPoll = 100 * time.Millisecond
)

var healthQuestion = &control.Question{Kind: &control.Question_Health{Health: true}}

// load returns nil if the group doesn't answer in time.
func (s *Server) load(ctx context.Context, group uint32, q *control.LoadQuestion, timeout time.Duration) *control.Load {
	report, _ := s.ask(ctx, grid.GroupID(group), &control.Question{Kind: &control.Question_Load{Load: q}}, timeout)
	return report.GetLoad()
}

// loadsOf asks the owners of services about them. The load of a group that doesn't answer is nil.
func (s *Server) loadsOf(ctx context.Context, addresses []string) (map[uint32]*control.Load, error) {
	if len(addresses) == 0 {
		return nil, nil
	}
	q := &control.Question{Kind: &control.Question_Resolve{Resolve: &control.Addresses{Addresses: addresses}}}
	report, err := s.ask(ctx, grid.Registry, q, queryTimeout)
	if err != nil {
		return nil, err
	}
	owned := make(map[uint32][]uint32)
	for _, row := range report.GetRows().GetRows() {
		owned[row.Owner] = append(owned[row.Owner], row.Service)
	}
	return s.loads(ctx, slices.Collect(maps.Keys(owned)), func(group uint32) *control.LoadQuestion {
		return &control.LoadQuestion{Services: owned[group]}
	}), nil
}

func (s *Server) loads(ctx context.Context, groups []uint32, question func(group uint32) *control.LoadQuestion) map[uint32]*control.Load {
	loads := make(map[uint32]*control.Load)
	for i, load := range inParallel(groups, func(group uint32) *control.Load { return s.load(ctx, group, question(group), 2*glanceTimeout) }) {
		loads[groups[i]] = load
	}
	return loads
}

// knownGroups does without the registry if it has to, since that is when an operator most needs to look.
func (s *Server) knownGroups(ctx context.Context) ([]*apiv1.Group, *request.Survey) {
	survey, _ := s.survey(ctx, false, glanceTimeout)
	return *s.groups.Load(), survey
}

// Status asks everyone at once, and waits for nobody for long. Package health judges the answers.
func (s *Server) Status(ctx context.Context, r *connect.Request[apiv1.StatusRequest]) (*connect.Response[apiv1.StatusResponse], error) {
	var askerAhead time.Duration
	if r.Msg.Now != nil {
		askerAhead = r.Msg.Now.AsTime().Sub(s.cfg.Router.Now())
	}
	groups, survey := s.knownGroups(ctx)
	observed := inParallel(append(slices.Clip(groups), &apiv1.Group{Group: uint32(grid.Registry)}), func(g *apiv1.Group) health.Observation {
		o := s.observe(ctx, g)
		o.At = o.At.Add(askerAhead)
		return o
	})
	if survey == nil && observed[len(groups)].HasQuorum() { // the registry was electing a leader
		survey, _ = s.survey(ctx, false, glanceTimeout)
	}
	return connect.NewResponse(health.Judge(observed, survey)), nil
}

func (s *Server) replicasOf(group grid.GroupID) []grid.NodeID {
	nodes := make([]grid.NodeID, s.cfg.Replicas)
	for i := range nodes {
		nodes[i] = grid.NodeID{Group: group, Index: uint16(i)}
	}
	return nodes
}

// observe asks a group's replicas how they are, and again while they may be in an ordinary election.
func (s *Server) observe(ctx context.Context, g *apiv1.Group) health.Observation {
	for began := time.Now(); ; {
		at, loads := s.cfg.Router.Now(), make(chan *control.Load, 1)
		go func() { loads <- s.load(ctx, g.Group, new(control.LoadQuestion), glanceTimeout) }()
		replicas := inParallel(s.replicasOf(grid.GroupID(g.Group)), func(node grid.NodeID) *control.Health {
			report, _ := s.askNode(ctx, node, healthQuestion, glanceTimeout)
			return report.GetHealth()
		})
		o := health.Observation{Group: g, Replicas: replicas, Load: <-loads, At: at}
		if o.NeedsRelay() {
			report, _ := s.ask(ctx, grid.GroupID(g.Group), healthQuestion, glanceTimeout)
			if h := report.GetHealth(); h.GetRole() == "leader" {
				o.Relayed = h
			}
		}
		if !o.MayBeElecting() || time.Since(began) >= electionTime || !process.Sleep(ctx, electionPoll) {
			return o
		}
	}
}

// groupStatus judges one group by itself.
func (s *Server) groupStatus(ctx context.Context, g *apiv1.Group) *apiv1.GroupStatus {
	return health.Judge([]health.Observation{s.observe(ctx, g)}, nil).Groups[0]
}

// Top lists the busiest services.
func (s *Server) Top(ctx context.Context, r *connect.Request[apiv1.TopRequest]) (*connect.Response[apiv1.TopResponse], error) {
	limit := cmp.Or(r.Msg.Limit, uint32(len(r.Msg.Addresses)), defaultTop)
	loads, err := s.topLoads(ctx, r.Msg, limit)
	if err != nil {
		return nil, err
	}
	top := new(apiv1.TopResponse)
	for _, group := range slices.Sorted(maps.Keys(loads)) {
		if loads[group] == nil {
			top.Unreachable = append(top.Unreachable, group)
		}
		for _, l := range loads[group].GetTop() {
			top.Services = append(top.Services, &apiv1.ServiceLoad{
				Address: l.Address, Group: group, Busy: l.Busy, CallsPerSecond: l.CallsPerSecond, Bytes: l.Bytes, Waiting: l.Waiting,
			})
		}
	}
	slices.SortStableFunc(top.Services, func(a, b *apiv1.ServiceLoad) int {
		switch r.Msg.By {
		case apiv1.TopRequest_BY_CALLS:
			return cmp.Compare(b.CallsPerSecond, a.CallsPerSecond)
		case apiv1.TopRequest_BY_BYTES:
			return cmp.Compare(b.Bytes, a.Bytes)
		}
		return cmp.Compare(b.Busy, a.Busy)
	})
	top.Services = top.Services[:min(len(top.Services), int(limit))]
	return connect.NewResponse(top), nil
}

func (s *Server) topLoads(ctx context.Context, q *apiv1.TopRequest, limit uint32) (map[uint32]*control.Load, error) {
	if len(q.Addresses) > 0 {
		return s.loadsOf(ctx, q.Addresses)
	}
	known, _ := s.knownGroups(ctx)
	var groups []uint32
	for _, g := range known {
		if q.Group == nil || q.GetGroup() == g.Group {
			groups = append(groups, g.Group)
		}
	}
	if q.Group != nil && len(groups) == 0 {
		return nil, errorf(connect.CodeNotFound, "there is no group %d", q.GetGroup())
	}
	// A group ranks only by CPU.
	question := &control.LoadQuestion{Busiest: limit, All: q.By != apiv1.TopRequest_BY_CPU}
	return s.loads(ctx, groups, func(uint32) *control.LoadQuestion { return question }), nil
}
