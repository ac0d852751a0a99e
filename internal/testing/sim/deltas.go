package sim

import (
	"time"

	"meridian/internal/platform/world"
)

// shortLag is the most that a seed may draw for CatchUp.Lag, for its followers to be left behind. Its faults are too brief for more.
const shortLag = 300 * time.Millisecond

func (s *simulation) seeksDeltas() bool {
	lag, drawn := s.setup.drawn.values["CatchUp.Lag"]
	return drawn && time.Duration(lag) <= shortLag
}

// leaveFollowersBehind slows one follower after another, so that they fetch their peers' changes among all other faults.
func (s *simulation) leaveFollowersBehind() {
	if !s.seeksDeltas() {
		return
	}
	s.often(500*time.Millisecond, func() bool {
		g := pick(s.Rand, s.allGroups()...)
		if m := pick(s.Rand, g.members...); s.hostile && m != g.leader() {
			m.hardware.Floor[world.Compute] = s.Between(10*time.Millisecond, 100*time.Millisecond)
			s.repairAfter(s.Between(500*time.Millisecond, 3*time.Second), func() { m.hardware.Floor[world.Compute] = 0 })
		}
		if m := pick(s.Rand, g.members...); s.hostile && s.seed%3 == 0 && s.Chance(0.2) && m.mayGoDown() {
			s.say("FAULT %v restarts with an emptied history", m.id)
			s.count("fault: emptied history")
			m.emptyHistory()
		}
		return s.hostile
	})
}

// emptyHistory restarts a replica, whose history then says that nothing has changed.
func (m *member) emptyHistory() {
	m.kill()
	m.disk.EmptyHistory()
	m.group.wrongHistory = true
	m.start()
}

// followDelta checks a delta's steps, and aims faults at them. Each installed state is also compared with its sender's: see catchup.Sender.
func (m *member) followDelta(event string) {
	s := m.s
	if event == "delta didn't add up" && !m.group.wrongState && !m.group.wrongHistory {
		s.fail("the changes that replica %v was sent were incomplete, though nothing has changed a state behind its checksums", m.id)
	}
	if event == "delta installed another state" {
		s.fail("replica %v has installed another state than its peer has offered", m.id)
	}
	atAStep := event == "delta begun" || event == "delta installed"
	if !atAStep || !s.seeksDeltas() || !s.Chance(0.1) {
		return
	}
	victim := pick(s.Rand, m, m, pick(s.Rand, m.group.members...))
	inject := pick(s.Rand, s.cutPowerInWrite, s.cutPowerInWrite, s.cutPowerOfOne, s.killOne, s.rewind, s.cutOff)
	s.After(pick(s.Rand, 0, s.Between(100*time.Microsecond, 20*time.Millisecond)), func() {
		if !s.hostile {
			return
		}
		if undo := inject(victim); undo != nil {
			s.say("FAULT at %v, after its group's %s", victim.id, event)
			s.count("fault in a delta")
			s.repairAfter(s.faultLength(), undo)
		}
	})
}
