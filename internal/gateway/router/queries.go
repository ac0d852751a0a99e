package router

import (
	"bytes"
	"math"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/wire"
)

// A Query is a client's request to a read-only handler. It has no identity, since it may run any number of times. Its fields must keep
// to the limits of a Call's.
type Query struct {
	Address, Method, Body []byte
	Caller                grid.Caller // is kept, and must never change
	Subject               uint32      // of the caller's sessions
	Timeout               time.Duration
	Tag                   uint64 // comes back in the Outcome
}

// Query is Call for queries. None ends with its outcome unknown: one that has no result in time is Unavailable. After Resign
// the router returns them like calls.
func (r *Router) Query(queries []Query, done func(Outcome)) {
	r.do(func() {
		for i := range queries {
			r.querier.accept(&queries[i], r.metered(queries[i].Address, queries[i].Method, queries[i].Caller, true, done))
		}
	})
}

// A querier has the queries that are under way. It sends each to one replica of its service's owner (readers.go), and believes a result
// only if that comes from a state at or beyond the query's floor: the read index of a round that began after the query came.
//
// It borrows the rest from calls. A question for an era finds the service and checks the caller's access, and shows no more of a private
// service than a call would. And an instance that must migrate first is sent a call for that.
type querier struct {
	*env
	links    *links
	resolver *resolver
	tracker  *tracker

	byID    map[uint64]*query
	all     []*query // the same in order, and until the next tick some that are done
	lastID  uint64   // it starts at random, so that results for an earlier life are not ours
	groups  map[*group]*readers
	unsent  []*readers // those with frames to send, or a round to begin
	lenders map[lender][]lentSession
}

type query struct {
	grid.Query
	address  []byte
	subject  uint32
	tag      uint64
	done     func(Outcome) // nil once it has been called
	deadline time.Duration
	state    queryState

	service *service
	readers *readers // of the group that it was last meant for
	floor   uint64   // the lowest that a round of that group has given it, or noFloor
	inRound bool     // it is in one of that group's lists
	replica int      // that has its latest attempt, if it is flying
	sentAt  time.Duration
	backoff time.Duration

	result grid.Result // if it is unjudged
	from   grid.ResultHeader
}

const noFloor = math.MaxUint64

type queryState uint8

const (
	queryAsking   queryState = iota // a question or a call of its own is under way
	queryResting                    // until the next tick
	queryUnsent                     // until its round is complete
	queryFlying                     // its latest attempt has had no result
	queryUnjudged                   // it has a result, and no floor yet
)

func (r *querier) accept(in *Query, done func(Outcome)) {
	if r.tracker.resigned {
		done(returned(in.Tag, in.Body, false))
		return
	}
	if r.byID == nil {
		r.byID, r.groups, r.lenders, r.lastID = map[uint64]*query{}, map[*group]*readers{}, map[lender][]lentSession{}, r.world.Random()
	}
	r.lastID++
	copied := slices.Concat(in.Address, in.Method, in.Body)
	q := &query{address: copied[:len(in.Address)], subject: in.Subject, tag: in.Tag, done: done, deadline: r.now + in.Timeout}
	q.ID, q.Caller, q.Method, q.Body = r.lastID, in.Caller, copied[len(in.Address):][:len(in.Method)], copied[len(in.Address)+len(in.Method):]
	_, q.Instance, _ = grid.CutInstance(q.address)
	r.byID[q.ID], r.all, q.backoff = q, append(r.all, q), 2*r.cfg.Limits.Queries.MaxWait.Get()
	r.find(q)
}

