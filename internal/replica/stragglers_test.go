package replica

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

// A followedReplica sends its leader ten statuses a second.
type followedReplica struct {
	lag
	now  time.Duration
	next control.ReplicaStatus
}

// stragglesAfter gives act the number of each status, for some time.
func (r *followedReplica) stragglesAfter(d time.Duration, lateFor uint64, act func(i int, s *control.ReplicaStatus)) bool {
	const step = 100 * time.Millisecond
	grace := &limits.Default().Replica.CopyGrace
	for i := range int(d / step) {
		r.now += step
		act(i, &r.next)
		r.follow(r.now, r.now, proto.CloneOf(&r.next), lateFor, grace)
	}
	return r.straggles(r.now, grace)
}

func TestOnlyAReplicaThatLosesItsTimeAtTakeoversIsAStraggler(t *testing.T) {
	for tenths, want := range map[int]bool{0: false, 2: false, 5: true, 9: true} {
		got := new(followedReplica).stragglesAfter(5*time.Second, 1000, func(i int, s *control.ReplicaStatus) {
			if s.AtTakeover = i%10 < tenths; !s.AtTakeover {
				s.Applied++
			}
		})
		if got != want {
			t.Errorf("it waited for %d tenths of the time; a straggler: %v", tenths, got)
		}
	}
}

// S1280.
func TestAStragglerIsWaitedForWhileItGetsOnAndForAMinuteAfterItHasCaughtUp(t *testing.T) {
	type status = control.ReplicaStatus
	var r followedReplica
	for _, step := range []struct {
		what    string
		lasts   time.Duration
		lateFor uint64
		act     func(int, *status)
		want    bool
	}{
		{"gets no byte at a takeover", 3 * time.Second, 1000, func(_ int, s *status) { s.AtTakeover, s.Lacking = true, []uint64{1} }, false},
		{"fetches", 8 * time.Second, 1000, func(i int, s *status) { s.Copying = []*control.Progress{{Move: 1, Bytes: int64(i)}} }, true},
		{"reads back", 8 * time.Second, 1000, func(_ int, s *status) { s.Copying = nil; s.VerifiedBytes++ }, true},
		{"has caught up", 10 * time.Second, 0, func(_ int, s *status) { s.AtTakeover, s.Lacking, s.Applied = false, nil, 1000 }, true},
		{"only applies entries", 6 * time.Second, 0, func(_ int, s *status) { s.Lacking = []uint64{2}; s.Applied++ }, false},
		{"has that copy too", 40 * time.Second, 0, func(_ int, s *status) { s.Lacking = nil }, true},
		{"has kept up for a minute", 5 * time.Second, 0, func(int, *status) {}, false},
	} {
		if got := r.stragglesAfter(step.lasts, step.lateFor, step.act); got != step.want {
			t.Errorf("a replica that %s is waited for: %v", step.what, got)
		}
	}
}
