package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const interval = 100 * time.Millisecond

var policy = &Policy{
	Target: 50 * time.Millisecond, Tolerance: 400 * time.Millisecond, Rises: 3, LeastRise: 4,
	Standing: 5 * time.Second, Patience: 5 * time.Second, Linger: time.Second, Memory: 10 * time.Second,
}

// backlog is the sample of a queue that is served at 10,000 items a second, has been for t seconds, and holds so many seconds of work.
func backlog(t, seconds float64) Sample {
	const rate = 10_000
	waiting, ended := int(max(0, seconds)*rate), int(t*rate)
	return Sample{
		Delay: time.Duration(waiting) * time.Second / rate, Waiting: waiting, Waits: [Kinds]float64{1},
		Load: Load{Open: waiting, Of: [Kinds]Flow{{Offered: ended + waiting, Ended: ended, Usual: rate / 2, Lately: rate}}},
	}
}

func twice(t float64) Sample { return backlog(t, t) }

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
		"twice the capacity":      {twice, 500 * ms},
		"ten times":               {func(t float64) Sample { return backlog(t, 9*t) }, 400 * ms},
		"a tenth too much":        {func(t float64) Sample { return backlog(t, t/10) }, 4300 * ms},
		"a burst of 20 s":         {func(t float64) Sample { return backlog(t, min(70*t, 20-t)) }, never},
		"8 s behind, at 80%":      {func(t float64) Sample { return backlog(t, 8-t/5) }, never},
		"8 s behind, at 99%":      {func(t float64) Sample { return backlog(t, 8-t/100) }, 5100 * ms},
		"a fixed number of calls": {func(t float64) Sample { return backlog(t, 1.5+noise.Float64()) }, never},
		"a backlog that comes from another queue": {func(t float64) Sample {
			s := backlog(t, min(t, 3))
			s.Open = 30_000
			return s
		}, never},
		"deferred replies pile up beside a steady queue": {func(t float64) Sample {
			s := backlog(t, 1)
			s.Open += int(t * 50_000)
			return s
		}, never},
	} {
		if got := overloadedAfter(new(Controller), c.at); got != c.want {
			t.Errorf("%s: overloaded after %v, want %v", name, got, c.want)
		}
	}
}

// A spell is a time in which the load and the capacity differ from their usual 8,000 and 10,000 items a second.
type spell struct {
	offered, capacity int
	length            time.Duration
	others            int // items of another kind, which end at once
}

// after returns the samples of a queue that has had its usual load for some seconds, and then has the spell.
func (sp spell) after(calm time.Duration) func(float64) Sample {
	var traffic Traffic
	return func(t float64) Sample {
		now, offered, capacity := time.Duration(t*10+0.5)*interval, 8000, 10_000
		if now > calm && now <= calm+sp.length {
			offered, capacity = sp.offered, sp.capacity
			traffic.Of[1].Admitted += sp.others / 10
			traffic.Of[1].Ended += sp.others / 10
		}
		c := &traffic.Of[0]
		c.Admitted += offered / 10
		c.Ended = min(c.Admitted, c.Ended+capacity/10)
		traffic.Measure(now)
		s := Sample{Load: traffic.Load(), Waits: [Kinds]float64{1}}
		if s.Waiting = s.Open; capacity > 0 { // a group that is down reports no wait
			s.Delay = time.Duration(s.Open) * time.Second / time.Duration(capacity)
		}
		return s
	}
}

func TestAQueueMayGrowForAWhileIfItIsOnlyServedSlowly(t *testing.T) {
	const calm, ms, never = 3 * time.Second, time.Millisecond, -3 * time.Second
	for name, c := range map[string]struct {
		spell
		want time.Duration
	}{
		"a pause of 2 s":                      {spell{8000, 0, 2 * time.Second, 0}, never},
		"a pause of 10 s":                     {spell{8000, 0, 10 * time.Second, 0}, never},
		"half as fast for 4 s":                {spell{8000, 5000, 4 * time.Second, 0}, never},
		"a tenth as fast for 2 s":             {spell{8000, 1000, 2 * time.Second, 0}, never},
		"the same, with more of a cheap kind": {spell{8000, 1000, 2 * time.Second, 20_000}, never},
		"half as fast for good":               {spell{8000, 5000, time.Hour, 0}, 5600 * ms},
		"a flood":                             {spell{20_000, 10_000, time.Hour, 0}, 500 * ms},
		"a flood that also makes it slow":     {spell{20_000, 5000, time.Hour, 0}, 400 * ms},
	} {
		if got := overloadedAfter(new(Controller), c.after(calm)) - calm; got != c.want {
			t.Errorf("%s: overloaded after %v, want %v", name, got, c.want)
		}
	}
}

