// Package fifo has the queue that mailboxes and turns are made of.
package fifo

// A Queue is a ring that grows as needed, and lets go of a large buffer when it empties. The zero value is empty.
type Queue[T any] struct {
	ring        []T // its length is a power of two
	first, size int
}

// Len counts the items.
func (q *Queue[T]) Len() int { return q.size }

// At returns the place of an item, counted from the front.
func (q *Queue[T]) At(i int) *T { return &q.ring[(q.first+i)&(len(q.ring)-1)] }

// End returns the place that Push will fill, or nil if it has to grow first.
func (q *Queue[T]) End() *T {
	if q.size == len(q.ring) {
		return nil
	}
	return q.At(q.size)
}

// Push adds an item at the back.
func (q *Queue[T]) Push(v T) {
	q.grow()
	*q.At(q.size) = v
	q.size++
}

// PushFront adds an item at the front.
func (q *Queue[T]) PushFront(v T) {
	q.grow()
	q.first = (q.first - 1) & (len(q.ring) - 1)
	q.ring[q.first] = v
	q.size++
}

// Pop takes the first item.
func (q *Queue[T]) Pop() (v T) {
	v, q.ring[q.first] = q.ring[q.first], v
	q.first = (q.first + 1) & (len(q.ring) - 1)
	if q.size--; q.size == 0 && len(q.ring) > 1024 {
		*q = Queue[T]{}
	}
	return v
}

// PopBack takes the last item.
func (q *Queue[T]) PopBack() (v T) {
	q.size--
	v, *q.At(q.size) = *q.At(q.size), v
	return v
}

func (q *Queue[T]) grow() {
	if q.size < len(q.ring) {
		return
	}
	ring := make([]T, max(4, 2*q.size))
	copy(ring[copy(ring, q.ring[q.first:]):], q.ring[:q.first])
	q.ring, q.first = ring, 0
}

// All yields the items from the front.
func (q *Queue[T]) All(yield func(T) bool) {
	for i := range q.size {
		if !yield(*q.At(i)) {
			return
		}
	}
}
