package host

import (
	"cmp"
	"math"
	"slices"

	"meridian/internal/sandbox"
	"meridian/internal/storage/store"
)

// A group's time is divided among the tenants that have work, and only then among each one's services. This is start-time fair
// queueing over rounds: a tenant counts the fuel that it has been served, those that have had least go first, and each gets what
// brings it level. One that has been idle counts from the floor, where the least served of the others stands, so it saves up nothing.
//
// Shorter turns for the services of a large tenant would give the same shares. But a handler can't be cut short, so a small
// tenant would still wait for one of each of them. journal/tenants.md has the figures.

// A share is one tenant's part of one shard.
type share struct {
	tenant *tenant
	ring
	messages int   // that wait for its services
	listed   bool  // in its shard's rings
	kept     int64 // bytes of its services' outcomes that await a retry

	// Of the round at hand.
	budget, spent int64 // fuel, as it is charged
	used, grown   int64 // the fuel of its handlers, and the bytes that they have added
}

// rings are the shares of one shard that may have work, in the order of their tenants' names.
type rings []*share

func (rs *rings) list(sh *share) {
	if !sh.listed {
		rs.insert(sh)
	}
}

func (rs *rings) insert(sh *share) {
	all := append(*rs, sh)
	for i := len(all) - 1; i > 0 && all[i-1].tenant.rank > sh.tenant.rank; i-- {
		all[i-1], all[i] = sh, all[i-1]
	}
	*rs, sh.listed = all, true
}

func (rs *rings) dropIdle() {
	*rs = slices.DeleteFunc(*rs, func(sh *share) bool {
		sh.listed = sh.len() > 0
		return !sh.listed
	})
}

func (rs rings) len() (services int) {
	for _, sh := range rs {
		services += sh.len()
	}
	return services
}

func (rs rings) all(yield func(*service) bool) {
	for _, sh := range rs {
		for s := range sh.all {
			if !yield(s) {
				return
			}
		}
	}
}

// ring returns the ring in which the service takes its turns, to put it there.
func (s *service) ring() *ring {
	s.shard.turns.list(s.share)
	return &s.share.ring
}

// planRound divides a budget among the tenants, and each one's part among the shards.
func (h *Host) planRound(budget int64) {
	active := h.activeTenants()
	if len(active) == 0 {
		return
	}
	for _, t := range active {
		t.tight = h.tightFor(t, budget)
	}
	h.tenants.inOrder = active[0].runsInOrder()
	h.tenants.price = h.tenants.priceOfRound()
	level := active[0].served + max(budget/int64(len(active)), fuel(h.limits.TurnWork.Get()), 1)
	for _, t := range active {
		part := min(level-t.served, budget)
		if part <= 0 {
			return
		}
		if budget -= part; t.runsInOrder() != h.tenants.inOrder {
			continue // its part is left for a round of its own kind
		}
		var weights [store.Parts]int64
		var total int64
		for i := range t.shares {
			if sh := &t.shares[i]; sh.listed {
				weights[i] = int64(h.weight(t, sh.len(), sh.messages))
				total += weights[i]
			}
		}
		for i, w := range h.shards {
			if sh := &t.shares[i]; weights[i] > 0 {
				sh.budget = max(1, part*weights[i]/total/h.tenants.price)
				w.plan, w.budget = append(w.plan, sh), w.budget+sh.budget
			}
		}
	}
}

// priceOfRound is 1, unless the round's shards run one after another. It then takes the time of as many cores as the
// tenants that wait for it would use.
func (ts *tenants) priceOfRound() int64 {
	if !ts.inOrder {
		return 1
	}
	waiting := 0
	for i := range store.Parts {
		if slices.ContainsFunc(ts.active, func(t *tenant) bool { return t.shares[i].listed && !t.runsInOrder() }) {
			waiting++
		}
	}
	return int64(max(1, min(waiting, ts.cores)))
}

// activeTenants returns those that have work, the least served first, and counts that work.
func (h *Host) activeTenants() []*tenant {
	ts := &h.tenants
	for _, t := range ts.active {
		t.waiting.services, t.waiting.messages = 0, 0
	}
	ts.active = ts.active[:0]
	for _, w := range h.shards {
		w.turns.dropIdle()
		for _, sh := range w.turns {
			t := sh.tenant
			if t.waiting.services == 0 {
				t.served, ts.active = max(t.served, ts.floor), append(ts.active, t)
				t.countKept()
			}
			t.waiting.services, t.waiting.messages = t.waiting.services+sh.len(), t.waiting.messages+sh.messages
		}
	}
	slices.SortFunc(ts.active, func(a, b *tenant) int {
		if a.served != b.served {
			return cmp.Compare(a.served, b.served)
		}
		return cmp.Or(a.waiting.messages-b.waiting.messages, a.rank-b.rank)
	})
	return ts.active
}

// settleRound charges the tenants for what a shard has done in a round, and ends its plan.
func (h *Host) settleRound(w *shard) (most int64) {
	for _, sh := range w.plan {
		t := sh.tenant
		h.tenants.serve(t, sh.spent*h.tenants.price, h.round.budget)
		if most = max(most, t.served); sh.used != 0 || sh.grown != 0 {
			h.chargeQuota(t, sh.used, sh.grown)
		}
		sh.spent, sh.used, sh.grown = 0, 0, 0
	}
	w.plan, w.budget = w.plan[:0], 0
	return most
}

// maxLead is how far a tenant can be ahead of the floor, beyond an entry's budget. It bounds the wait of one that has run while
// another's slow services could not.
const maxLead = 2 * sandbox.MaxFuel

func (ts *tenants) serve(t *tenant, fuel, budget int64) {
	t.served = max(t.served, min(max(t.served, ts.floor)+fuel, ts.floor+maxLead+budget))
}

// raiseFloor ends an entry's turns. If no tenant is left waiting, it forgives what all have been served, which is at most so much.
// Services that sit out don't count as waiting.
func (h *Host) raiseFloor(most int64) {
	least := int64(math.MaxInt64)
	for _, w := range h.shards {
		for _, sh := range w.turns {
			if sh.len() > 0 {
				least = min(least, sh.tenant.served)
			}
		}
	}
	if least == math.MaxInt64 {
		least = most
	}
	h.tenants.floor = max(h.tenants.floor, least)
}

// oneIsBehind reports whether every other tenant with work is a whole handler ahead of the round's first. That one's slow
// services then wait for no overrun to be made up for, or the others could keep them waiting with overruns of their own.
func (ts *tenants) oneIsBehind() bool {
	return len(ts.active) > 1 && ts.active[1].served-ts.active[0].served > sandbox.MaxFuel
}
