package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/testing/sim/testservice"
)

// The service writes a little faster than its changes can be sent, and its destination stands still every few seconds.
func TestAHeavyWriterMovesToAGroupThatKeepsStalling(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Move.WindowBytes.Set(16 << 10)
		l.Move.CreditWindows.Set(256)
		l.Move.FollowTime.Set(time.Minute)
	}
	scenario(t, shape, func(s *simulation) {
		writer := s.deployOn(0)[0]
		s.Weather.Delay = 17 * time.Millisecond
		stop := s.keepCalling(writer, 50*time.Millisecond, testservice.Task{Keys: 1000, Writes: 100, ValueBytes: 500})
		s.pass(time.Second)
		going := true
		var stall func()
		stall = func() {
			if going {
				for _, m := range s.groups[1].members {
					s.After(1300*time.Millisecond, s.pause(m))
				}
				s.After(6*time.Second, stall)
			}
		}
		s.After(time.Second, stall)
		m := s.move(writer, 1)
		going = false
		stop()
		s.expect(m.Slowed, "the service was never slowed")
	})
}
