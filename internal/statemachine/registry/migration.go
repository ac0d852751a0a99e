package registry

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A migration is a handler of the new code that an upgrade runs first. Only the owner can run it, so the owner decides such an
// upgrade, and the table follows. Until the owner has answered, the registry doesn't know which code the service runs. So meanwhile:
//
//   - The service is not upgraded again, and no move of it starts. An operator's move has the owner withdraw the migration, unless that has run.
//   - Its rows name no module, or one for a new audience would bring back the old code.
//   - The command stays pending, with no timeout. Only that, the service's deletion or the loss of its group ends it sooner.
//
// The deletion of an exported service goes the same way, since only the owner knows whether that has changed since.
//
// journal/migrations.md has the designs that were rejected.

// migrationShare is the part of MaxPending that one tenant's migrations may take.
const migrationShare = 16

// errMigrateFirst is the error of a command that has passed all checks, and is now for the service's owner to decide.
var errMigrateFirst = errors.New("waiting for a migration")

func (r *Registry) migrationsOf(tenant string) (of []*record.Pending) {
	for _, p := range r.pending {
		if s, ok := r.addresses.Get(p.Migration.GetUpgrade().GetAddress()); ok && s.Tenant == tenant {
			of = append(of, p)
		}
	}
	return of
}

// migrating returns the services that wait for a migration, as they will be if it succeeds. Their new modules count from now
// on, since nothing can be refused once the owner has switched.
func (r *Registry) migrating() (upgraded []*record.Service) {
	for _, p := range r.pending {
		if s, ok := r.addresses.Get(p.Migration.GetUpgrade().GetAddress()); ok {
			upgraded = append(upgraded, &record.Service{Owner: s.Owner, Tenant: s.Tenant, Creator: s.Creator, Module: p.Module})
			if m := r.moves.Of(s.Id); m != nil && !m.View.Staged {
				upgraded = append(upgraded, &record.Service{Owner: m.View.Destination, Tenant: s.Tenant, Creator: s.Creator, Module: p.Module})
			}
		}
	}
	return upgraded
}

// waitingMigrations returns those that the status shows.
func (r *Registry) waitingMigrations() (waiting []*request.WaitingMigration) {
	for _, p := range r.pending {
		if s, ok := r.addresses.Get(p.Migration.GetUpgrade().GetAddress()); ok && r.since(p.Since) >= r.limits.StuckAfter.Get() {
			waiting = append(waiting, &request.WaitingMigration{Group: s.Owner, Address: s.Address, Nanos: int64(r.since(p.Since))})
		}
	}
	return waiting
}

func (r *Registry) vetMigration(s *record.Service, u *apiv1.UpgradeRequest) error {
	if max(len(u.Migration), len(u.Again)) > grid.MaxMethodBytes {
		return invalid("a migration's name or label has at most %d bytes", grid.MaxMethodBytes)
	}
	if u.Again == "" && mayHaveMigrated(s) {
		return conflict("nothing was changed, since %q may have run the migration %q already: it was upgraded by an earlier release, which kept no record. "+
			"If it has, leave out --migrate. If it hasn't, add --again with any label", s.Address, u.Migration)
	}
	if n := len(r.migrationsOf(s.Tenant)); r.limits.MaxPending.Reached(n * migrationShare) {
		return request.Refuse(request.Response_FULL, "%d migrations are waiting for their services: try again later", n)
	}
	return nil
}

func vetMissed(s *record.Service, missed []*apiv1.ClassMigration) error {
	if len(missed) > 0 && s.Class == nil || len(missed) > grid.MaxClassMigrations {
		return invalid("only a partition of a class can be given migrations that it has missed, and up to %d", grid.MaxClassMigrations)
	}
	for _, m := range missed {
		if len(m.Name) > grid.MaxMethodBytes || m.Run == 0 || m.TakenBack {
			return invalid("give each missed migration as Inspect lists it, and none that was taken back")
		}
	}
	return nil
}

