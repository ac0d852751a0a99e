package sim

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/store"
	"meridian/internal/testing/sim/testservice"
)

func (s *simulation) prepareForRevival() {
	s.keepRoomForRecords()
	s.addGroup()
	s.setup.services = max(s.setup.services, s.setup.groups)
}

// revival backs the grid up, destroys its last group, and revives that one's services, as docs/backups.md says. Calls, moves, upgrades and
// faults go on throughout. The audit holds the survivors to every promise. A revived service must have all that it had confirmed
// before the backup, with the code that fits it, must finish what it was waiting for, and must run no call a second time.
func (s *simulation) revival() {
	g, b := s.groups[len(s.groups)-1], s.newBackups()
	s.finishMoves()
	if slices.Contains(s.servicesOn(g), s.services[0]) && !s.evacuate(g) {
		return
	}
	s.operator.amend = func(o *apiv1.OrderRequest) { s.spareFirst(o, g) }
	defer func() { s.operator.amend = nil }()
	stop := s.bustle(1)
	defer stop()
	calm := s.jostle(s.Between(time.Second, 8*time.Second), named("cut between groups", "group cut off", "kill", "pause", "cut off")...)
	defer calm()
	s.After(20*time.Second, func() { stop(); calm() }) // with small limits, the calls alone may overload a service for good
	s.delayForwarding()
	s.pass(s.Between(200*time.Millisecond, time.Second))
	if err := b.take(10 * time.Second); err != nil {
		return
	}
	for _, c := range s.servicesOn(g) {
		if c.edition == 1 && s.Chance(0.5) {
			s.later(s.Between(time.Millisecond, time.Second), func() { s.changeCode(c) })
		}
	}
	s.pass(s.Between(10*time.Millisecond, time.Second))
	s.atPhase(pick(s.Rand, pick(s.Rand, phases...), phaseFrozen, phasePrepared, phaseCommitted), g, time.Second, func(*sighting) { s.destroy(g); g.destroyed = true })
	s.pass(s.Between(200*time.Millisecond, 2*time.Second))

	retire := &request.Command{Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: uint32(g.id), Dead: true, Backup: b.last.ID}}}
	retire.GetRetireGroup().BackedUpMoves = b.backedUpMoves(g)
	if s.operator.reviving = true; s.operator.loadedAt == nil {
		s.operator.loadedAt = map[string]time.Duration{}
	}
	s.await(s.timeoutWithDeadGroup(), func() string {
		s.cancelMovesFrom(g)
		if err := s.obey(retire); err != nil {
			s.pass(200 * time.Millisecond)
			return fmt.Sprintf("group %v can't be retired: %v", g.id, err)
		}
		return ""
	})
	s.count("dead group retired")

	var revived []*service
	for _, row := range s.revivedFrom(g) {
		s.operator.loadedAt[row.Address] = math.MaxInt64
		// One that is not among the services has not been opened to them, or is being deleted.
		if i := slices.IndexFunc(s.services, func(c *service) bool { return c.address == row.Address }); i >= 0 {
			if c := s.services[i]; !c.doomed || c.revivals > 0 {
				revived = append(revived, c)
			}
			s.forgetLines(s.services[i])
		}
	}
	s.operator.reviving = false
	for _, c := range revived {
		if s.Chance(0.3) { // as if a script had not heard of the loss
			s.later(s.Between(time.Millisecond, 200*time.Millisecond), func() { s.changeCode(c) })
		}
	}
	for _, row := range s.revivedFrom(g) {
		s.persist(row.Address, "loaded", b.load)
	}
	s.pass(s.Between(time.Millisecond, time.Second))
	if s.Chance(0.5) {
		s.trustClocks()
	}
	for _, row := range s.revivedFrom(g) {
		s.persist(row.Address, "resumed", func(*apiv1.Service) error {
			err := s.sendPage(row.Address, grid.MethodResume, nil)
			if err == nil {
				s.operator.loadedAt[row.Address] = s.Now()
			}
			return err
		})
	}
	s.pass(s.Between(time.Second, 3*time.Second))
	stop()
	calm()
	for _, c := range revived {
		s.checkRevived(c, s.clients.outcomes[:b.last.outcomes])
	}
}

