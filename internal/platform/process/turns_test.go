package process

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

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
