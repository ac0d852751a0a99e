package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/migrations"
)

// The answers to --lacking.
const (
	lackingRun   = "run"
	lackingSpare = "spare"
)

// upgradeClass gives every partition the same upgrade. The registry says which migrations go with it: see package migrations.
func upgradeClass(ctx context.Context, r *remote, class string, wanted *apiv1.UpgradeRequest, lacking string) error {
	partitions, err := r.findClass(ctx, class)
	if err != nil {
		return err
	}
	if deleted := int(partitions[0].Class.Partitions) - len(partitions); deleted > 0 {
		r.note("%d of its partitions have been deleted, with their instances. \"meridian delete --class %s\" deletes the rest.", deleted, class)
	}
	pages, err := r.inspectMigrations(ctx, partitions)
	if err != nil {
		return err
	}
	var history *apiv1.MigrationHistory
	if partitions[0].HistoryUnknown {
		if history, err = r.gatherHistory(ctx, partitions, pages, lacking); err != nil {
			return err
		}
	}
	// The first goes alone, so it should be one that can try the migration.
	if i := slices.IndexFunc(pages, (*apiv1.InspectResponse).GetHasInstances); i > 0 {
		partitions[0], partitions[i] = partitions[i], partitions[0]
	}
	stored, err := ask(ctx, r, r.api.Deploy, &apiv1.DeployRequest{Module: wanted.Module})
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var last *apiv1.UpgradeResponse
	var previous []byte
	repeated := wanted.Migration != ""
	err = r.eachPartition(partitions, "upgraded", func(s *apiv1.Service) error {
		request := &apiv1.UpgradeRequest{Address: s.Address, Module: &apiv1.Module{Hash: stored.Module}, Migration: wanted.Migration, Again: wanted.Again, InForce: wanted.InForce}
		if s == partitions[0] {
			request.History = history
		}
		upgraded, err := ask(ctx, r, r.api.Upgrade, request)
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

// inspectMigrations returns a page for each partition.
func (r *remote) inspectMigrations(ctx context.Context, partitions []*apiv1.Service) ([]*apiv1.InspectResponse, error) {
	pages := make([]*apiv1.InspectResponse, len(partitions))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentPartitions)
	for i, s := range partitions {
		reads.Go(func() (err error) {
			if pages[i], err = ask(ctx, r, r.api.Inspect, &apiv1.InspectRequest{Address: s.Address, List: apiv1.InspectRequest_LIST_MIGRATIONS}); err != nil {
				return fmt.Errorf("%s: %w", s.Address, err)
			}
			return nil
		})
	}
	return pages, reads.Wait()
}

// gatherHistory joins what the partitions have recorded, for a class that was imported or is of format 27.
//
// That format didn't record why a partition lacks a migration which others have with the same module. Its instances may be from a
// backup, and need it. Or a revival may have begun it empty, and they have the new form. Only the operator can say.
func (r *remote) gatherHistory(ctx context.Context, partitions []*apiv1.Service, pages []*apiv1.InspectResponse, lacking string) (*apiv1.MigrationHistory, error) {
	if err := r.checkBuild(ctx); err != nil {
		return nil, err
	}
	var intact, revived []migrations.History
	for i, page := range pages {
		if page.History == nil {
			return nil, advise(fmt.Errorf("nothing was changed, since %s can't say which migrations it has had", partitions[i].Address), "Finish its import or its revival, or the grid's rollout.")
		}
		told := migrations.History{MigrationHistory: page.History}
		if partitions[i].Revivals == 0 {
			intact = append(intact, told)
		} else {
			revived = append(revived, told)
		}
	}
	all, seen := slices.Concat(intact, revived), map[string]migrations.Plan{}
	for i, page := range pages {
		if _, ok := seen[string(page.Module)]; !ok {
			seen[string(page.Module)] = migrations.SeenWith(page.Module, all)
		}
		lacks := slices.DeleteFunc(slices.Clone(seen[string(page.Module)]), func(m *apiv1.ClassMigration) bool { return migrations.Plan(page.Migrations).Has(m.Run) })
		switch address := partitions[i].Address; {
		case len(lacks) == 0 || lacking == lackingRun:
		case lacking == lackingSpare || !page.HasInstances: // any that is born before its upgrade has the new form
			spare := &apiv1.UpgradeRequest{Address: address, Module: &apiv1.Module{Hash: page.Module}, Missed: migrations.Nameless(lacks.Runs())}
			if _, err := ask(ctx, r, r.api.Upgrade, spare); err != nil {
				return nil, fmt.Errorf("%s: %w", address, err)
			}
		default:
			return nil, advise(fmt.Errorf("the class was not upgraded, since %s lacks %v, which other partitions have with the same module. Nothing says which form its data has", address, lacks),
				"If such partitions have the old form, as from a backup, add --lacking %s. If they have the new, as when a revival began them empty, add --lacking %s.", lackingRun, lackingSpare)
		}
	}
	return migrations.Join(intact, revived).MigrationHistory, nil
}
