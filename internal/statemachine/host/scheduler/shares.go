package scheduler

import (
	"slices"

	"meridian/internal/storage/store"
)

// A Tenant is what the scheduler keeps of one. During a round, a shard changes only its own share of it.
type Tenant[S comparable] struct {
	Rank    int                              // its place among all, by name
	Tight   bool                             // the round at hand could use up its quota of bytes
	Served  int64                            // fuel
	waiting struct{ services, messages int } // when the round began
	Shares  [store.Parts]Share[S]
}

// Init must be called once the tenant is in its place in memory.
func (t *Tenant[S]) Init() {
	for part := range t.Shares {
		t.Shares[part].Tenant = t
	}
}

// runsInOrder reports whether the tenant's shards must not run side by side.
func (t *Tenant[S]) runsInOrder() bool {
	shards := 0
	for i := 0; t.Tight && i < len(t.Shares); i++ {
		if t.Shares[i].listed {
			shards++
		}
	}
	return shards > 1
}

// A Share is one tenant's part of one shard.
type Share[S comparable] struct {
	Tenant *Tenant[S]
	Ring[S]
	Messages int  // that wait for its services
	listed   bool // in its shard

	Budget, Spent int64 // of the round at hand, in fuel as it is charged

	// The host counts these here for the tenant's quotas, since only one shard writes to a share.
	Kept        int64 // bytes of its services' outcomes that await a retry
	Used, Grown int64 // in the round at hand: the fuel of its handlers, and the bytes that they have added
}

// Shares are some of one shard's.
type Shares[S comparable] []*Share[S]

// Len counts their services that have work.
func (shares Shares[S]) Len() (services int) {
	for _, sh := range shares {
		services += sh.Len()
	}
	return services
}

// All yields those.
func (shares Shares[S]) All(yield func(S) bool) {
	for _, sh := range shares {
		for _, q := range sh.Queues() {
			for s := range q.All {
				if !yield(s) {
					return
				}
			}
		}
	}
}

// A Shard is what the scheduler keeps of one.
type Shard[S comparable] struct {
	Listed Shares[S] // those that may have work, in the order of their tenants' names
	Plan   Shares[S] // those that run in this round, in order
	Budget int64     // of fuel, in this round
}

// List must be called before a service is put in a share's ring.
func (w *Shard[S]) List(sh *Share[S]) {
	if !sh.listed {
		w.insert(sh)
	}
}

func (w *Shard[S]) insert(sh *Share[S]) {
	all := append(w.Listed, sh)
	for i := len(all) - 1; i > 0 && all[i-1].Tenant.Rank > sh.Tenant.Rank; i-- {
		all[i-1], all[i] = sh, all[i-1]
	}
	w.Listed, sh.listed = all, true
}

func (w *Shard[S]) dropIdle() {
	w.Listed = slices.DeleteFunc(w.Listed, func(sh *Share[S]) bool {
		sh.listed = sh.Len() > 0
		return !sh.listed
	})
}
