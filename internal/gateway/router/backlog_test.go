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

// S961.
func TestTheWindowForLargeCallsGrowsThoughEveryAnswerIsSlow(t *testing.T) {
	s := newScript(t)
	s.passLed(3 * time.Second) // so that the first call's quick answer is forgotten
	s.callLarge("a", 2)
	s.passLed(500 * time.Millisecond)
	s.answer(0, grid.Replied, home, 2)
	s.callLarge("a", 3, 4, 5, 6)
	s.wantAttempts("0/0@1[2] 0/0@1[3] 0/0@1[4] 0/0@1[5]")
}

// S961.
func TestAWaitThatIsShorterThanItsGroupsAnswersHoldsNoCallBack(t *testing.T) {
	for wait, want := range map[time.Duration]string{200 * time.Millisecond: "0/0@1[2 3] 0/0@1[4 5]", 350 * time.Millisecond: "0/0@1[2 3]"} {
		s := newScript(t)
		s.passLed(3 * time.Second)
		s.call("a", 2, 3)
		s.passLed(500 * time.Millisecond)
		s.acknowledge(0, grid.Replied, wait, 2)
		s.call("a", 4, 5)
		s.wantAttempts(want)
	}
}
