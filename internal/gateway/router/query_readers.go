package router

import (
	"slices"
	"time"

	"meridian/internal/gateway/router/readindex"
	"meridian/internal/protocol/grid"
)

// readers are one group's replicas, as queries see them. The group has one round at a time, and all queries that come during it share the next.
type readers struct {
	group    *group
	replicas []reader
	flying   int  // to all of them
	listed   bool // in querier.unsent
	turn     int  // where the search for a replica begins, so that ties are shared

	round         readindex.Round
	open          bool // that is not complete
	beganAt       time.Duration
	current, next []*query // that wait for this round, and for one that has yet to begin
	wantsRound    bool     // though no query waits for one

	end     grid.LogEnd // of the last complete round
	quiet   bool        // the one before it had the same
	openCut uint64      // see grid.Position
}

// A reader is one of those replicas.
type reader struct {
	flying     int
	serves     bool
	path       grid.Path // by which it has answered. The leader is reached by the path of the calls
	pathRound  uint64    // that round
	unanswered bool
	askedAt    time.Duration // first, since it last answered
	avoidUntil time.Duration

	asks    bool   // the next frame is to ask for its position
	queries []byte // for that frame
}

func (r *querier) readersOf(g *group) *readers {
	rs := r.groups[g]
	if rs == nil {
		rs = &readers{group: g, replicas: make([]reader, r.cfg.Sizes(g.id)), round: readindex.Round{ID: r.world.Random() >> 1}}
		r.groups[g] = rs
	}
	return rs
}

// grow takes news of the group's size: see grid.Sizes.
func (rs *readers) grow(size int) {
	for len(rs.replicas) < size {
		rs.replicas = append(rs.replicas, reader{})
	}
}

func (r *querier) list(rs *readers) {
	if !rs.listed {
		rs.listed, r.unsent = true, append(r.unsent, rs)
	}
}

// choose returns the replica with the shortest queue, among those in the best health. Calls need the leader's time, so it gets one query at a
// time, and only if all followers have deep queues. But it is the first to know that a new entry is verified, so it also gets a lone
// query to a group that is being written.
func (r *querier) choose(rs *readers) (best int) {
	const deepQueue = 8
	const trouble = 1 << 24
	least := -1
	for step := range rs.replicas {
		i := (rs.turn + step) % len(rs.replicas)
		replica := &rs.replicas[i]
		cost := 1 + replica.flying
		switch {
		case !rs.group.leads(uint16(i)):
		case replica.flying > 0:
			cost += trouble
		case rs.quiet || rs.flying > 0:
			cost = deepQueue
		default:
			cost = 0
		}
		switch {
		case r.silent(rs, i):
			cost += 8 * trouble
		case !replica.serves:
			cost += 4 * trouble
		case r.now < replica.avoidUntil:
			cost += 2 * trouble
		}
		if least < 0 || cost < least {
			best, least = i, cost
		}
	}
	return best
}

func (r *querier) silent(rs *readers, i int) bool {
	replica := &rs.replicas[i]
	return replica.unanswered && r.cfg.Limits.Queries.Silence.Reached(rs.group.overdue(r.now-replica.askedAt))
}

// avoid ends a query's flight to a replica that has failed it.
func (r *querier) avoid(q *query) {
	q.readers.replicas[q.replica].avoidUntil = r.now + r.cfg.Limits.Queries.MaxWait.Get()
	r.land(q)
}

// send adds an attempt to the frame for some replica.
func (r *querier) send(q *query) {
	rs := q.readers
	if q.service.group != rs.group {
		r.route(q)
		return
	}
	q.state, q.replica, q.sentAt, q.To, q.Epoch = queryFlying, r.choose(rs), r.now, q.service.id, q.service.route.Epoch
	replica := &rs.replicas[q.replica]
	rs.flying, replica.flying, replica.queries = rs.flying+1, replica.flying+1, q.Append(replica.queries)
	if r.list(rs); r.limits.FrameBytes.Reached(len(replica.queries)) {
		r.sendFrame(rs, q.replica)
	}
}

// flush begins the rounds that are wanted, and sends all frames.
func (r *querier) flush() {
	for _, rs := range r.unsent {
		if rs.listed = false; !rs.open && (len(rs.next) > 0 || rs.wantsRound) {
			r.beginRound(rs)
		}
		for _, withQueries := range [...]bool{true, false} { // those take longer
			for i := range rs.replicas {
				if replica := &rs.replicas[i]; len(replica.queries) > 0 || replica.asks && !withQueries {
					r.sendFrame(rs, i)
				}
			}
		}
	}
	r.unsent = r.unsent[:0]
}

