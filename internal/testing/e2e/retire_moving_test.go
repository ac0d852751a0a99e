//go:build slow

package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

// K81.
func TestADrainedGroupStaysSafeToRetireWhileOtherServicesMove(t *testing.T) {
	u := newWarmUser(t)
	u.run("up --detach --groups 3 --replicas 1 --port 0")
	u.run("drain 2")
	var stop atomic.Bool
	var moves atomic.Int32
	var movers sync.WaitGroup
	defer movers.Wait()
	defer stop.Store(true)
	for i := range 8 {
		u.run("deploy ./examples/counter --address mover-%d --group 0", i)
		movers.Go(func() {
			for to := 1; !stop.Load(); to = 1 - to {
				if _, _, err := u.try(nil, fmt.Sprintf("move mover-%d --to %d", i, to)); err == nil {
					moves.Add(1)
				}
			}
		})
	}
	u.waitUntil("services are moving", func() bool { return moves.Load() > 16 })
	for range 20 {
		u.mentions("drain 2 --no-wait", "is empty, and safe to retire")
	}
	u.run("retire 2")
}
