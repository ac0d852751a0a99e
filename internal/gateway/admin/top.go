package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/health"
	"meridian/internal/gateway/landscape"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
)

const defaultTop = 20

// Top lists the services that are busiest, that hold most, or that are refused most.
func (s *Server) Top(ctx context.Context, r *connect.Request[apiv1.TopRequest]) (*connect.Response[apiv1.TopResponse], error) {
	limit := cmp.Or(r.Msg.Limit, max(uint32(len(r.Msg.Addresses)), defaultTop))
	loads, err := s.topLoads(ctx, r.Msg, limit)
	if err != nil {
		return nil, err
	}
	backlogs, atGateway := s.backlogs(ctx), map[string]router.Backlog{}
	for _, b := range backlogs {
		atGateway[b.Address] = b
	}
	refused := health.ByService(append(s.refusedByGroups(ctx, loads), landscape.RefusedOf(backlogs)...))
	top := new(apiv1.TopResponse)
	for _, group := range slices.Sorted(maps.Keys(loads)) {
		load := loads[group]
		if load == nil {
			top.Unreachable = append(top.Unreachable, group)
		}
		for _, l := range load.GetTop() {
			b := atGateway[l.Address]
			top.Services = append(top.Services, &apiv1.ServiceLoad{
				Address: l.Address, Group: group, Busy: l.Busy, CallsPerSecond: l.CallsPerSecond, Bytes: l.Bytes, Waiting: l.Waiting,
				WaitingMemory: &apiv1.Usage{Held: l.WaitingBytes, Limit: load.WaitingMemory.GetShare()},
				RecordMemory:  &apiv1.Usage{Held: l.RecordBytes, Limit: load.RecordMemory.GetShare()},
				Wait:          durationpb.New(max(time.Duration(l.WaitNanos), b.Wait)), HeldAtGateway: int64(b.Held), Refused: refused[l.Address],
				Instances: l.Instances,
			})
		}
	}
	slices.SortStableFunc(top.Services, func(a, b *apiv1.ServiceLoad) int {
		return cmp.Or(cmp.Compare(rank(b, r.Msg.By), rank(a, r.Msg.By)), cmp.Compare(b.Busy, a.Busy))
	})
	top.Services = top.Services[:min(len(top.Services), int(limit))]
	return connect.NewResponse(top), nil
}

func rank(l *apiv1.ServiceLoad, by apiv1.TopRequest_By) float64 {
	switch by {
	case apiv1.TopRequest_BY_CALLS:
		return l.CallsPerSecond
	case apiv1.TopRequest_BY_BYTES:
		return float64(l.Bytes)
	case apiv1.TopRequest_BY_MEMORY:
		return float64(l.WaitingMemory.Held + l.RecordMemory.Held)
	case apiv1.TopRequest_BY_REFUSED:
		return l.Refused.GetPerSecond()
	}
	return l.Busy
}

var measures = map[apiv1.TopRequest_By]control.LoadQuestion_Measure{
	apiv1.TopRequest_BY_CALLS: control.LoadQuestion_CALLS, apiv1.TopRequest_BY_BYTES: control.LoadQuestion_BYTES, apiv1.TopRequest_BY_MEMORY: control.LoadQuestion_MEMORY,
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
	// A group doesn't know how many of its services' calls the others refuse.
	question := &control.LoadQuestion{Busiest: limit, By: measures[q.By], All: q.By == apiv1.TopRequest_BY_REFUSED}
	return s.loads(ctx, groups, func(uint32) *control.LoadQuestion { return question }), nil
}

// refusedByGroups asks the groups that have not been asked already, since a call may be refused in its caller's group.
func (s *Server) refusedByGroups(ctx context.Context, asked map[uint32]*control.Load) []*control.Refused {
	return slices.Concat(inParallel(*s.groups.Load(), func(g *apiv1.Group) []*control.Refused {
		load, ok := asked[g.Group]
		if !ok {
			load = s.load(ctx, g.Group, new(control.LoadQuestion), glanceTimeout)
		}
		return load.GetRefused()
	})...)
}

// backlogs returns this gateway's own.
func (s *Server) backlogs(ctx context.Context) []router.Backlog {
	backlogs, _ := await(ctx, func(done func([]router.Backlog, error)) {
		s.cfg.Router.Backlogs(func(backlogs []router.Backlog) { done(backlogs, nil) })
	})
	return backlogs
}
