package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian/client"
	"meridian/internal/platform/process"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

const (
	// A page is the values that one call fills or reads back. It is well within a message's fuel.
	pageBytes = 256 << 10
	pageKeys  = 1024
	// A group is given this much at a time: enough to keep it busy, too little to hold it up for long.
	groupWindow = 32 // pages
	// callTime bounds one call. A resend is safe for a little longer.
	callTime = 4 * time.Minute
)

// A Target says how to reach a running grid.
type Target = client.Config

func dial(ctx context.Context, target Target) (*client.Client, error) {
	target.Timeout, target.MaxInFlightBytes = callTime, 1<<30
	return client.Dial(ctx, target)
}

// Load creates a plan's services on a grid that has none of them, and fills them.
func Load(ctx context.Context, plan *workload.Plan, target Target, module []byte, say func(string, ...any)) error {
	c, err := dial(ctx, target)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := deploy(ctx, plan, c, module, say); err != nil {
		return fmt.Errorf("creating the services: %w", err)
	}
	return eachPage(ctx, plan, plan.Placement().Owner, "filled", say, func(ctx context.Context, p page) error {
		s := &plan.Services[p.service]
		body := testservice.FillBody(testservice.Values{Seed: s.Seed, Bytes: s.ValueBytes}, p.from, p.to)
		if _, err := callUntilTaken(ctx, c.Call, s.Address, testservice.MethodFill, body); err != nil {
			return fmt.Errorf("filling %s: %w", s.Address, err)
		}
		return nil
	})
}

// callUntilTaken makes a call again while it is refused for want of capacity. Loading overloads a group on purpose.
func callUntilTaken(ctx context.Context, call func(context.Context, string, string, []byte) (client.Reply, error), address, method string, body []byte) (client.Reply, error) {
	for began := time.Now(); ; {
		reply, err := call(ctx, address, method, body)
		refusal, refused := errors.AsType[*client.Error](err)
		if !refused || !refusal.Retryable || time.Since(began) > callTime || !process.Sleep(ctx, max(refusal.RetryAfter, retryGap)) {
			return reply, err
		}
	}
}

// A readBack is what the services hold at the end.
type readBack struct {
	audits []*testservice.Audit // nil for a service that could not be read
	groups []int                // where each answered
	err    error                // the first reason for a nil
}

// readBackAll has every service read all that it stores.
func readBackAll(ctx context.Context, plan *workload.Plan, target Target, owners []int, say func(string, ...any)) (*readBack, error) {
	target.Timeout = waitLimit
	c, err := client.Dial(ctx, target)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	var mu sync.Mutex
	sums, pages := make([]testservice.Audit, len(plan.Services)), make([]int, len(plan.Services))
	back := &readBack{audits: make([]*testservice.Audit, len(plan.Services)), groups: slices.Clone(owners)}
	down := make([]atomic.Bool, plan.Grid.Groups) // so that a dead group costs one timeout, not one for each page
	err = eachPage(ctx, plan, owners, "read back", say, func(ctx context.Context, p page) error {
		if down[owners[p.service]].Load() {
			return nil
		}
		audit, group, err := auditPage(ctx, c, &plan.Services[p.service], p)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			if back.err == nil {
				back.err = fmt.Errorf("reading %s back: %w", plan.Services[p.service].Address, err)
			}
			down[owners[p.service]].CompareAndSwap(false, unknown(err))
			return ctx.Err()
		}
		sum := &sums[p.service]
		*sum = testservice.Audit{Calls: audit.Calls, Chain: audit.Chain, Keys: sum.Keys + audit.Keys, Digest: sum.Digest + audit.Digest}
		if pages[p.service]++; pages[p.service] == p.of {
			back.audits[p.service], back.groups[p.service] = sum, group
		}
		return nil
	})
	return back, err
}

func auditPage(ctx context.Context, c *client.Client, s *workload.Service, p page) (_ testservice.Audit, group int, _ error) {
	if int(p.to) == s.Keys {
		p.to = 0 // to the very end
	}
	reply, err := callUntilTaken(ctx, c.Call, s.Address, testservice.MethodAudit, testservice.AuditBody(p.from, p.to))
	r := testservice.Reader{Rest: reply.Body}
	return r.Audit(), reply.Group, err
}

// A page is a range of one service's keys.
type page struct {
	service  int
	from, to uint32
	of       int // pages that the service has
}

// eachPage calls f for all pages of all services, in ascending order, a few at a time on each group.
func eachPage(ctx context.Context, plan *workload.Plan, owners []int, verb string, say func(string, ...any), f func(context.Context, page) error) error {
	var bytes atomic.Int64
	defer every(ctx, 5*time.Second, func() { say("%s %s of %s", verb, sizeText(bytes.Load()), sizeText(plan.Bytes())) })()
	groups, ctx := errgroup.WithContext(ctx)
	for group := range plan.Grid.Groups {
		groups.Go(func() error {
			window, windowCtx := errgroup.WithContext(ctx)
			window.SetLimit(groupWindow)
			for _, p := range pagesOn(plan, owners, group) {
				if windowCtx.Err() != nil {
					break
				}
				window.Go(func() error {
					defer bytes.Add(int64(p.to-p.from) * int64(plan.Services[p.service].ValueBytes))
					return f(windowCtx, p)
				})
			}
			return cmp.Or(window.Wait(), ctx.Err())
		})
	}
	return groups.Wait()
}

func pagesOn(plan *workload.Plan, owners []int, group int) (pages []page) {
	for i, s := range plan.Services {
		step := min(pageKeys, max(1, pageBytes/s.ValueBytes))
		for from := 0; owners[i] == group && from < s.Keys; from += step {
			pages = append(pages, page{i, uint32(from), uint32(min(from+step, s.Keys)), (s.Keys + step - 1) / step})
		}
	}
	return pages
}

// every calls f at each multiple of the period, until the function that it returns is called.
func every(ctx context.Context, period time.Duration, f func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				f()
			case <-ctx.Done():
				return
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func unknown(err error) bool { return errors.Is(err, client.ErrOutcomeUnknown) }
