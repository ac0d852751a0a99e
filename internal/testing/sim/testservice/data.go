package testservice

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/wire"
)

// The data is ballast that checks itself. Its keys are dealt onto shelves, and each shelf has a sum that
// every write adjusts by what it read. So a stale read, a lost write or a deleted key that has come back
// all show when the shelf is next scanned.
const shelves = 8

func pairSum(key, value []byte) uint64 { return xxh3.HashSeed(value, xxh3.Hash(key)) }

func (r *run) sum(shelf byte) uint64 {
	saved, _ := r.host.Get([]byte{prefixSum, shelf})
	in := wire.Read(saved)
	return in.Fixed()
}

func (r *run) changeData(t *Task) {
	for i := 0; i < t.Writes+t.Deletes && r.err == nil; i++ {
		n := r.random.Uint64() % uint64(max(t.Keys, 1))
		shelf := byte(n % shelves)
		key := binary.BigEndian.AppendUint32([]byte{prefixData, shelf}, uint32(n))
		sum := r.sum(shelf)
		if old, ok := r.host.Get(key); ok {
			sum -= pairSum(key, old)
		}
		if i < t.Writes {
			value := r.noise(t.ValueBytes)
			sum += pairSum(key, value)
			r.put(key, value)
		} else {
			r.err = r.host.Delete(key)
		}
		r.put([]byte{prefixSum, shelf}, wire.Fixed(nil, sum))
	}
	if t.Scan && r.err == nil {
		r.checkShelf(byte(r.random.Uint64() % shelves))
	}
}

func (r *run) noise(size int) []byte {
	value := make([]byte, 0, size+8)
	for len(value) < size {
		value = wire.Fixed(value, r.random.Uint64())
	}
	return value[:size]
}

func (r *run) checkShelf(shelf byte) {
	var sum uint64
	for from, to := []byte{prefixData, shelf}, []byte{prefixData, shelf + 1}; ; {
		key, value, ok := r.host.Next(from, to)
		if !ok {
			break
		}
		sum += pairSum(key, value)
		from = append(append(from[:0], key...), 0)
	}
	if sum != r.sum(shelf) {
		r.alarm("shelf %d doesn't hold what was written to it", shelf)
	}
}
