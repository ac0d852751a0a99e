package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/health"
	"meridian/internal/gateway/landscape"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

const (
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
	classes, err := s.findClasses(ctx, addresses)
	if err != nil {
		return nil, err
	}
	addresses = classes.expand(addresses) // each is answered on a lane that applies a log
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
	survey, err := s.survey(watching(ctx), false, glanceTimeout)
	if err != nil {
		return s.recallGroups(), survey
	}
	return *s.groups.Load(), survey
}

// Status asks everyone at once, and waits for nobody for long. Package health judges the answers.
func (s *Server) Status(ctx context.Context, r *connect.Request[apiv1.StatusRequest]) (*connect.Response[apiv1.StatusResponse], error) {
	var askerAhead time.Duration
	if r.Msg.Now != nil {
		askerAhead = r.Msg.Now.AsTime().Sub(s.cfg.Router.Now())
	}
	rollout := make(chan string, 1)
	go func() { rollout <- s.describeRollout(ctx) }()
	proven := r.Msg.ProveDisks && Caller(ctx).Tenant == ""
	var learning sync.WaitGroup
	learning.Go(func() {
		if proven {
			s.learnMembers(ctx)
		} else {
			s.learnMembers(watching(ctx))
		}
	})
	groups, survey := s.knownGroups(ctx)
	learning.Wait()
	refused := landscape.RefusedOf(s.backlogs(ctx))
	observed := inParallel(append(slices.Clip(groups), &apiv1.Group{Group: uint32(grid.Registry)}), func(g *apiv1.Group) health.Observation {
		var o health.Observation
		if proven {
			o = health.TryLinks(ctx, func() health.Observation { return s.observeBy(ctx, g, provenHealthQuestion) })
		} else {
			o = s.observe(ctx, g)
		}
		o.At = o.At.Add(askerAhead)
		o.AtGateway = slices.DeleteFunc(slices.Clone(refused), func(r *control.Refused) bool { return r.Owner != g.Group })
		return o
	})
	if survey == nil && observed[len(groups)].HasQuorum() { // the registry was electing a leader
		survey, _ = s.survey(watching(ctx), false, glanceTimeout)
	}
	status := health.Judge(observed, survey)
	status.Rollout = <-rollout
	status.Backups = health.JudgeBackups(survey.GetBackups(), s.cfg.Router.Now())
	response := connect.NewResponse(s.censorStatus(ctx, status))
	if !slices.ContainsFunc(observed, health.Observation.Answers) { // it may be this gateway that is cut off
		response.Header().Set(apiv1.UnreadyHeader, "1")
	}
	return response, nil
}

func (s *Server) replicasOf(group grid.GroupID) []grid.NodeID {
	nodes := make([]grid.NodeID, s.cfg.Sizes(group))
	for i := range nodes {
		nodes[i] = grid.NodeID{Group: group, Index: uint16(i)}
	}
	return nodes
}

// hasReplica asks the registry before it says no, since the group may be new.
func (s *Server) hasReplica(ctx context.Context, group grid.GroupID, index uint32) bool {
	if index >= uint32(s.cfg.Sizes(group)) && index < grid.MaxReplicas {
		s.learnMembers(ctx)
	}
	return index < uint32(s.cfg.Sizes(group))
}

// observe asks a group's replicas how they are, and again while they may be in an ordinary election.
func (s *Server) observe(ctx context.Context, g *apiv1.Group) health.Observation {
	return s.observeBy(ctx, g, healthQuestion)
}

func (s *Server) observeBy(ctx context.Context, g *apiv1.Group, question *control.Question) health.Observation {
	for began := time.Now(); ; {
		at, loads := s.cfg.Router.Now(), make(chan *control.Load, 1)
		go func() { loads <- s.load(ctx, g.Group, new(control.LoadQuestion), glanceTimeout) }()
		nodes := s.replicasOf(grid.GroupID(g.Group))
		replicas := inParallel(nodes, func(node grid.NodeID) *control.Health {
			report, _ := s.askNode(ctx, node, question, glanceTimeout)
			return report.GetHealth()
		})
		o := health.Observation{Group: g, Replicas: replicas, Load: <-loads, At: at}
		if o.NeedsRelay() { // or one of those that answered has been elected since
			o.Replicas = inParallel(nodes, func(node grid.NodeID) *control.Health {
				if replicas[node.Index] == nil {
					return nil
				}
				report, _ := s.askNode(ctx, node, question, glanceTimeout)
				return report.GetHealth()
			})
		}
		if o.NeedsRelay() {
			report, _ := s.ask(ctx, grid.GroupID(g.Group), healthQuestion, glanceTimeout)
			if h := report.GetHealth(); h.GetRole() == "leader" {
				o.Relayed = h
			}
		}
		o.Replicas = health.Whole(o.Replicas, o.Relayed)
		if !o.MayBeElecting() || time.Since(began) >= electionTime || !process.Sleep(ctx, electionPoll) {
			return o
		}
	}
}

// groupStatus judges one group by itself. What it holds decides whether a group may go, so that is as its log has
// confirmed it: a leader that is new, or has been deposed, may not know of the last calls. If it isn't, there is no Leader.
func (s *Server) groupStatus(ctx context.Context, g *apiv1.Group) *apiv1.GroupStatus {
	status := health.Judge([]health.Observation{s.observe(ctx, g)}, nil).Groups[0]
	if status.Leader == nil {
		return status
	}
	confirmed := func(q *control.Question) *control.Report {
		q.Confirmed = true
		report, _ := s.ask(ctx, grid.GroupID(g.Group), q, queryTimeout)
		return report
	}
	// A call goes from a mailbox to a stream, so they are read in that order.
	load := confirmed(&control.Question{Kind: &control.Question_Load{Load: new(control.LoadQuestion)}}).GetLoad()
	leader := confirmed(&control.Question{Kind: healthQuestion.Kind}).GetHealth()
	if load == nil || status.Load == nil || leader == nil {
		status.Leader = nil
		return status
	}
	status.Load.Waiting, status.Load.OldCopies, status.Backlog = load.Waiting, load.OldCopies, nil
	for _, b := range leader.Streams {
		status.Backlog = append(status.Backlog, &apiv1.Backlog{To: grid.GroupID(b.Group).String(), Bytes: b.Bytes})
	}
	return status
}
