package process

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Several threads are at work before the pause, so the whole has more CPU time than time. Only one works on after the last sample
// before it: a crowded machine may delay the next for any time.
func TestAPauseWithinWorkIsIdle(t *testing.T) {
	const pause, others = 600 * time.Millisecond, 3
	if others*idleSample > pause/2 {
		t.Errorf("between two samples, %d more threads could hide half of the pause", others)
	}
	w := new(World)
	idle := w.IdleIn(func() {
		defer spin(1)()
		stopOthers := spin(others)
		time.Sleep(500 * time.Millisecond)
		stopOthers()
		awaitSample(t, &w.idleMeter)
		// The pause counts from when every thread has stopped.
		script := fmt.Sprintf("kill -STOP %d; while grep -qs '^State:.R' /proc/%[1]d/task/*/status; do :; done; sleep %f; kill -CONT %[1]d", os.Getpid(), pause.Seconds())
		if err := exec.Command("sh", "-c", script).Run(); err != nil {
			t.Error(err)
		}
	})
	if idle < pause/2 {
		t.Errorf("it was idle for %v", idle)
	}
}

func spin(threads int) (stop func()) {
	var ended atomic.Bool
	var running sync.WaitGroup
	for range threads {
		running.Go(func() {
			for !ended.Load() {
			}
		})
	}
	return func() {
		ended.Store(true)
		running.Wait()
	}
}

func awaitSample(t *testing.T, m *idleMeter) {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		m.mu.Lock()
		sampled := m.readAt.After(began)
		m.mu.Unlock()
		if sampled {
			return
		}
	}
	t.Error("no sample is taken while the work goes on")
}

// A crowded machine may keep the process from running, so only the time that it got must not be idle.
func TestWorkIsNotIdleAndNorIsTheTimeBeforeIt(t *testing.T) {
	const work = 200 * time.Millisecond
	w := new(World)
	w.IdleIn(func() {})
	time.Sleep(work)
	began := time.Now()
	idle := w.IdleIn(func() {
		var s Stopwatch
		s.Start()
		defer s.Stop()
		for worked := time.Duration(0); worked < work; {
			worked += s.Lap(0)
		}
	})
	if took := time.Since(began); took-idle < work/2 {
		t.Errorf("it was idle for %v of %v", idle, took)
	}
}
