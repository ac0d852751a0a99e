//go:build slow

package fulldisk

import "testing"

// The state fits on the replica's disk. But the calls that come while it is copied don't fit beside it.
func TestACatchUpOnANearlyFullDiskEndsUnderAFloodOfLargeCalls(t *testing.T) {
	f := start(t, "hog")
	stored := *diskMiB / 4
	f.store("hog", uint64(stored))
	leader, err := f.grid.Leader(t.Context(), 0)
	f.must(err)
	late := f.grid.Group(0)[(int(leader.ID.Index)+1)%*replicas]
	f.must(late.Wipe(), late.FillDisk((stored+*diskMiB*3/32)<<20)) // a catch-up must leave a sixteenth
	f.awaitStores(f.flood("hog", 0, 8), stored)
	f.must(late.Restart())
	f.awaitReady(late)
}
