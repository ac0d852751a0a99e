package catchup

import (
	"maps"
	"slices"

	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

// Without a history, each service that differs is sent whole. That may be next to nothing, or all of the state. A sample tells which.

// samplePoints are spread evenly over a state's bytes.
const samplePoints = 64

// A sample has the spaces at those points, so a large one may be in it many times.
type sample struct {
	bytes   int64 // of all spaces
	spaces  []store.SpaceID
	digests []uint64
}

func sampleOf(totals map[store.SpaceID]store.Sum) (s sample) {
	for _, total := range totals {
		s.bytes += total.Bytes
	}
	var passed int64
	for _, space := range slices.Sorted(maps.Keys(totals)) {
		for passed += totals[space].Bytes; passed*samplePoints > s.bytes*int64(len(s.spaces)); {
			s.spaces, s.digests = append(s.spaces, space), append(s.digests, totals[space].Digest)
		}
	}
	return s
}

// differingBytes estimates the size of the services that are otherwise in another state, or missing from it.
func (s sample) differingBytes(totals map[store.SpaceID]store.Sum) (bytes int64) {
	for i, space := range s.spaces {
		if totals[space].Digest != s.digests[i] {
			bytes += s.bytes / samplePoints
		}
	}
	return bytes
}

func (s sample) append(b []byte) []byte {
	return appendList(appendList(wire.Uint(b, s.bytes), s.spaces), s.digests)
}

func readSample(r *wire.Reader) sample {
	s := sample{int64(r.Uint()), readList[store.SpaceID](r), readList[uint64](r)}
	if len(s.spaces) != len(s.digests) {
		r.Fail()
	}
	return s
}
