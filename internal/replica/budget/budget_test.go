package budget

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian/internal/platform/limits"
)

const ms = time.Millisecond

// work lets some classes work in steps of 1 ms whenever they are due, on one core of which calls take a share. It returns their shares of 20 s.
func work(calls, granted float64, classes ...Class) (shares [Classes]float64) {
	const span = 20 * time.Second
	a := NewAccount(&limits.Default().Budget)
	var spare, worked time.Duration
	for now := ms; now < span; now += ms {
		a.Granted(now, Grant{Share: granted})
		spare += time.Duration((1 - calls) * float64(ms))
		for _, c := range classes {
			if a.DueAt(c) < now {
				a.Charge(now, c, worked, worked+ms)
				worked += ms
				shares[c] += float64(ms) / float64(span)
			}
		}
		a.Measure(now, spare, func() float64 { return 0 })
	}
	return shares
}

func near(got, want float64) bool { return got > 0.85*want && got < 1.15*want+0.01 }

func TestWorkHasTheIdleTimeLessAMargin(t *testing.T) {
	for _, c := range []struct{ calls, granted, want float64 }{
		{0, 1, 1}, {0.2, 1, 0.77}, {0.6, 1, 0.31}, {0.6, 0.1, 0.1}, {0.95, 1, Floor}, {0.2, 0, Floor},
	} {
		if got := work(c.calls, c.granted, Order)[Order]; !near(got, c.want) {
			t.Errorf("%+v: it had %.3f", c, got)
		}
	}
}

// On machines of two cores, copies once had only the time between entries, and took a tenth of what was idle.
func TestWorkBesideEntriesLeavesOnlyTheMarginIdle(t *testing.T) {
	for _, c := range []struct{ idle, cost, want float64 }{ // cost is the cores that a lane's whole time takes
		{0.8, 1, 0.6}, {0.8, 2, 0.3}, {0.5, 0.5, 0.6}, {1.5, 1, 1}, {0.1, 1, 0.08},
	} {
		const span = 20 * time.Second
		a := NewAccount(&limits.Default().Budget)
		var worked, looked, lookedAt time.Duration
		for now := ms; now < span; now += ms {
			if a.DueAt(Order) < now {
				a.Charge(now, Order, worked, worked+ms)
				worked += ms
			}
			a.Measure(now, now/5, func() float64 {
				used := c.cost * float64(worked-looked) / float64(now-lookedAt)
				looked, lookedAt = worked, now
				return max(c.idle-used, 0)
			})
		}
		if got := float64(worked) / float64(span); !near(got, c.want) || !near(a.RoomInLog(), 0.08) {
			t.Errorf("%+v: it had %.3f, and the log has %.3f", c, got, a.RoomInLog())
		}
	}
}

func TestWorkGivesWayToACheckpointThatIsLate(t *testing.T) {
	a := NewAccount(&limits.Default().Budget)
	a.SetStoreLags(true)
	a.Charge(time.Hour, Order, 0, 10*ms)
	if room, _ := a.Room(time.Hour); room != Floor || a.DueAt(Order) < time.Hour+150*ms || a.DueAt(Relief) > time.Hour {
		t.Errorf("the room is %.2f, an order waits for %v, and relief for %v", room, a.DueAt(Order)-time.Hour, a.DueAt(Relief)-time.Hour)
	}
	if a.SetStoreLags(false); a.Share(time.Hour) != 1 {
		t.Errorf("afterwards the share is %.2f", a.Share(time.Hour))
	}
}

func TestASenderThatIsLevelStillSpacesItsPages(t *testing.T) {
	for _, c := range []struct {
		share float64
		want  time.Duration
	}{{0.25, 4 * ms}, {1, 0}} {
		a := NewAccount(&limits.Default().Budget)
		a.Granted(time.Hour, Grant{Share: c.share})
		if a.Charge(time.Hour, Order, 0, ms); a.Rest(time.Hour, Order, ms) != c.want {
			t.Errorf("%+v: the rest is %v", c, a.Rest(time.Hour, Order, ms))
		}
	}
}

func TestEachClassHasWhatThoseBeforeItLeaveOrItsFloor(t *testing.T) {
	if got := work(0, 0.4, Order, Staging, Backup); !near(got[Order], 0.4) || !near(got[Staging], Floor) || !near(got[Backup], Floor) {
		t.Errorf("beside an order they had %.3f", got)
	}
	if got := work(0, 0.1, Relief, Order); !near(got[Relief], pressingFloor) || !near(got[Order], Floor) {
		t.Errorf("beside relief they had %.3f", got)
	}
	if got := work(0, 0.4, Backup); !near(got[Backup], 0.4) {
		t.Errorf("alone, a backup had %.3f", got)
	}
}

