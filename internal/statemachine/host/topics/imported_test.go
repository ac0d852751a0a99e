package topics

import (
	"testing"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/wire"
)

// H4211.
func TestAReadOfAnImportedPageHasFewEvents(t *testing.T) {
	for count, malformed := range map[uint64]bool{1_000_000: true, 60_000: false} {
		head := new(page{count: count, bodies: make([]byte, count)}).append(wire.Uint(wire.Uint(wire.Uint(nil, 0), 0), 0))
		m := &memory{pairs: map[string][]byte{string(prefix) + "t": head}}
		p, err := new(Topic).Read(m, events.Request{Topic: "t"}, Lives{}, &limits.Default().Fanout.ReadBytes)
		if (err != nil) != malformed || len(p.Events) > 5000 {
			t.Errorf("of a page of %d empty events, a read has %d: %v", count, len(p.Events), err)
		}
	}
}
