// Package scheduler decides whose turn it is, and for how much fuel. It never looks into a service, whose type is S, and runs none.
//
// A group's time is divided among the tenants that have work, and only then among each one's services. This is start-time fair
// queueing over rounds: a tenant counts the fuel that it has been served, those that have had least go first, and each gets what
// brings it level. One that has been idle counts from the floor, where the least served of the others stands, so it saves up nothing.
//
// Shorter turns for the services of a large tenant would give the same shares. But a handler can't be cut short, so a small
// tenant would still wait for one of each of them. journal/tenants.md has the figures.
package scheduler

import (
	"cmp"
	"math"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/sandbox"
	"meridian/internal/storage/store"
)

// A Scheduler plans a group's rounds. Each takes Activate, Plan, and once the shards have run, Settle. EndEntry follows the last.
type Scheduler[S comparable] struct {
	Limits *limits.Host
	Shards [store.Parts]*Shard[S]
	Cores  int // the leader's, as the entry at hand has them

	floor   int64
	active  []*Tenant[S]
	inOrder bool  // the round at hand is for those whose shards run one after another
	price   int64 // how many times its fuel counts as served
}

// Activate returns the tenants that have work, the least served first, and counts that work. The caller must set their Tight.
func (c *Scheduler[S]) Activate() []*Tenant[S] {
	for _, t := range c.active {
		t.waiting.services, t.waiting.messages = 0, 0
	}
	c.active = c.active[:0]
	for _, w := range c.Shards {
		w.dropIdle()
		for _, sh := range w.Listed {
			t := sh.Tenant
			if t.waiting.services == 0 {
				t.Served, c.active = max(t.Served, c.floor), append(c.active, t)
			}
			t.waiting.services, t.waiting.messages = t.waiting.services+sh.Len(), t.waiting.messages+sh.Messages
		}
	}
	slices.SortFunc(c.active, func(a, b *Tenant[S]) int {
		if a.Served != b.Served {
			return cmp.Compare(a.Served, b.Served)
		}
		return cmp.Or(a.waiting.messages-b.waiting.messages, a.Rank-b.Rank)
	})
	return c.active
}

// Plan divides a budget among those tenants, and each one's part among the shards. The least served gets at least one turn.
func (c *Scheduler[S]) Plan(budget, turn int64) {
	if len(c.active) == 0 {
		return
	}
	c.inOrder = c.active[0].runsInOrder()
	c.price = c.priceOfRound()
	level := c.active[0].Served + max(budget/int64(len(c.active)), turn, 1)
	for _, t := range c.active {
		part := min(level-t.Served, budget)
		if part <= 0 {
			return
		}
		if budget -= part; t.runsInOrder() != c.inOrder {
			continue // its part is left for a round of its own kind
		}
		var weights [store.Parts]int64
		var total int64
		for i := range t.Shares {
			if sh := &t.Shares[i]; sh.listed {
				weights[i] = int64(c.Weight(t, sh.Len(), sh.Messages))
				total += weights[i]
			}
		}
		for i, w := range c.Shards {
			if sh := &t.Shares[i]; weights[i] > 0 {
				sh.Budget = max(1, part*weights[i]/total/c.price)
				w.Plan, w.Budget = append(w.Plan, sh), w.Budget+sh.Budget
			}
		}
	}
}

// InOrder reports whether the round's shards must run one after another.
func (c *Scheduler[S]) InOrder() bool { return c.inOrder }

// priceOfRound is 1, unless the round's shards run one after another. It then takes the time of as many cores as the
// tenants that wait for it would use.
func (c *Scheduler[S]) priceOfRound() int64 {
	if !c.inOrder {
		return 1
	}
	waiting := 0
	for i := range store.Parts {
		if slices.ContainsFunc(c.active, func(t *Tenant[S]) bool { return t.Shares[i].listed && !t.runsInOrder() }) {
			waiting++
		}
	}
	return int64(max(1, min(waiting, c.Cores)))
}

// Weight returns how many turns some of a tenant's services get, with so many messages waiting for them. Each gets one, or more if its
// backlog is above the average. So backlogs that have built up together drain together, as if they were one queue in
// order of arrival, and yet no service has less than half of an equal share. With equal turns the most called services
// would finish last, and so would every client's call that needs one of them.
func (c *Scheduler[S]) Weight(t *Tenant[S], services, messages int) int {
	return max(services, min(messages*t.waiting.services/max(1, t.waiting.messages), services*c.Limits.MaxTurns.Use()))
}

// Settle charges the tenants for what a shard has done in a round, and ends its plan. It returns the most that any of them has been served.
func (c *Scheduler[S]) Settle(w *Shard[S], entryBudget int64) (most int64) {
	for _, sh := range w.Plan {
		c.Charge(sh.Tenant, sh.Spent*c.price, entryBudget)
		most, sh.Spent = max(most, sh.Tenant.Served), 0
	}
	w.Plan, w.Budget = w.Plan[:0], 0
	return most
}

// maxLead is how far a tenant can be ahead of the floor, beyond an entry's budget. It bounds the wait of one that has run while
// another's slow services could not.
const maxLead = 2 * sandbox.MaxFuel

// Charge counts fuel as served.
func (c *Scheduler[S]) Charge(t *Tenant[S], fuel, entryBudget int64) {
	t.Served = max(t.Served, min(max(t.Served, c.floor)+fuel, c.floor+maxLead+entryBudget))
}

// Lead returns how far a tenant is ahead of the floor. A checkpoint has only that, so the floor is 0 after one is loaded.
func (c *Scheduler[S]) Lead(t *Tenant[S]) int64 { return max(0, t.Served-c.floor) }

// EndEntry raises the floor. If no tenant is left waiting, it forgives what all have been served, which is at most so much.
// Services that sit out don't count as waiting.
func (c *Scheduler[S]) EndEntry(most int64) {
	least := int64(math.MaxInt64)
	for _, w := range c.Shards {
		for _, sh := range w.Listed {
			if sh.Len() > 0 {
				least = min(least, sh.Tenant.Served)
			}
		}
	}
	if least == math.MaxInt64 {
		least = most
	}
	c.floor = max(c.floor, least)
}

// OneIsBehind reports whether every other tenant with work is a whole handler ahead of the round's first. That one's slow
// services then wait for no overrun to be made up for, or the others could keep them waiting with overruns of their own.
func (c *Scheduler[S]) OneIsBehind() bool {
	return len(c.active) > 1 && c.active[1].Served-c.active[0].Served > sandbox.MaxFuel
}
