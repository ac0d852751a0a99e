package timers

import (
	"cmp"

	"github.com/tidwall/btree"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

type key[K any] interface {
	record.Key
	before(other K) bool
}

type work[K any] interface {
	record.Value
	// Charge returns the memory that it is charged.
	Charge(name K) int
	// due returns when it is due unless it has failed, the time that breaks a tie, and its failure or nil.
	due() (at, askedFor grid.Time, _ *Failure)
}

type slot[K key[K]] struct {
	at, askedFor grid.Time
	name         K
}

func (a slot[K]) before(b slot[K]) bool {
	order := cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.askedFor, b.askedFor))
	return order < 0 || order == 0 && a.name.before(b.name)
}

// A schedule is a table of work in the order of its times, which are in the service's calendar.
type schedule[K key[K], V work[K]] struct {
	table   record.Table[K, V]
	order   *btree.BTreeG[slot[K]] // or nil, until it is needed
	account *budgets.Account
	kind    budgets.Kind
	chances *uint64
	failed  int
	counted func(name K, v V, sign int) // is told of each that comes (+1) or goes (-1)
	space   *record.Space
}

func (s *schedule[K, V]) init(space *record.Space, account *budgets.Account, kind budgets.Kind, chances *uint64) {
	s.table.Init(space)
	s.space, s.account, s.kind, s.chances = space, account, kind, chances
}

// Len counts the pieces of work.
func (s *schedule[K, V]) Len() int { return s.table.Len() }

// Failed counts those whose handlers have failed.
func (s *schedule[K, V]) Failed() int { return s.failed }

// Find returns one for reading, or nil.
func (s *schedule[K, V]) Find(name K) *V { return s.table.Find(name) }

// All yields them for reading, in no order.
func (s *schedule[K, V]) All(yield func(K, *V) bool) { s.table.All(yield) }

// InOrder yields them for reading, the earliest first.
func (s *schedule[K, V]) InOrder(yield func(K, *V) bool) {
	s.sorted().Scan(func(next slot[K]) bool { return yield(next.name, s.Find(next.name)) })
}

// Next returns the earliest and its time, or grid.Never.
func (s *schedule[K, V]) Next() (name K, at grid.Time) {
	if s.Len() == 0 {
		return name, grid.Never
	}
	first, _ := s.sorted().Min()
	return first.name, first.at
}

// Set adds one, or replaces that with the same name.
func (s *schedule[K, V]) Set(name K, v V) {
	s.Take(name)
	if s.order != nil {
		s.order.Set(s.slotOf(name, v))
	}
	*s.table.Edit(name) = v
	s.count(name, v, +1)
}

// Take removes one, if it is there, and returns it.
func (s *schedule[K, V]) Take(name K) V {
	v, ok := s.table.Get(name)
	if ok {
		if s.order != nil {
			s.order.Delete(s.slotOf(name, v))
		}
		s.table.Remove(name)
		s.count(name, v, -1)
	}
	return v
}

// Reorder follows a change in the service's count of chances.
func (s *schedule[K, V]) Reorder() { s.order = nil }

// Clear forgets all, for a service whose pairs have been dropped.
func (s *schedule[K, V]) Clear() {
	s.countAll(-1)
	s.table.Init(s.space)
	s.order = nil
}

// Save writes the records that have changed.
func (s *schedule[K, V]) Save() { s.table.Save() }

// Adopt charges the records that were restored, once their service is to run here.
func (s *schedule[K, V]) Adopt() { s.countAll(+1) }

func (s *schedule[K, V]) restore(name K, v V, sum store.Sum) {
	s.table.Restore(name, v, sum)
	s.order = nil
}

func (s *schedule[K, V]) slotOf(name K, v V) slot[K] {
	at, askedFor, f := v.due()
	if f != nil && f.chance == *s.chances {
		at = f.retryAt
	}
	return slot[K]{at, askedFor, name}
}

func (s *schedule[K, V]) sorted() *btree.BTreeG[slot[K]] {
	if s.order == nil {
		s.order = btree.NewBTreeGOptions(slot[K].before, btree.Options{NoLocks: true})
		for name, v := range s.All {
			s.order.Set(s.slotOf(name, *v))
		}
	}
	return s.order
}

func (s *schedule[K, V]) countAll(sign int) {
	for name, v := range s.All {
		s.count(name, *v, sign)
	}
}

func (s *schedule[K, V]) count(name K, v V, sign int) {
	s.account.Reserve(s.kind, sign*v.Charge(name))
	s.counted(name, v, sign)
	if _, _, f := v.due(); f != nil {
		s.failed += sign
	}
}