func TestLanesThatRunSideBySideAreChargedOnce(t *testing.T) {
	a := NewAccount(&limits.Default().Budget)
	a.Granted(time.Hour, Grant{Share: 0.5})
	for range 3 {
		a.Charge(time.Hour, Order, 0, 100*ms)
	}
	if wait := a.DueAt(Order) - time.Hour; wait != 90*ms {
		t.Errorf("after 100 ms with half of the time, it waits for %v", wait)
	}
}

// The registry aborts a move that stands still, so a slow disk must not be paid for twenty times over.
func TestNoWorkWaitsLongHoweverSlowItsLastStep(t *testing.T) {
	a := NewAccount(&limits.Default().Budget)
	a.Granted(time.Hour, Grant{Share: Floor})
	a.Charge(time.Hour, Relief, 0, time.Minute)
	for c := range Classes {
		a.Charge(time.Hour, c, time.Duration(c+1)*time.Minute, time.Duration(c+2)*time.Minute)
		if wait := a.DueAt(c) - time.Hour; wait != time.Second {
			t.Errorf("class %d waits for %v", c, wait)
		}
	}
}

// A group makes an entry every 5 ms.
type group struct {
	Governor
	now time.Duration
}

func newGroup() *group { return &group{Governor: NewGovernor(&limits.Default().Budget, 0)} }

// run returns the mean share in the second half of a span.
func (g *group) run(span time.Duration, in Inputs, entry func(share float64) Entry) (mean float64) {
	for end := g.now + span; g.now < end; g.now += 5 * ms {
		share := 0.0
		if in.Moving || in.Working {
			share = g.Grant().Share
		}
		g.Add(g.now, entry(share))
		if g.Step(g.now, in); end-g.now <= span/2 {
			mean += g.Grant().Share * float64(10*ms) / float64(span)
		}
	}
	return mean
}

// copyFor runs a move beside entries that wait by its share.
func copyFor(span time.Duration, room float64, wait func(share float64) time.Duration) float64 {
	g := newGroup()
	entry := func(share float64) Entry { return Entry{Wait: wait(share), Steps: int64(g.now)} }
	g.run(2*time.Second, Inputs{Room: room}, entry)
	return g.run(span, Inputs{Room: room, Moving: true}, entry)
}

func TestTheShareSettlesWhereCallsBeginToWait(t *testing.T) {
	for _, c := range []struct{ knee, room, least, most float64 }{{0.1, 1, 0.07, 0.11}, {0.5, 1, 0.35, 0.55}, {2, 1, 0.99, 1.01}, {2, 0.3, 0.29, 0.31}} {
		got := copyFor(10*time.Second, c.room, func(share float64) time.Duration {
			if share > c.knee {
				return 30 * ms
			}
			return 5 * ms
		})
		if got < c.least || got > c.most {
			t.Errorf("%+v: the share was %.3f", c, got)
		}
	}
}

func TestALongCopyDoesNotGetUsedToItsOwnDelays(t *testing.T) {
	got := copyFor(10*time.Minute, 1, func(share float64) time.Duration { return ms + time.Duration(share*float64(5*ms/2)) })
	if got < 0.14 || got > 0.22 {
		t.Errorf("calls notice a share above 0.2, and it was %.3f", got)
	}
}

func TestACopyDoesNotGiveWayToWaitsThatVaryAsTheyDidBefore(t *testing.T) {
	for seed := range uint64(20) {
		random, entries, wait := rand.New(rand.NewPCG(seed, 0)), 0, time.Duration(0)
		got := copyFor(10*time.Second, 1, func(float64) time.Duration {
			if entries++; entries%20 == 1 { // for each interval
				wait = 10 * ms << (random.IntN(100) / 55 * 3)
			}
			return wait
		})
		if got < 0.3 {
			t.Errorf("seed %d: the share was %.3f", seed, got)
		}
	}
}

func TestADelayThatStaysAtTheFloorIsNotTheCopys(t *testing.T) {
	got := copyFor(10*time.Second, 1, func(share float64) time.Duration {
		if share > 0 { // the load has changed
			return 40 * ms
		}
		return 5 * ms
	})
	if got < 0.9 {
		t.Errorf("the share was %.3f", got)
	}
}

