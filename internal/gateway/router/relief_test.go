package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// overloadedAfter piles calls up in group 1, and returns when that is found overloaded.
func (s *script) overloadedAfter(onward grid.OnwardWait) time.Duration {
	began := s.now
	for n := uint64(2); len(s.Overloaded()) == 0 && s.now-began < time.Minute; {
		n = s.offer(n, time.Millisecond, grid.Taken, onward)
	}
	return s.now - began
}

func TestAnOverloadBeginsLaterOnlyWhileReliefIsExpectedInTime(t *testing.T) {
	const wait, grain = 2 * time.Second, 200 * time.Millisecond
	usual, awaited := newScript(t).overloadedAfter(inGroupOne), Relief{Groups: []grid.GroupID{1}, Wait: wait, Lasts: time.Hour}
	for name, c := range map[string]struct {
		relief Relief
		onward grid.OnwardWait
		want   time.Duration
	}{
		"until a call has waited too long": {awaited, inGroupOne, wait},
		"until the word lapses":            {Relief{awaited.Groups, wait, 1500 * time.Millisecond}, inGroupOne, 1500 * time.Millisecond},
		"not for another group":            {Relief{[]grid.GroupID{0}, wait, time.Hour}, inGroupOne, usual},
		"not in a great flood":             {awaited, grid.OnwardWait{Wait: 2 * defaults.Router.StandingWait.Get(), Group: 1}, usual},
	} {
		s := newScript(t)
		s.ExpectRelief(c.relief)
		if got := s.overloadedAfter(c.onward); (got - c.want).Abs() > grain {
			t.Errorf("%s: it begins after %v, want %v", name, got, c.want)
		}
	}
}

func TestCallsDoNotWaitForReliefJustAfterARefusal(t *testing.T) {
	s := newScript(t)
	n := s.pileUp(time.Second, inGroupOne)
	s.call("a", n)
	s.answerLatest(n, grid.Overloaded, inGroupOne)
	s.passLed(2 * defaults.Router.OverloadLinger.Get())
	if len(s.Overloaded()) > 0 {
		t.Fatal("the overload has not ended")
	}
	s.ExpectRelief(Relief{Groups: []grid.GroupID{1}, Wait: time.Hour, Lasts: time.Hour})
	if s.offer(n, 2*time.Second, grid.Taken, inGroupOne); len(s.Overloaded()) == 0 {
		t.Error("it doesn't begin again")
	}
}

func TestALongWaitIsToldOnce(t *testing.T) {
	s := newScript(t)
	n := s.pileUp(time.Millisecond, grid.OnwardWait{})
	before := s.LongWaits()
	s.offer(n, time.Millisecond, grid.Taken, inGroupOne)
	if first, second := s.LongWaits(), s.LongWaits(); before != 0 || first != 1<<1 || second != 0 {
		t.Errorf("the groups are %b, %b and %b", before, first, second)
	}
}
