package sim

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/platform/world"
	"meridian/internal/replica"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// plainSession resends as the outside check's heavy sessions do: each call by itself, through one gateway, and never marked as in doubt.
func (s *simulation) plainSession(to *service) *session {
	from := s.newSession(to)
	from.attempt = func(c *call) {
		c.attempts++
		s.gateways[0].router.Call([]router.Call{{
			Address: []byte(to.address), Method: []byte(c.method), Body: c.body, Timeout: 8 * time.Second,
			Caller: to.caller(), Session: from.id, Number: c.number, Received: from.received(), FirstSent: c.firstSent,
		}}, func(o router.Outcome) {
			if pause := min(5*time.Millisecond<<min(c.attempts, 8), 200*time.Millisecond); !s.take(c, o) {
				s.After(s.Between(pause, pause+100*time.Millisecond), func() { from.attempt(c) })
			}
		})
	}
	return from
}

// A heavySession has 192 calls in flight to the service of one of two groups.
type heavySession struct {
	group int
	task  func(other *service) testservice.Task
}

func carryingCall(*service) testservice.Task {
	return largeCall(96 << 10)
}

func fanningCall(other *service) testservice.Task {
	task := relayAndWait(other, 6)
	task.Work, task.CalleeWork = 3*time.Millisecond, 500*time.Microsecond
	return task
}

var trafficBothWays = []heavySession{{0, fanningCall}, {0, fanningCall}, {0, carryingCall}, {1, fanningCall}, {1, fanningCall}}

// restartLoaded is the outside check's scenario of that name, with groups whose flushes take so long.
func restartLoaded(t *testing.T, flush time.Duration, load ...heavySession) {
	shape := calm(2, 3)
	shape.tuning = func() replica.Tuning {
		tuning := smallTuning()
		tuning.SegmentBytes, tuning.CheckpointBytes, tuning.KeepLogBytes = 4<<20, 16<<20, 16<<20
		return tuning
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 1)
		flushIn := func(d time.Duration) {
			for _, g := range s.groups {
				for _, m := range g.members {
					m.hardware.Floor[world.Sync] = d
				}
			}
		}
		flushIn(flush)
		var sessions []*session
		for _, heavy := range load {
			sessions = append(sessions, s.plainSession(services[heavy.group]))
		}
		for n := range 192 {
			for i, heavy := range load {
				s.perform(sessions[i], heavy.task(services[1-heavy.group]))
			}
			if s.pass(4 * time.Millisecond); n == 150 {
				s.killGroup(s.groups[0])
			}
		}
		s.pass(3 * time.Second)
		s.restart(s.groups[0].members)
		s.await(waitLimit, s.unreadyReplicas)
		healed := s.Now()
		s.awaitCalls()
		t.Log("the last outcome took", s.Now()-healed)
		s.expect(s.Now()-healed <= 10*time.Second, "the last outcome came %v after the restart", s.Now()-healed)
		flushIn(0)
	})
}

// S961.
func TestCallsEndWithinTenSecondsOfALoadedRestartOfASlowGroup(t *testing.T) {
	t.Parallel()
	t.Run("large calls", func(t *testing.T) { restartLoaded(t, 200*time.Millisecond, heavySession{0, carryingCall}) })
	t.Run("both ways", func(t *testing.T) { restartLoaded(t, 100*time.Millisecond, trafficBothWays...) })
}

// Each service has 2.3 s of work. But an entry holds only so much of that, and few entries wait for their commits at once.
func TestABacklogEndsWithinTenSecondsThoughCommitsAreVerySlow(t *testing.T) {
	if knownbug.Open(t, "S963", `the last outcome came .* after the restart`) {
		return
	}
	restartLoaded(t, 200*time.Millisecond, trafficBothWays...)
}
