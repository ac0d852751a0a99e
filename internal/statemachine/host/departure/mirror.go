package departure

import (
	"encoding/binary"
	"maps"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// A mirror records the writes of a leaving service as they are made, with their values, so that neither end has
// to read anything to send or apply them. They leave in order, as batches of control.Changes.
//
// A batch that can't leave in the entry that filled it waits in a space of its own. The backlog is therefore
// bounded by the disk (fitBacklogs) and not by memory, and a checkpoint writes each part of it once.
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

// IsMirrored reports whether the service's writes must be recorded.
func (d *Departure) IsMirrored() bool { return d.mirror != nil }

// MayBeCopied reports whether the destination may fetch the service's records from some replica's checkpoint.
func (d *Departure) MayBeCopied() bool {
	return d.offer.InRounds || d.mirror != nil && d.mirror.noted != nil
}

// Recorded returns the place that a handler's writes begin at, for Commit or Undo.
func (d *Departure) Recorded() int { return len(d.mirror.open) }

// Record notes one write. It counts once the caller has passed its effect on the sum to Commit.
func (d *Departure) Record(key, value []byte, present bool) {
	d.mirror.open = store.AppendChange(d.mirror.open, key, value, present)
}

// Undo forgets the writes that were recorded after the first start bytes of the open batch.
func (d *Departure) Undo(start int) { d.mirror.open = d.mirror.open[:start] }

// backlog returns the bytes that have yet to be sent.
func (m *mirror) backlog() int64 {
	bytes := m.storedBytes + int64(len(m.open))
	for _, batch := range m.full {
		bytes += int64(len(batch))
	}
	return bytes
}

// Commit accounts for the writes that were recorded after the first start bytes of the open batch. A batch ends
// only here, so its delta is exact, and the destination can verify its copy after any batch.
func (d *Departure) Commit(start int, delta store.Sum) {
	m := d.mirror
	bytes := int64(len(m.open) - start)
	m.delta, m.written, d.credit = m.delta.Plus(delta), m.written+bytes, d.credit-bytes
	if d.env.Limits.Move.BatchBytes.Reached(len(m.open)) {
		m.full = append(m.full, encodeChanges(d.closeBatch(d.env.Index-1)))
	}
}

// RecordChange mirrors a write that is not a handler's.
func (d *Departure) RecordChange(key, value []byte, present bool, delta store.Sum) {
	m := d.mirror
	if m.noted != nil && key[0] >= record.TagCallee {
		m.noted[string(key)], m.notedDelta = struct{}{}, m.notedDelta.Plus(delta)
		return
	}
	start := len(m.open)
	d.Record(key, value, present)
	d.Commit(start, delta)
}

// catchUpRecords mirrors the records that have only been noted.
func (d *Departure) catchUpRecords() {
	m, s := d.mirror, d.Service
	if m.noted == nil {
		return
	}
	s.Save()
	keys := slices.Sorted(maps.Keys(m.noted))
	m.noted, m.recordsFrom = nil, d.env.Index
	m.delta, m.notedDelta = m.delta.Plus(m.notedDelta), store.Sum{}
	for _, key := range keys {
		value, present := d.env.Store.Get(s.Space(), []byte(key))
		d.RecordChange([]byte(key), value, present, store.Sum{})
	}
}

// closeBatch returns the open batch, whose pairs are valid until the next write.
func (d *Departure) closeBatch(through uint64) *control.Changes {
	m := d.mirror
	batch := &control.Changes{
		Move: uint64(d.Move), Pairs: m.open, Through: through, Digest: m.delta.Digest, Bytes: m.delta.Bytes, Keys: m.delta.Keys,
	}
	m.open, m.delta = wire.Emptied(m.open), store.Sum{}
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
func (d *Departure) stopMirror() {
	if d.mirror != nil && d.mirror.next > 0 {
		d.env.Store.Drop(d.mirror.space)
	}
	d.mirror = nil
}
