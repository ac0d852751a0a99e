package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
)

// Each partition has its own list of its class's migrations, and a revival or an upgrade that was cut short leaves some lists behind.
// So an upgrade begins with the partition that has the longest, the model. Each other then gets the code, and all that it lacks of the
// model's list, in one step. See journal/bugs/L2324-a-revived-partition-missed-migrations.md.

// A migrationList is a partition's, with the module that it has at that moment.
type migrationList struct {
	of     *apiv1.Service
	module []byte
	items  []*apiv1.ClassMigration
}

func (r *remote) migrationsOf(ctx context.Context, s *apiv1.Service) (migrationList, error) {
	page, err := ask(ctx, r, r.api.Inspect, &apiv1.InspectRequest{Address: s.Address, List: apiv1.InspectRequest_LIST_MIGRATIONS})
	if err != nil {
		return migrationList{}, fmt.Errorf("%s: %w", s.Address, err)
	}
	return migrationList{s, page.Module, page.Migrations}, nil
}

// listMigrations returns the partitions' lists, and the model's first.
func (r *remote) listMigrations(ctx context.Context, partitions []*apiv1.Service) ([]migrationList, error) {
	lists := make([]migrationList, len(partitions))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentPartitions)
	for i, s := range partitions {
		reads.Go(func() (err error) {
			lists[i], err = r.migrationsOf(ctx, s)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	slices.SortStableFunc(lists, func(a, b migrationList) int {
		return cmp.Or(len(b.items)-len(a.items), a.spared()-b.spared(), cmp.Compare(a.of.Revivals, b.of.Revivals))
	})
	return lists, nil
}

func (l migrationList) spared() (n int) {
	for _, m := range l.items {
		if m.Name == "" && m.Run != 0 {
			n++
		}
	}
	return n
}

// lacks returns the model's migrations that follow the last of those which the list has.
func (l migrationList) lacks(model migrationList) (missed []*apiv1.ClassMigration) {
	has := map[uint64]bool{}
	for _, m := range l.items {
		has[m.Run] = m.Run != 0 && !m.TakenBack
	}
	for _, m := range model.items {
		if has[m.Run] {
			missed = nil
		} else if m.Name != "" && !m.TakenBack {
			missed = append(missed, m)
		}
	}
	return missed
}

// outgrown returns the migrations that a partition lacks though it has the code which they led to, without their names. It has begun
// empty with that code, as when it was revived without a backup, so its instances have the new form.
func (l migrationList) outgrown(model migrationList) (spared []*apiv1.ClassMigration) {
	if !bytes.Equal(l.module, model.module) {
		return nil
	}
	missed := l.lacks(model)
	for len(missed) > 0 && missed[len(missed)-1].Left == nil { // it came with no new code, so the code says nothing of it
		missed = missed[:len(missed)-1]
	}
	for _, m := range missed {
		spared = append(spared, &apiv1.ClassMigration{Run: m.Run, Left: m.Left})
	}
	return spared
}

// spareOutgrown comes before any partition gets other code, for then nothing would tell these from partitions that are behind.
func (r *remote) spareOutgrown(ctx context.Context, lists []migrationList) error {
	for i, l := range lists {
		spared := l.outgrown(lists[0])
		if len(spared) == 0 {
			continue
		}
		if _, err := ask(ctx, r, r.api.Upgrade, &apiv1.UpgradeRequest{Address: l.of.Address, Module: &apiv1.Module{Hash: l.module}, Missed: spared}); err != nil {
			return fmt.Errorf("%s: %w", l.of.Address, err)
		}
		lists[i].items = append(l.items, spared...)
		r.note("%s already had the code that followed %s, so its instances are spared that.", l.of.Address, counted(len(spared), "migration"))
	}
	return nil
}

func upgradeClass(ctx context.Context, r *remote, class string, wanted *apiv1.UpgradeRequest) error {
	partitions, err := r.findClass(ctx, class)
	if err != nil {
		return err
	}
	if deleted := int(partitions[0].Class.Partitions) - len(partitions); deleted > 0 {
		r.note("%d of its partitions have been deleted, with their instances. \"meridian delete --class %s\" deletes the rest.", deleted, class)
	}
	lists, err := r.listMigrations(ctx, partitions)
	if err == nil {
		err = r.spareOutgrown(ctx, lists)
	}
	if err != nil {
		return err
	}
	stored, err := ask(ctx, r, r.api.Deploy, &apiv1.DeployRequest{Module: wanted.Module})
	if err != nil {
		return err
	}
	listOf := map[*apiv1.Service]migrationList{}
	for i, l := range lists {
		partitions[i], listOf[l.of] = l.of, l
	}
	var model migrationList // once it has been upgraded, which is before the others begin
	var mu sync.Mutex
	var last *apiv1.UpgradeResponse
	var previous []byte
	repeated := wanted.Migration != ""
	err = r.eachPartition(partitions, "upgraded", func(s *apiv1.Service) error {
		upgraded, err := ask(ctx, r, r.api.Upgrade, &apiv1.UpgradeRequest{
			Address: s.Address, Module: &apiv1.Module{Hash: stored.Module}, Migration: wanted.Migration, Again: wanted.Again, Missed: listOf[s].lacks(model),
		})
		if err == nil && s == partitions[0] {
			model, err = r.migrationsOf(ctx, s)
		}
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if last, repeated = upgraded, repeated && upgraded.MigratedBefore; previous == nil && !bytes.Equal(upgraded.PreviousModule, stored.Module) {
			previous = upgraded.PreviousModule
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.print(last, func(w io.Writer) {
		fmt.Fprintf(w, "The class %s now runs module %.6x, in %s\n", class, stored.Module, counted(len(partitions), "partition"))
		if repeated {
			fmt.Fprintf(w, "It had been given the migration %s already, so that will not run again in an instance that has run it. If you mean it to, add --again with a new label.\n", wanted.Migration)
		}
		if wanted.Migration != "" {
			fmt.Fprintf(w, "Each instance runs the migration %s before its next message, so keep that in all later code.\n", wanted.Migration)
		}
		if previous != nil {
			fmt.Fprintf(w, "To go back to its old code: meridian upgrade %x --class %s\n", previous, class)
		}
	})
}
