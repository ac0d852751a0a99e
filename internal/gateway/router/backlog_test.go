package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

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