func (r *querier) beginRound(rs *readers) {
	rs.grow(r.cfg.Sizes(rs.group.id))
	rs.round, rs.open, rs.beganAt = readindex.Round{ID: rs.round.ID + 1, Replicas: len(rs.replicas)}, true, r.now
	rs.current, rs.next, rs.wantsRound = rs.next, rs.current[:0], false
	for i := range rs.replicas {
		rs.replicas[i].asks = true
	}
}

func (r *querier) sendFrame(rs *readers, i int) {
	replica, to, header := &rs.replicas[i], grid.NodeID{Group: rs.group.id, Index: uint16(i)}, grid.QueryHeader{Floor: rs.end.Index}
	if replica.asks {
		if header.Round = rs.round.ID; !replica.unanswered {
			replica.unanswered, replica.askedAt = true, r.now
		}
	}
	path := replica.path
	if rs.group.leads(to.Index) && rs.group.usable() {
		path = rs.group.path.Path // a round is complete without the leader, but only the leader says that a cut is open
	}
	r.links.sendBy(path, to, append(header.Frame(make([]byte, 0, 24+len(replica.queries))), replica.queries...))
	if replica.asks && path.Relayed { // the direct path may work again
		r.links.sendBy(grid.Path{}, to, header.Frame(nil))
	}
	if replica.asks, replica.queries = false, replica.queries[:0]; cap(replica.queries) > 2*r.limits.FrameBytes.Get() {
		replica.queries = nil
	}
}

func (r *querier) takePosition(rs *readers, from uint16, by grid.Path, p grid.Position) {
	rs.grow(p.Replicas)
	replica := &rs.replicas[from]
	if p.Round > replica.pathRound || !by.Relayed {
		replica.path, replica.pathRound = by, p.Round
	}
	replica.serves, replica.unanswered, rs.openCut = p.Serves, false, max(rs.openCut, p.OpenCut)
	if !rs.round.Take(from, p) {
		return
	}
	rs.open, rs.quiet, rs.end, rs.turn = false, rs.round.End() == rs.end, rs.round.End(), (rs.turn+1)%len(rs.replicas)
	for _, q := range rs.current {
		if q.done != nil && q.readers == rs {
			r.takeFloor(q, rs.end.Index)
		}
	}
	clear(rs.current)
	if rs.current = rs.current[:0]; len(rs.next) > 0 {
		r.list(rs)
	}
}

// takeFloor keeps the lowest. Each is enough, and an earlier one may be that of an entry which has been replaced.
func (r *querier) takeFloor(q *query, floor uint64) {
	q.floor, q.inRound = min(q.floor, floor), false
	switch q.state {
	case queryUnsent:
		r.send(q)
	case queryUnjudged:
		result := q.result
		r.judge(q, q.from, &result)
	}
}

// tendRound asks again those who have not answered, also by way of others, since the gateway's own links may be cut. While queries
// are in flight it keeps rounds going, which shows who has fallen silent.
func (r *querier) tendRound(rs *readers) {
	ended := func(q *query) bool { return q.done == nil || q.readers != rs }
	rs.current, rs.next = slices.DeleteFunc(rs.current, ended), slices.DeleteFunc(rs.next, ended)
	if len(rs.current)+len(rs.next)+rs.flying == 0 {
		return
	}
	if !rs.open {
		rs.wantsRound = true
		r.list(rs)
		return
	}
	if rs.group.retired || rs.group.overdue(r.now-rs.beganAt) < r.limits.TickEvery.Get() {
		return
	}
	paths := []grid.Path{{}}
	rs.grow(r.cfg.Sizes(rs.group.id))
	if rs.turn = (rs.turn + 1) % len(rs.replicas); rs.round.Counted(uint16(rs.turn)) && !rs.replicas[rs.turn].path.Relayed {
		paths = append(paths, grid.Through(grid.NodeID{Group: rs.group.id, Index: uint16(rs.turn)}))
	} else if rs.group.path.Relayed {
		paths = append(paths, rs.group.path.Path)
	}
	for i := range uint16(len(rs.replicas)) {
		for _, path := range paths {
			if !rs.round.Counted(i) {
				r.links.sendBy(path, grid.NodeID{Group: rs.group.id, Index: i}, grid.QueryHeader{Round: rs.round.ID}.Frame(nil))
			}
		}
	}
}
