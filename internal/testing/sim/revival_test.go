package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

func (s *simulation) expectReply(c *service, method, body, want string) {
	o := s.asOperator(c.address, method, []byte(body))
	s.expect(o.Code == code.Replied && string(o.Body) == want, "%s of %s gave %v %q, not %q", method, c.address, o.Code, o.Body, want)
}

// reviveLast retires the last group, which is down, and loads its services from the last backup. It returns those.
func (b *backups) reviveLast() []*apiv1.Service { return b.loadServicesOf(b.retireLast()) }

func (b *backups) retireLast() *group {
	s := b.s
	g := s.groups[len(s.groups)-1]
	retire := &request.Command{Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: uint32(g.id), Dead: true, Backup: b.last.ID}}}
	retire.GetRetireGroup().BackedUpMoves = b.backedUpMoves(g)
	s.await(waitLimit, func() (refusal string) {
		s.command(retire, nil, func(err error) { refusal = unless(err == nil, fmt.Sprint(err)) })
		s.await(waitLimit, s.operator.pending)
		return refusal
	})
	s.groups, s.gone, g.destroyed = s.groups[:len(s.groups)-1], append(s.gone, g), true
	for _, gateway := range s.gateways {
		gateway.router.Retire(g.id)
	}
	return g
}

func (b *backups) loadServicesOf(g *group) []*apiv1.Service {
	s, ctx := b.s, context.Background()
	list := new(apiv1.ListServicesResponse)
	s.query(&request.Query{Kind: &request.Query_Services{Services: &apiv1.ListServicesRequest{RevivedFrom: new(uint32(g.id))}}}, list)
	catalog, err := backup.ReadCatalog(ctx, b.place, b.last.Manifest)
	s.expect(err == nil, "%v", err)
	for _, c := range list.Services {
		if string(s.asOperator(c.Address, grid.MethodRevive, nil).Body) == grid.RevivalWaiting { // its source had its state
			moved := slices.ContainsFunc(s.operator.accepted, func(m *apiv1.Move) bool { return m.Address == c.Address && m.Destination == uint32(g.id) })
			s.expect(moved, "%s says that it is loaded, but it was never in a move to the lost group", c.Address)
			continue
		}
		saved, found := catalog.Find(c)
		_, err := saved.Send(ctx, c.Module, func(page []byte) error {
			for range 2 { // as when an answer is lost
				if o := s.asOperator(c.Address, grid.MethodRevive, page); o.Code != code.Replied {
					return fmt.Errorf("%v: %s", o.Code, o.Body)
				}
			}
			return nil
		}, func(old *apiv1.Module) (err error) {
			s.command(&request.Command{Kind: &request.Command_Upgrade{Upgrade: &apiv1.UpgradeRequest{Address: c.Address, Module: old}}}, nil, func(e error) { err = e })
			s.await(waitLimit, s.operator.pending)
			return err
		})
		s.expect(found && err == nil, "%s was not loaded: %v", c.Address, err)
	}
	return list.Services
}

func TestARevivedBankRefundsNothingInDoubt(t *testing.T) {
	module, engine := bankCode(t)
	scenario(t, calm(3, 3), func(s *simulation) {
		s.load = engine.Load
		banks, b := s.create(module, 0, 2), s.newBackups()
		s.await(waitLimit, s.operator.pending)
		s.services = nil // they keep no diaries
		survivor, lost := banks[0], banks[1]
		transfer := func(from, to *service, amount int) *call {
			c := s.call(s.newSession(from), "transfer", fmt.Appendf(nil, "ann %d %s ann", amount, to.address), func(*outcome) {})
			s.pass(time.Second)
			return c
		}
		s.atBank(survivor, "deposit", "ann 1000")
		s.atBank(lost, "deposit", "ann 1000")

		mend := s.cutLinks(0, 2)
		outgoing := transfer(lost, survivor, 1) // the backup has it unanswered
		b.mustTake()
		mend()
		s.outcomeOf(outgoing)
		mend = s.cutLinks(2, 0)
		incoming := transfer(survivor, lost, 20) // it runs, and the backup doesn't have it
		deposit := s.call(s.newSession(lost), "deposit", []byte("ann 300"), func(*outcome) {})
		s.expect(string(s.outcomeOf(deposit).body) == "1319", "the scenario has missed its case")
		s.killGroup(s.groups[2])
		mend()

		b.reviveLast()
		s.expect(strings.HasPrefix(string(s.outcomeOf(incoming).body), "unknown"), "a transfer in doubt ended with %q", incoming.outcome.body)
		s.expect(s.asOperator(lost.address, "total", nil).Code == code.Rejected, "the bank runs before it is resumed")
		resend := func() {
			for _, era := range []grid.Era{0, lost.era} {
				o := s.attemptOnce(router.Call{
					Address: []byte(lost.address), Method: []byte(deposit.method), Body: deposit.body, Session: deposit.session.id, Number: 1,
					FirstSent: deposit.firstSent, Eras: router.ClientsEra, Era: era,
				})
				s.expect(o.Code == code.Expired || o.Code == code.StaleEra, "the resend of a lost call was told %v %q", o.Code, o.Body)
			}
		}
		resend()
		s.move(lost, 0) // what waits goes with it
		s.expectReply(lost, grid.MethodResume, "", grid.RevivalOver)
		resend()
		s.expectReply(lost, "total", "", "999")
		s.expectReply(survivor, "total", "", "981")
		s.expectReply(lost, "transfer", "ann 9 "+survivor.address+" ann", "sent")
		s.expectReply(survivor, "transfer", "ann 90 "+lost.address+" ann", "sent")
		s.expect(len(s.loadOf(s.groups[0]).Stuck) == 0, "the revived bank has not handled its lost outcome: %v", s.loadOf(s.groups[0]).Stuck)
		lost.doomed, s.services = true, banks[1:] // so that its moves may begin at its heir
	})
}

