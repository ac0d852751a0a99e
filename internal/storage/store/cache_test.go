package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The ring goes round many times under checkpoints that run beside it, in mapped memory.
func TestCacheUnderConcurrentCheckpoints(t *testing.T) {
	const budget, keys, hot = 4 << 20, 40_000, 500
	s, err := Open(vfs.NewMem(), "store", Options{CacheBytes: budget})
	must(t, err)
	defer s.Close()
	c := checkpointer{store: s, every: budget / 6}
	defer c.wait(t)
	rng := rand.New(rand.NewPCG(1, 1))
	values := make([][]byte, keys)
	misses := 0
	for step := range 150_000 {
		n := rng.IntN(keys)
		if step%3 == 0 {
			n = step / 3 % hot
		}
		key := benchKey(nil, n)
		if step > 10*hot && n < hot && s.parts[0].cache.find(1, key).record == nil {
			misses++
		}
		if got, _ := s.Get(1, key); !bytes.Equal(got, values[n]) {
			t.Fatalf("key %d has the wrong value", n)
		}
		if n >= hot && step%2 == 0 {
			values[n] = bytes.Repeat([]byte{byte(step)}, rng.IntN(1000))
			s.Put(1, key, values[n])
		}
		if c.step(t); -s.room.free() > budget/8 {
			t.Fatalf("the cache holds %d bytes", s.room.bytes.Load())
		}
	}
	if misses > 0 {
		t.Fatalf("hot keys were evicted %d times", misses)
	}
}

func TestAnIdlePartGivesItsShareOfTheCacheToABusyOne(t *testing.T) {
	const budget = 8 << 20
	s, err := Open(vfs.NewMem(), "store", Options{CacheBytes: budget})
	must(t, err)
	defer s.Close()
	idle, busy := SpaceID(1).In(1), SpaceID(1).In(2)
	var page []byte
	for n := range budget / 1000 {
		page = AppendPair(page, benchKey(nil, n), make([]byte, 1000))
	}
	if s.Warm(idle, page); s.parts[1].cache.values.bytes < budget*3/4 || s.parts[1].cache.values.bytes > budget {
		t.Fatalf("warming has taken %d bytes", s.parts[1].cache.values.bytes)
	}
	for n := range budget / 20 {
		if s.WantsMemory() {
			s.Provide()
		}
		s.Get(busy, benchKey(nil, n))
		s.Trim()
	}
	kept := s.parts[1].cache.values.bytes + s.parts[1].cache.summaries.bytes
	if kept > budget/8 || s.parts[2].cache.values.bytes < budget*3/4 {
		t.Fatalf("the idle part has %d bytes, and the busy one %d", kept, s.parts[2].cache.values.bytes)
	}
}

func TestShortLivedKeysNeverReachTheDisk(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	for n := range 1000 {
		s.Put(1, benchKey(nil, n), make([]byte, 100))
		s.Delete(1, benchKey(nil, n))
	}
	checkpoint(t, s, 1)
	if tables := s.db.Metrics().Total().TablesIngested; tables != 1 {
		t.Fatalf("%d tables were written, want only the state's", tables)
	}
}

func TestCachedOperationsDoNotAllocate(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	key, value := []byte("key"), []byte("value")
	if n := testing.AllocsPerRun(100, func() { s.Put(1, key, value); s.Get(1, key) }); n > 0 {
		t.Fatalf("%v allocations", n)
	}
}

func TestQueueSkipsItsDeletedKeys(t *testing.T) {
	const length = 2000
	s := openSmall(t, vfs.NewMem())
	fillSpace(t, s, 1, length)
	front := func() (key []byte) {
		s.Scan(1, nil, nil, func(k, _ []byte) bool { key = bytes.Clone(k); return false })
		return key
	}
	for n := range length {
		key := front()
		if !bytes.Equal(key, benchKey(nil, 2*n)) {
			t.Fatalf("item %d is %q", n, key)
		}
		if steps := (&merge{disk: &s.parts[0].ranges}).steps(); steps > 2*worthwhileGap {
			t.Fatalf("item %d took %d steps", n, steps)
		}
		if s.Delete(1, key); n%500 == 0 {
			checkpoint(t, s, 1)
		}
	}
	if key := front(); key != nil {
		t.Fatalf("the empty queue has %q", key)
	}
	if s.Set(1, benchKey(nil, 7), nil); !bytes.Equal(front(), benchKey(nil, 7)) {
		t.Fatal("a key put into the gap is hidden")
	}
}

func TestTheIndexOfTinyRecordsStaysWithinTheBudget(t *testing.T) {
	const budget = shardedBytes
	s, err := Open(vfs.NewMem(), "store", Options{CacheBytes: budget})
	must(t, err)
	defer s.Close()
	for part := 1; part < 4; part++ {
		for n := range budget / recordHeader {
			s.Get(SpaceID(1).In(part), be.AppendUint32(nil, uint32(n)))
			s.Trim()
		}
	}
	held := s.IndexBytes()
	for _, in := range s.parts {
		held += in.cache.values.bytes + in.cache.summaries.bytes
	}
	if held > budget+budget/16 {
		t.Fatalf("a cache of %d bytes holds %d", budget, held)
	}
}

func TestAStateManyTimesTheCacheIsRewrittenWithoutReadingTheDisk(t *testing.T) {
	const budget, keys = 4 << 20, 20_000
	s, err := Open(vfs.NewMem(), "store", Options{CacheBytes: budget})
	must(t, err)
	defer s.Close()
	c := checkpointer{store: s, every: budget / 16}
	defer c.wait(t)
	value := func(n, round int) []byte { return bytes.Repeat([]byte{byte(n + round)}, 1000+n%7) }
	for n := range keys {
		s.Insert(1, benchKey(nil, n), value(n, 0))
		s.Trim()
		c.step(t)
		c.wait(t)
	}
	onDisk := 0
	for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(keys) {
		key := benchKey(nil, n)
		if s.parts[0].cache.find(1, key).record == nil {
			t.Fatalf("nothing is cached of key %d", n)
		}
		old := s.Old(1, key)
		if old.Sum != SumOf(key, value(n, 0)) {
			t.Fatalf("key %d has the wrong sum", n)
		}
		if s.Set(1, key, value(n, 1)); old.OnDisk && n%10 == 0 {
			onDisk++
			s.Revert(1, key, old)
			if got, _ := s.Get(1, key); !bytes.Equal(got, value(n, 0)) {
				t.Fatalf("key %d did not get its value back", n)
			}
		}
		s.Trim()
		c.step(t)
		c.wait(t)
	}
	if onDisk == 0 {
		t.Fatal("no write met a summary")
	}
}

// Copies of small values kept a full cache short of room, and each entry then swept 4 MiB of them.
func TestTrimSweepsFewSmallRecordsAtOnce(t *testing.T) {
	const budget = 32 << 20
	s, err := Open(vfs.NewMem(), "store", Options{CacheBytes: budget})
	must(t, err)
	defer s.Close()
	space := SpaceID(1).In(1)
	for n := 0; s.room.free() > budget/16; n++ {
		if s.WantsMemory() {
			s.Provide()
		}
		s.Get(space, benchKey(nil, n))
	}
	s.room.bytes.Add(budget / 4) // as copies would
	defer s.room.bytes.Add(-budget / 4)
	c := s.partOf(space).cache
	before := c.index.len()
	if s.Trim(); c.index.len() == before || before-c.index.len() > 3*trimRecords {
		t.Errorf("it has evicted %d of %d records", before-c.index.len(), before)
	}
}
