package admin

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

func TestAnOnwardCallIsFoundThoughItsClockIsALittleOff(t *testing.T) {
	span := func(start, length time.Duration) timeline.Span {
		return timeline.Span{Start: grid.Time(start * time.Millisecond), End: grid.Time((start + length) * time.Millisecond)}
	}
	for start, want := range map[time.Duration]bool{5002: true, 4980: true, 5020: true, 4500: false, 5500: false} {
		if got := liesWithin(span(start, 1020), span(5000, 1024)); got != want {
			t.Errorf("one that starts at %d ms: %v", start, got)
		}
	}
}
