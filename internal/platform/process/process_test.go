package process

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian/internal/platform/world"
)

var works = map[string]world.Work{"brief": world.Brief, "compute": world.Compute}

func TestALaneRunsOneFunctionAtATimeInOrder(t *testing.T) {
	for name, work := range works {
		t.Run(name, func(t *testing.T) {
			const callers, each = 8, 20_000
			w := New(nil, new(Clock))
			defer w.Stop()
			lane := w.NewLane(name, work)
			var next [callers]int
			var inside atomic.Int32
			var done sync.WaitGroup
			done.Add(callers * each)
			for caller := range callers {
				go func() {
					for i := range each {
						lane.Do(func() {
							if inside.Add(1) != 1 || next[caller] != i {
								t.Errorf("function %d of caller %d ran out of turn", i, caller)
							}
							next[caller]++
							inside.Add(-1)
							done.Done()
						})
					}
				}()
			}
			done.Wait()
		})
	}
}

func TestABriefLaneRunsInlineButNeverInsideItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := New(nil, new(Clock)).NewLane("brief", world.Brief)
		var order []int
		lane.Do(func() {
			lane.Do(func() { order = append(order, 2) })
			order = append(order, 1)
		})
		if !slices.Equal(order, []int{1, 2}) {
			t.Errorf("ran %v", order)
		}
	})
}

func TestACallerIsNotCapturedForEver(t *testing.T) {
	w := New(nil, new(Clock))
	defer w.Stop()
	lane := w.NewLane("brief", world.Brief)
	var again func()
	var runs atomic.Int64
	again = func() { runs.Add(1); lane.Do(again) }
	lane.Do(again)
	for at := runs.Load(); runs.Load() == at; { // the lane goes on without us
		time.Sleep(time.Millisecond)
	}
}

func TestStopWaitsForWhatRunsAndDropsTheRest(t *testing.T) {
	for name, work := range works {
		synctest.Test(t, func(t *testing.T) {
			w := New(nil, new(Clock))
			lane, finished := w.NewLane(name, work), false
			lane.After(time.Second, func() {
				lane.Do(func() { t.Error("a queued function ran") })
				time.Sleep(time.Second)
				finished = true
			})
			lane.After(3*time.Second, func() { t.Error("a timer ran") })
			time.Sleep(1500 * time.Millisecond)
			if w.Stop(); !finished {
				t.Error("Stop returned while a function ran")
			}
			lane.Do(func() { t.Error("a late function ran") })
			time.Sleep(time.Minute)
		})
	}
}

func TestAWorldIsCongestedWhileALaneIsFarBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New(nil, new(Clock))
		defer w.Stop()
		lane, release := w.NewLane("slow", world.Sync), make(chan struct{})
		lane.Do(func() { <-release })
		synctest.Wait()
		for range congestedQueue + 1 {
			lane.Do(func() {})
		}
		congested := w.Congested()
		close(release)
		if synctest.Wait(); !congested || w.Congested() {
			t.Errorf("congested: %v while behind, %v afterwards", congested, w.Congested())
		}
	})
}

// BenchmarkDo waits for each function, as a frame's answer waits for the frame.
func BenchmarkDo(b *testing.B) {
	for name, work := range works {
		b.Run(name, func(b *testing.B) {
			w := New(nil, new(Clock))
			defer w.Stop()
			lane, done := w.NewLane(name, work), make(chan struct{}, 1)
			f := func() { done <- struct{}{} }
			for b.Loop() {
				lane.Do(f)
				<-done
			}
		})
	}
}
