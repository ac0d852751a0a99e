package sim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/sandbox"
	"meridian/internal/testing/sim/testservice"
)

// A miscompiled program writes a key that the right one doesn't, for one service.
type miscompiled struct {
	sandbox.Program
	address string
}

// miscompiledBytes is enough to make a checkpoint due.
const miscompiledBytes = 512 << 10

func (p miscompiled) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	if m.Self == p.address {
		if err := h.Put([]byte("miscompiled"), make([]byte, miscompiledBytes)); err != nil {
			return 0, err
		}
	}
	return p.Program.Run(h, m, fuel)
}

// tryWrongBuild restarts a group on a build that computes differently for one service. Every replica must say so, and keep its
// checkpoint. Then they are restarted on the right build.
func (s *simulation) tryWrongBuild(g *group, c *service) {
	var checkpoints []uint64
	for _, m := range g.members {
		checkpoints = append(checkpoints, m.held.checkpoint)
		m.kill()
	}
	s.wrap, g.committed.forfeited = func(p sandbox.Program) sandbox.Program { return miscompiled{p, c.address} }, true
	for _, m := range g.members {
		m.stray = stray{since: math.MaxUint64} // so its traces aren't checked
		m.start()
	}
	s.pass(time.Minute)
	for i, m := range g.members {
		s.expect(m.held.checkpoint == checkpoints[i], "replica %v had a checkpoint at %d, and now at %d", m.id, checkpoints[i], m.held.checkpoint)
	}
	var reports []string
	for _, m := range g.members {
		reports = append(reports, m.replica.Health().WaitingFor)
		m.kill()
		m.stray, m.hardware.Drag[world.Compute] = stray{}, 0
	}
	s.wrap, g.committed.forfeited = nil, false
	s.restart(g.members)
	s.await(waitLimit, s.unreadyReplicas)
	for _, report := range reports {
		s.expect(strings.HasPrefix(report, replica.WrongBuild), "on the wrong build, a replica waited for %q", report)
	}
}

// withoutCheckpoints is a calm group that writes a checkpoint only when it must, and is slow to replay its log.
func withoutCheckpoints(replicas int) setup {
	shape := calm(1, replicas)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointBytes, t.CheckpointAge = 1<<30, time.Hour
		return t
	}
	shape.limits = func(l *limits.Set) {
		l.Replica.MaxDirtyBytes.Set(miscompiledBytes / 2)
		l.Replica.FeedEntries.Set(1)
		l.Replica.EarlyReplayBytes.Set(1)
	}
	return shape
}

func (s *simulation) askInTurn(c *service, calls int) {
	for range calls {
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
	}
}

func TestAGroupOnAWrongBuildSaysSoAndRecoversOnTheRightOne(t *testing.T) {
	for _, replicas := range []int{1, 3, 7} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			scenario(t, withoutCheckpoints(replicas), func(s *simulation) {
				c := s.deployOn(0)[0]
				s.askInTurn(c, 3)
				s.pass(time.Second)
				s.tryWrongBuild(s.groups[0], c)
			})
		})
	}
}

// One replica's checkpoint is past the first entry that goes wrong, and it is slow to reach the second. Until then it has a
// state to give away. If it led, it alone may hold the entry that shows the second to be wrong.
func TestAWrongBuildErasesNoStateForThatOfAPeerWhichIsAboutToFail(t *testing.T) {
	for _, longerLog := range []bool{false, true} {
		t.Run(fmt.Sprint("its log is longer: ", longerLog), func(t *testing.T) {
			scenario(t, withoutCheckpoints(3), func(s *simulation) {
				services, g := s.deployOn(0, 0), s.groups[0]
				ahead := g.leader()
				s.askInTurn(services[0], 1)
				s.askInTurn(services[1], 5)
				ahead.ask(&control.Question{Kind: &control.Question_Export{Export: &control.ExportQuestion{Service: 1}}})
				s.expect(ahead.held.checkpoint > s.follower(g).held.checkpoint, "the export has made no checkpoint")
				s.askInTurn(services[0], 1)
				rejoin := func() {}
				if longerLog {
					rejoin = s.sever(func(from, _ grid.NodeID) bool { return from == ahead.id })
				}
				s.ask(services[1], testservice.Task{})
				s.pass(10 * time.Millisecond) // too short for the stable index to pass the checkpoint
				s.expect(longerLog == (ahead.held.flushed > s.follower(g).held.flushed), "the logs are not as intended")
				ahead.hardware.Drag[world.Compute] = 3 * time.Second
				s.After(0, rejoin)
				s.tryWrongBuild(g, services[0])
			})
		})
	}
}

// The log says nothing of many entries, since they were verified late. The replicas run those side by side, to one wrong state.
func TestReplicasOnAWrongBuildDoNotVerifyEachOther(t *testing.T) {
	scenario(t, withoutCheckpoints(3), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		slow := func(members []*member, by time.Duration) {
			for _, m := range members {
				m.hardware.Drag[world.Compute] = by
			}
		}
		slow(except(g.members, g.leader()), time.Second)
		stop := s.keepCalling(c, 5*time.Millisecond, testservice.Task{Writes: 1})
		s.pass(100 * time.Millisecond)
		stop()
		slow(g.members, 0)
		s.awaitCalls()
		s.askInTurn(c, 1)
		s.pass(time.Second)
		slow(g.members, 300*time.Millisecond)
		s.tryWrongBuild(g, c)
	})
}