// A group that is cut off holds two calls of the lost bank's, which it passes on only after the revived one has made its own.
func TestALostServicesLateCallsHoldUpNoNewOnes(t *testing.T) {
	module, engine := bankCode(t)
	scenario(t, calm(3, 3), func(s *simulation) {
		s.load = engine.Load
		banks, b := s.create(module, 1, 2, 1, 1), s.newBackups()
		s.await(waitLimit, s.operator.pending)
		s.services = nil // they keep no diaries
		survivor, lost := banks[0], banks[1]
		s.atBank(survivor, "deposit", "ann 1000")
		s.atBank(lost, "deposit", "ann 1000")
		b.mustTake()
		s.cutLinks(grid.Registry, 2)
		s.move(survivor, 0)
		mend := s.cutLinks(1, 0)
		for range 2 {
			s.gateways[0].router.Call([]router.Call{{
				Address: []byte(lost.address), Method: []byte("transfer"), Body: []byte("ann 100 " + survivor.address + " ann"),
				Session: grid.SessionID{s.Rand.Uint64()}, Number: 1, FirstSent: s.TrueTime(), Timeout: time.Second,
			}}, func(router.Outcome) {})
		}
		s.expectEvent("forwarded")
		s.pass(time.Second)
		s.killGroup(s.groups[2])

		b.reviveLast()
		s.expectReply(lost, grid.MethodResume, "", grid.RevivalOver)
		s.expectReply(lost, "transfer", "ann 1 "+survivor.address+" ann", "sent")
		mend()
		s.expectEvent("late call dropped")
		s.expectReply(lost, "transfer", "ann 1 "+survivor.address+" ann", "sent")
		s.expectReply(survivor, "total", "", "1002")
	})
}

// Services move to and from the group until it dies. The audit holds the survivors to every promise, and finds any call that has run and is rejected.
func TestSurvivorsAreUntouchedByARevival(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenarioWithSeed(t, seed, calm(3, 3), func(s *simulation) {
				services, b, going := s.deployOn(0, 1, 2, 2, 2, 1), s.newBackups(), true
				s.fill(services[2], 100_000)
				for _, c := range services[:2] {
					s.stream(c, 20*time.Millisecond, func() bool { return going }, func() testservice.Task {
						path := []string{pick(s.Rand, services[2:]...).address, pick(s.Rand, services...).address}
						return testservice.Task{Path: path, Fan: 2, Keys: 50, Writes: 1, Timer: 300 * time.Millisecond}
					})
				}
				s.often(40*time.Millisecond, func() bool {
					if going {
						s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(pick(s.Rand, services[3:]...), pick(s.Rand, s.groups...).id)}}, func(*apiv1.OrderResponse) {})
					}
					return going
				})
				s.pass(s.Between(300*time.Millisecond, time.Second))
				b.mustTake()
				s.pass(s.Between(100*time.Millisecond, time.Second))
				s.killGroup(s.groups[2])
				s.pass(100 * time.Millisecond)
				going = false

				for _, revived := range b.reviveLast() {
					c := services[revived.Id-1]
					s.forgetLines(c)
					s.expectReply(c, grid.MethodResume, "", grid.RevivalOver)
					s.await(waitLimit, func() string {
						page, err := testservice.DecodePage(testservice.Mark{}, s.asOperator(c.address, testservice.MethodRead, testservice.ReadRequest(testservice.Mark{})).Body)
						return unless(err == nil && page.Head.Line > 0 && page.Open == 0, c.address+" still waits for outcomes or timers")
					})
				}
				for _, g := range s.groups {
					s.killGroup(g)
					s.restart(g.members)
				}
			})
		})
	}
}

