package pacing

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/platform/limits"
)

func TestALogsCapacityFollowsItsCommitsAndItsFullEntries(t *testing.T) {
	p, now := New(&limits.Default().Replica), time.Second
	commit := func(n int, took time.Duration, full int) {
		for range n {
			if p.Proposed(now, 0, 1); full > 0 {
				p.Filled(now, full)
			}
			now += took
			p.Committed(now, 1)
		}
	}
	expect := func(when, want string) {
		quickest, capacity := p.Log(now)
		if got := fmt.Sprintf("%v %.0f MiB/s", quickest, float64(capacity)/(1<<20)); got != want {
			t.Errorf("%s: got %s, want %s", when, got, want)
		}
	}
	commit(3, 100*time.Millisecond, 0)
	expect("after too few", "0s 0 MiB/s")
	commit(5, 100*time.Millisecond, 0)
	expect("with small entries", "100ms 40 MiB/s")
	commit(50, 100*time.Millisecond, 512<<10)
	expect("with one large call in each", "100ms 20 MiB/s")
	commit(1, 900*time.Millisecond, 0)
	expect("after a hiccup", "100ms 10 MiB/s")
	now += time.Minute
	expect("long after", "0s 0 MiB/s")
}
