package blackbox

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
)

// backUpAndRestore takes backups while whole groups fail, and kills some of them. It restores one as a second grid, which
// must have every call that was confirmed before that backup began, with all that it set in motion.
func backUpAndRestore(t *target) {
	if t.Steady {
		return // the first entries of its ledgers are gone
	}
	place := filepath.Join(t.Dir, fmt.Sprint("backups-", t.asked.Add(1)))
	taken, ok := t.backUp(place) // so that the one which is restored has patches
	if !ok {
		return
	}
	var known []string
	var resend []func(side)
	t.interruptAmid(majorFaults, func(interrupt func(func() bool, ...any)) bool {
		kill := t.now() + upTo(t.rng, max(taken.To-taken.From, time.Second)>>t.rng.IntN(4))
		interrupt(func() bool { return t.now() > kill }, "backup", place)
		resend, known = []func(side){t.callForResend(true)}, slices.Collect(maps.Keys(t.owners()))
		taken, ok = t.backUp(place)
		resend = append(resend, t.callForResend(false))
		return ok
	})
	if _, err := t.meridian("backup", "verify", place); !t.holds(err == nil, Whole, "%v", err) {
		return
	}

	s, dir := t.newSide(""), place+"-restored"
	defer s.close()
	// The old grid goes on, but the new one is sent only calls from before the restore, and all clocks are right.
	_, failure := t.meridian("restore", place, "--dir", dir, "--replicas", 3, "--port", 0, "--clocks-are-right")
	restored, err := localgrid.Open(dir)
	if err == nil {
		defer restored.Stop()
	}
	if !t.holds(failure == nil && err == nil, Recovery, "the backup can't be restored: %v, %v", failure, err) {
		return
	}
	s.grid, s.byKind = restored, t.byKind
	s.connect()
	t.write(func(rec *Record) { s.record = rec.asOfBackup(taken) })
	owners := s.owners()
	for address, service := range s.record.Services {
		if _, ok := owners[address]; !ok && service.Doomed == 0 {
			t.holds(!slices.Contains(known, address), Saved, "the restored grid lacks %s", address)
			delete(s.record.Services, address)
		}
	}
	for _, again := range resend {
		again(s)
	}
	if s.finishStaged(); s.readStates() {
		s.tell(judgeRestored(s.record))
	}
	if s.holds(len(restored.Alarms()) == 0, NoAlarm, "the restored grid says %q", restored.Alarms()); len(s.report.Violations) == 0 {
		t.undo = append(t.undo, func() { t.must(os.RemoveAll(place)); t.must(os.RemoveAll(dir)) })
	}
}

// backUp tries until a backup succeeds, which is then the only one in the place, and returns when that was taken.
func (t *target) backUp(place string) (taken Period, ok bool) {
	var err error
	ok = t.await(waitLimit, func() bool {
		taken.From = t.now()
		_, err = t.meridian("backup", place, "--keep", 1)
		taken.To = t.now()
		t.logf("%s:   a backup ended after %v with: %v", t.name, (taken.To - taken.From).Round(time.Millisecond), err)
		return err == nil
	})
	return taken, t.holds(ok, Progress, "no backup succeeded: %v", err)
}

// callForResend makes a call, and returns what sends it again to a restored grid. It must get its outcome there if the backup has it, and else "expired".
func (t *target) callForResend(inBackup bool) func(side) {
	c, stamp := t.newCall(pick(t.rng, t.byKind[kindWitness]), "note", ""), time.Now()
	(&session{run: t.run, plain: true}).insist(c, t.rng, stamp)
	return func(s side) {
		q := request{gateway: s.gateways[0], service: c.Service, method: c.Method, body: c.ID + "-again 0", identity: c.identity(stamp), timeout: spell}
		var a Attempt
		s.await(s.limit(healingLimit), func() bool { a = s.post(s.alive, q); return a.isLast() })
		saved := inBackup && c.outcome() != nil && a.Body == c.outcome().Body
		s.holds(saved || a.Result == Expired && (!inBackup || a.Ended-c.sent() > outcomeTTL), NeverTwice, "after the restore, a resend got %+v for %v", a, c)
	}
}

// reviveGroup takes a backup while some witnesses call each other and move. It gathers half of them on a new group, kills that as
// one leaves, and revives it. The first command is killed.
func reviveGroup(t *target) {
	s, spare := t.newSide(fmt.Sprint("revive", t.asked.Add(1), "-")), t.addGroup()
	defer s.close()
	if spare == nil || !s.deployWitnesses(8) {
		return
	}
	place := filepath.Join(t.Dir, s.prefix+"backups")
	defer os.RemoveAll(place)
	s.play()
	t.hold(2 * spell)
	taken, ok := t.backUp(place)
	if !ok {
		return
	}
	t.hold(spell)
	s.orders.Lock()
	s.undo = append(s.undo, s.orders.Unlock)
	doomed, others := s.addresses[:5], s.addresses[5:]
	for _, address := range doomed {
		t.holds(t.await(waitLimit, func() bool {
			return t.awaitMove(t.orderMove(address, spare.id), nil).GetPhase() == apiv1.Phase_PHASE_DONE
		}), Progress, "%s can't be moved to the new group", address)
	}
	// These calls run, and their replies are still to come when the group dies.
	defer s.startLoad(load{service: others[0], window: 1, script: always("relay", doomed[0]+" 2 later 20000")})()
	t.hold(spell)
	v := Revival{Backup: taken, Resumed: map[string]int{}, Former: map[string]*Service{}}
	for _, address := range doomed {
		v.Former[address] = &Service{Ledger: s.exportLedger(address)}
	}
	t.orderMove(doomed[4], t.id)
	sleep(t.alive, upTo(t.rng, 200*time.Millisecond>>t.rng.IntN(4)))
	t.struck = t.now()
	spare.kill(spare.nodes()...)

	t.fails("it lacks --yes", "revive", spare.id, place)
	maps.DeleteFunc(v.Former, func(address string, _ *Service) bool { return t.owners(address)[address] != spare.id })
	t.holds(len(v.Former) >= len(doomed)-1, Commands, "without --yes, revive has left %v", t.owners(doomed...))
	t.interrupt(func() bool { return t.owners(doomed[0])[doomed[0]] != spare.id }, "revive", spare.id, place, "--yes")
	t.insistOn("revive", spare.id, place, "--yes", "--clocks-are-right")
	v.Revived = t.now()
	t.write(func(rec *Record) {
		rec.Retirements = append(rec.Retirements, Retirement{uint32(spare.id), Period{t.struck, t.now() + t.limit(outcomeLimit)}})
	})
	t.hold(spell)
	for _, address := range s.addresses {
		if v.Former[address] == nil {
			v.Resumed[address] = len(s.exportLedger(address))
		}
	}
	t.insistOn("revive", spare.id, "--resume")
	s.orders.Unlock()
	for address := range v.Former {
		served := func() bool { _, err := s.ask(address, "peek", ""); return err == nil }
		t.holds(t.await(time.Minute+t.limit(outcomeLimit), served), Progress, "%s still runs no call that has no era", address)
	}
	t.hold(spell)
	s.orders.Lock()
	s.undoSince(0)
	t.hold(spell)
	s.giveUp() // an old session would resend for ever
	if s.stop(); s.readStates() {
		s.tell(judgeRevived(s.record, v))
	}
}
