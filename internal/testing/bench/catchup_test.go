package bench

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian/internal/node/localgrid"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
)

var (
	// Gains a catch-up at a real size, on real processes; the recorded runs had 3,815 MiB. Off, since every replica needs that
	// much disk. Set it after a change to how a whole state is fetched. See journal/catch-up.md.
	catchUpMiB      = flag.Int64("catch-up-mib", 0, "the size of the service in TestCatchUpOutlivesItsSender, which is skipped without it")
	catchUpReplicas = flag.Int("catch-up-replicas", 5, "the size of its group")
	catchUpTraffic  = flag.Duration("catch-up-traffic", 75*time.Second, "how long its traffic lasts")
)

// A follower is wiped while its group's one large service is rewritten all over, and the peer that is sending it the
// state is killed halfway. With 4 GB and five replicas it needs about 30 GB of disk:
//
//	go test ./internal/testing/bench -v -run TestCatchUpOutlivesItsSender -catch-up-mib 3815
func TestCatchUpOutlivesItsSender(t *testing.T) {
	if *catchUpMiB == 0 {
		t.Skip("it needs -catch-up-mib, of 1024 or more")
	}
	plan := planOf(t, fmt.Sprintf(`
duration = "%v"
grid = {groups = 1, replicas = %d}
services = [{name = "app", count = 100, state = "4KiB..64KiB"}, {name = "large", count = 1, state = "%dMiB", value = "2KiB"}]
traffic = [{from = "app", to = "large", rate = 3000, payload = "128B", writes = 1, key_skew = 0}]`, *catchUpTraffic, *catchUpReplicas, *catchUpMiB))
	const calm = 10 * time.Second // of traffic, to compare with
	var (
		once    sync.Once
		faults  errgroup.Group
		fetched int64
	)
	r := run(t, plan, Options{Tick: func(g *localgrid.Grid, tick Tick) {
		t.Logf("at %v: %d answered, p99 %v", tick.At, tick.Answered, tick.P99)
		if tick.At >= calm {
			once.Do(func() {
				faults.Go(func() (err error) { fetched, err = loseSender(t, g, plan.Bytes()/2); return err })
			})
		}
	}})
	if err := faults.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d MiB were fetched for %d MiB of values; the longest wait was %v", fetched>>20, plan.Bytes()>>20, time.Duration(r.Calls.Max))
	if fetched < plan.Bytes() || fetched > plan.Bytes()*5/4 {
		t.Error("want the state to be fetched once")
	}
}

// loseSender wipes a follower, and kills its sender after some bytes. The sender stays down until the
// follower has the whole state. It returns all that the follower has fetched by the time that it is ready.
func loseSender(t *testing.T, g *localgrid.Grid, afterBytes int64) (fetched int64, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	leader, err := g.Leader(ctx, 0)
	if err != nil {
		return 0, err
	}
	group := g.Group(0)
	wiped := group[(slices.Index(group, leader)+1)%len(group)]
	if err := errors.Join(wiped.Wipe(), wiped.Restart()); err != nil {
		return 0, err
	}
	began := time.Now()
	var h *control.Health
	await := func(what string, reached func() bool) {
		for err == nil && !reached() {
			process.Sleep(ctx, 20*time.Millisecond)
			h, _ = wiped.Health(ctx)
			err = ctx.Err()
		}
		t.Logf("%v after its restart, %v %s: %d MiB, the last from replica %d", time.Since(began).Round(time.Millisecond), wiped.ID, what, h.GetCatchUpBytes()>>20, h.GetCatchUpSender())
	}
	await("has its first page", func() bool { return h.GetCatchUpBytes() > 0 })
	await("is to lose its sender", func() bool { return h.GetCatchUpBytes() >= afterBytes })
	if err != nil {
		return 0, err
	}
	first := h.CatchUpSender
	err = group[first].Kill()
	await("has another sender", func() bool { return h != nil && h.CatchUpSender != first })
	await("has the state", func() bool { return h.GetApplied() > 0 })
	err = errors.Join(err, group[first].Restart())
	await("is ready", func() bool { return h.GetReady() })
	return h.GetCatchUpBytes(), err
}
