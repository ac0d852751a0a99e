package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/registry/request"
)

const (
	defaultTop = 20
	// stuckBacklog is the age at which a stream's backlog is reported as stuck.
	stuckBacklog = 2 * time.Second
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

// Status asks everyone at once, and waits for nobody for long.
func (s *Server) Status(ctx context.Context, _ *connect.Request[apiv1.StatusRequest]) (*connect.Response[apiv1.StatusResponse], error) {
	status, _ := s.status(ctx)
	return connect.NewResponse(status), nil
}

func (s *Server) status(ctx context.Context) (*apiv1.StatusResponse, *request.Survey) {
	groups, survey := s.knownGroups(ctx)
	status := &apiv1.StatusResponse{
		Version: survey.GetVersion(), Autopilot: survey.GetAutopilot().GetOn(),
		MovesQueued: survey.GetMovesQueued(), MovesRunning: survey.GetMovesRunning(),
	}
	status.Groups = inParallel(append(slices.Clip(groups), &apiv1.Group{Group: uint32(grid.Registry)}), func(g *apiv1.Group) *apiv1.GroupStatus {
		return s.groupStatus(ctx, g)
	})
	if survey == nil {
		status.Stuck = append(status.Stuck, "the registry doesn't answer: calls go on, but deploys and moves wait for it")
	}
	for i, g := range status.Groups {
		switch {
		case i == len(groups):
		case survey == nil && g.Load != nil:
			status.Services += g.Load.Services
			status.Version = max(status.Version, g.Load.Version)
		default:
			status.Services += groups[i].Services
		}
		for _, line := range g.Stuck {
			status.Stuck = append(status.Stuck, nameOf(grid.GroupID(g.Group))+": "+line)
		}
	}
	status.Stuck = append(status.Stuck, survey.GetStuck()...)
	return status, survey
}

func (s *Server) replicasOf(group grid.GroupID) []grid.NodeID {
	nodes := make([]grid.NodeID, s.cfg.Replicas)
	for i := range nodes {
		nodes[i] = grid.NodeID{Group: group, Index: uint16(i)}
	}
	return nodes
}

func (s *Server) groupStatus(ctx context.Context, g *apiv1.Group) *apiv1.GroupStatus {
	id := grid.GroupID(g.Group)
	loads := make(chan *control.Load, 1)
	go func() { loads <- s.load(ctx, g.Group, new(control.LoadQuestion), glanceTimeout) }()
	healths := inParallel(s.replicasOf(id), func(node grid.NodeID) *control.Health {
		report, _ := s.askNode(ctx, node, healthQuestion, glanceTimeout)
		return report.GetHealth()
	})
	status := describeGroup(healths, <-loads)
	status.Name, status.Group, status.Draining = id.String(), g.Group, g.Draining
	return status
}

// describeGroup takes nil for what it has not been told.
func describeGroup(healths []*control.Health, load *control.Load) *apiv1.GroupStatus {
	status := &apiv1.GroupStatus{Load: describeLoad(load), Stuck: load.GetStuck()}
	var leader *control.Health
	ready := 0
	for i, h := range healths {
		status.Replicas = append(status.Replicas, describeReplica(uint32(i), h))
		if h.GetReady() {
			ready++
		}
		// A leader that has been cut off may not know yet that there is another.
		if h.GetRole() == "leader" && h.Term >= leader.GetTerm() {
			leader, status.Leader = h, new(uint32(i))
		}
	}
	status.Stuck = append(status.Stuck, replicasWaits(healths)...)
	switch majority := grid.Majority(len(healths)); {
	case leader == nil || ready < majority:
		status.Condition = apiv1.Condition_CONDITION_DOWN
		line := fmt.Sprintf("%d of %d replicas are ready; it needs %d, and a leader", ready, len(healths), majority)
		status.Stuck = slices.Insert(status.Stuck, 0, line)
	case ready < len(healths):
		status.Condition = apiv1.Condition_CONDITION_DEGRADED
	default:
		status.Condition = apiv1.Condition_CONDITION_HEALTHY
	}
	for _, b := range leader.GetStreams() {
		to, age := grid.GroupID(b.Group), time.Duration(b.AgeNanos)
		status.Backlog = append(status.Backlog, &apiv1.Backlog{To: to.String(), Bytes: b.Bytes, Age: durationpb.New(age)})
		if age >= stuckBacklog {
			status.Stuck = append(status.Stuck, fmt.Sprintf("%d bytes have waited %v for %s to take them", b.Bytes, age.Round(time.Second), nameOf(to)))
		}
	}
	return status
}

// replicasWaits says each thing once, however many replicas wait for it.
func replicasWaits(healths []*control.Health) (lines []string) {
	waiters := make(map[string][]int)
	for i, h := range healths {
		waiters[h.GetWaitingFor()] = append(waiters[h.GetWaitingFor()], i)
	}
	for i, h := range healths {
		switch who := waiters[h.GetWaitingFor()]; {
		case h.GetWaitingFor() == "" || who[0] != i:
		case len(who) == 1:
			lines = append(lines, fmt.Sprintf("replica %d waits for %s", i, h.WaitingFor))
		default:
			lines = append(lines, fmt.Sprintf("replicas %v wait for %s", who, h.WaitingFor))
		}
	}
	return lines
}

func describeReplica(index uint32, h *control.Health) *apiv1.ReplicaStatus {
	if h == nil {
		return &apiv1.ReplicaStatus{Index: index, Role: "unreachable"}
	}
	return &apiv1.ReplicaStatus{
		Index: index, Role: h.Role, Ready: h.Ready, WaitingFor: h.WaitingFor,
		Term: h.Term, Commit: h.Commit, Applied: h.Applied, Checkpoint: h.Checkpoint,
		LogBytes: h.LogBytes, FreeBytes: h.FreeBytes, LastRepair: h.LastRepair,
	}
}

func describeLoad(l *control.Load) *apiv1.GroupLoad {
	if l == nil {
		return nil
	}
	return &apiv1.GroupLoad{
		Busy: l.Busy, CallsPerSecond: l.CallsPerSecond, Services: l.Services, Bytes: l.Bytes, Waiting: l.Waiting,
		Leaving: l.Leaving, Arriving: l.Arriving, OldCopies: l.OldCopies, Version: l.Version,
		Calls: l.Calls, Rejects: l.Rejects, Forwarded: l.Forwarded,
	}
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
