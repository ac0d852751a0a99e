package store

import "encoding/binary"

// A write needs the size and digest of the value that it replaces, to keep its space's Sum, but not the value. Reading
// that from the disk costs several times the rest of a call. So when the cache evicts a large value it keeps a summary:
// the key, and the pair's sum. A service then writes at the speed of the cache though it is many times as large.
//
// A summary is always clean, and is in a queue of its own, so that sweeping the values never has to move it. See journal/cold-writes.md.

const (
	sumBytes = 4 // in place of a value: its length

	// summaryLaps is how many times as long a summary stays in the cache as a value that isn't used.
	summaryLaps = 64
)

// worthSummary reports whether a pair's summary takes at most half the room that the pair does.
func worthSummary(key, value []byte) bool {
	return recordSize(len(key), len(value)) >= 2*recordSize(len(key), sumBytes)
}

// summarize makes a summary of a pair that the disk has, in place of the key's old record if it has one.
func (c *cache) summarize(old place, sp SpaceID, key, value []byte) {
	var b [sumBytes]byte
	binary.LittleEndian.PutUint32(b[:], uint32(len(value)))
	c.addSummary(old, sp, key, b[:], SumOf(key, value).Digest)
}

func (c *cache) addSummary(old place, sp SpaceID, key, length []byte, digest uint64) {
	p := c.replaceIn(&c.summaries, old, sp, key, length)
	p.kind, p.digest = summary, digest
	c.summaryBytes += int(p.size)
}

// compactSummaries reclaims one chunk, if over a third of the summaries have been replaced by values.
func (c *cache) compactSummaries() {
	if q := &c.summaries; len(q.full) > 1 && q.bytes-2*c.chunkBytes > c.summaryBytes*3/2 {
		number := c.takeOldest(q)
		for p := range c.recordsOf(number) {
			c.addSummary(p, p.space, p.key(), p.value(), p.digest)
		}
		c.free(number)
	}
}

// sum returns the sum of the pair that a record holds or stands for.
func (r *record) sum() Sum {
	switch b := r.value(); {
	case r.absent:
		return Sum{}
	case r.kind == summary:
		return Sum{Digest: r.digest, Bytes: int64(r.keyLen + binary.LittleEndian.Uint32(b)), Keys: 1}
	case r.digest != 0:
		return Sum{Digest: r.digest, Bytes: int64(r.keyLen + r.valueLen), Keys: 1}
	}
	return SumOf(r.key(), r.value())
}

// hasValue reports whether the cache can answer a read of a key.
func (p place) hasValue() bool { return p.record != nil && p.kind != summary }

// An Old is what a key holds before it is changed.
type Old struct {
	Sum Sum // empty if the key has no value
	// Value is valid until the next call for the key's part. It is left out if OnDisk is set.
	Value  []byte
	OnDisk bool
}

// Old returns what a key holds, for a caller that is about to change it. It reads the disk only if the cache
// has not even a summary.
func (s *Store) Old(sp SpaceID, key []byte) Old {
	in := s.partOf(sp)
	switch p := in.cache.find(sp, key); {
	case p.record == nil:
		if value, found := in.fetch(p, sp, key); found {
			return Old{Sum: SumOf(key, value), Value: value}
		}
		return Old{}
	case p.kind == summary:
		return Old{Sum: p.sum(), OnDisk: true}
	default:
		in.cache.use(p.record)
		return Old{Sum: p.sum(), Value: p.value()}
	}
}

// Revert gives a key back what it held. No checkpoint may have been cut since Old returned that.
func (s *Store) Revert(sp SpaceID, key []byte, old Old) {
	if old.OnDisk {
		old.Value, _ = s.partOf(sp).readDisk(sp, key)
	}
	if old.Sum.Keys == 0 {
		s.Unset(sp, key)
	} else {
		s.Set(sp, key, old.Value)
	}
}
