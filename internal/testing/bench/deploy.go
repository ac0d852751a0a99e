package bench

import (
	"context"
	"crypto/rand"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

const (
	deployBatch = 10_000
	deployTime  = 5 * time.Minute // of one module: every replica compiles it, and they may share a few cores
)

// deploy creates a plan's services, with the variants of code that it deals them.
func deploy(ctx context.Context, plan *workload.Plan, c *client.Client, code []byte, say func(string, ...any)) error {
	byModule := map[int][]*apiv1.NewService{}
	for _, class := range plan.Classes {
		if class.Instances == 0 {
			continue
		}
		if err := deployClass(ctx, plan, c, code, class); err != nil {
			return err
		}
	}
	for _, s := range plan.Services {
		if s.IsPartition() {
			continue
		}
		byModule[s.Module] = append(byModule[s.Module], &apiv1.NewService{Address: s.Address, Group: new(uint32(s.Group))})
	}
	var done atomic.Int64
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(2 + runtime.NumCPU()/3)
	for n, services := range byModule {
		all.Go(func() error {
			variant, err := testservice.Variant(code, n)
			if err == nil {
				err = deployModule(ctx, c, variant, services)
			}
			if count := done.Add(1); err == nil && count%50 == 0 {
				say("deployed %d of %d modules", count, len(byModule))
			}
			return err
		})
	}
	return all.Wait()
}

// deployClass makes it as an empty import, since only an import may choose the secret that places the instances.
func deployClass(ctx context.Context, plan *workload.Plan, c *client.Client, code []byte, class workload.Class) error {
	ctx, cancel := context.WithTimeout(ctx, deployTime)
	defer cancel()
	wanted := &apiv1.NewClass{Partition: &apiv1.NewService{Address: class.Name, Importing: true}, Partitions: uint32(class.Count), Secret: plan.Secret(class.Name)}
	for _, s := range plan.Services {
		if s.Class == class.Name {
			wanted.Groups = append(wanted.Groups, uint32(s.Group))
		}
	}
	deployed, err := insist(ctx, deployTime, c.Grid().Deploy, &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Key: "bench-" + rand.Text(), Class: wanted})
	if err != nil {
		return err
	}
	var opening errgroup.Group
	opening.SetLimit(groupWindow)
	for _, s := range deployed.Services {
		opening.Go(func() error {
			_, err := insist(ctx, attemptTime, c.Grid().Import, &apiv1.ImportRequest{Address: s.Address, Digest: new(uint64)})
			return err
		})
	}
	return opening.Wait()
}

func deployModule(ctx context.Context, c *client.Client, code []byte, services []*apiv1.NewService) error {
	ctx, cancel := context.WithTimeout(ctx, deployTime)
	defer cancel()
	module := &apiv1.Module{Code: code}
	for batch := range slices.Chunk(services, deployBatch) {
		response, err := insist(ctx, deployTime, c.Grid().Deploy, &apiv1.DeployRequest{Module: module, Key: "bench-" + rand.Text(), Services: batch})
		if err != nil {
			return err
		}
		module = &apiv1.Module{Hash: response.Module}
	}
	return nil
}
