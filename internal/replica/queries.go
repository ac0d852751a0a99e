package replica

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica/queries"
)

// A queryDoor joins package queries to its replica. It belongs to the control lane.
type queryDoor struct {
	r     *Replica
	guard *queries.Guard
	desk  *queries.Desk // made for the first query

	answered, sampled uint64 // results that have left, without refusals
	sampledAt         time.Duration
	perSecond         float64

	wanted   uint64 // the last entry that queries wait to have run or verified
	wantedAt time.Duration
	nudging  bool
}

// count is called at least at each tick.
func (q *queryDoor) count() (answered uint64, perSecond float64) {
	if now := q.r.world.Elapsed(); now-q.sampledAt >= time.Second {
		q.perSecond = float64(q.answered-q.sampled) / (now - q.sampledAt).Seconds()
		q.sampled, q.sampledAt = q.answered, now
	}
	return q.answered, q.perSecond
}

// take takes a FrameQueries.
func (q *queryDoor) take(from sender, content []byte) {
	r, reader := q.r, wire.Read(content)
	header := grid.ReadQueryHeader(&reader)
	if header.Round != 0 {
		r.reply(from, q.position(header.Round).Frame())
	}
	if !reader.More() {
		return
	}
	if q.desk == nil {
		q.desk = queries.New(queries.Config{
			World: r.world, Limits: r.cfg.Limits, Replicas: r.cfg.Replicas, Guard: q.guard, Store: r.store, State: r.applier.queryState,
			Load: r.cfg.Load, Cached: r.cfg.Cached,
			Answered: func(b queries.Batch) { r.control.Do(func() { q.release(b) }) },
			Used:     func(tenant string, fuel int64) { r.control.Do(func() { q.report(tenant, fuel) }) },
		})
	}
	steady := r.steady.Now()
	q.desk.Take(queries.Request{
		Asker: queries.Asker{Gateway: from.NodeID, Path: from.path}, Floor: header.Floor, Queries: reader.Rest(),
		Steady: steady, Wall: steady.Add(r.state.wallOffset),
	})
	q.want(header.Floor)
}

func (q *queryDoor) position(round uint64) grid.Position {
	r := q.r
	p := grid.Position{Round: round, End: grid.LogEnd{Index: r.log.Last()}, Counts: r.node.Trusted(), Replicas: r.cfg.Replicas}
	p.End.Term, _ = r.log.Term(p.End.Index)
	p.Incarnation, p.Roster = r.node.Roster()
	p.Serves = p.Counts && r.fit() && !r.limits.FeedEntries.Exceeded(r.state.runnable(r.node.Commit()))
	if l := r.leader; l != nil {
		p.OpenCut = l.openCut()
	}
	return p
}

// queryState is called while the machine lane is kept out.
func (a *applier) queryState() queries.State {
	if a.machine == nil {
		return queries.State{}
	}
	return queries.State{Host: a.host, Generation: a.generation, ResultHeader: grid.ResultHeader{Index: a.machine.Index(), Cut: a.machine.LastCut()}}
}

// release is the one door by which results leave. The gateway asks again for those that never do.
func (q *queryDoor) release(b queries.Batch) {
	r, g, to := q.r, &q.r.state.verification, sender{b.Gateway, b.Path}
	send := func() {
		q.answered += uint64(b.Count)
		r.reply(to, b.Frame)
	}
	switch {
	case r.stopped.Load():
	case b.Index == 0:
		r.reply(to, b.Frame)
	case b.Generation != r.state.generation:
	case b.Index <= g.verified.index:
		send()
	case !r.limits.MaxQueuedBytes.Reached(2 * g.gate.questionBytes): // the other half is for questions
		g.gate.hold(pending{b.Index, send, func() {}, len(b.Frame), r.world.Elapsed()})
		q.want(b.Index)
	}
}

// want has a follower ask its leader for an entry, its commit and its verification, unless later entries bring those soon.
func (q *queryDoor) want(index uint64) {
	r := q.r
	if index <= r.state.verification.verified.index || r.leader != nil {
		return
	}
	if q.wantedAt = r.world.Elapsed(); q.nudging {
		q.wanted = max(q.wanted, index)
		return
	}
	q.wanted, q.nudging = index, true
	q.nudgeLater(index)
}

func (q *queryDoor) nudgeLater(index uint64) {
	r := q.r
	r.control.After(r.cfg.Limits.Queries.Nudge.Use(), func() {
		verified, givenUp := r.state.verification.verified.index, r.cfg.Limits.Queries.MaxLag.Reached(r.world.Elapsed()-q.wantedAt)
		if q.nudging = q.wanted > verified && !givenUp && r.leader == nil && !r.state.restoring && !r.stopped.Load(); !q.nudging {
			return
		}
		if index > verified {
			q.nudge(min(index, max(r.log.Last(), verified+1)))
		}
		q.nudgeLater(q.wanted)
	})
}

func (q *queryDoor) nudge(index uint64) {
	r := q.r
	if r.state.waitsFor == 0 {
		r.node.AwaitCommit(index)
	}
	if ask := (hashFrame{asks: true, index: index}); r.known.Known {
		r.sendHash(r.known.Index, ask)
	} else {
		r.askOnce(index)
	}
}

// report tells the leader of the fuel that has gone on a tenant's queries. It is not sent again, so a loss is the tenant's gain.
func (q *queryDoor) report(tenant string, fuel int64) {
	r := q.r
	if r.leader != nil {
		r.leader.chargeQueries(tenant, fuel)
		r.settle()
	} else if r.known.Known {
		frame := wire.Bytes(wire.Uint([]byte{byte(grid.FrameQueryUse)}, fuel), tenant)
		r.world.Send(grid.NodeID{Group: r.cfg.Self.Group, Index: r.known.Index}, grid.Urgent, frame)
	}
}

// maxQueryFuel is far more than a replica can use between two reports, and keeps their sums from overflowing.
const maxQueryFuel = 1 << 40

func (l *leader) onQueryUse(content []byte) {
	reader := wire.Read(content)
	if fuel, tenant := reader.Uint(), string(reader.Bytes()); fuel <= maxQueryFuel && grid.CheckTenant(tenant) == nil {
		l.chargeQueries(tenant, int64(fuel))
	}
}

func (l *leader) chargeQueries(tenant string, fuel int64) {
	news := l.observations.note()
	if i := slices.IndexFunc(news.QueryUses, func(u *control.QueryUse) bool { return u.Tenant == tenant }); i >= 0 {
		news.QueryUses[i].Fuel = min(news.QueryUses[i].Fuel+fuel, maxQueryFuel)
	} else {
		news.QueryUses = append(news.QueryUses, &control.QueryUse{Tenant: tenant, Fuel: fuel})
	}
}