func (b *backups) backedUpMoves(lost *group) []uint64 {
	catalog, err := backup.ReadCatalog(context.Background(), b.place, b.last.Manifest)
	if err != nil {
		b.s.fail("the backup can't be read: %v", err)
	}
	return catalog.BackedUpMoves(b.s.listServices(&apiv1.ListServicesRequest{Group: new(uint32(lost.id))}))
}

// changeCode does nothing to a service that has been upgraded before.
func (s *simulation) changeCode(c *service) {
	if c.edition == 1 && s.Chance(0.7) {
		s.migrate(c, testservice.Migration)
	} else if c.edition == 1 {
		s.upgrade(c)
	}
}

func (s *simulation) revivedFrom(g *group) []*apiv1.Service {
	return s.listServices(&apiv1.ListServicesRequest{RevivedFrom: new(uint32(g.id))})
}

// expectRevival fails unless a service is being revived, or has been since some time. Which are is known only when their group has been retired.
func (s *simulation) expectRevival(c *service, since time.Duration) {
	if s.operator.reviving {
		s.After(100*time.Millisecond, func() { s.expectRevival(c, since) })
	} else if s.operator.loadedAt[c.address] <= since {
		s.fail("an export of %s was told that the service is still being loaded", c.address)
	}
}

// forgetLines tells the checks that a service has lost the end of its diary.
func (s *simulation) forgetLines(c *service) {
	c.doomed, c.confirmed, c.shown, c.diary = true, 0, 0, nil
	c.revivals++
	s.setbacks[c.address]++
	for id, written := range s.lines {
		if id.service == c.address {
			s.lostLines[lostLine{id, written}] = true
			delete(s.lines, id)
		}
	}
}

// callsPerLife is more than a service makes before it goes back to a backup.
const callsPerLife = 1 << 24

// CallsFrom implements testservice.Observer. A handler that is replayed gets the answer that its first run got.
func (m *member) CallsFrom(service string, seed uint64) uint64 {
	s, handler := m.s, handlerID{service, seed}
	if _, ok := s.callsFrom[handler]; !ok {
		s.callsFrom[handler] = s.setbacks[service] * callsPerLife
	}
	return s.callsFrom[handler]
}

type handlerID struct {
	service string
	seed    uint64
}

func (s *simulation) isRevived(address string) bool {
	return slices.ContainsFunc(s.services, func(c *service) bool { return c.address == address && c.revivals > 0 })
}

// persist repeats a step of a revival, as an operator runs the command again, until it succeeds or the service is deleted.
func (s *simulation) persist(address, done string, step func(*apiv1.Service) error) {
	s.await(2*waitLimit, func() string {
		list := new(apiv1.ListServicesResponse)
		s.query(&request.Query{Kind: &request.Query_Services{Services: &apiv1.ListServicesRequest{Addresses: []string{address}}}}, list)
		if len(list.Services) == 0 || list.Services[0].Deleted {
			return ""
		} else if err := step(list.Services[0]); err != nil {
			s.say("%s is not %s: %v", address, done, err)
			s.pass(500 * time.Millisecond)
			return fmt.Sprintf("%s can't be %s: %v", address, done, err)
		}
		s.count("revived service " + done)
		return ""
	})
}

// load sends a revived service its state and its code from the last backup.
func (b *backups) load(c *apiv1.Service) error {
	s, ctx := b.s, context.Background()
	if o := s.asOperator(c.Address, grid.MethodRevive, nil); o.Code == code.Replied && string(o.Body) != grid.RevivalLoading {
		return nil
	}
	catalog, err := backup.ReadCatalog(ctx, b.place, b.last.Manifest)
	if err != nil {
		return err
	}
	saved, _ := catalog.Find(c)
	_, err = saved.Send(ctx, c.Module, func(page []byte) error { return s.sendFitted(c.Address, page) }, func(old *apiv1.Module) error {
		s.count("revived service given its old code")
		return s.obey(&request.Command{Kind: &request.Command_Upgrade{Upgrade: &apiv1.UpgradeRequest{Address: c.Address, Module: old}}})
	})
	return err
}

