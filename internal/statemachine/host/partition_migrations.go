package host

import (
	"cmp"
	"errors"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// This file joins a partition to its instances.Roster. The module and the roster change in one step.

var rosterKey = append([]byte{record.TagData}, instances.MigrationsKey...)

func (s *service) roster() instances.Roster {
	value, _ := s.records.Get(rosterKey)
	return slices.Clone(value)
}

// writeRoster returns the bytes that the caller is to charge to the tenant.
func (s *service) writeRoster(roster instances.Roster) (grown int64) {
	before := s.roster()
	if roster == nil || slices.Equal(before, roster) {
		return 0
	}
	var old store.Sum
	if before != nil {
		old = store.SumOf(rosterKey, before)
	}
	change := s.records.Write(rosterKey, roster, old).Minus(old)
	s.data, s.unsaved = s.data.Plus(change), true
	return change.Bytes
}

// rosterAfter returns the partition's roster as an upgrade would leave it, and the run of the upgrade's migration in that.
// If the registry doesn't know the class's history, the partition follows the same rule by what it has seen itself.
func (s *service) rosterAfter(order *migrationOrder) (roster instances.Roster, run uint64, ranBefore bool, err error) {
	records, err := s.roster().Read(s.module[:])
	if err != nil {
		return nil, 0, false, err
	}
	records.DoubtAllBut(order.confirmed)
	plan := order.plan
	if !order.isInForce {
		plan = records.Next(records.InForce, order.module[:], "", 0).Plus(order.plan...)
		plan = records.With(plan, string(order.method), order.run)
		if err := records.Fits(plan); err != nil {
			return nil, 0, false, err
		}
	}
	run = plan.Repeated(order.run)
	ranBefore = run != 0 && migrations.Plan(records.Migrations).Has(run)
	return records.Roster(order.module[:], plan), run, ranBefore, nil
}

// switchRoster comes before a row gives a partition a module or a plan. A roster that is malformed stays so.
func (s *service) switchRoster(to modules.Hash, inForce *control.InForce) {
	roster, _, _, _ := s.rosterAfter(&migrationOrder{module: to, plan: inForce.GetMigrations(), isInForce: inForce != nil, confirmed: inForce.GetConfirmed()})
	if grown := s.writeRoster(roster); grown != 0 && s.tenant.name != "" {
		s.shard.host.chargeQuota(s.tenant, 0, grown)
	}
}

// storeRoster is writeRoster in the partition's turn.
func (s *service) storeRoster(roster instances.Roster) {
	if grown := s.writeRoster(roster); s.tenant.name != "" {
		s.share.Grown += grown
	}
}

// migratePartition tries an upgrade's migration on the first instance.
func (w *shard) migratePartition(s *service, order *migrationOrder, result *control.Migrated) *executor.Effects {
	roster, run, ranBefore, err := s.rosterAfter(order)
	key, unreadable := s.firstInstance()
	if err = cmp.Or(err, unreadable); err == nil && s.phase() == awaitingImport {
		err = errImporting
	} else if err == nil && s.phase() != running {
		err = errWaiting
	}
	if err != nil {
		return &executor.Effects{Err: err}
	}
	s.module = order.module
	e := new(executor.Effects)
	if named := len(order.method) > 0; named || key != "" {
		head, _ := s.records.Get(instances.HeadKey([]byte{record.TagData}, key))
		t := w.prepare(s, fromMail, sandbox.KindMigration, order.method, nil)
		t.trial = &instances.Trial{Roster: roster, OnlyName: named && (key == "" || !roster.Awaits(head, run))}
		forInstance(t, cmp.Or(key, "none"))
		if e = w.run(t); errors.Is(e.Err, instances.ErrNameExists) {
			e.Err = nil
		}
	}
	if e.Err == nil {
		s.storeRoster(roster)
		result.RanBefore = ranBefore
	}
	return e
}

// wake runs the next migration of an instance that has turned a message back. If that fails, so does the message. If it succeeds,
// the message is put back as after a run that was cut short, and only then is the migration committed, by commitWaking. So one that
// cancels a timer or destroys its instance finds the timer or the outcome that has woken it.
func (w *shard) wake(t *handler) *executor.Effects {
	m := &w.waking
	*m = handler{service: t.service, source: t.source, firedAt: grid.Never, instance: t.instance, message: sandbox.Message{Kind: sandbox.KindMigration, Self: t.message.Self}}
	t.service.drawn[t.source] = t.message.Seed
	e := w.execute(m)
	if t.output = m.output; e.Err == nil {
		w.env.Note("instance migrated")
		w.woken, e.Verdict = e, executor.CutShort
		t.message.Seed = 0 // the message has drawn nothing yet
	}
	return e
}

// commitWaking follows every step, and reports whether that has run an instance's migration.
func (w *shard) commitWaking() bool {
	e := w.woken
	if e == nil {
		return false
	}
	w.woken = nil
	w.finish(&w.waking, e)
	return true
}

// describeMigrations is for an inspection.
func (s *service) describeMigrations(page *apiv1.InspectResponse) {
	records, err := s.roster().Read(s.module[:])
	if err != nil || s.partial() {
		return
	}
	page.History = records.MigrationHistory
	for _, m := range records.Migrations {
		page.Migrations = append(page.Migrations, &apiv1.ClassMigration{Name: m.Name, Run: m.Run, TakenBack: !records.InForce.Has(m.Run)})
	}
	key, err := instances.First(s.nextOwnPair)
	page.HasInstances = key != "" || err != nil
}