// served returns the samples of a queue with these rates at each time. The longest delay is four times the mean, and least at least.
func served(least time.Duration, rates func(t float64) (offered, capacity int)) func(float64) Sample {
	var traffic Traffic
	return func(t float64) Sample {
		offered, capacity := rates(t)
		c := &traffic.Of[0]
		c.Admitted += offered / 10
		c.Ended = min(c.Admitted-100-int(t*10)%7, c.Ended+capacity/10)
		traffic.Measure(time.Duration(t*10+0.5) * interval)
		s := Sample{Load: traffic.Load(), Waits: [Kinds]float64{1}}
		s.Waiting, s.Delay = s.Open, max(least, 4*time.Duration(s.Open)*time.Second/time.Duration(capacity))
		return s
	}
}

func TestTrafficThatBeginsAtOnceIsNoFloodIfItIsSoonCarried(t *testing.T) {
	for offered, within := range map[int]time.Duration{9000: 0, 20_000: 700 * time.Millisecond, 50_000: 400 * time.Millisecond} {
		at := served(0, func(t float64) (int, int) { return offered, int(min(10_000, 6000+4000*t)) })
		c, p, got := new(Controller), *policy, time.Duration(0)
		p.WarmUp = 1300 * time.Millisecond
		for now := interval; now < time.Minute && got == 0; now += interval {
			if c.Observe(now, at(now.Seconds()), &p); c.State() == Overloaded {
				got = now
			}
		}
		if got > within || got == 0 && within != 0 {
			t.Errorf("%d a second: overloaded after %v", offered, got)
		}
	}
}

func TestAQueueThatIsAlwaysALittleLongMayStillHaveSlowSpells(t *testing.T) {
	at := served(2*policy.Target, func(t float64) (int, int) {
		if int(t)%13 == 12 {
			return 8000, 4000
		}
		return 8000, 10_000
	})
	if got := overloadedAfter(new(Controller), at); got != 0 {
		t.Errorf("overloaded after %v", got)
	}
}

func TestAWarnedControllerDecidesSooner(t *testing.T) {
	var c Controller
	c.Warn(0, policy)
	if got := overloadedAfter(&c, twice); got != 3*interval {
		t.Errorf("overloaded after %v", got)
	}
}

func TestAWarningIsHeededThoughRefusalsElsewhereHaveStoppedTheGrowth(t *testing.T) {
	var c Controller
	got := overloadedAfter(&c, func(t float64) Sample {
		if t == 0.5 {
			c.Warn(4*interval, policy)
		}
		return backlog(t, min(t, 0.3))
	})
	if got != 5*interval {
		t.Errorf("overloaded after %v", got)
	}
}

func TestAnOverloadLastsUntilNothingHasBeenRefusedForAWhile(t *testing.T) {
	var c Controller
	now := overloadedAfter(&c, twice)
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

func TestAnOverloadEndsIfFewCallsAreRefused(t *testing.T) {
	for turnedAway, want := range map[int]State{5: Calm, 20: Overloaded} {
		var c Controller
		began := overloadedAfter(&c, twice)
		for now := began + interval; now <= began+policy.Linger; now += interval {
			c.Observe(now, Sample{Refused: true, Tally: Tally{Passed: 100, TurnedAway: turnedAway}}, policy)
		}
		if c.State() != want {
			t.Errorf("with %d refusals for 100 calls its state is %v", turnedAway, c.State())
		}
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
		c.Adjust(0.5)
		return c.Open
	}
	got := []int{interval(true), interval(true)}
	for range 7 {
		got = append(got, interval(false))
	}
	if !slices.Equal(got, []int{1000, 774, 599, 636, 715, 893, 1339, 2678, 5356}) {
		t.Errorf("the caps were %v", got)
	}
}

func TestACapLeavesRoomForWhatItsQueueServes(t *testing.T) {
	var c Cap
	c.Begin(1000)
	for range 30 { // an old backlog drains
		for range leastHits {
			c.Judge(true, true)
		}
		c.Served = 400
		c.Adjust(0.5)
	}
	for c.Admits() {
		c.Open++
	}
	if c.Open != 200 {
		t.Errorf("the cap is %d", c.Open)
	}
}

func TestAQueueThatWasSparedIsOverloadedAtOnceUnlessItHasShrunk(t *testing.T) {
	const sparedFor = 3.05 // seconds, by when a new peak is several intervals away
	for name, c := range map[string]struct {
		seconds func(t float64) float64
		want    time.Duration
	}{
		"no relief": {func(t float64) float64 { return t }, 3100 * time.Millisecond},
		"relieved":  {func(t float64) float64 { return min(t, 3-t/2) }, 0},
	} {
		got := overloadedAfter(new(Controller), func(t float64) Sample {
			s := backlog(t, c.seconds(t))
			s.Spared = t < sparedFor
			return s
		})
		if got != c.want {
			t.Errorf("%s: overloaded after %v, want %v", name, got, c.want)
		}
	}
}
