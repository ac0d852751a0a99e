package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

const interval = 100 * time.Millisecond

var policy = &Policy{Target: 50 * time.Millisecond, Tolerance: 400 * time.Millisecond, Rises: 5, LeastRise: 4, Standing: 5 * time.Second, Linger: time.Second, Memory: 10 * time.Second}

// backlog is the sample of a queue that holds so many seconds of work, at 10,000 items a second.
func backlog(seconds float64) Sample {
	seconds = max(0, seconds)
	return Sample{Delay: time.Duration(seconds * float64(time.Second)), Waiting: int(seconds * 10_000), Open: int(seconds * 10_000)}
}

// overloadedAfter returns when a controller first finds an overload, or 0 if it doesn't within an hour.
func overloadedAfter(c *Controller, at func(seconds float64) Sample) time.Duration {
	for now := interval; now < time.Hour; now += interval {
		if c.Observe(now, at(now.Seconds()), policy); c.State() == Overloaded {
			return now
		}
	}
	return 0
}

func TestOnlyAQueueThatWillNotDrainIsOverloaded(t *testing.T) {
	const ms, never = time.Millisecond, 0
	noise := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		at   func(t float64) Sample
		want time.Duration
	}{
		"twice the capacity":      {backlog, 600 * ms},
		"ten times":               {func(t float64) Sample { return backlog(9 * t) }, 600 * ms},
		"a tenth too much":        {func(t float64) Sample { return backlog(t / 10) }, 4300 * ms},
		"a burst of 20 s":         {func(t float64) Sample { return backlog(min(70*t, 20-t)) }, never},
		"8 s behind, at 80%":      {func(t float64) Sample { return backlog(8 - t/5) }, never},
		"8 s behind, at 99%":      {func(t float64) Sample { return backlog(8 - t/100) }, 5100 * ms},
		"a fixed number of calls": {func(float64) Sample { return backlog(1.5 + noise.Float64()) }, never},
		"an outage of 2 s, at 80%": {func(t float64) Sample {
			s := backlog(min(0.8*t, 2-t/5))
			s.Excused = t > 0.25 && t < 2
			return s
		}, never},
		"a backlog that comes from another queue": {func(t float64) Sample {
			s := backlog(min(t, 3))
			s.Open = 30_000
			return s
		}, never},
		"deferred replies pile up beside a steady queue": {func(t float64) Sample {
			s := backlog(1)
			s.Open += int(t * 50_000)
			return s
		}, never},
	} {
		if got := overloadedAfter(new(Controller), c.at); got != c.want {
			t.Errorf("%s: overloaded after %v, want %v", name, got, c.want)
		}
	}
}

func TestAWarnedControllerDecidesSooner(t *testing.T) {
	var c Controller
	c.Warn(0, policy)
	if got := overloadedAfter(&c, backlog); got != 4*interval {
		t.Errorf("overloaded after %v", got)
	}
}

func TestAnOverloadLastsUntilNothingHasBeenRefusedForAWhile(t *testing.T) {
	var c Controller
	now := overloadedAfter(&c, backlog)
	for ; now < time.Minute; now += interval {
		c.Observe(now, Sample{Refused: now%(policy.Linger/2) == 0}, policy)
		if c.State() != Overloaded {
			t.Fatalf("it ended at %v", now)
		}
	}
	if c.Observe(now+policy.Linger, Sample{}, policy); c.State() != Calm {
		t.Error("it has not ended")
	}
}

func TestACapShrinksWithLateRefusalsAndGrowsWithoutThem(t *testing.T) {
	var c Cap
	c.Begin(1000)
	interval := func(refused bool) (admitted int) {
		for range leastHits {
			c.Judge(true, refused)
		}
		for c.Open = 0; c.Admits(); {
			c.Open++
		}
		c.Adjust()
		return c.Open
	}
	if got := [...]int{interval(true), interval(true), interval(false), interval(false)}; got != [...]int{1000, 774, 599, 636} {
		t.Errorf("the caps were %v", got)
	}
}
