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

// Several threads are at work around the pause, so the whole has more CPU time than time.
func TestAPauseWithinWorkIsIdle(t *testing.T) {
	const pause = 600 * time.Millisecond
	var ended atomic.Bool
	var threads sync.WaitGroup
	idle := new(World).IdleIn(func() {
		for range 4 {
			threads.Go(func() {
				for !ended.Load() {
				}
			})
		}
		script := fmt.Sprintf("sleep 0.5; kill -STOP %d; sleep %f; kill -CONT %[1]d", os.Getpid(), pause.Seconds())
		if err := exec.Command("sh", "-c", script).Run(); err != nil {
			t.Error(err)
		}
		ended.Store(true)
		threads.Wait()
	})
	if idle < pause/2 {
		t.Errorf("it was idle for %v", idle)
	}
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
