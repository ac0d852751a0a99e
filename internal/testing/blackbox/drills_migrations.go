package blackbox

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/testing/blackbox/testservice"
)

// migrations upgrades moving services while whole groups fail, with migrations of which some fail. Their callers wait for
// timeouts meanwhile.
func migrations(t *target) {
	services := t.deployCrowd(4, t, t.next())
	if services == nil {
		return
	}
	t.chatter(services, 40)
	stop, cancel := context.WithCancel(t.alive)
	var all sync.WaitGroup
	var done, botched atomic.Int64
	for _, address := range services {
		t.startLoad(load{service: address, window: 8, gap: 200 * time.Millisecond, script: func(rng *rand.Rand) (string, string) {
			return "await", fmt.Sprint(rng.IntN(2000))
		}})
		all.Go(func() { t.migrateAndMove(stop, address, &done, &botched) })
	}
	t.amid(majorFaults, func() bool { return sleep(t.alive, time.Second) })
	t.aimed(t.await(waitLimit, func() bool { return done.Load() > 0 && botched.Load() > 0 }), "no migration succeeded, or none failed")
	cancel()
	all.Wait()
	t.logf("%s:   %d migrations succeeded, and %d failed as asked", t.name, done.Load(), botched.Load())
}

// migrateAndMove checks after each upgrade that code and data have both changed once, or neither if it was refused.
func (t *target) migrateAndMove(stop context.Context, address string, done, botched *atomic.Int64) {
	for rng, count := t.random("migrations of "+address), 0; sleep(stop, upTo(rng, time.Second)); {
		key, migration := fmt.Sprint("migration-", t.asked.Add(1)), pick(rng, []string{"count", "count", "botch"})
		move := &apiv1.OrderRequest{Key: key + "-move", Moves: []*apiv1.Placement{{Address: address, Group: rng.Uint32N(uint32(t.Groups))}}}
		var mover sync.WaitGroup
		delay := upTo(rng, 200*time.Millisecond>>rng.IntN(8))
		mover.Go(func() { sleep(stop, delay); t.give(move) })
		_, err := invoke(context.WithValue(t.alive, commandKey{}, key), t.run, apiv1connect.GridClient.Upgrade,
			&apiv1.UpgradeRequest{Address: address, Module: &apiv1.Module{Hash: t.versions[(count+1)%2]}, Migration: migration, Again: fmt.Sprint(count)})
		if mover.Wait(); err == nil {
			count++
			done.Add(1)
		} else if strings.Contains(err.Error(), testservice.Excuse) {
			botched.Add(1)
		} else if !t.holds(!strings.Contains(err.Error(), "add --again"), Atomic, "%s refuses a migration with the new label %d: %v", address, count, err) {
			return
		}
		where, _ := invoke(t.alive, t.run, apiv1connect.GridClient.Where, &apiv1.WhereRequest{Address: address})
		var pairs map[string][]byte
		exported := t.await(waitLimit, func() bool { pairs, _ = t.readPairs(address); return pairs != nil })
		agree := len(pairs["migrations"]) == count && bytes.Equal(where.GetService().GetModule(), t.versions[count%2])
		if !t.holds(exported, Progress, "%s can't be exported", address) || !t.holds(agree && (err != nil || migration == "count"), Atomic,
			"%d upgrades have succeeded, and the last, with %q, ended with %v. %d have left their marks on %v", count, migration, err, len(pairs["migrations"]), where) {
			return
		}
	}
}