// A service comes back as it left its move's source, with a session's first call and not its second. The third has the new era, and is told of a gap.
func TestASessionEndsIfARevivalKeepsOnlyItsBeginning(t *testing.T) {
	shape := calm(3, 3)
	shape.refusals = true
	scenario(t, shape, func(s *simulation) {
		lost, b := s.deployOn(0, 1)[1], s.newBackups()
		b.mustTake()
		from := s.newSession(lost)
		from.eras = router.ClientsEra
		s.outcomeOf(s.perform(from, testservice.Task{}))
		s.watch.promptly = phaseCommitted
		s.when(phaseCommitted, func(*sighting) { s.cutLinks(2, grid.Registry) }) // so the move never settles
		s.awaitPhase(s.startMove(lost, 2), phaseCommitted)
		s.outcomeOf(s.perform(from, testservice.Task{}))
		s.killGroup(s.groups[2])
		b.reviveLast()
		s.forgetLines(lost)
		s.expectReply(lost, grid.MethodResume, "", grid.RevivalOver)
		s.expectEvent("service revived from its old copy")

		lost.era = s.asOperator(lost.address, grid.MethodResume, nil).Era
		next := s.perform(from, testservice.Task{})
		s.expect(s.outcomeOf(next).status == grid.UnknownSession && from.over, "the call behind the lost one ended with the status %d", next.outcome.status)
		s.expect(!s.handled[next.outcome.callID], "it has run")
	})
}

// Such a backup would lack the service's state, and count for a prune that removes the one which has it.
func TestNoBackupIsTakenUntilARevivedServiceIsLoaded(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		lost, b := s.deployOn(0, 1, 2)[2], s.newBackups()
		refused := func(why string) {
			err := b.take(waitLimit)
			s.expect(err != nil && strings.Contains(err.Error(), why), "the backup ended with %v", err)
		}
		b.mustTake()
		s.killGroup(s.groups[2])
		mend := s.cutLinks(grid.Registry, 0)
		dead := b.retireLast()
		refused("has yet to hear")
		mend()
		s.pass(5 * time.Second)
		refused(lost.address)
		lost.doomed = true // so that its moves may begin at its heir
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) { mend = s.cutLinks(grid.Registry, 1) })
		move := s.startMove(lost, 1)
		s.awaitPhase(move, phaseCommitted)
		s.pass(time.Second)
		refused("has yet to hear") // neither end has it
		mend()
		s.expectDone(move)
		refused(lost.address)
		b.loadServicesOf(dead)
		b.mustTake()
		s.expectReply(lost, grid.MethodResume, "", grid.RevivalOver)
	})
}

func TestARevivedServiceIsLoadedOnlyWithItsBackupsCode(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		lost, b := s.deployOn(0, 1, 2)[2], s.newBackups()
		b.mustTake()
		edition := lost.edition
		s.upgrade(lost)
		s.await(waitLimit, s.operator.pending)
		s.killGroup(s.groups[2])
		dead, ctx := b.retireLast(), context.Background()

		list := new(apiv1.ListServicesResponse)
		s.query(&request.Query{Kind: &request.Query_Services{Services: &apiv1.ListServicesRequest{RevivedFrom: new(uint32(dead.id))}}}, list)
		catalog, err := backup.ReadCatalog(ctx, b.place, b.last.Manifest)
		s.expect(err == nil, "%v", err)
		saved, _ := catalog.Find(list.Services[0])
		var last *router.Outcome
		_, err = saved.Send(ctx, list.Services[0].Module, func(page []byte) error {
			last = s.asOperator(lost.address, grid.MethodRevive, page)
			return nil
		}, func(*apiv1.Module) error { return nil }) // as if another upgrade had followed it
		s.expect(err == nil && last.Code == code.Rejected, "with other code, the last page got %v %q (%v)", last.Code, last.Body, err)
		s.expect(s.asOperator(lost.address, grid.MethodResume, nil).Code == code.Rejected, "it was resumed with other code")

		b.loadServicesOf(dead)
		lost.doomed, lost.edition = true, edition
		s.expectReply(lost, grid.MethodResume, "", grid.RevivalOver)
	})
}

func TestARevivedServicesTimeIsNotBehindItsData(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		lost, b := s.deployOn(0, 1, 2)[2], s.newBackups()
		s.setClocks(time.Hour, s.firstClocks(3)...)
		s.pass(believed)
		from := s.newSession(lost)
		from.skew = time.Hour
		s.outcomeOf(s.perform(from, testservice.Task{}))
		s.setClocks(0, s.firstClocks(3)...)
		s.pass(believed)
		b.mustTake()
		s.killGroup(s.groups[2])
		b.reviveLast()
		s.forgetLines(lost)
		s.expectReply(lost, grid.MethodResume, "", grid.RevivalOver)
		var lead time.Duration
		for _, g := range s.groups {
			lead = max(lead, time.Duration(s.loadOf(g).GetCalendarLead().GetNanos()))
		}
		s.expect(lead.Round(time.Minute) == time.Hour, "its time was an hour ahead, and now is %v", lead)
	})
}