func (r *Registry) beginMigration(p *record.Pending) {
	u, exported := p.Command.GetUpgrade(), p.Command.GetDelete().GetExported()
	s, _ := r.addresses.Get(cmp.Or(u.GetAddress(), exported.GetAddress()))
	s.Migration, p.Migration, p.Command, p.Module, p.Compiling = p.Number, p.Command, nil, u.GetModule().GetHash(), nil
	r.records.Put(record.Key(record.ServiceKeys, uint64(s.Id)), s)
	r.sendRows() // those name the old module
	order := &control.Migrate{Service: s.Id, Number: p.Number, Module: p.Module, Method: u.GetMigration(), DeleteIf: exported, Missed: u.GetMissed()}
	if u != nil {
		order.Run, order.UnlessRecorded = migrationRun(u), true
	}
	if u != nil && r.knowsHistory(s) {
		p.InForce, _ = r.planUpgrade(s, u) // which has just succeeded
		order.InForce, order.Missed = &control.InForce{Migrations: p.InForce}, nil
	}
	r.records.Put(record.Key(record.PendingKeys, p.Number), p)
	r.tell(s.Owner, &control.Message{Kind: &control.Message_Migrate{Migrate: order}})
}

func (r *Registry) onMigrated(from uint32, m *control.Migrated) {
	if m.Service == 0 || int(m.Service) > len(r.services) {
		return
	}
	s := r.services[m.Service-1]
	if s.Migration == 0 || s.Migration != m.Number || s.Owner != from {
		return
	}
	failure, deletes := strings.ToValidUTF8(string(m.Failure), "?"), r.migrationOf(s).Migration.GetDelete() != nil
	switch {
	case failure == control.HasStagedCopy && deletes:
		r.moves.Unstage(s.Id, "the service is being deleted")
		again := &control.Migrate{Service: s.Id, Number: m.Number, DeleteIf: r.migrationOf(s).Migration.GetDelete().Exported}
		r.tell(s.Owner, &control.Message{Kind: &control.Message_Migrate{Migrate: again}})
	case m.Failure != nil && deletes:
		r.refuseMigration(s, fmt.Sprintf("%q was not deleted: %s", s.Address, failure))
	case m.Failure != nil:
		r.refuseMigration(s, "the migration failed, so nothing was changed: "+failure)
	case deletes:
		p, c := r.endMigration(s)
		r.decide(p, request.NewResponse(r.markDeleted(c, s), nil), []uint32{s.Owner})
	default:
		p, c := r.endMigration(s)
		upgraded := r.switchModule(c, s, m, p.InForce)
		if move := r.moves.Of(s.Id); move != nil { // it has waited for this answer
			r.sendModule(move.View.Destination, s.Module)
		}
		upgraded.MigratedBefore = m.RanBefore
		r.decide(p, request.NewResponse(upgraded, nil), []uint32{s.Owner})
	}
}

// yieldsToMove reports whether a service waits for a migration, which an operator's move may have withdrawn.
func (r *Registry) yieldsToMove(s *record.Service) bool {
	return s.Migration != 0 && r.migrationOf(s).Migration.GetUpgrade() != nil
}

// withdrawMigration comes before a move is launched. That stays queued until the owner has answered, one way or the other.
func (r *Registry) withdrawMigration(s *record.Service) {
	if r.yieldsToMove(s) {
		r.moves.Unstage(s.Id, "the service is being upgraded") // for that one is under way already
		r.tell(s.Owner, &control.Message{Kind: &control.Message_WithdrawMigration{WithdrawMigration: &control.WithdrawMigration{Service: s.Id}}})
	}
}

func (r *Registry) migrationOf(s *record.Service) *record.Pending {
	return r.pending[slices.IndexFunc(r.pending, func(p *record.Pending) bool { return p.Number == s.Migration })]
}

func (r *Registry) refuseMigration(s *record.Service, reason string) {
	p, _ := r.endMigration(s)
	r.untidied = append(r.untidied, s.Owner)
	r.records.Put(record.Key(record.ServiceKeys, uint64(s.Id)), s)
	r.decide(p, request.NewResponse(nil, conflict("%s", reason)), nil)
}

func (r *Registry) endMigration(s *record.Service) (p *record.Pending, c *request.Command) {
	p = r.migrationOf(s)
	c, p.Migration, p.Since, s.Migration = p.Migration, nil, r.state.Clock, 0
	return p, c
}
