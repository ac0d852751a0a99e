package executor

import (
	"bytes"
	"slices"

	"meridian/internal/storage/store"
)

// A write needs the size and digest of the value that it replaces, and waits long for the memory that has those. So small writes
// wait in a queue, which outlasts their handlers, and reach the store in batches, whose waits overlap. Reads look in the queue first.
//
// A write is queued only if it would be allowed whatever it replaces. A handler that does anything else to its data, such as a
// scan or a deletion, has its service's writes stored first, and makes the rest directly. What is queued, and when it is stored,
// depends only on the log. See journal/queued-writes.md.

// An Owner is told what its queued writes have added to its data, once they are stored, and whether one had to read the disk.
type Owner interface {
	Stored(grown store.Sum, missed bool)
}

type queue struct {
	writes []queued
	kept   int        // of those, by handlers that have succeeded
	data   []byte     // their keys and values
	latest [256]int32 // by bucket: one more than the place of its last write

	batch  []store.Put // scratch
	owners []Owner
}

type queued struct {
	store.Key
	value    []byte
	owner    Owner // nil once it has been stored or overwritten
	replaces int   // the place of the key's last write, or -1
	before   int32 // what queue.latest had for its bucket
}

// bucket is a cheap hash. At worst a search goes through the whole queue, which is short.
func bucket(sp store.SpaceID, key []byte) uint8 { return uint8(sp)*29 + key[len(key)-1] }

// find returns the place of a key's latest write, or -1.
func (q *queue) find(sp store.SpaceID, key []byte) int {
	for i := int(q.latest[bucket(sp, key)]) - 1; i >= 0; i = int(q.writes[i].before) - 1 {
		if w := &q.writes[i]; w.Space == sp && w.owner != nil && bytes.Equal(w.Name, key) {
			return i
		}
	}
	return -1
}

func (q *queue) add(owner Owner, sp store.SpaceID, key, value []byte) {
	start, replaces := len(q.data), q.find(sp, key)
	q.data = append(append(q.data, key...), value...)
	key, value = q.data[start:start+len(key)], q.data[start+len(key):]
	latest := &q.latest[bucket(sp, key)]
	q.writes = append(q.writes, queued{store.Key{Space: sp, Name: key}, value, owner, replaces, *latest})
	*latest = int32(len(q.writes))
}

// keep ends a handler that has succeeded.
func (q *queue) keep() {
	for ; q.kept < len(q.writes); q.kept++ {
		if i := q.writes[q.kept].replaces; i >= 0 {
			q.writes[i].owner = nil
		}
	}
}

// takeBack removes the running handler's writes, and returns them. They are valid until the next is added.
func (q *queue) takeBack() []queued {
	own := q.writes[q.kept:]
	for _, w := range slices.Backward(own) {
		q.data, q.latest[bucket(w.Space, w.Name)] = q.data[:len(q.data)-len(w.Name)-len(w.value)], w.before
	}
	q.writes = q.writes[:q.kept]
	return own
}

// store writes what has been kept for one owner, or with nil for all.
func (q *queue) store(s *store.Store, only Owner) {
	q.batch, q.owners = q.batch[:0], q.owners[:0]
	for i := range q.writes[:q.kept] {
		if w := &q.writes[i]; w.owner != nil && (only == nil || w.owner == only) {
			q.batch, q.owners, w.owner = append(q.batch, store.Put{Key: w.Key, Value: w.value}), append(q.owners, w.owner), nil
		}
	}
	s.PutAll(q.batch)
	for i, owner := range q.owners {
		owner.Stored(q.batch[i].Grown, q.batch[i].Missed)
	}
	clear(q.owners)
}

// Crowded reports whether the queue has enough for a batch.
func (x *Executor) Crowded() bool { return x.t.limits.QueuedWrites.Reached(len(x.t.queue.writes)) }

// Flush stores the queued writes. It must be called before anything but a handler uses a service's data or its sum.
func (x *Executor) Flush() {
	q := &x.t.queue
	if len(q.writes) == 0 {
		return
	}
	q.store(x.t.store, nil)
	clear(q.latest[:])
	q.writes, q.kept, q.data = q.writes[:0], 0, q.data[:0]
}

// enqueue reports whether it has queued a write.
func (t *transaction) enqueue(key, value []byte) bool {
	e, q, size := &t.effects, &t.queue, len(key)+len(value)
	if t.direct || t.limits.QueuedWriteBytes.Exceeded(max(size, t.largest)) || len(q.writes)-q.kept >= t.limits.QueuedWrites.Get() ||
		e.Bytes+size > t.limits.MaxEffectBytes.Get() || int64(len(q.data)+size) > t.room {
		return false
	}
	q.add(t.owner, t.space, key, value)
	e.Writes, e.Bytes, e.Stored, e.Largest = e.Writes+1, e.Bytes+size, e.Stored+size, max(e.Largest, len(value))
	t.replaced += len(value) // a guess, but the service has no large value
	return true
}

// goDirect stores the service's queued writes, and has the running handler queue no more.
func (t *transaction) goDirect() {
	if t.direct {
		return
	}
	t.direct = true
	t.queue.store(t.store, t.owner)
	for _, w := range t.queue.takeBack() {
		old, sum := t.store.Old(t.space, w.Name), store.SumOf(w.Name, w.value)
		t.effects.Grown = t.effects.Grown.Plus(sum).Minus(old.Sum)
		t.remember(w.Name, old)
		t.store.SetSummed(t.space, w.Name, w.value, sum)
	}
}
