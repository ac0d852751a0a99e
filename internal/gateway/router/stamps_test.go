package router

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// A client has sent a number while its clock was wrong. It has since sent it through another gateway with the right time.
// However near two stamps are, one may be just within a limit and the other just beyond it.
func TestAResendIsNotToldWhatCameOfACallWithAnotherStamp(t *testing.T) {
	const right = grid.Time(24 * time.Hour)
	for _, wrong := range []grid.Time{right.Add(time.Hour), right.Add(-time.Hour), right.Add(2 * time.Minute), right.Add(-time.Millisecond), 0} {
		s := newScript(t)
		send := func(tag uint64, stamp grid.Time) {
			call := Call{Address: []byte("a"), Method: []byte("m"), Number: 2, Tag: tag, FirstSent: stamp, Timeout: scriptTimeout}
			s.Call([]Call{call}, func(o Outcome) { s.outcomes = append(s.outcomes, fmt.Sprintf("%d:%v", o.Tag, o.Code)) })
			s.pass(0)
			s.attempts()
		}
		send(1, wrong)
		send(2, right)
		s.answer(0, grid.Expired, home, 2)
		s.wantOutcomes("2:unavailable 1:expired")
		send(3, right)
		send(4, right)
		s.answer(0, grid.Replied, home, 2)
		s.wantOutcomes("3:replied 4:replied")
	}
}
