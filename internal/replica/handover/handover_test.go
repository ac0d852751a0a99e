package handover

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
)

const (
	ms   = time.Millisecond
	tick = 50 * ms
)

// play runs a group of five, in which replica 0 leads at first, and returns the times of its hand-overs.
func play(lasts time.Duration, delay func(now time.Duration, replica int, leads bool) Delay) (times []time.Duration) {
	l := &limits.Default().Replica
	window := l.DelayWindow.Get()
	var meters [5]Meter
	var c Controller
	var since time.Duration
	leader, predecessor := 0, -1
	for now := tick; now < lasts; now += tick {
		in := Inputs{Tenure: now - since}
		for i := range meters {
			m := &meters[i]
			if m.Add(delay(now, i, i == leader), tick, window); i == leader {
				in.Own, in.Latest = m.Mean(window), m.Latest()
			} else if in.Followers = append(in.Followers, Follower{i, m.Mean(window)}); i == predecessor {
				in.Predecessor = m.Mean(window)
			}
		}
		if d, ok := c.Step(in, l); ok {
			times, since, leader, predecessor, c = append(times, now), now, d.To.Index, leader, Controller{Backoff: c.Backoff}
		}
	}
	return times
}

func when(so bool, d Delay) Delay {
	if so {
		return d
	}
	return Delay{CPU: ms, Disk: 2 * ms, Network: ms}
}

func TestASlowLeaderGivesWayOnceWhateverTheCause(t *testing.T) {
	for cause := range causes {
		var slow Delay
		slow[cause] = 150 * ms
		times := play(time.Hour, func(_ time.Duration, replica int, _ bool) Delay { return when(replica == 0, slow) })
		if len(times) != 1 || times[0] > 600*ms {
			t.Errorf("waiting for %v, it handed over at %v", cause, times)
		}
	}
}

func TestHowOftenTheLeadMoves(t *testing.T) {
	throttled := Delay{CPU: 150 * ms}
	for _, c := range []struct {
		name  string
		times int // in ten minutes
		delay func(now time.Duration, replica int, leads bool) Delay
	}{
		{"all are slow", 0, func(time.Duration, int, bool) Delay { return throttled }},
		{"overload, which is twice as hard on the leader", 0, func(_ time.Duration, _ int, leads bool) Delay {
			if leads {
				return Delay{80 * ms, 200 * ms, 80 * ms, time.Second}
			}
			return Delay{40 * ms, 100 * ms, 40 * ms, 500 * ms}
		}},
		{"much worse, but by little", 0, func(_ time.Duration, _ int, leads bool) Delay { return when(leads, Delay{Disk: 25 * ms}) }},
		{"a pause now and then", 0, func(now time.Duration, _ int, leads bool) Delay {
			return when(leads && now%(2*time.Second) == 0, Delay{CPU: 5 * time.Second})
		}},
		{"the followers are worse in another way", 0, func(_ time.Duration, _ int, leads bool) Delay {
			if leads {
				return throttled
			}
			return Delay{Disk: 200 * ms}
		}},
		{"a sick leader in an overloaded group", 1, func(_ time.Duration, replica int, _ bool) Delay {
			d := when(replica == 0, throttled)
			d[Apply] = time.Second
			return d
		}},
		{"a quota that any leader uses up", 3, func(_ time.Duration, _ int, leads bool) Delay { return when(leads, throttled) }},
		{"the same in short bursts", 1, func(now time.Duration, _ int, leads bool) Delay {
			return when(leads && now%(10*time.Second) < 2*time.Second, throttled)
		}},
	} {
		if times := play(10*time.Minute, c.delay); len(times) != c.times {
			t.Errorf("%s: the lead moved at %v, and should have %d times", c.name, times, c.times)
		}
	}
}

func TestMachinesThatFallSickInTurnAreEachLeftAtOnce(t *testing.T) {
	const turn = 6 * time.Second
	sick := 0
	times := play(10*turn, func(now time.Duration, replica int, leads bool) Delay {
		if leads && now%turn == 0 {
			sick = replica
		}
		return when(replica == sick, Delay{CPU: 150 * ms})
	})
	for i, at := range times {
		if at-time.Duration(i)*turn > 600*ms || len(times) != 10 {
			t.Fatalf("the lead moved at %v", times)
		}
	}
}

func TestALeaderThatHasStoppedGivesWayWhateverItsBackoff(t *testing.T) {
	l, c := &limits.Default().Replica, Controller{Backoff: maxSteps}
	stopped := Delay{Apply: l.StuckAfter.Get()}
	if _, ok := c.Step(Inputs{Tenure: time.Second, Own: stopped, Latest: stopped, Followers: []Follower{{Index: 1}}}, l); !ok {
		t.Error("it leads on")
	}
}

func TestTheLeadComesToRestThoughNoBackoffIsPassedOn(t *testing.T) {
	l, swamped := &limits.Default().Replica, Delay{CPU: 150 * ms}
	var unrest Unrest
	var c Controller
	since, changes := tick, 0
	unrest.Note(since)
	for now := since; now < 30*time.Second; now += tick {
		in := Inputs{Tenure: now - since, Own: swamped, Latest: swamped, Followers: []Follower{{1, Delay{CPU: ms}}}, LeastBackoff: unrest.Backoff(now, l)}
		if _, ok := c.Step(in, l); ok {
			unrest.Note(now)
			c, since, changes = Controller{}, now, changes+1
		}
	}
	if changes != 4 {
		t.Errorf("the lead moved %d times in 30 s", changes)
	}
	if steps := unrest.Backoff(time.Minute, l); steps != 0 {
		t.Errorf("after a quiet half minute, the backoff is still %d", steps)
	}
}