// find gives a query its service, and sends it on.
func (r *querier) find(q *query) {
	if q.service = r.resolver.known(q.address); q.service != nil && q.service.admits(q.Caller) {
		r.route(q)
		return
	}
	q.service, q.state = nil, queryAsking
	question := Call{Address: q.address, Caller: q.Caller, Session: grid.SessionID{uint64(q.subject) << 32}, Eras: AsksForEra, Timeout: q.deadline - r.now}
	r.tracker.accept(&question, func(o Outcome) {
		if o.Code != outcome.Replied {
			r.passOn(q, o)
		} else if q.service = r.resolver.known(q.address); q.service != nil && q.done != nil {
			r.route(q)
		} else {
			q.state = queryResting
		}
	})
}

// known returns the service at an address, or an instance's partition, if that has been found. It looks nothing up.
func (r *resolver) known(address []byte) (s *service) {
	if name, key, isInstance := grid.CutInstance(address); !isInstance {
		s = r.byAddress[string(address)]
	} else if c := r.classes[string(name)]; c != nil {
		number, _ := c.place(key)
		if s = c.partitions[number]; s == nil {
			s = r.byAddress[grid.PartitionAddress(c.name, number)]
		}
	}
	if s == nil || s.group == nil {
		return nil
	}
	return s
}

// route has a query wait for the next round of its service's owner. In a quiet group it doesn't wait: the last floor will probably do.
func (r *querier) route(q *query) {
	g := q.service.group
	if r.land(q); g.barred || g.retired {
		q.state = queryResting
		return
	}
	if rs := r.readersOf(g); rs != q.readers {
		q.readers, q.floor, q.inRound = rs, noFloor, false
	}
	rs := q.readers
	if q.state = queryUnsent; !q.inRound {
		q.inRound, rs.next = true, append(rs.next, q)
	}
	if r.list(rs); rs.quiet {
		r.send(q)
	}
}

// land ends a query's flight, if it is on one.
func (r *querier) land(q *query) {
	if q.state == queryFlying {
		q.readers.replicas[q.replica].flying--
		q.readers.flying--
		q.state = queryResting
	}
}

// takeResults takes a FrameResults.
func (r *querier) takeResults(g *group, from uint16, by grid.Path, content []byte) {
	rs, reader := r.groups[g], wire.Read(content)
	if rs == nil || int(from) >= len(rs.replicas) {
		return
	}
	if p := grid.ReadPosition(&reader); p.Round != 0 {
		if reader.Err() == nil {
			r.takePosition(rs, from, by, p)
		}
		return
	}
	header := grid.ReadResultHeader(&reader)
	for result := (grid.Result{}); reader.More(); {
		result.Read(&reader)
		q := r.byID[result.ID]
		if reader.Err() != nil || q == nil || q.readers != rs || q.state == queryAsking {
			continue
		}
		if size := len(result.Body); size > r.cfg.Limits.Replica.SmallCallBytes.Get() && size < len(content)/2 {
			result.Body = bytes.Clone(result.Body) // as in takeAnswers
		}
		r.takeResult(q, int(from), header, &result)
	}
}

// takeResult takes one that shows a state from any attempt, and a refusal only from the latest.
func (r *querier) takeResult(q *query, from int, header grid.ResultHeader, result *grid.Result) {
	latest := q.state == queryFlying && q.replica == from
	switch s := q.service; {
	case result.Status == grid.QueryMoved:
		if s.group == q.readers.group {
			r.tracker.learnRoute(s, result.Route)
		}
		if r.land(q); s.group != q.readers.group || s.route.Epoch > q.Epoch {
			r.route(q)
		}
	case result.Status <= grid.QueryUnmigrated && q.floor == noFloor:
		r.land(q)
		q.state, q.result, q.from = queryUnjudged, *result, header
	case result.Status <= grid.QueryUnmigrated && (latest || header.Index >= q.floor):
		r.judge(q, header, result)
	case !latest:
	case result.Status == grid.QueryBusy:
		r.finish(q, Outcome{Code: outcome.Overloaded, RetryAfter: r.cfg.Limits.Queries.MaxWait.Get(), Body: tooManyQueries})
	case result.Status == grid.QueryOverQuota:
		r.finish(q, Outcome{Code: outcome.RateLimited, RetryAfter: result.Wait + time.Millisecond, Body: []byte(grid.OverQuotaOf(s.access.GetTenant(), "CPU"))})
	default:
		r.avoid(q)
		if q.sentAt+r.limits.TickEvery.Get() <= r.now { // otherwise it rests, so that refusals don't go round at once
			r.route(q)
		}
	}
}

