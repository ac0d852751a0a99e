package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
)

// A class is changed partition by partition, so a command that was cut short can be run again.

// concurrentPartitions is how many are changed at once.
const concurrentPartitions = 32

func deployClass(ctx context.Context, r *remote, module *apiv1.Module, class *apiv1.NewClass) error {
	deployed, err := r.deployClass(ctx, module, class)
	if err != nil {
		return err
	}
	groups := map[uint32]bool{}
	for _, s := range deployed.Services {
		groups[s.Group] = true
	}
	return r.say(deployed, "The class %s has %s on %s (module %.6x). Call an instance as %[1]s@KEY.",
		class.Partition.Address, counted(len(deployed.Services), "partition"), counted(len(groups), "group"), deployed.Module)
}

func (r *remote) deployClass(ctx context.Context, module *apiv1.Module, class *apiv1.NewClass) (*apiv1.DeployResponse, error) {
	deployed, err := ask(ctx, r, r.api.Deploy, &apiv1.DeployRequest{Module: module, Class: class})
	if err == nil && len(deployed.Services) == 0 {
		return nil, advise(errors.New("nothing was deployed, since the grid's build has no classes"), `Run "meridian rollout" first.`)
	}
	return deployed, err
}

// partitionsOf returns those of a class that have not been deleted, in order. If no class has the name, there are none.
func (r *remote) partitionsOf(ctx context.Context, class string) ([]*apiv1.Service, error) {
	if err := grid.CheckClass(class); err != nil {
		return nil, err
	}
	list, err := ask(ctx, r, r.api.ListServices, &apiv1.ListServicesRequest{Addresses: []string{class}})
	partitions := slices.DeleteFunc(list.GetServices(), func(s *apiv1.Service) bool { return s.Class == nil })
	slices.SortFunc(partitions, func(a, b *apiv1.Service) int { return int(a.Id) - int(b.Id) })
	return partitions, err
}

// findClass is partitionsOf for a class that must exist.
func (r *remote) findClass(ctx context.Context, class string) ([]*apiv1.Service, error) {
	partitions, err := r.partitionsOf(ctx, class)
	if err == nil && len(partitions) == 0 {
		err = advise(fmt.Errorf("there is no class %q", class), `"meridian services" lists the partitions of classes, as CLASS#NUMBER.`)
	}
	return partitions, err
}

// orItsPartitions does something to a service. If the grid says that the address is a class's, it does that to the class instead.
func (r *remote) orItsPartitions(ctx context.Context, address string, toService func() error, toClass func([]*apiv1.Service) error) error {
	err := toService()
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		if partitions, _ := r.partitionsOf(ctx, address); len(partitions) > 0 {
			return toClass(partitions)
		}
	}
	return err
}

func (r *remote) countPartitions(verb string, partitions []*apiv1.Service) *gauge {
	progress := r.newGauge(verb, int64(len(partitions)))
	progress.text = func(n int64) string { return strconv.FormatInt(n, 10) }
	return progress
}

// eachPartition shows its progress, and begins no more after a failure. The first goes alone, so that most failures change nothing.
func (r *remote) eachPartition(partitions []*apiv1.Service, verb string, change func(*apiv1.Service) error) error {
	progress := r.countPartitions(verb, partitions)
	defer progress.close()
	var mu sync.Mutex
	var failure error
	try := func(s *apiv1.Service) {
		mu.Lock()
		failed := failure != nil
		mu.Unlock()
		if failed {
			return
		}
		err := change(s)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			progress.add(1)
		} else if failure == nil {
			failure = fmt.Errorf("%s: %w", s.Address, err)
		}
	}
	try(partitions[0])
	var tries errgroup.Group
	tries.SetLimit(concurrentPartitions)
	for _, s := range partitions[1:] {
		tries.Go(func() error { try(s); return nil })
	}
	if tries.Wait(); failure != nil && progress.done > 0 {
		r.note("%d of %d partitions are %s. Run the command again for the others.", progress.done, len(partitions), verb)
	}
	return failure
}

func deleteClass(ctx context.Context, r *remote, class string, dead bool) error {
	partitions, err := r.findClass(ctx, class)
	if err != nil {
		return err
	}
	err = r.eachPartition(partitions, "deleted", func(s *apiv1.Service) error {
		_, _, err := r.delete(ctx, &apiv1.DeleteRequest{Address: s.Address}, dead)
		return err
	})
	if err != nil {
		return err
	}
	return r.say(new(apiv1.DeleteResponse), "The class %s is deleted, with all of its instances", class)
}

// notePartitions says of each instance among some addresses that its whole partition is meant.
func (r *remote) notePartitions(ctx context.Context, addresses []string) {
	for _, address := range addresses {
		if grid.InstanceKey(address) == "" {
			continue
		}
		if where, err := ask(ctx, r, r.api.Where, &apiv1.WhereRequest{Address: address}); err == nil {
			r.note("%s is in the partition %s. That whole partition goes, with all of its instances.", address, where.Service.GetAddress())
		}
	}
}

func isPartitionOf(s *apiv1.Service, class string) bool {
	own, isPartition := grid.ClassOf(s.Address)
	return isPartition && own == class
}
