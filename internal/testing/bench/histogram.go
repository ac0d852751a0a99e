package bench

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// A Histogram counts waits in buckets of under 1%. It is sparse, and histograms add, so each generator
// can write one for every second of a run.
type Histogram struct {
	Buckets map[uint16]int64 `json:"buckets,omitempty"`
	Max     time.Duration    `json:"max,omitempty"`
}

// precisionBits is how many leading bits of a wait, in microseconds, name its bucket.
const precisionBits = 8

func bucketOf(wait time.Duration) uint16 {
	us := uint64(max(wait.Microseconds(), 0))
	shift := max(bits.Len64(us)-precisionBits, 0)
	return uint16(shift<<precisionBits) | uint16(us>>shift)
}

func bucketTop(bucket uint16) time.Duration {
	leading, shift := time.Duration(bucket%(1<<precisionBits)), bucket>>precisionBits
	return (leading + 1) << shift * time.Microsecond
}

func (h *Histogram) add(wait time.Duration, calls int) {
	if calls == 0 {
		return
	}
	if h.Buckets == nil {
		h.Buckets = map[uint16]int64{}
	}
	h.Buckets[bucketOf(wait)] += int64(calls)
	h.Max = max(h.Max, wait)
}

func (h *Histogram) merge(other Histogram) {
	if h.Buckets == nil {
		h.Buckets = map[uint16]int64{}
	}
	for bucket, n := range other.Buckets {
		h.Buckets[bucket] += n
	}
	h.Max = max(h.Max, other.Max)
}

func (h *Histogram) count() (calls int64) {
	for _, n := range h.Buckets {
		calls += n
	}
	return calls
}

// quantile rounds up, to the top of a bucket. It is 0 if there are no waits.
func (h *Histogram) quantile(q float64) time.Duration {
	rank := int64(math.Ceil(q * float64(h.count())))
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if rank -= h.Buckets[bucket]; rank <= 0 {
			return min(bucketTop(bucket), h.Max)
		}
	}
	return 0
}

func (h *Histogram) p99() time.Duration { return h.quantile(0.99) }

// within counts the waits that are surely no longer than limit.
func (h *Histogram) within(limit time.Duration) (calls int64) {
	for bucket, n := range h.Buckets {
		if bucketTop(bucket) <= limit {
			calls += n
		}
	}
	return calls
}
