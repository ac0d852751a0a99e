package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/limits"
	"meridian/internal/replica"
	"meridian/internal/sim/simdisk"
	"meridian/internal/sim/witness"
)

// The laggard's log takes no more until it has written a checkpoint. Its peers have forgotten their traces of that time, so
// only the entries that it refuses can say that its state is witnessed. The group needs it, since another replica is dead.
func TestALaggardWithLittleSpaceCatchesUpWithPeersThatHaveForgottenItsTraces(t *testing.T) {
	for _, left := range []int64{20, 32} {
		for _, bytes := range []int{8 << 10, 28 << 10} {
			t.Run(fmt.Sprintf("%d 32nds of the reserve, calls of %d bytes", left, bytes), func(t *testing.T) {
				shape := calm(1, 3)
				shape.limits = func(l *limits.Set) {
					l.Replica.ReserveBytes.Set(1 << 20)
					l.Replica.KeptTraces.Set(16)
					l.Consensus.MaxMessageBytes.Set(8 << 10) // in proportion to the reserve
					l.Consensus.MaxInflightBytes.Set(16 << 10)
				}
				shape.tuning = func() replica.Tuning {
					t := smallTuning()
					t.KeepLogBytes = 64 << 20
					return t
				}
				story(t, shape, func(s *simulation) {
					c, g := s.deployOn(0)[0], s.groups[0]
					followers := except(g.members, g.leader())
					laggard, mend := followers[0], s.cutOff(followers[0])
					for range max(60, 1<<20/bytes) {
						s.outcomeOf(s.ask(c, witness.Task{Path: []string{c.address, strings.Repeat("x", bytes)}}))
					}
					laggard.fill(0, left)
					restart := s.killOne(followers[1])
					s.pass(2 * time.Second)
					mend()
					s.outcomeOf(s.ask(c, witness.Task{}))
					s.expect(s.reached["event: catch-up begun"] == 0, "the laggard was behind the log")
					restart()
					laggard.disk.SetFree(simdisk.Capacity)
				})
			})
		}
	}
}
