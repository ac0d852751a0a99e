package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/stall"
	"meridian/internal/tracing/timeline"
)

const (
	maxOnwardCalls   = 1024
	maxChainCalls    = 32 // the work grows with the square of this
	maxExplainers    = 16
	maxExplainedWait = 10 * time.Minute
	defaultSlowCalls = 3
	maxSlowCalls     = 20
	// afterMove is how long after a move's end a slow call still counts as the move's.
	afterMove = 5 * time.Second
)

// Explain says where the time of a client's call went.
func (s *Server) Explain(ctx context.Context, r *connect.Request[apiv1.ExplainRequest]) (*connect.Response[apiv1.Explanation], error) {
	named := []*string{&r.Msg.Address}
	for _, chain := range r.Msg.Onward {
		for i := range chain.Addresses {
			named = append(named, &chain.Addresses[i])
		}
	}
	if err := s.placeInstances(ctx, named[:min(len(named), 2*maxOnwardCalls)]...); err != nil {
		return nil, err
	}
	addresses, wait := []string{r.Msg.Address}, r.Msg.Wait.AsDuration()
	for _, chain := range r.Msg.Onward {
		if len(chain.Addresses) > maxChainCalls {
			return nil, invalid("a chain has at most %d onward calls", maxChainCalls)
		}
		addresses = append(addresses, chain.Addresses...)
	}
	if !r.Msg.Start.IsValid() || wait <= 0 || wait > maxExplainedWait || len(addresses)+len(r.Msg.Onward) > 2*maxOnwardCalls {
		return nil, invalid("give the call's start, a wait of at most %v, and at most %d onward calls", maxExplainedWait, maxOnwardCalls)
	}
	done, err := s.turnToExplain(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	x := &explainer{Server: s, ctx: ctx}
	services, err := x.resolve(addresses)
	if err != nil {
		return nil, err
	}
	start := x.onTimeline(r.Msg.Start.AsTime())
	call := stall.Call{Start: start, End: start.Add(wait), Service: services[r.Msg.Address]}
	for _, chain := range r.Msg.Onward {
		var callees []stall.Service
		for _, address := range chain.Addresses {
			callees = append(callees, services[address])
		}
		call.Onward = append(call.Onward, callees)
	}
	explanation := x.explain(call, stall.Explain)
	explanation.Address = r.Msg.Address
	s.censor(ctx).explanation(explanation)
	return connect.NewResponse(explanation), nil
}

// turnToExplain bounds the requests that are worked on. The timelines that one fetches are charged to no token, and
// a thousand at once would crowd out the gateway's calls.
func (s *Server) turnToExplain(ctx context.Context) (done func(), err error) {
	return s.explaining.take(ctx)
}

// SlowCalls finds the slowest calls to and from a service, and explains each.
func (s *Server) SlowCalls(ctx context.Context, r *connect.Request[apiv1.SlowCallsRequest]) (*connect.Response[apiv1.SlowCallsResponse], error) {
	done, err := s.turnToExplain(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	x := &explainer{Server: s, ctx: ctx}
	if err := s.placeInstances(ctx, &r.Msg.Address); err != nil {
		return nil, err
	}
	address, limit := r.Msg.Address, int(min(cmp.Or(r.Msg.Limit, defaultSlowCalls), maxSlowCalls))
	to := s.cfg.Timeline.Now()
	from := to.Add(-cmp.Or(r.Msg.GetLast().AsDuration(), time.Minute))
	var kept *apiv1.Explanation
	if r.Msg.GetMove() != 0 {
		m, err := x.move(r.Msg.GetMove())
		if err != nil {
			return nil, err
		}
		address, kept = m.Address, m.LongestWait
		start, end := x.periodOf(m)
		from, to = start, min(to, end)
	}
	response, err := x.slowest(address, from, to, limit, kept)
	if err != nil && kept != nil { // the service may have been deleted
		response, err = &apiv1.SlowCallsResponse{Calls: []*apiv1.Explanation{kept}}, nil
	}
	c := s.censor(ctx)
	for _, call := range response.GetCalls() {
		c.explanation(call)
	}
	return respond(response, err)
}

// slowest explains a service's slowest calls. One of them may have been explained before, when the nodes knew more.
func (x *explainer) slowest(address string, from, to grid.Time, limit int, kept *apiv1.Explanation) (*apiv1.SlowCallsResponse, error) {
	services, err := x.resolve([]string{address})
	if err != nil {
		return nil, err
	}
	service := services[address]
	all, remembered := x.slowCalls(timeline.Query{From: from, To: to, Services: []grid.ServiceID{service.ID}, SlowCalls: true})
	var keptSpan timeline.Span
	if kept != nil {
		start := x.onTimeline(kept.Start.AsTime())
		keptSpan = timeline.Span{Start: start, End: start.Add(kept.Wait.AsDuration())}
		all = append([]timeline.Span{keptSpan}, all...)
	}
	response := &apiv1.SlowCallsResponse{Calls: inParallel(slowestApart(all, limit), func(span timeline.Span) *apiv1.Explanation {
		if span == keptSpan {
			return kept
		}
		return x.explainWait(span, service.Route.Owner)
	})}
	if remembered > from && (kept == nil || limit > 1) {
		response.RememberedFrom = x.timestamp(remembered)
	}
	return response, nil
}

// slowestApart returns the longest calls, leaving out any that overlaps a longer one, as it probably waited
// for the same thing.
func slowestApart(calls []timeline.Span, limit int) (slowest []timeline.Span) {
	slices.SortStableFunc(calls, func(a, b timeline.Span) int { return cmp.Compare(b.Length(), a.Length()) })
	for _, c := range calls {
		overlaps := func(other timeline.Span) bool { return c.Start < other.End && other.Start < c.End }
		if len(slowest) < limit && !slices.ContainsFunc(slowest, overlaps) {
			slowest = append(slowest, c)
		}
	}
	return slowest
}

// An explainer serves one request. Its times are on the clock of the gateway's timeline.
type explainer struct {
	*Server
	ctx       context.Context
	silent    sync.Map     // of grid.NodeID: those that have not answered, and are not waited for again
	spansRead atomic.Int64 // by explain
}

func (x *explainer) onTimeline(t time.Time) grid.Time {
	return x.cfg.Timeline.Now().Add(t.Sub(x.cfg.Router.Now()))
}

func (x *explainer) timestamp(t grid.Time) *timestamppb.Timestamp {
	return timestamppb.New(x.cfg.Router.Now().Add(t.Sub(x.cfg.Timeline.Now())))
}

func (x *explainer) move(id uint64) (*apiv1.Move, error) {
	list, err := x.ListMoves(x.ctx, connect.NewRequest(&apiv1.ListMovesRequest{Ids: []uint64{id}}))
	if err != nil {
		return nil, err
	}
	if len(list.Msg.Moves) == 0 || len(list.Msg.Moves[0].Timeline) == 0 {
		return nil, errorf(connect.CodeNotFound, "the registry has no record of move %d", id)
	}
	return list.Msg.Moves[0], nil
}

// started reports whether a move has got beyond the queue and is more than staged. Until then it does nothing to its service.
func started(m *apiv1.Move) bool {
	return !m.Staged && len(m.Timeline) > 1 && m.Timeline[1].Phase != apiv1.Phase_PHASE_ABORTED
}

// periodOf returns the time in which a slow call counts as a move's. For one that hasn't started, that is since its order.
func (x *explainer) periodOf(m *apiv1.Move) (from, to grid.Time) {
	first := m.Timeline[0]
	if started(m) {
		first = m.Timeline[1]
	}
	if to = grid.Never; m.Phase.Ended() {
		to = x.onTimeline(m.Timeline[len(m.Timeline)-1].At.AsTime()).Add(afterMove)
	}
	return x.onTimeline(cmp.Or(m.OrderedAt, first.At).AsTime()), to
}

// resolve is lookUp for addresses that must all be known.
func (x *explainer) resolve(addresses []string) (map[string]stall.Service, error) {
	services, err := x.lookUp(addresses)
	for _, address := range addresses {
		if _, ok := services[address]; !ok && err == nil {
			err = errorf(connect.CodeNotFound, "there is no service %q", address)
		}
	}
	return services, err
}

// lookUp does without the registry if it has to, since every group has the whole table.
func (x *explainer) lookUp(addresses []string) (map[string]stall.Service, error) {
	q := &control.Question{Kind: &control.Question_Resolve{Resolve: &control.Addresses{Addresses: addresses}}}
	report, err := x.ask(x.ctx, grid.Registry, q, 2*glanceTimeout)
	for groups := x.recallGroups(); err != nil && len(groups) > 0; groups = groups[1:] {
		report, err = x.ask(x.ctx, grid.GroupID(groups[0].Group), q, glanceTimeout)
	}
	if err != nil {
		return nil, err
	}
	services := map[string]stall.Service{}
	for _, row := range report.GetRows().GetRows() {
		services[row.Address] = serviceOf(row)
	}
	return services, nil
}

func serviceOf(row *control.Row) stall.Service {
	return stall.Service{ID: grid.ServiceID(row.Service), Route: grid.Route{Owner: grid.GroupID(row.Owner), Epoch: grid.Epoch(row.Epoch)}}
}

// slowCalls asks every replica, since the caller's leader of the time has the record. It also returns the
// time before which some of them have forgotten.
func (x *explainer) slowCalls(q timeline.Query) (calls []timeline.Span, remembered grid.Time) {
	var nodes []grid.NodeID
	groups, _ := x.knownGroups(x.ctx)
	for _, g := range groups {
		nodes = append(nodes, x.replicasOf(grid.GroupID(g.Group))...)
	}
	for _, t := range append(x.timelines(nodes, q), x.ownTimeline(q)) {
		for _, span := range t.Spans {
			if span.Kind == timeline.Forgotten {
				remembered = max(remembered, span.End)
			} else {
				calls = append(calls, span)
			}
		}
	}
	return timeline.Waits(calls, q.From), remembered
}

// explainWait explains one of the spans that slowCalls returns.
func (x *explainer) explainWait(span timeline.Span, anyGroup grid.GroupID) *apiv1.Explanation {
	rows := x.partiesTo(span, anyGroup)
	caller, callee := rows[grid.ServiceID(span.Number)], rows[span.Service]
	if callee == nil || caller == nil && span.Number != 0 {
		return rows.name(span, x.unexplained(span, ""))
	}
	call, divide := stall.Call{Start: span.Start, End: span.End, Service: serviceOf(callee)}, stall.Explain
	if span.Kind == timeline.HeldUp {
		divide = func(c stall.Call, source stall.Source) []stall.Share {
			return stall.ExplainHeldUp(span, c.Service, source)
		}
	} else if caller != nil {
		call.Service, call.FromService, call.Onward = serviceOf(caller), true, [][]stall.Service{{serviceOf(callee)}}
	}
	return rows.name(span, x.explain(call, divide))
}

// parties are the rows of the services that a wait concerns.
type parties map[grid.ServiceID]*control.Row

func (x *explainer) partiesTo(span timeline.Span, anyGroup grid.GroupID) parties {
	ids := &control.Addresses{Services: []uint32{uint32(span.Service)}}
	if span.Number != 0 {
		ids.Services = append(ids.Services, uint32(span.Number))
	}
	report, _ := x.ask(x.ctx, anyGroup, &control.Question{Kind: &control.Question_Resolve{Resolve: ids}}, 2*glanceTimeout)
	rows := parties{}
	for _, row := range report.GetRows().GetRows() {
		rows[grid.ServiceID(row.Service)] = row
	}
	return rows
}

func (rows parties) name(span timeline.Span, e *apiv1.Explanation) *apiv1.Explanation {
	e.Caller, e.Address, e.Work = rows[grid.ServiceID(span.Number)].GetAddress(), rows[span.Service].GetAddress(), span.Note
	return e
}

// unexplained gives only the length of a wait.
func (x *explainer) unexplained(span timeline.Span, why string) *apiv1.Explanation {
	return x.describe(span.Start, span.End, []stall.Share{{Cause: stall.Cause{Stage: stall.Unexplained, Detail: why}, Time: span.Length()}})
}

// explain reads the timelines that divide asks for.
func (x *explainer) explain(call stall.Call, divide func(stall.Call, stall.Source) []stall.Share) *apiv1.Explanation {
	q := timeline.Query{Services: []grid.ServiceID{call.Service.ID}}
	for _, callee := range slices.Concat(call.Onward...) {
		q.Services = append(q.Services, callee.ID)
	}
	unanswered := map[string]bool{}
	shares := divide(call, func(group grid.GroupID, from, to grid.Time) (timelines []stall.Timeline) {
		if q.From, q.To = from, to; group == grid.Gateways {
			timelines = []stall.Timeline{x.ownTimeline(q)}
		} else {
			timelines = x.timelines(x.replicasOf(group), q)
		}
		for _, t := range timelines {
			x.spansRead.Add(int64(len(t.Spans)))
			if _, silent := x.silent.Load(t.Node); silent {
				unanswered[t.Node.String()] = true
			}
		}
		return timelines
	})
	explanation := x.describe(call.Start, call.End, shares)
	explanation.Unanswered = slices.Sorted(maps.Keys(unanswered))
	return explanation
}

func (x *explainer) describe(start, end grid.Time, shares []stall.Share) *apiv1.Explanation {
	explanation := &apiv1.Explanation{Start: x.timestamp(start), Wait: durationpb.New(end.Sub(start)), Cause: string(stall.MainStage(shares))}
	for _, s := range shares {
		explanation.Shares = append(explanation.Shares, &apiv1.WaitShare{Stage: string(s.Stage), Node: s.Node, Detail: s.Detail, Time: durationpb.New(s.Time)})
	}
	return explanation
}

func (x *explainer) ownTimeline(q timeline.Query) stall.Timeline {
	return stall.Timeline{Node: x.cfg.Router.Self(), Spans: slices.Collect(timeline.Decode(x.cfg.Timeline.Read(q)))}
}

// timelines returns an empty one for a node that doesn't answer.
func (x *explainer) timelines(nodes []grid.NodeID, q timeline.Query) []stall.Timeline {
	return inParallel(nodes, func(node grid.NodeID) stall.Timeline {
		spans, ahead := x.readTimeline(node, q, 0)
		if ahead.Abs() > stall.Margin/2 { // it has answered for the wrong time
			spans, _ = x.readTimeline(node, q, ahead)
		}
		return stall.Timeline{Node: node, Spans: spans}
	})
}

// readTimeline asks a node whose clock is thought to be ahead by some time. It returns the spans by our
// clock, and how far ahead the node's is: the least that agrees with the round trip. So clocks that are right
// are left alone, which is more exact than any estimate from one round trip.
func (x *explainer) readTimeline(node grid.NodeID, q timeline.Query, ahead time.Duration) ([]timeline.Span, time.Duration) {
	if _, silent := x.silent.Load(node); silent {
		return nil, 0
	}
	question := &control.TimelineQuestion{From: int64(q.From.Add(ahead)), To: int64(q.To.Add(ahead)), SlowCalls: q.SlowCalls}
	for _, id := range q.Services {
		question.Services = append(question.Services, uint32(id))
	}
	asked := x.cfg.Timeline.Now()
	report, _ := x.askNode(x.ctx, node, &control.Question{Kind: &control.Question_Timeline{Timeline: question}}, 2*glanceTimeout)
	if report.GetTimeline() == nil {
		x.silent.Store(node, true)
		return nil, 0
	}
	theirs := grid.Time(report.Timeline.Now)
	ahead = theirs.Sub(min(max(theirs, asked), x.cfg.Timeline.Now()))
	spans := slices.Collect(timeline.Decode(report.Timeline.Spans))
	for i := range spans {
		spans[i].Start, spans[i].End = spans[i].Start.Add(-ahead), spans[i].End.Add(-ahead)
	}
	return spans, ahead
}
