package sim

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	said "meridian/internal/protocol/outcome"
	"meridian/internal/sandbox"
	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/testing/sim/testservice"
)

func (b *backups) mustTake() {
	err := b.take(waitLimit)
	b.s.expect(err == nil, "the backup has failed: %v", err)
}

var buildBank = sync.OnceValues(func() ([]byte, error) { return guestbuild.Dir(context.Background(), "../../../examples/bank") })

// bankCode returns the example's bank, and an engine for it.
func bankCode(t *testing.T) ([]byte, *sandbox.Engine) {
	code, err := buildBank()
	if err != nil {
		t.Fatal(err)
	}
	engine, err := sandbox.NewEngine(sharedCache)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { engine.Close() })
	return code, engine
}

func TestTheMoneyAddsUpAfterEachRestore(t *testing.T) {
	code, engine := bankCode(t)
	scenario(t, calm(3, 5), func(s *simulation) {
		s.load = engine.Load
		banks := s.create(code, 0, 1, 2, 0)
		s.await(waitLimit, s.operator.pending)
		s.services = nil // they keep no diaries
		going := true
		for _, bank := range banks {
			s.atBank(bank, "deposit", "ann 100000")
		}
		for _, bank := range banks {
			from := s.newSession(bank)
			s.often(15*time.Millisecond, func() bool {
				if len(from.pending) < window {
					s.call(from, "transfer", fmt.Appendf(nil, "ann %d %s ann", 1+s.Rand.IntN(99), pick(s.Rand, banks...).address), func(*outcome) {})
				}
				return going
			})
		}
		s.often(60*time.Millisecond, func() bool {
			s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(pick(s.Rand, banks...), pick(s.Rand, s.groups...).id)}}, func(*apiv1.OrderResponse) {})
			return going
		})
		s.often(300*time.Millisecond, func() bool {
			g := pick(s.Rand, s.allGroups()...)
			if m := pick(s.Rand, g.members...); going && !slices.ContainsFunc(g.members, func(m *member) bool { return !m.wasReady }) {
				m.kill()
				s.After(200*time.Millisecond, m.start)
			}
			return going
		})
		b := s.newBackups()
		for range 6 {
			s.pass(300 * time.Millisecond)
			b.mustTake()
			b.checkRestore(func(s *simulation) {
				s.settle()
				s.await(freedWithin, s.unfinishedBusiness)
				sum := 0
				for _, bank := range banks {
					total, _ := strconv.Atoi(string(s.atBank(&service{address: bank.address}, "total", "").body))
					sum += total
				}
				s.expect(sum == 400000, "the banks have %d", sum)
			})
		}
		going = false
	})
}

// The groups are cut off from each other in each phase of a move in turn, and a backup is taken meanwhile.
func TestAMoveGoesOnFromAnyCut(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{2_000, 150_000} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				services := s.deployOn(0, 1)
				mover, b := services[0], s.newBackups()
				s.fill(mover, bytes)
				s.awaitCalls()
				stop := s.keepCalling(services[1], 100*time.Millisecond, testservice.Task{Path: []string{mover.address}, Fan: 1, Keys: 50, Writes: 1, Timer: time.Second})
				for _, phase := range []string{phaseExpect, phaseMirroring, phaseFollowing, phaseChecked, phaseFrozen, phasePrepared, phaseCommitted, phaseSettled} {
					var mend func()
					s.watch.promptly = phase
					s.when(phase, func(*sighting) {
						mend = s.sever(func(a, b grid.NodeID) bool { return a.Group != b.Group && max(a.Group, b.Group) != grid.Gateways })
					})
					mover.born = 1 - mover.born
					move := s.startMove(mover, mover.born)
					s.await(waitLimit, func() string { return unless(mend != nil, "the move is not "+phase) })
					b.mustTake()
					mend()
					s.endOf(move)
					b.checkRestore((*simulation).callAll)
				}
				stop()
			})
		})
	}
}

func TestABackupGoesOnWithTheSpareReplica(t *testing.T) {
	scenario(t, calm(1, 5), func(s *simulation) {
		s.fill(s.deployOn(0)[0], 400_000)
		s.awaitCalls()
		b, reads := s.newBackups(), 0
		b.onRead = func(m *member) {
			if reads++; reads == 20 {
				m.kill()
			}
		}
		b.mustTake()
		total := b.last.Total()
		s.expect(reads > 20 && s.reached["event: cut pinned"] == 4, "the backup took %d reads and %d snapshots", reads, s.reached["event: cut pinned"])
		s.expect(total.Bytes > 300_000, "it has only %d bytes", total.Bytes)
		b.checkRestore((*simulation).callAll)
	})
}

func TestALaterBuildRestoresABackup(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		b := s.newBackups()
		s.underLoad(time.Second, b.mustTake)
		b.restoreOn = build{number: 1, formats: 1}
		b.checkRestore((*simulation).callAll)
		s.expect(s.reached["event: rollout: converted"] == 9, "%d states were converted", s.reached["event: rollout: converted"])
	})
}

func TestALostCallDoesNotRunAgainEvenOnAGroupThatIsNewerThanTheRestore(t *testing.T) {
	code, engine := bankCode(t)
	scenario(t, calm(1, 3), func(s *simulation) {
		s.load = engine.Load
		address, b := s.create(code, 0)[0].address, s.newBackups()
		s.await(waitLimit, s.operator.pending)
		s.services = nil // it keeps no diary
		deposit := func(s *simulation, session uint64, firstSent grid.Time, want said.Code) {
			o := s.attemptOnce(router.Call{
				Address: []byte(address), Method: []byte("deposit"), Body: []byte("ann 5"), Session: grid.SessionID{session}, Number: 1, FirstSent: firstSent,
			})
			s.expect(o.Code == want, "the call of session %d was told %v %q, not %v", session, o.Code, o.Body, want)
		}
		b.mustTake()
		lost := s.TrueTime()
		deposit(s, 1, lost, said.Replied)
		deposit(s, 2, lost, said.Replied)
		b.checkRestore(func(s *simulation) {
			deposit(s, 1, lost, said.Expired)
			s.groups = append(s.groups, s.found(1))
			s.announce(s.groups[1])
			s.await(waitLimit, s.operator.pending)
			s.move(&service{address: address}, 1)
			deposit(s, 1, lost, said.Expired)
			deposit(s, 2, lost, said.Expired)
			deposit(s, 3, s.TrueTime(), said.Replied)
		})
	})
}

// L2130. So no grid that an earlier release restores from an older backup takes these for its own.
func TestAGridThatWasNeverRestoredNamesTheHistoryOfItsBackups(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		b := s.newBackups()
		b.mustTake()
		first := b.last.History
		b.mustTake()
		s.expect(first != "" && b.last.History == first, "its backups have the histories %q and %q", first, b.last.History)
	})
}
