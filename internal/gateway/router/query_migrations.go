package router

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// After a class's upgrade, the first query to an instance finds data that the new code can't read. The router then calls
// grid.MethodMigrate there, as the query's caller, and asks again. Its sessions are lent to one instance after another, so that
// a partition keeps a few records however many instances wake.

// A lender has the idle sessions of one subject at one partition.
type lender struct {
	partition *service
	subject   uint32
}

type lentSession struct {
	id     grid.SessionID
	number uint64 // the last that has run
	usedAt time.Duration
}

// maxLenders is the number at which all are forgotten.
const maxLenders = 1 << 14

func (r *querier) migrate(q *query) {
	from := lender{q.service, q.subject}
	session := r.lend(from)
	call := Call{
		Address: q.address, Method: []byte(grid.MethodMigrate), Caller: q.Caller, Session: session.id, Number: session.number, Received: session.number - 1,
		FirstSent: r.wall.Now(), Eras: RoutersEra, Timeout: q.deadline - r.now,
	}
	q.state = queryAsking
	r.tracker.accept(&call, func(o Outcome) {
		if o.Code.Ran() {
			r.lenders[from] = append(r.lenders[from], session)
		}
		switch {
		case o.Code == outcome.Replied && q.done != nil:
			q.ID, q.readers = r.renumber(q), nil // no earlier round or result will do
			r.route(q)
		case o.Code == outcome.Rejected || o.Code == outcome.UnknownAddress || o.RetryAfter > 0 || r.tracker.resigned:
			r.passOn(q, o)
		default:
			q.state = queryResting
		}
	})
}

func (r *querier) renumber(q *query) uint64 {
	delete(r.byID, q.ID)
	r.lastID++
	r.byID[r.lastID] = q
	return r.lastID
}

// lend returns a session, with the number of the first call under a new lease.
func (r *querier) lend(from lender) (s lentSession) {
	if len(r.lenders) >= maxLenders {
		clear(r.lenders)
	}
	if idle := r.lenders[from]; len(idle) > 0 {
		s, r.lenders[from] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	start, left := grid.NextLease(s.number)
	if s.number == 0 || !left || r.now-s.usedAt > r.cfg.Limits.Client.SessionTTL.Get()/2 {
		s.id = grid.SessionID{uint64(from.subject)<<32 | r.world.Random()>>32, r.world.Random()}
	}
	return lentSession{s.id, start + 1, r.now}
}
