package fulldisk

import (
	"fmt"
	"testing"

	apiv1 "meridian/api/v1"
)

// Each copy has one table, whose pages wait in memory until its last has come. So the disks are found to be full only then.
func TestMidSizedCopiesWhoseDestinationFillsUpLoseNothing(t *testing.T) {
	const values = 4
	var addresses []string
	for i := range 12 {
		addresses = append(addresses, fmt.Sprint("mover-", i))
	}
	f := start(t, addresses...)
	var ids []uint64
	for _, address := range addresses {
		f.store(address, values)
	}
	for _, address := range addresses {
		ids = append(ids, f.move(address, 128<<10))
	}
	f.awaitMove(ids[0], "had copied some", func(m *apiv1.Move) bool { return m.Copied > 0 })
	stop := f.keepFull(1)
	for _, id := range ids {
		f.pace(id, 64<<20)
	}
	for _, id := range ids {
		f.awaitEnd(id, apiv1.Phase_PHASE_ABORTED)
	}
	stop()
	for _, n := range f.grid.Group(1) {
		f.must(n.UnfillDisk())
	}
	f.awaitHealed()
	for _, address := range addresses {
		f.awaitEnd(f.move(address, 0), apiv1.Phase_PHASE_DONE)
		for n := range uint64(values) {
			f.read(address, n)
		}
	}
}
