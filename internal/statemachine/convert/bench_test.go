package convert

import (
	"encoding/binary"
	"fmt"
	"testing"

	"meridian/internal/protocol/wire"
)

// Calls wait for a conversion. This is the largest that a group has: 10,000 idle services of its own, among the grid's 30,000.
func BenchmarkALargeGroup(b *testing.B) {
	const own, all = 10_000, 30_000
	zeros := func(to []byte, count int) []byte { return append(to, make([]byte, count)...) }
	s := &sample{Saved: zeros([]byte{format26.host}, 7)}
	for id := range uint32(own) {
		s.Saved = zeros(wire.Uint(s.Saved, id+1), 38)
	}
	s.Saved = zeros(s.Saved, 30)
	for id := range uint32(all) {
		s.Pairs = append(s.Pairs, pair{1, binary.BigEndian.AppendUint32(nil, id+1), fmt.Appendf([]byte{1, 1, 0, 0}, "service-%d", id)})
	}
	for b.Loop() {
		b.StopTimer()
		disk := s.disk(b)
		b.StartTimer()
		_, _, err := State(formatsOf26, 0, disk, append(emptyMachine(), s.Saved...))
		check(b, err)
	}
}
