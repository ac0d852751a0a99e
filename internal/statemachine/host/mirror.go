package host

import (
	"encoding/binary"
	"maps"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// A mirror records the writes of a leaving service as they are made, with their values, so that neither end has
// to read anything to send or apply them. They leave in order, as batches of control.Changes.
//
// A batch that can't leave in the entry that filled it waits in a space of its own. The backlog is therefore
// bounded by the disk (Host.fitBacklogs) and not by memory, and a checkpoint writes each part of it once.
type mirror struct {
	space       store.SpaceID
	first, next uint64 // the numbers of the batches that wait there
	storedBytes int64

	full  [][]byte  // batches that this entry has filled, encoded; none are left between entries
	open  []byte    // the writes since
	delta store.Sum // what those add to the service's sum

	written int64 // bytes since the departure last took the count

	// A mirror must be the same on all replicas, and they write a service's records back at moments of their own. So while
	// batches are sent, every entry ends by writing them back. Until then it is enough to note which have been written: once
	// all have been, those notes are the same everywhere.
	noted       map[string]struct{} // nil once catchUpRecords has mirrored them
	notedDelta  store.Sum
	recordsFrom uint64 // the index at which it did
}

// record notes one write. It counts once the caller has passed its effect on the sum to commit.
func (m *mirror) record(key, value []byte, present bool) {
	m.open = store.AppendChange(m.open, key, value, present)
}

// backlog returns the bytes that have yet to be sent.
func (m *mirror) backlog() int64 {
	bytes := m.storedBytes + int64(len(m.open))
	for _, batch := range m.full {
		bytes += int64(len(batch))
	}
	return bytes
}

// commit accounts for the writes that were recorded after the first start bytes of the open batch. A batch ends
// only here, so its delta is exact, and the destination can verify its copy after any batch.
func (d *departure) commit(start int, delta store.Sum) {
	m, h := d.mirror, d.service.shard.host
	bytes := int64(len(m.open) - start)
	m.delta, m.written, d.credit = m.delta.Plus(delta), m.written+bytes, d.credit-bytes
	if h.moves.BatchBytes.Reached(len(m.open)) {
		m.full = append(m.full, encodeChanges(d.closeBatch(h.env.Index-1)))
	}
}

// recordChange mirrors a write that is not a handler's.
func (d *departure) recordChange(key, value []byte, present bool, delta store.Sum) {
	m := d.mirror
	if m.noted != nil && key[0] >= record.TagCallee {
		m.noted[string(key)], m.notedDelta = struct{}{}, m.notedDelta.Plus(delta)
		return
	}
	start := len(m.open)
	m.record(key, value, present)
	d.commit(start, delta)
}

// catchUpRecords mirrors the records that have only been noted.
func (d *departure) catchUpRecords() {
	m, s := d.mirror, d.service
	if m.noted == nil {
		return
	}
	s.save()
	keys := slices.Sorted(maps.Keys(m.noted))
	m.noted, m.recordsFrom = nil, s.shard.env.Index
	m.delta, m.notedDelta = m.delta.Plus(m.notedDelta), store.Sum{}
	for _, key := range keys {
		value, present := s.shard.store.Get(s.space, []byte(key))
		d.recordChange([]byte(key), value, present, store.Sum{})
	}
}

// closeBatch returns the open batch, whose pairs are valid until the next write.
func (d *departure) closeBatch(through uint64) *control.Changes {
	m := d.mirror
	batch := &control.Changes{
		Move: uint64(d.move), Pairs: m.open, Through: through, Digest: m.delta.Digest, Bytes: m.delta.Bytes, Keys: m.delta.Keys,
	}
	m.open, m.delta = emptied(m.open), store.Sum{}
	return batch
}

func encodeChanges(batch *control.Changes) []byte {
	return (&control.Message{Kind: &control.Message_Changes{Changes: batch}}).Encode()
}

func batchKey(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// hasFull reports whether there is a batch before the open one.
func (m *mirror) hasFull() bool { return m.first < m.next || len(m.full) > 0 }

// sendOldest passes the oldest full batch to send, forgets it, and returns its size.
func (m *mirror) sendOldest(st *store.Store, send func(batch []byte)) int64 {
	if m.first == m.next {
		batch := m.full[0]
		send(batch)
		m.full = m.full[1:]
		return int64(len(batch))
	}
	key := batchKey(m.first)
	batch, _ := st.Get(m.space, key)
	send(batch)
	st.Unset(m.space, key)
	m.first, m.storedBytes = m.first+1, m.storedBytes-int64(len(batch))
	return int64(len(batch))
}

// storeFull ends an entry, by putting the full batches that it could not send in the store. It returns their size.
func (m *mirror) storeFull(st *store.Store) int64 {
	before := m.storedBytes
	for _, batch := range m.full {
		st.Insert(m.space, batchKey(m.next), batch)
		m.next, m.storedBytes = m.next+1, m.storedBytes+int64(len(batch))
	}
	m.full = nil
	return m.storedBytes - before
}

// stopMirror frees the backlog.
func (d *departure) stopMirror() {
	if d.mirror != nil && d.mirror.next > 0 {
		d.service.shard.store.Drop(d.mirror.space)
	}
	d.mirror = nil
}
