package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
)

// depositInTurn has a client deposit 1 at each bank, round and round, and each time only after the last reply.
// It returns a check that a restored grid has the deposits up to some moment, and no others.
func (s *simulation) depositInTurn(banks []*service, going *bool) (check func(restored *simulation)) {
	var sessions []*session
	for _, bank := range banks {
		sessions = append(sessions, s.newSession(bank))
	}
	var deposit func(turn int)
	deposit = func(turn int) {
		if *going {
			s.call(sessions[turn%len(banks)], "deposit", []byte("ann 1"), func(*outcome) { deposit(turn + 1) })
		}
	}
	deposit(0)
	return func(s *simulation) {
		s.settle()
		var totals []int
		for _, bank := range banks {
			total, _ := strconv.Atoi(string(s.atBank(&service{address: bank.address}, "total", "").body))
			totals = append(totals, total)
		}
		slices.Reverse(totals)
		s.expect(totals[0] > 0 && slices.IsSorted(totals) && totals[len(totals)-1] <= totals[0]+1, "from the last to the first, the banks have %v", totals)
	}
}

func TestABackupIsOfOneMomentForAClientToo(t *testing.T) {
	t.Parallel()
	code, engine := bankCode(t)
	// Each fault strikes once, when group 0 has cut and group 1 has not.
	for name, fault := range map[string]func(*simulation){
		"no fault":       func(*simulation) {},
		"a slow command": func(s *simulation) { s.pass(3 * time.Second) },
		"an election": func(s *simulation) {
			m := s.groups[0].leader()
			m.replica.HandOver(func() {})
			s.pass(500 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				s.load = engine.Load
				banks := s.create(code, 0, 1)
				s.await(waitLimit, s.operator.pending)
				s.services = nil // they keep no diaries
				going, struck, b := true, false, s.newBackups()
				check := s.depositInTurn(banks, &going)
				b.onStep = func(q *apiv1.SnapshotRequest) {
					if q.Step == apiv1.SnapshotRequest_STEP_CUT && q.Group == 1 && !struck {
						struck = true
						fault(s)
					}
				}
				for range 3 {
					s.pass(time.Second)
					b.mustTake()
					b.checkRestore(check)
				}
				going = false
			})
		})
	}
}

func TestAGroupThatDiesInACutStopsNoOther(t *testing.T) {
	t.Parallel()
	code, engine := bankCode(t)
	for step, longest := range map[apiv1.SnapshotRequest_Step]time.Duration{
		apiv1.SnapshotRequest_STEP_HOLD: 200 * time.Millisecond,
		apiv1.SnapshotRequest_STEP_CUT:  1200 * time.Millisecond,
	} {
		t.Run(step.String(), func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				s.load = engine.Load
				bank := s.create(code, 0)[0]
				s.await(waitLimit, s.operator.pending)
				s.services = nil
				s.atBank(bank, "deposit", "ann 1")
				going, dead, b := true, false, s.newBackups()
				s.often(50*time.Millisecond, func() bool {
					sent := s.Now()
					s.call(s.newSession(bank), "deposit", []byte("ann 1"), func(*outcome) {
						s.expect(s.Now()-sent <= longest, "a call has taken %v", s.Now()-sent)
					})
					return going
				})
				b.onStep = func(q *apiv1.SnapshotRequest) {
					if q.Step == step && q.Group == 1 && !dead {
						dead = true
						for _, m := range s.groups[1].members {
							m.kill()
						}
					}
				}
				s.expect(b.take(5*time.Second) != nil, "a backup has done without a group")
				going = false
				for _, m := range s.groups[1].members {
					m.start()
				}
			})
		})
	}
}

func TestABackupReadsNoFollowerThatIsCutOff(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.deployOn(0)
		b := s.newBackups()
		for _, m := range s.groups[0].members {
			mend := s.cutOff(m)
			s.pass(5 * time.Second)
			err := b.take(3 * time.Second)
			s.expect(err == nil, "with %v cut off, the backup has failed: %v", m.id, err)
			mend()
			s.await(waitLimit, s.unreadyReplicas)
		}
	})
}
