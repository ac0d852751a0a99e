package admission

import (
	"container/heap"
	"time"
)

// TimeShares is a queue whose holders get equal time, whatever their items cost. The holder that has used least goes next, and each
// one's items stay in order. Time in which a holder had nothing is not saved up. The zero value is empty.
type TimeShares[K comparable, V any] struct {
	holders map[K]*sharer[K, V]
	order   sharers[K, V] // one with no item stays until its turn comes, so that it can't shed what it has used
	last    *sharer[K, V] // of the last Pop
	level   time.Duration // what that had used by then, with which a newcomer begins
	tickets uint64
	items   int
}

type sharer[K comparable, V any] struct {
	key    K
	items  []V // oldest first
	used   time.Duration
	ticket uint64 // equals take turns by it
	place  int
}

// Len counts the items.
func (t *TimeShares[K, V]) Len() int { return t.items }

// Push adds an item behind its holder's others.
func (t *TimeShares[K, V]) Push(key K, item V) {
	h := t.holders[key]
	if h == nil {
		if t.holders == nil {
			t.holders = map[K]*sharer[K, V]{}
		}
		t.tickets++
		h = &sharer[K, V]{key: key, used: t.level, ticket: t.tickets}
		t.holders[key] = h
		heap.Push(&t.order, h)
	}
	h.items, t.items = append(h.items, item), t.items+1
}

// Pop takes the next item, which must exist.
func (t *TimeShares[K, V]) Pop() V {
	for len(t.order[0].items) == 0 {
		delete(t.holders, heap.Pop(&t.order).(*sharer[K, V]).key)
	}
	h := t.order[0]
	item := h.items[0]
	clear(h.items[:1])
	h.items, t.items = h.items[1:], t.items-1
	t.tickets++
	t.last, t.level, h.ticket = h, h.used, t.tickets
	heap.Fix(&t.order, 0)
	return item
}

// Charge says what the item of the last Pop has cost.
func (t *TimeShares[K, V]) Charge(cost time.Duration) {
	t.last.used += cost
	heap.Fix(&t.order, t.last.place)
}

// sharers is a heap.Interface.
type sharers[K comparable, V any] []*sharer[K, V]

func (s sharers[K, V]) Len() int { return len(s) }

func (s sharers[K, V]) Less(i, j int) bool {
	return s[i].used < s[j].used || s[i].used == s[j].used && s[i].ticket < s[j].ticket
}

func (s sharers[K, V]) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].place, s[j].place = i, j
}

func (s *sharers[K, V]) Push(x any) {
	h := x.(*sharer[K, V])
	h.place, *s = len(*s), append(*s, h)
}

func (s *sharers[K, V]) Pop() any {
	last := len(*s) - 1
	h := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return h
}
