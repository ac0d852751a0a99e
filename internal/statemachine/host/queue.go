package host

// A queue is a ring that grows as needed, and lets go of a large buffer when it empties.
type queue[T any] struct {
	ring        []T // its length is a power of two
	first, size int
}

func (q *queue[T]) len() int { return q.size }

func (q *queue[T]) slot(i int) *T { return &q.ring[(q.first+i)&(len(q.ring)-1)] }

func (q *queue[T]) push(v T) {
	q.grow()
	*q.slot(q.size) = v
	q.size++
}

func (q *queue[T]) pushFront(v T) {
	q.grow()
	q.first = (q.first - 1) & (len(q.ring) - 1)
	q.ring[q.first] = v
	q.size++
}

func (q *queue[T]) pop() T {
	var zero T
	v := q.ring[q.first]
	q.ring[q.first] = zero
	q.first = (q.first + 1) & (len(q.ring) - 1)
	q.size--
	if q.size == 0 && len(q.ring) > 1024 {
		*q = queue[T]{}
	}
	return v
}

func (q *queue[T]) popBack() (v T) {
	q.size--
	v, *q.slot(q.size) = *q.slot(q.size), v
	return v
}

func (q *queue[T]) grow() {
	if q.size < len(q.ring) {
		return
	}
	ring := make([]T, max(4, 2*q.size))
	copy(ring[copy(ring, q.ring[q.first:]):], q.ring[:q.first])
	q.ring, q.first = ring, 0
}

func (q *queue[T]) all(yield func(T) bool) {
	for i := range q.size {
		if !yield(*q.slot(i)) {
			return
		}
	}
}
