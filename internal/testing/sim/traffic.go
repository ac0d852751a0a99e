package sim

import (
	"time"

	"meridian/internal/testing/sim/testservice"
)

// window bounds a session's unanswered calls, as a real client does.
const window = 12

// stream sends a service the tasks that next makes, mean apart, for as long as going is true.
func (s *simulation) stream(to *service, mean time.Duration, going func() bool, next func() testservice.Task) {
	from := s.newSession(to)
	s.often(mean, func() bool {
		if from.over || s.Chance(0.01) {
			from = s.newSession(to)
		}
		if len(from.pending) < window && going() {
			s.perform(from, next())
		}
		return going()
	})
}

// chatter has clients call services at random, in bursts that are mean apart, for as long as going is true.
func (s *simulation) chatter(mean time.Duration, going func() bool) {
	sessions := make([]*session, 2*len(s.services))
	s.often(mean, func() bool {
		i := s.Rand.IntN(len(sessions))
		if sessions[i] == nil || sessions[i].over || s.Chance(0.02) {
			sessions[i] = s.newSession(pick(s.Rand, s.services...))
		}
		for range pick(s.Rand, 1, 1, 1, 2, 5) {
			if from := sessions[i]; len(from.pending) < window && going() {
				s.performBy(s.drawDeadline(), from, s.drawTask(from.service))
			}
		}
		return going()
	})
}

func (s *simulation) drawTask(to *service) testservice.Task {
	r := s.Rand
	t := testservice.Task{
		Ending: pick(r, testservice.Reply, testservice.Reply, testservice.Reply, testservice.AfterCalls, testservice.AfterCalls, testservice.AfterTimer, testservice.Reject, testservice.LargeReply),
		Keys:   s.setup.keys, Writes: r.IntN(3), ValueBytes: pick(r, 0, 8, 100, 400), Deletes: r.IntN(5) / 3, Scan: s.Chance(0.05),
		Swayed: s.setup.swayed,
	}
	if s.Chance(s.setup.forgetfulness) {
		t.Ending = testservice.Never
	}
	if t.Ending == testservice.AfterTimer || s.Chance(0.1) {
		t.Timer = s.Between(time.Millisecond, 2*time.Second)
	}
	if t.Ending == testservice.AfterTimer && s.Chance(s.setup.timeouts) {
		t.Ending = testservice.AfterTimeout
	}
	if s.Chance(0.03) {
		t.Work = s.Between(100*time.Microsecond, 50*time.Millisecond)
	}
	if s.Chance(0.01) {
		t.Path = []string{"nowhere"}
	}
	for s.Chance(0.55) && len(t.Path) < 4 {
		t.Path = append(t.Path, pick(r, to, pick(r, s.services...), pick(r, s.services...), pick(r, s.services...)).address)
		t.Fan = pick(r, 1, 1, 2, 4, 12)
	}
	t.Within = s.drawWithin()
	return t
}

// fill gives a service about this much state.
func (s *simulation) fill(to *service, bytes int) {
	const valueBytes, most = 500, 200
	from := s.newSession(to)
	for left := bytes / valueBytes; left > 0; left -= most {
		s.perform(from, testservice.Task{Keys: 4 * bytes / valueBytes, Writes: min(left, most), ValueBytes: valueBytes})
	}
}

func (s *simulation) fillSome() {
	for _, to := range s.services {
		if s.Chance(0.5) {
			s.fill(to, 1000<<s.Rand.IntN(7))
		}
	}
}

// unleash runs the calls, the orders and the faults of the setup.
func (s *simulation) unleash(d time.Duration) {
	s.fillSome()
	s.hostile, s.lively, s.clients.metFaults = true, true, true
	lively := func() bool { return s.lively }
	s.chatter(s.setup.callGap, lively)
	s.maySurge(d)
	for range s.setup.writers {
		s.stream(pick(s.Rand, s.services...), s.setup.callGap*2, lively, func() testservice.Task {
			return testservice.Task{Keys: 500, Writes: 12, ValueBytes: 200, Deletes: 2}
		})
	}
	s.often(s.setup.orderGap, func() bool {
		if s.hostile {
			s.meddle()
		}
		return s.hostile
	})
	s.often(s.setup.faultGap, func() bool {
		if s.hostile && len(s.setup.faults) > 0 {
			s.strike(pick(s.Rand, s.setup.faults...), pick(s.Rand, s.allGroups()...), s.faultLength())
		}
		return s.hostile
	})
	s.often(d/4, func() bool {
		if s.hostile {
			s.takeBackups(s.members())
		}
		return s.hostile
	})
	for range s.setup.sieges {
		s.besiege(pick(s.Rand, s.allGroups()...))
	}
	for range s.setup.triggers {
		s.layTrigger(d)
	}
	s.layAmbushes(s.setup.ambushes, d)
	s.leaveFollowersBehind()
	if s.backups != nil {
		s.backups.takeDuring(d)
	} else {
		s.pass(d)
	}
}
