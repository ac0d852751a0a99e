package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// H4202.
func TestTheAgreedTimeIsThatOfMostGroups(t *testing.T) {
	s := newScript(t)
	// tell has the leaders say for a while that they are so far ahead of this gateway's clock.
	tell := func(lasting time.Duration, aheads ...time.Duration) {
		for end := s.now + lasting; s.now < end; s.pass(time.Second) {
			for i, ahead := range aheads {
				frame := grid.Leadership{Term: 1, Known: true}.FrameWithCount(0)
				s.receive(node([]grid.GroupID{0, 1, grid.Registry}[i], 0), grid.GroupTime{Wall: grid.Time(s.now + ahead)}.Append(frame))
			}
		}
	}
	want := func(what string, ahead time.Duration) {
		t.Helper()
		if got := s.AgreedNow().Sub(s.Router.Now()); got != ahead {
			t.Errorf("%s: it is %v ahead, want %v", what, got, ahead)
		}
	}
	want("before any word", 0)
	tell(5*time.Second, 9*time.Hour, time.Hour)
	want("in a tie", time.Hour)
	tell(time.Second, 9*time.Hour, 2*time.Hour, 2*time.Hour)
	want("with one group far ahead", 2*time.Hour)
	s.pass(time.Hour)
	want("after a long silence", 2*time.Hour)
	tell(time.Second, time.Hour, time.Hour, time.Hour)
	want("after words that may have come late", 2*time.Hour)
	tell(5*time.Second, time.Hour, time.Hour, time.Hour)
	want("after the groups have gone back", time.Hour)
}
