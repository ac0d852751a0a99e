package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// H550.
func TestAFloodThatIsMarkedAsInDoubtIsRefusedLikeAnyOther(t *testing.T) {
	f := flood{capacity: 500, rate: 1000, roundTrip: 5 * time.Millisecond, waitLimit: time.Minute, calm: defaults.Router.StandingWait.Get(), seconds: 40, inDoubt: true}
	slow := 0
	for i, got := range f.run(t)[2:] {
		if got.longestWait > 300*time.Millisecond {
			slow++
		}
		if got.refused == 0 || got.longestWait > defaults.Router.DelayTolerance.Get()*5/4 {
			t.Errorf("second %d: %+v", 2+i, got)
		}
	}
	if slow > f.seconds/5 {
		t.Errorf("calls waited long in %d seconds", slow)
	}
}

// H550.
func TestAFloodBelowAHighNumberIsRefusedLikeAnyOther(t *testing.T) {
	s := newBacklog(t)
	s.callWith(Call{Number: 1 << 30, Patience: time.Hour})
	for n, began := uint64(10), s.now; len(s.outcomes) == 0; n++ {
		if n%10 == 0 {
			s.passLed(50 * time.Millisecond)
		}
		if s.callWith(Call{Number: n, Patience: time.Hour}); s.now-began > 2*time.Second {
			t.Fatalf("%d calls were let in", n)
		}
	}
}

func TestOnlyTheSubjectThatHasOverdrawnLosesItsClaims(t *testing.T) {
	s := newScript(t)
	n := s.pileUp(time.Second, inGroupOne)
	exempt := func(c Call) bool {
		c.InDoubt = true
		s.callWith(c)
		return s.decode(s.take(grid.FrameCalls)[0].frame)[0].Avoid == 0
	}
	if !exempt(Call{Number: n}) || !exempt(Call{Number: n + 1}) {
		t.Fatal("a burst of resends may be refused")
	}
	s.answerLatest(n, grid.Taken, inGroupOne)
	if exempt(Call{Number: n + 2}) {
		t.Error("a claim counts after one that has waited long")
	}
	if !exempt(Call{Session: grid.SessionID{1 << 32}, Number: 1}) {
		t.Error("another subject's claim does not count")
	}
	s.answerLatest(n, grid.Replied, grid.OnwardWait{})
	s.answerLatest(n+1, grid.Replied, grid.OnwardWait{})
	if !exempt(Call{Number: n + 3}) || exempt(Call{Number: n + 4}) {
		t.Error("it does not have one claim at a time")
	}
}

func TestACallForWhichAnAcceptedOneWaitsIsLetInThoughItsSubjectHasOverdrawn(t *testing.T) {
	s := newBacklog(t)
	s.callWith(Call{Number: 11, Patience: time.Hour})
	for n := uint64(1); len(s.outcomes) == 0; n++ { // until its other sessions have overdrawn
		if n%10 == 0 {
			s.passLed(50 * time.Millisecond)
		}
		s.callWith(Call{Session: grid.SessionID{100 + n}, Number: 1, Patience: time.Hour, InDoubt: true})
	}
	before := len(s.outcomes)
	if s.callWith(Call{Number: 10, Patience: time.Hour}); len(s.outcomes) > before {
		t.Errorf("the missing call was refused: %v", s.outcomes)
	}
}
