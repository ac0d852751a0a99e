package router

import (
	"testing"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

func roomForFourLargeCalls(cfg *Config) {
	cfg.Limits = limits.Default()
	cfg.Limits.Router.FirstLargeCallsBytes.Set(4 << 20)
}

func (s *script) callLarge(address string, numbers ...uint64) {
	for _, n := range numbers {
		s.Call([]Call{{Address: []byte(address), Method: []byte("m"), Body: make([]byte, 1<<20), Number: n, Timeout: scriptTimeout}}, func(Outcome) {})
	}
	s.pass(0)
}

func TestLargeCallsTakeTurnsAndSmallOnesDoNotWait(t *testing.T) {
	s := newScript(t, roomForFourLargeCalls)
	s.callLarge("a", 2, 3, 4, 5, 6, 7)
	s.wantAttempts("0/0@1[2] 0/0@1[3] 0/0@1[4] 0/0@1[5]")
	s.callLarge("b", 21, 22)
	s.call("c", 31)
	s.resolved(row("b", 0, 1), row("c", 0, 1))
	s.wantAttempts("0/0@1[31]")
	s.answer(0, grid.Replied, home, 2)
	s.wantAttempts("0/0@1[6]")
	s.answer(0, grid.Replied, home, 3)
	s.wantAttempts("0/0@1[21]")
}

func TestAServiceThatDoesNotAnswerCannotKeepTheWindowForLargeCalls(t *testing.T) {
	s := newScript(t, roomForFourLargeCalls)
	s.callLarge("a", 2, 3, 4, 5)
	s.attempts()
	s.callLarge("b", 21)
	s.resolved(row("b", 0, 1))
	s.wantAttempts("")
	s.passLed(3 * defaults.Router.QueueTarget.Get())
	s.wantAttempts("0/0@1[21]")
}

func TestTheWindowForLargeCallsGrowsWithAnswersAndShrinksWithoutThem(t *testing.T) {
	s := newScript(t)
	s.callLarge("a", 2, 3, 4, 5, 6, 7, 8, 9)
	s.wantAttempts("0/0@1[2]")
	s.answer(0, grid.Replied, home, 2)
	s.wantAttempts("0/0@1[3] 0/0@1[4]")
	s.answer(0, grid.Replied, home, 3, 4)
	s.wantAttempts("0/0@1[5] 0/0@1[6] 0/0@1[7] 0/0@1[8]")
	s.answer(0, grid.Replied, home, 5, 6, 7, 8)
	s.answer(0, grid.Replied, home, 9)
	s.attempts()
	s.passLed(3 * defaults.Router.QueueTarget.Get())
	s.callLarge("a", 10, 11)
	s.wantAttempts("0/0@1[10]")
}

// By default one such call is larger than the first window.
func TestLargeCallsTakeTurnsWhileTheWindowGrows(t *testing.T) {
	s := newScript(t)
	s.callLarge("a", 2, 3, 4)
	s.wantAttempts("0/0@1[2]")
	s.callLarge("b", 21)
	s.call("c", 31)
	s.resolved(row("b", 0, 1), row("c", 0, 1))
	s.wantAttempts("0/0@1[31]")
	s.answer(0, grid.Replied, home, 2)
	s.wantAttempts("0/0@1[3] 0/0@1[21]")
}
