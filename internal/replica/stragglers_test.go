package replica

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

func TestOnlyAReplicaThatLosesItsTimeAtTakeoversIsAStraggler(t *testing.T) {
	const step = 100 * time.Millisecond
	grace := &limits.Default().Replica.CopyGrace
	for tenths, want := range map[uint64]bool{0: false, 2: false, 5: true, 9: true} {
		var l lag
		var now time.Duration
		var applied uint64
		for i := range uint64(150) {
			atTakeover := i%10 < tenths
			if now += step; !atTakeover {
				applied++
			}
			l.follow(now, now, &control.ReplicaStatus{Applied: applied, AtTakeover: atTakeover})
			l.until = 1000
			if now < grace.Get() && l.straggles(now, grace) {
				t.Fatalf("it is a straggler after only %v", now)
			}
		}
		if got := l.straggles(now, grace); got != want {
			t.Errorf("it waited for %d tenths of the time; a straggler: %v", tenths, got)
		}
	}
}