var tooManyQueries = []byte("the service has more queries than its group's replicas can answer in time")

// judge is the one place where a result is believed.
func (r *querier) judge(q *query, from grid.ResultHeader, result *grid.Result) {
	rs := q.readers
	r.land(q)
	q.floor = min(q.floor, rs.end.Index) // the last round is no older than the query's own
	switch {
	case rs.group.barred || rs.group.retired:
		q.state = queryResting
	case from.Index < q.floor:
		r.send(q)
	case from.Cut > rs.openCut: // its caller could carry it to a group that has yet to cut
		q.state = queryResting
	case result.Status == grid.QueryReplied:
		r.finish(q, Outcome{Code: outcome.Replied, Route: result.Route, Body: result.Body})
	case result.Status == grid.QueryRejected:
		r.finish(q, Outcome{Code: outcome.Rejected, Route: result.Route, Body: result.Body})
	case result.Status == grid.QueryPrivate:
		r.resolver.lookUpAgain(q.service)
		r.finish(q, Outcome{Code: outcome.UnknownAddress})
	default:
		r.migrate(q)
	}
}

// passOn ends a query with what has ended its question or its call. That may have run, which is nothing to the query's caller.
func (r *querier) passOn(q *query, o Outcome) {
	switch {
	case o.Returned != nil:
		r.finish(q, returned(0, q.Body, false))
	case o.Code.Kind() == outcome.Unknown:
		r.finish(q, Outcome{Code: outcome.Unavailable})
	case o.Code == outcome.Busy: // no answer in time, so its client may send it again
		r.finish(q, Outcome{Code: outcome.Unavailable, Body: o.Body})
	default:
		r.finish(q, Outcome{Code: o.Code, Route: o.Route, Body: o.Body, RetryAfter: o.RetryAfter})
	}
}

func (r *querier) finish(q *query, o Outcome) {
	done := q.done
	if done == nil {
		return
	}
	r.land(q)
	delete(r.byID, q.ID)
	o.Tag, q.done, q.address, q.Query, q.result = q.tag, nil, nil, grid.Query{}, grid.Result{}
	done(o)
}

func (r *querier) resign() {
	for _, q := range r.all {
		r.finish(q, returned(0, q.Body, false))
	}
}

// tend is called at each tick.
func (r *querier) tend() {
	for _, q := range r.all {
		switch {
		case q.done == nil:
		case q.state == queryAsking: // that has the same timeout, and knows more of the reason
		case q.deadline <= r.now:
			r.finish(q, Outcome{Code: outcome.Unavailable})
		case q.service == nil:
			r.find(q)
		default:
			r.review(q)
		}
	}
	r.all = slices.DeleteFunc(r.all, func(q *query) bool { return q.done == nil })
	for _, g := range r.links.ordered {
		if rs := r.groups[g]; rs != nil {
			r.tendRound(rs)
		}
	}
}

func (r *querier) review(q *query) {
	s, rs := q.service, q.readers
	if s.group.wanted = true; !s.reachable() {
		r.resolver.lookUpAgain(s)
	}
	switch {
	case q.state == queryResting || s.group != rs.group:
		r.route(q)
	case q.state != queryFlying:
	case rs.group.overdue(r.now-q.sentAt) >= q.backoff:
		q.backoff = max(q.backoff, r.backOff(q.backoff))
		fallthrough
	case r.silent(rs, q.replica) && r.choose(rs) != q.replica:
		r.avoid(q)
		r.route(q)
	}
}
