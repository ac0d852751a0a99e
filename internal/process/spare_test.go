package process

import (
	"testing"
	"time"
)

func TestBulkWorkRestsMoreAsIdleTimeRunsOutButNeverStops(t *testing.T) {
	const worked = time.Millisecond
	if rest := restAfter(worked, plentyIdle); rest != 0 {
		t.Errorf("with plenty of idle time it rests for %v", rest)
	}
	var before time.Duration
	for idle := 1.0; idle >= 0; idle -= 0.05 {
		rest := restAfter(worked, idle)
		if rest < before || rest > mostRest*worked {
			t.Errorf("with %.2f idle it rests for %v, after %v", idle, rest, before)
		}
		before = rest
	}
	if before != mostRest*worked || restAfter(time.Minute, 0) != longestRest {
		t.Errorf("with nothing idle it rests for %v", before)
	}
}
