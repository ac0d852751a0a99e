package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// S960.
func TestAnsweredAcknowledgementsShowThatAServiceIsWorking(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3)
	s.acknowledge(0, grid.Replied, long, 2)
	for n := uint64(10); n < 40; n++ {
		s.callWith(Call{Number: n, Received: n})
	}
	s.acknowledge(0, grid.Replied, long, 3)
	s.wantAttempts("0/0@1[2 3] 0/0@1[10]")
	s.passLed(50 * time.Millisecond)
	s.answer(0, grid.Expired, home, 10)
	s.wantAttempts("0/0@1[11 12]")
}
