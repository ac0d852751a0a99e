package admission

import "slices"

// Turns is a queue in which holders take turns, one item each, and each holder's items stay in order. So a holder waits for one
// item of each other, however many those have. Its items may be queues themselves. The zero value is empty.
type Turns[K comparable, V any] struct {
	holders map[K]*holder[K, V]
	order   []*holder[K, V] // those that have items and aren't paused, the next first
	paused  []*holder[K, V]
	items   int
}

type holder[K comparable, V any] struct {
	key    K
	items  []V // oldest first
	paused bool
}

// Len counts the items, those of paused holders included.
func (t *Turns[K, V]) Len() int { return t.items }

// Idle reports whether there is no item, and no holder is paused.
func (t *Turns[K, V]) Idle() bool { return len(t.holders) == 0 }

func (t *Turns[K, V]) holder(key K) *holder[K, V] {
	h := t.holders[key]
	if h == nil {
		if t.holders == nil {
			t.holders = map[K]*holder[K, V]{}
		}
		h = &holder[K, V]{key: key}
		t.holders[key] = h
	}
	return h
}

// enlist puts last a holder that is in neither list, or forgets it if it has nothing.
func (t *Turns[K, V]) enlist(h *holder[K, V]) {
	if len(h.items) > 0 {
		t.order = append(t.order, h)
	} else {
		delete(t.holders, h.key)
	}
}

// Push adds an item behind its holder's others.
func (t *Turns[K, V]) Push(key K, item V) {
	h := t.holder(key)
	if h.items, t.items = append(h.items, item), t.items+1; len(h.items) == 1 && !h.paused {
		t.enlist(h)
	}
}

// Front returns the item whose turn it is, or nil. It is valid until the next change.
func (t *Turns[K, V]) Front() *V {
	if len(t.order) == 0 {
		return nil
	}
	return &t.order[0].items[0]
}

// Pop takes that item, which must exist, and ends its holder's turn.
func (t *Turns[K, V]) Pop() V {
	h := t.order[0]
	item := t.shift(h)
	if len(t.order) > 1 || len(h.items) == 0 {
		t.order[0], t.order = nil, t.order[1:]
		t.enlist(h)
	}
	return item
}

func (t *Turns[K, V]) shift(h *holder[K, V]) V {
	item := h.items[0]
	clear(h.items[:1])
	h.items, t.items = h.items[1:], t.items-1
	return item
}

// Pause leaves a holder out of the turns until Resume. It need have no item, and must not be paused.
func (t *Turns[K, V]) Pause(key K) {
	h := t.holder(key)
	t.order = slices.DeleteFunc(t.order, func(other *holder[K, V]) bool { return other == h })
	h.paused, t.paused = true, append(t.paused, h)
}

// Resume follows Pause.
func (t *Turns[K, V]) Resume(key K) {
	h := t.holders[key]
	h.paused, t.paused = false, slices.DeleteFunc(t.paused, func(other *holder[K, V]) bool { return other == h })
	t.enlist(h)
}

// Trim removes each holder's oldest items, for as long as remove returns true.
func (t *Turns[K, V]) Trim(remove func(*V) bool) {
	all := slices.Concat(t.order, t.paused)
	t.order = nil
	for _, h := range all {
		for len(h.items) > 0 && remove(&h.items[0]) {
			t.shift(h)
		}
		if !h.paused {
			t.enlist(h)
		}
	}
}
