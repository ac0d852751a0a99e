package store

import "meridian/internal/platform/prefetch"

// Finding a record is two waits for memory, one for its cell and one for itself, and that is most of what a write costs.
// The waits of many keys can overlap, so the store takes keys in batches.

// A Key names a pair.
type Key struct {
	Space SpaceID
	Name  []byte
}

// FetchKeys is how many keys are worth giving Fetch or PutAll at a time.
const FetchKeys = 32

// fetchedBytes is the most that is brought of a record. The processor finds the rest of a long one by itself.
const fetchedBytes = 640

// A probe is a search that has been started.
type probe struct {
	cache *cache
	hash  uint32
	bytes int // that the record is expected to have
}

func (c *cache) startProbe(sp SpaceID, key []byte, valueBytes int) probe {
	hash := c.index.hash(sp, key)
	shard := c.index.of(hash)
	prefetch.Value(&shard.cells[shard.home(hash)])
	return probe{c, hash, min(recordSize(len(key), valueBytes), fetchedBytes)}
}

// fetchRecords asks the processor for the records that the probes will most likely find.
func fetchRecords(probes []probe) {
	for _, p := range probes {
		c := p.cache
		shard := c.index.of(p.hash)
		for i := shard.home(p.hash); shard.cells[i].address != 0; i = shard.after(i) {
			if cell := shard.cells[i]; cell.hash == p.hash {
				prefetch.Start(c.at(cell.address), uintptr(p.bytes))
				break
			}
		}
	}
}

// usualValueBytes is how much Fetch brings of a value whose size it doesn't know.
const usualValueBytes = 64

// Fetch brings the cached records of some keys near the processor, and changes nothing.
func (s *Store) Fetch(keys []Key) {
	var probes [FetchKeys]probe
	for ; len(keys) > 0; keys = keys[min(len(keys), FetchKeys):] {
		started := probes[:min(len(keys), FetchKeys)]
		for i := range started {
			key := &keys[i]
			started[i] = s.partOf(key.Space).cache.startProbe(key.Space, key.Name, usualValueBytes)
		}
		fetchRecords(started)
	}
}

// A Put is one write of a batch.
type Put struct {
	Key
	Value []byte

	// What PutAll has found.
	Grown  Sum  // what the write has added to its space
	Missed bool // it had to read the disk
}

// PutAll writes values, in order, for a caller that keeps a sum of each space.
func (s *Store) PutAll(puts []Put) {
	var probes [FetchKeys]probe
	for ; len(puts) > 0; puts = puts[min(len(puts), FetchKeys):] {
		started := probes[:min(len(puts), FetchKeys)]
		for i := range started {
			w := &puts[i]
			started[i] = s.partOf(w.Space).cache.startProbe(w.Space, w.Name, len(w.Value))
		}
		fetchRecords(started)
		for i := range started {
			puts[i].Grown = SumOf(puts[i].Name, puts[i].Value)
		}
		for i, p := range started {
			s.partOf(puts[i].Space).put(&puts[i], p.hash)
		}
	}
}

// put takes a Put whose Grown is the sum of its own pair.
func (in *part) put(w *Put, hash uint32) {
	p, digest, isNew := in.cache.findHashed(hash, w.Space, w.Name), w.Grown.Digest, false
	if p.record != nil {
		w.Grown = w.Grown.Minus(p.sum())
	} else {
		old, found, read := in.readUncached(w.Space, w.Name)
		if w.Missed, isNew = read, !found; found {
			w.Grown = w.Grown.Minus(SumOf(w.Name, old))
		}
	}
	in.cache.write(p, w.Space, w.Name, w.Value, digest, false, isNew)
}
