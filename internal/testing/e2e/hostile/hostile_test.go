package hostile

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/testing/slow"
)

// The figures of this case are those to compare the others with.
func TestNoAttack(t *testing.T) {
	try(t, 2, 1, func(*trial) { time.Sleep(*attack) })
}

// Each call to an offender makes two more of 64 KiB.
func TestBreeders(t *testing.T) {
	slow.Only(t)
	for _, offenders := range []int{6, 24} {
		t.Run(strconv.Itoa(offenders), func(t *testing.T) {
			try(t, 2, offenders, func(r *trial) {
				r.flood(50, waitLimit, "breed", padded(64<<10, offenders))
				time.Sleep(*attack)
			})
		})
	}
}

// Forty services are frozen on their way to group 2, and are sent 64 MiB a second, while the registry is paused.
func TestFrozenWhileTheRegistryIsPaused(t *testing.T) {
	try(t, 3, 40, func(r *trial) {
		r.deploy(2, "resident") // so that the group has compiled the module
		for _, address := range r.offenders {
			_, err := r.operator.Call(r.Context(), address, "count", nil)
			r.must(err)
		}
		// A slow disk at the destination makes the freezes last long enough to be seen, unless this test is held up just then.
		slow := func(d time.Duration) { r.each(2, func(n *localgrid.Node) error { return n.DelayFlushes(d) }) }
		// On a busy machine such a freeze may also reach its limit.
		frozenTooLong := func(m *apiv1.Move) bool { return strings.HasSuffix(m.AbortReason, "with the service frozen") }
		var order uint64
		r.await(func() error {
			slow(400 * time.Millisecond)
			order = r.order(2, r.offenders...)
			if slices.ContainsFunc(r.awaitMovesUnless(order, apiv1.Phase_PHASE_FROZEN, frozenTooLong), func(m *apiv1.Move) bool { return m.Phase == apiv1.Phase_PHASE_FROZEN }) {
				return nil
			}
			slow(0)
			var moved []string
			for _, m := range r.awaitMovesUnless(order, apiv1.Phase_PHASE_DONE, frozenTooLong) {
				if m.Phase == apiv1.Phase_PHASE_DONE {
					moved = append(moved, m.Address)
				}
			}
			if len(moved) > 0 {
				r.awaitMoves(r.order(0, moved...), apiv1.Phase_PHASE_DONE)
			}
			return errors.New("no service was frozen")
		})
		r.each(grid.Registry, (*localgrid.Node).Pause)
		slow(0)
		r.flood(4000, waitLimit, "count", padded(16<<10))
		time.Sleep(*attack)
		r.each(grid.Registry, (*localgrid.Node).Resume)
		r.awaitMoves(order, apiv1.Phase_PHASE_ABORTED) // or done
	})
}

func (r *trial) each(group grid.GroupID, do func(*localgrid.Node) error) {
	for _, n := range r.grid.Group(group) {
		r.must(do(n))
	}
}

// Each call has 1 MiB, and is number 2 of a new session, so it waits for a call that never comes.
func TestEarlyCalls(t *testing.T) {
	try(t, 2, 5, func(r *trial) {
		r.forge(25, "count", padded(grid.MaxBodyBytes), func(i int, c *pipeline.Call) { c.Session, c.Number = fmt.Append(nil, i), 2 })
		time.Sleep(*attack)
	})
}

func TestRepliesThatNeverCome(t *testing.T) {
	slow.Only(t)
	try(t, 2, 4, func(r *trial) {
		r.flood(40_000, waitLimit, "ignore", nil)
		time.Sleep(*attack)
	})
}

// Timers give the replies, and the client never says that it has them. In a short attack only the larger ones
// reach the limit on a service's saved outcomes.
func TestRepliesThatComeLate(t *testing.T) {
	slow.Only(t)
	for _, size := range []int{32 << 10, grid.MaxBodyBytes} {
		t.Run(fmt.Sprint(size>>10, " KiB"), func(t *testing.T) {
			try(t, 2, 1, func(r *trial) {
				r.forge(400, "delay", padded(0, size), func(i int, c *pipeline.Call) { c.Number = uint64(i + 1) })
				time.Sleep(*attack)
			})
		})
	}
}

func TestEverNewSessions(t *testing.T) {
	slow.Only(t)
	try(t, 2, 4, func(r *trial) {
		r.forge(40_000, "count", nil, func(i int, c *pipeline.Call) { c.Session = fmt.Append(nil, i) })
		time.Sleep(*attack)
	})
}

// The same 50 calls, whose replies have 1 MiB, are sent again and again.
func TestResends(t *testing.T) {
	try(t, 2, 1, func(r *trial) {
		r.forge(5000, "fetch", padded(0, grid.MaxBodyBytes), func(i int, c *pipeline.Call) { c.Number = uint64(i%50 + 1) })
		time.Sleep(*attack)
	})
}

// Each offender has 500 timers of 3 KB, which set themselves again at once.
func TestTimersThatNeverRest(t *testing.T) {
	slow.Only(t)
	try(t, 2, 24, func(r *trial) {
		r.flood(24, waitLimit, "arm", padded(3000, 500, 0, "again"))
		time.Sleep(*attack)
	})
}

func TestATimerThatBurnsItsFuel(t *testing.T) {
	try(t, 2, 1, func(r *trial) {
		r.flood(1, waitLimit, "arm", padded(0, 500, 0, "burn"))
		time.Sleep(*attack)
	})
}

// A client offers 300 calls a second, with a timeout of 5 s, to a service that can do about 185 on the machine of
// journal/earlier-figures.md. The client's own tests check what becomes of those calls.
func TestAServiceThatIsTooSlow(t *testing.T) {
	try(t, 2, 1, func(r *trial) {
		r.flood(300, 5*time.Second, "work", padded(0, 4_000_000))
		time.Sleep(*attack)
	})
}

// The offenders call a service in group 2, all of whose replicas have been killed.
func TestADeadCallee(t *testing.T) {
	try(t, 3, 24, func(r *trial) {
		r.deploy(2, "dead")
		r.each(2, (*localgrid.Node).Kill)
		r.flood(200, waitLimit, "spray", padded(16<<10, 100, "dead", "count"))
		time.Sleep(*attack)
	})
}