// sendFitted divides a page of pairs, which the command has made for the default limit on a handler's writes, to suit the seed's.
func (s *simulation) sendFitted(address string, page []byte) error {
	most := s.shared.Host.MaxEffectBytes.Get() / 2 // a page that is sent again also pays for what it overwrites
	if !host.IsDataPage(page) || len(page) <= most {
		return s.sendPage(address, grid.MethodRevive, page)
	}
	var part []byte
	err := store.EachPair(page, func(key, value []byte) (err error) {
		if len(part) > 0 && len(part)+len(key)+len(value) > most {
			part, err = nil, s.sendPage(address, grid.MethodRevive, part)
		}
		part = store.AppendPair(part, key, value)
		return err
	})
	if err != nil {
		return err
	}
	return s.sendPage(address, grid.MethodRevive, part)
}

func (s *simulation) sendPage(address, method string, page []byte) error {
	if o := s.asOperator(address, method, page); o.Code != code.Replied {
		return fmt.Errorf("%s gave %v: %s", method, o.Code, o.Body)
	}
	return nil
}

// checkRevived reads a revived service's diary, once that waits for nothing.
func (s *simulation) checkRevived(c *service, beforeBackup []*outcome) {
	c.edition = unsureEdition
	s.awaitOutcomes(func() string {
		c.reader = s.newSession(c)
		c.reader.eras = router.ClientsEra // or it may be refused
		fresh, open, read := 0, 0, false
		s.readPage(c, func(f, o int) { fresh, open, read = f, o, true })
		s.await(waitLimit, func() string { return unless(read, c.address+" answers no read after its revival") })
		s.pass(100 * time.Millisecond)
		return unless(fresh == 0 && open == 0, fmt.Sprintf("%s waits for %d outcomes and timers after its revival", c.address, open))
	})
	for _, o := range beforeBackup {
		mark, err := testservice.DecodeMark(o.body)
		if o.callee == c && c.revivals == 1 && o.status == grid.Replied && err == nil && (mark.Line > uint64(len(c.diary)) || c.diary[mark.Line-1].Mark != mark) {
			s.fail("promise 4: %v was answered before the backup, and is not in the revived state", o)
		}
	}
	a := new(audit)
	a.begin(s.services)
	a.readRuns(c)
	a.readCalls(c)
	for _, o := range a.outcomes {
		if o.status == grid.Rejected && s.handled[o.callID] || o.status == grid.Replied && !s.handled[o.callID] {
			a.broken(1, "%v has ended with status %d, and whether it had an effect is %t", o, o.status, s.handled[o.callID])
		}
	}
	if len(a.problems) > 0 {
		s.fail("after its revival, %v", a.problems[0])
	}
	c.diary = nil
	s.count("revived service checked")
}

// asOperator makes a call with the service's era, which it first asks for.
func (s *simulation) asOperator(address, method string, body []byte) *router.Outcome {
	call := func(method string, body []byte, era grid.Era) *router.Outcome {
		return s.attemptOnce(router.Call{
			Address: []byte(address), Method: []byte(method), Body: body, Session: grid.SessionID{s.Rand.Uint64()}, Number: 1,
			FirstSent: s.TrueTime(), Eras: router.ClientsEra, Era: era, Caller: grid.NewCaller("", "operator", true),
		})
	}
	return call(method, body, call(grid.MethodRevive, nil, 0).Era)
}

func (s *simulation) attemptOnce(c router.Call) (said *router.Outcome) {
	c.Timeout = 20 * time.Second
	s.gateways[0].router.Call([]router.Call{c}, func(o router.Outcome) { said = &o })
	s.await(waitLimit, func() string { return unless(said != nil, "the gateway has said nothing") })
	return said
}