func TestAGroupWithNoCallsGivesAllItsTime(t *testing.T) {
	g := newGroup()
	if got := g.run(4*time.Second, Inputs{Room: 1, Moving: true}, func(float64) Entry { return Entry{Wait: g.now} }); got < 0.99 {
		t.Errorf("the share was %.3f", got)
	}
}

func TestOnlyAnOverloadFromBeforeTheMovesMakesThemRelief(t *testing.T) {
	for _, before := range []bool{false, true} {
		g := newGroup()
		entry := func(backlogged bool) func(float64) Entry {
			return func(float64) Entry { return Entry{Wait: 5 * ms, Steps: int64(g.now), Backlogged: backlogged} }
		}
		g.run(time.Second, Inputs{Room: 1}, entry(before))
		if share := g.run(4*time.Second, Inputs{Room: 1, Moving: true}, entry(true)); g.Grant().Overloaded != before || !near(share, Floor) {
			t.Errorf("overloaded before: %v. It grants %+v", before, g.Grant())
		}
		if g.run(time.Second, Inputs{Room: 1, Moving: true}, entry(false)); g.Grant().Overloaded {
			t.Error("it is still overloaded")
		}
	}
}

func TestAGroupWithMuchRoomAdmitsMovesThoughTheyLengthenItsEntries(t *testing.T) {
	for _, c := range []struct {
		room, turns float64
		backlogged  bool
		want        float64
	}{{0.9, 0.05, false, 0.4}, {0.3, 0.4, false, Floor}, {0.9, 0.05, true, Floor}, {0.5, 0.05, false, 0.4}, {0.2, 0.05, false, 0.2}} {
		g := newGroup()
		entry := func(share float64) Entry {
			turns := time.Duration(c.turns * float64(g.now))
			return Entry{Wait: ms + time.Duration(share*float64(time.Second)), Steps: int64(g.now), Turns: turns, Backlogged: c.backlogged && share > 0}
		}
		g.run(2*time.Second, Inputs{Room: c.room}, entry)
		g.run(time.Second, Inputs{Room: c.room, Moving: true}, entry)
		if got := g.ForMoves(g.now, c.room); !near(got, c.want) {
			t.Errorf("%+v: its moves have %.3f", c, got)
		}
	}
}

// On a grid whose machines were denied much of their time, and beside moves in the log, copies sat at their floor with cores idle.
func TestACopyDoesNotGiveWayToWhatItCannotCause(t *testing.T) {
	for name, entry := range map[string]func(n int) Entry{
		"the leader runs its entries slowly": func(int) Entry { return Entry{Wait: 40 * ms, Own: 38 * ms} },
		"a third of the entries wait long":   func(n int) Entry { return Entry{Wait: 5*ms + time.Duration(n%3/2)*100*ms, Own: 3 * ms} },
	} {
		g, n := newGroup(), 0
		g.run(2*time.Second, Inputs{Room: 0.5}, func(float64) Entry { return Entry{Wait: 5 * ms, Own: 3 * ms, Steps: int64(g.now)} })
		share := g.run(2*time.Second, Inputs{Room: 0.5, Moving: true}, func(float64) Entry {
			n++
			e := entry(n)
			e.Steps = int64(g.now)
			return e
		})
		if !near(share, 0.5) {
			t.Errorf("%s: the share was %.3f", name, share)
		}
	}
}

func TestACopySoonGoesOnIfGivingWayHasHelpedNobody(t *testing.T) {
	got := copyFor(4*time.Second, 1, func(share float64) time.Duration {
		if share > 0 {
			return 40 * ms
		}
		return 5 * ms
	})
	if got < 0.9 {
		t.Errorf("from 2 s on the share was %.3f", got)
	}
}

func TestThePaceOfWorkInTheLogFollowsTheTimeThatCallsLeave(t *testing.T) {
	for _, c := range []struct {
		turns float64
		wait  time.Duration
		want  float64
	}{{0.02, 3 * ms, 0.85}, {0.2, 3 * ms, 0.13}, {0.42, 3 * ms, Floor}, {0.2, 18 * ms, 0.32}} {
		g, room := newGroup(), 1-2*c.turns
		entry := func(float64) Entry {
			return Entry{Wait: c.wait, Steps: int64(g.now), Turns: time.Duration(c.turns * float64(g.now))}
		}
		g.run(6*time.Second, Inputs{Room: room}, entry)
		g.run(2*time.Second, Inputs{Room: room, Moving: true}, entry)
		if got := g.ForMoves(g.now, room); !near(got, c.want) {
			t.Errorf("%+v: the pace is %.3f", c, got)
		}
	}
}
