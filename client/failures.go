package client

import (
	"slices"
	"time"
)

// failureMemory is how long a gateway's failure bears on the order in which gateways get a change.
const failureMemory = time.Minute

// A setback is the latest failure of a request at one gateway.
type setback struct {
	at         time.Time
	unanswered int // how many requests in a row were sent, and had no answer from the gateway itself
}

func (s setback) seemsDead() bool { return s.unanswered > 1 }

func (r *route) lateSetback() setback {
	if s := r.setback.Load(); s != nil && time.Since(s.at) < failureMemory {
		return *s
	}
	return setback{}
}

func (r *route) fail(unanswered bool) {
	s := setback{at: time.Now()}
	if unanswered {
		s.unanswered = r.lateSetback().unanswered + 1
	}
	r.setback.Store(&s)
}

// A visit is one gateway's turn at a request.
type visit struct {
	gateway int64
	again   bool // it has passed once, since it isn't ready
	setback
}

// visits begins with the preferred gateway. A read goes on after any failure. A change can't, so its next try begins with
// those that have gone longest without one.
func (f *failover) visits(reads bool) []visit {
	order, first := make([]visit, len(f.routes)), f.preferred.Load()
	for turn := range order {
		v := &order[turn]
		if v.gateway = (first + int64(turn)) % int64(len(order)); !reads {
			v.setback = f.routes[v.gateway].lateSetback()
		}
	}
	slices.SortStableFunc(order, func(a, b visit) int { return a.at.Compare(b.at) })
	return order
}

// comeAgain gives a gateway that has passed another turn: after the rest, but before any that seems dead. The proxy of that one
// would leave a change in doubt, and the turn would never come.
func comeAgain(order []visit, turn int) []visit {
	place := turn + 1
	for place < len(order) && !order[place].seemsDead() {
		place++
	}
	return slices.Insert(order, place, visit{gateway: order[turn].gateway, again: true})
}
