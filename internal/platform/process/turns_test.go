package process

import (
	"math"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

func TestBackgroundWorkWaitsForIdleTimeButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns(1)
		turns.collecting = func() bool { return false }
		rest := func(name string, wantRest, wantStint time.Duration) {
			began := turns.now()
			turns.await(func() {})
			rest, stint := turns.now()-began, time.Duration(turns.stintEndsAt.Load())-turns.now()
			if rest != wantRest || stint != wantStint {
				t.Errorf("%s: it rested for %v and may work for %v, want %v and %v", name, rest, stint, wantRest, wantStint)
			}
			time.Sleep(stint)
		}
		rest("on an idle core", 0, idleStint)
		turns.compute(1)
		time.AfterFunc(time.Millisecond, func() { turns.compute(-1) })
		rest("behind an entry", time.Millisecond, idleStint)
		turns.compute(1)
		rest("on a full core", patience-(time.Millisecond-restPerStint*idleStint), longStint)
		rest("starved", restPerStint*longStint, longStint)
		time.AfterFunc(time.Millisecond, turns.hurry)
		rest("hurried while it waits", time.Millisecond, longStint)
		if spare := turns.spareClock(); spare != 2*idleStint {
			t.Errorf("entries have had all of the time but two stints, and the spare clock shows %v", spare)
		}
	})
}

// Once each had a third to itself, so three of them overloaded a group that was half idle. Later each took the others' stints for rest.
func TestAllBackgroundWorkTogetherHasOneShareOfAFullCore(t *testing.T) {
	for _, c := range []struct {
		name    string
		cores   int
		prepare func(*turns)
		rest    time.Duration // for each stint
	}{
		{"usually", 1, func(*turns) {}, restPerStint},
		{"in a hurry", 1, (*turns).hurry, hurriedRestPerStint},
		{"in a hurry on two cores", 2, (*turns).hurry, hurriedRestPerStint},
	} {
		synctest.Test(t, func(t *testing.T) {
			const workers, stints = 4, 200
			turns := newTurns(c.cores)
			turns.collecting = func() bool { return c.cores == 2 } // which takes the second
			turns.compute(1)
			var all sync.WaitGroup
			for range workers {
				all.Go(func() {
					for range stints {
						c.prepare(turns)
						turns.await(func() {})
						time.Sleep(longStint)
					}
				})
			}
			all.Wait()
			if want := workers * stints * (c.rest + 1) * longStint; turns.now() < want-longStint*c.rest || turns.now() > want+patience {
				t.Errorf("%s: they took %v in all, want %v", c.name, turns.now(), want)
			}
		})
	}
}

func TestBackgroundWorkHasTheSecondCoreDuringAnEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, crowded := newTurns(2), false
		turns.collecting, turns.crowded = func() bool { return false }, func() bool { return crowded }
		turns.compute(1)
		if turns.await(func() { time.Sleep(ms) }); turns.now() != ms {
			t.Errorf("it waited for %v, of which others took 1 ms", turns.now())
		}
		if time.Sleep(ms); turns.stintIsOver() {
			t.Error("it pauses though nobody wants its processor")
		}
		crowded = true
		if time.Sleep(ms); !turns.stintIsOver() {
			t.Error("it keeps the last processor")
		}
		if spare := turns.spareClock(); spare != 2*ms {
			t.Errorf("it has worked for 2 ms, and is charged %v", spare)
		}
	})
}

func TestIdleCoresAreThoseThatMachineAndProcessBothLeave(t *testing.T) {
	for _, c := range []struct {
		times cpuTimes
		want  float64
	}{{cpuTimes{idle: 50 * ms, own: 70 * ms}, 0.5}, {cpuTimes{idle: 3000 * ms, own: 170 * ms}, 0.3}, {cpuTimes{}, 0}} {
		if got := new(idleMeter).look(100*ms, c.times, 2); math.Abs(got-c.want) > 0.01 {
			t.Errorf("%+v: %.2f are idle", c, got)
		}
	}
}

func TestBackgroundWorkLeavesIdleTimeToACollection(t *testing.T) {
	for _, c := range []struct{ lasts, wantRest time.Duration }{{20 * time.Millisecond, 20 * time.Millisecond}, {time.Hour, patience}} {
		synctest.Test(t, func(t *testing.T) {
			turns := newTurns(1)
			turns.collecting = func() bool { return turns.now() < c.lasts }
			if turns.await(func() {}); turns.now() != c.wantRest {
				t.Errorf("%+v: it rested for %v", c, turns.now())
			}
		})
	}
}

// This fails, by never ending, if the runtime's flag has come to mean something else.
func TestACollectionIsSeenToBeginAndEnd(t *testing.T) {
	seen := make(chan struct{})
	var collector sync.WaitGroup
	collector.Go(func() {
		for {
			select {
			case <-seen:
				return
			default:
				runtime.GC()
			}
		}
	})
	for !collecting() {
		runtime.Gosched()
	}
	close(seen)
	for collector.Wait(); collecting(); {
		runtime.Gosched()
	}
}
