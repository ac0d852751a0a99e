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
	for _, s := range plan.Services {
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
