package sim

import (
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/storage/store"
)

// loseAfterCommit has a bank with 5 in a backup and 105 at its move, whose destination takes 1000 more and is then lost.
func loseAfterCommit(t *testing.T, backUpAgain bool, want string, lower func(*limits.Set)) {
	module, engine := bankCode(t)
	shape := calm(3, 3)
	shape.limits = lower
	scenario(t, shape, func(s *simulation) {
		s.load = engine.Load
		bank, b := s.create(module, 1)[0], s.newBackups()
		s.await(waitLimit, s.operator.pending)
		s.services = nil // it keeps no diary
		s.atBank(bank, "deposit", "ann 5")
		b.mustTake()
		s.atBank(bank, "deposit", "ann 100")
		s.watch.promptly = phaseCommitted
		s.when(phaseCommitted, func(*sighting) { s.cutLinks(2, grid.Registry) })
		s.awaitPhase(s.startMove(bank, 2), phaseCommitted)
		s.expect(string(s.atBank(bank, "deposit", "ann 1000").body) == "1105", "the scenario has missed its case")
		if backUpAgain {
			b.mustTake()
		}
		s.killGroup(s.groups[2])

		if dead := b.retireLast(); backUpAgain {
			b.loadServicesOf(dead)
		}
		o := s.asOperator(bank.address, "total", nil)
		s.expect(o.Code == code.Rejected && strings.Contains(string(o.Body), "resumed"), "before it is resumed, the bank says %v %q", o.Code, o.Body)
		s.killGroup(s.groups[1])
		s.restart(s.groups[1].members)
		s.expectReply(bank, grid.MethodResume, "", grid.RevivalOver)
		s.expectReply(bank, "total", "", want)
		if bank.doomed, s.services = true, []*service{bank}; !backUpAgain { // so that its moves may begin at its heir
			s.move(bank, 0) // which checks its digest
		}
		s.pass(time.Minute)
		s.expectReply(bank, "total", "", want)
		b.mustTake()
	})
}

func TestAServiceIsRevivedFromTheCopyThatItsSourceStillHas(t *testing.T) {
	loseAfterCommit(t, false, "105", nil)
}

// L1020.
func TestASourceKeepsItsCopyUntilTheRowThatRevivesFromIt(t *testing.T) {
	loseAfterCommit(t, false, "105", func(l *limits.Set) { // each message has its own entry
		l.Machine.SliceBytes.Set(1)
		l.Replica.EntryBytes.Set(1)
	})
}

func TestABackupThatIsNewerThanTheSourcesCopyIsPreferred(t *testing.T) {
	loseAfterCommit(t, true, "1105", nil)
}

func TestAMoveOfAServiceThatWasOnceRevivedHoldsUpNoBackup(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		lost, b := s.deployOn(0, 1, 2)[2], s.newBackups()
		b.mustTake()
		s.killGroup(s.groups[2])
		b.reviveLast()
		lost.doomed = true // so that its moves may begin at its heir
		s.expectReply(lost, grid.MethodResume, "", grid.RevivalOver)
		var mend func()
		s.when(phasePrepared, func(*sighting) { mend = s.cutLinks(grid.Registry, 1) })
		move := s.startMove(lost, 1)
		s.awaitPhase(move, phaseCommitted)
		s.pass(time.Second)
		b.mustTake()
		mend()
		s.expectDone(move)
	})
}

// L1892. The second revival may be from another backup than the first.
func TestARevivalKeepsNoPagesOfOneThatWasLostInAMove(t *testing.T) {
	module, engine := bankCode(t)
	scenario(t, calm(3, 3), func(s *simulation) {
		s.load = engine.Load
		bank, b := s.create(module, 2)[0], s.newBackups()
		s.await(waitLimit, s.operator.pending)
		s.services = nil // it keeps no diary
		s.atBank(bank, "deposit", "ann 5")
		b.mustTake()
		s.killGroup(s.groups[2])
		b.retireLast()
		s.expectReply(bank, grid.MethodRevive, string(store.AppendPair(nil, []byte("dbob"), []byte("7"))), "")

		bank.doomed, s.services = true, []*service{bank} // so that its moves may begin at its heir
		s.watch.promptly = phaseCommitted
		s.when(phaseCommitted, func(*sighting) { s.cutLinks(1, grid.Registry) })
		s.awaitPhase(s.startMove(bank, 1), phaseCommitted)
		s.killGroup(s.groups[1])
		b.reviveLast()
		s.expectReply(bank, grid.MethodResume, "", grid.RevivalOver)
		s.expectReply(bank, "total", "", "5")
		s.pass(time.Minute)
		b.mustTake()
	})
}
