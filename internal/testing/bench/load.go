package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"meridian/client"
	"meridian/internal/platform/process"
	"meridian/internal/testing/history"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

const (
	// A page is the values that one call fills or reads back. It is well within a message's fuel.
	pageBytes = 256 << 10
	pageKeys  = 1024
	// A group is given this much at a time: enough to keep it busy, too little to hold it up for long.
	groupWindow = 32 // pages
	// An instance counts as at least this much of that.
	leastInstanceBytes = 8 << 10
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
	return eachPage(ctx, plan, toFill(plan), "filled", say, func(ctx context.Context, p page) error {
		s := &plan.Services[p.service]
		body := testservice.FillBody(history.ValuesOf(s, p.instance), p.from, p.to)
		if _, err := callUntilTaken(ctx, c.Call, s.AddressOf(p.instance), testservice.MethodFill, body); err != nil {
			return fmt.Errorf("filling %s: %w", s.Address, err)
		}
		return nil
	})
}

// toFill returns each service's group, or -1 if it is not filled.
func toFill(plan *workload.Plan) []int {
	owners := plan.Placement().Owner
	for i := range owners {
		if plan.Services[i].Unfilled {
			owners[i] = -1
		}
	}
	return owners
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
	changes []*history.Account // nil for a service that could not be read
	groups  []int              // where each answered
	err     error              // the first reason for a nil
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
	back := &readBack{changes: make([]*history.Account, len(plan.Services)), groups: slices.Clone(owners)}
	changes := make([]history.Account, len(plan.Services))
	down := make([]atomic.Bool, plan.Grid.Groups) // so that a dead group costs one timeout, not one for each page
	err = eachPage(ctx, plan, owners, "read back", say, func(ctx context.Context, p page) error {
		if down[owners[p.service]].Load() {
			return nil
		}
		s := &plan.Services[p.service]
		audit, group, err := auditPage(ctx, c, s, p)
		var change history.Account
		if s.IsPartition() {
			change = history.Change(s, p.instance, audit)
		}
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
		changes[p.service] = changes[p.service].Plus(change)
		if pages[p.service]++; pages[p.service] == p.of {
			back.changes[p.service], back.groups[p.service] = &changes[p.service], group
		}
		return nil
	})
	var digests errgroup.Group
	digests.SetLimit(runtime.GOMAXPROCS(0))
	for i := range plan.Services {
		if s := &plan.Services[i]; !s.IsPartition() {
			digests.Go(func() error { changes[i] = history.Change(s, 0, sums[i]); return nil })
		}
	}
	_ = digests.Wait() // nothing fails
	return back, err
}

func auditPage(ctx context.Context, c *client.Client, s *workload.Service, p page) (_ testservice.Audit, group int, _ error) {
	if int(p.to) == s.Keys {
		p.to = 0 // to the very end
	}
	reply, err := callUntilTaken(ctx, c.Call, s.AddressOf(p.instance), testservice.MethodAudit, testservice.AuditBody(p.from, p.to))
	r := testservice.Reader{Rest: reply.Body}
	return r.Audit(), reply.Group, err
}

// A page is a range of one service's keys, or all of an instance's.
type page struct {
	service  int
	instance int32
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
			room := semaphore.NewWeighted(groupWindow * pageBytes)
			for p := range pagesOn(plan, owners, group) {
				size, weight := int64(p.to-p.from)*int64(plan.Services[p.service].ValueBytes), int64(pageBytes)
				if plan.Services[p.service].IsPartition() {
					weight = min(max(size, leastInstanceBytes), pageBytes)
				}
				if room.Acquire(windowCtx, weight) != nil {
					break
				}
				window.Go(func() error {
					defer room.Release(weight)
					defer bytes.Add(size)
					return f(windowCtx, p)
				})
			}
			return cmp.Or(window.Wait(), ctx.Err())
		})
	}
	return groups.Wait()
}

func pagesOn(plan *workload.Plan, owners []int, group int) iter.Seq[page] {
	return func(yield func(page) bool) {
		for i, s := range plan.Services {
			if owners[i] != group {
				continue
			}
			for _, instance := range s.Instances {
				if !yield(page{i, instance, 0, uint32(s.Keys), len(s.Instances)}) {
					return
				}
			}
			step := min(pageKeys, max(1, pageBytes/s.ValueBytes))
			for from := 0; !s.IsPartition() && from < s.Keys; from += step {
				if !yield(page{i, 0, uint32(from), uint32(min(from+step, s.Keys)), (s.Keys + step - 1) / step}) {
					return
				}
			}
		}
	}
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
