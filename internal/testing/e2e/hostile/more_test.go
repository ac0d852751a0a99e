package hostile

import (
	"fmt"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/pipeline"
)

// These cases come from reading the mechanism for its weak spots. They take many minutes, and some of them
// still miss the aims for waits and moves: journal/hostile-services.md says which, and why.
func TestMore(t *testing.T) {
	if !*more {
		t.Skip("run it with -more")
	}
	const large = grid.MaxBodyBytes
	for _, c := range []struct {
		name      string
		offenders int
		begin     func(r *trial)
	}{
		{"small breeders", 24, func(r *trial) { r.flood(50, waitLimit, "breed", padded(0, 24)) }},
		{"2000 small breeders", 2000, func(r *trial) { r.flood(2000, waitLimit, "breed", padded(0, 2000)) }},
		{"2000 large breeders", 2000, func(r *trial) { r.flood(100, waitLimit, "breed", padded(large, 2000)) }},
		{"800 with 3 MB of timers each", 800, func(r *trial) { r.flood(100, waitLimit, "arm", padded(3000, 1000, 3600, "again")) }},
		{"one with timers that never rest", 1, func(r *trial) { r.flood(1, waitLimit, "arm", padded(3000, 500, 0, "again")) }},
		{"100 fill the records in turn", 100, func(r *trial) {
			r.deploy(0, "bulky")
			r.deploy(1, "bulky-far")
			r.watch(r.operator, "bulky", "relay", string(padded(32<<10, "bulky-far")))
			for _, address := range r.offenders {
				for timers := 1000; timers > 0; timers /= 2 {
					if _, err := r.operator.Call(r.Context(), address, "arm", padded(3000, timers, 3600, "again")); err == nil {
						break
					}
				}
			}
		}},
		{"200 begin to burn their fuel at once", 200, func(r *trial) {
			session := r.operator.NewSession()
			for _, address := range r.offenders {
				session.Go(address, "arm", padded(0, 20, 1, "burn"), func(client.Reply, error) {})
			}
		}},
		{"24 with a module each", 0, func(r *trial) {
			for i := range byte(24) {
				r.offenders = append(r.offenders, fmt.Sprint("offender-", i))
				r.deployAll(placed(0, r.offenders[i]), 0, 3, 1, 'x', i) // a custom section, named x
			}
			r.flood(2400, waitLimit, "count", nil)
		}},
		{"large calls from a client", 24, func(r *trial) { r.flood(2000, waitLimit, "count", padded(large)) }},
		{"large writes", 24, func(r *trial) { r.flood(400, waitLimit, "store", padded(large, 16)) }},
		{"large replies to a client", 24, func(r *trial) { r.flood(2000, waitLimit, "fetch", padded(0, large)) }},
		{"large replies across groups", 24, func(r *trial) {
			r.deploy(1, "source")
			r.flood(100, waitLimit, "spray", padded(0, 100, "source", "fetch", large))
		}},
		{"large calls across groups", 200, func(r *trial) {
			r.deploy(1, "sink")
			r.flood(400, waitLimit, "spray", padded(large, 4, "sink", "count"))
		}},
		{"several attacks at once", 100, func(r *trial) {
			for i := range byte(11) {
				r.deployAll(placed(0, fmt.Sprint("module-", i)), 0, 3, 1, 'x', i)
			}
			modules := r.dial(r.hostile, waitLimit).NewSession()
			r.atRate(110, func(i int) { modules.Go(fmt.Sprint("module-", i%11), "count", nil, func(client.Reply, error) {}) })
			r.flood(100, waitLimit, "store", padded(large, 8))
			r.flood(100, waitLimit, "arm", padded(3000, 200, 3600, "again"))
			r.flood(100, waitLimit, "breed", padded(64<<10, 100))
			r.flood(100, waitLimit, "breed", padded(0, 100))
			r.flood(100, waitLimit, "fetch", padded(0, large))
		}},
		{"a neighbour is sent small calls", 24, func(r *trial) { r.flood(500, waitLimit, "spray", padded(0, 1000, "calm", "work", 10_000)) }},
		{"a neighbour is sent large calls", 24, func(r *trial) { r.flood(200, waitLimit, "spray", padded(64<<10, 100, "calm", "work", 300_000)) }},
		{"a neighbour is sent early calls", 1, func(r *trial) {
			r.forge(100, "count", padded(large), func(i int, c *pipeline.Call) { c.Address, c.Session, c.Number = []byte("calm"), fmt.Append(nil, i), 2 })
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			try(t, 2, c.offenders, func(r *trial) {
				c.begin(r)
				time.Sleep(*attack)
			})
		})
	}
}
