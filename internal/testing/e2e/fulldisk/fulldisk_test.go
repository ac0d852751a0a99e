package fulldisk

import (
	"slices"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/testing/slow"
)

func TestAGroupThatFillsItsOwnDisksServesAndFreesThem(t *testing.T) {
	slow.Only(t)
	f := start(t, "hog", "neighbour")
	wanted := *diskMiB * 3 / 4
	if onImages() { // a small btrfs begins with no more than that
		wanted = min(wanted, slices.Min(f.freeMiB()[0])-*diskMiB/16)
	}
	f.store("neighbour", 8)
	hog := f.flood("hog", 0, 0)
	f.awaitStatus("its disks are full, so no service may grow: delete or move")
	f.awaitRejects(hog, *diskMiB)
	f.Logf("%d MiB are stored", hog.stored.Load())
	f.read("hog", 1)
	f.read("neighbour", 7)

	f.awaitEnd(f.move("neighbour", 0), apiv1.Phase_PHASE_DONE)
	f.read("neighbour", 7)
	hog.stop()
	f.delete("hog")
	f.awaitFree(0, wanted)
}

// An overwritten value stays on the disk until a compaction, which needs space too.
func TestOverwritingGoesOnOnAFullDisk(t *testing.T) {
	slow.Only(t)
	f := start(t, "hog", "churn")
	f.store("churn", 16)
	hog := f.flood("hog", 0, 0)
	f.awaitRejects(hog, 1)
	hog.stop()
	f.awaitStores(f.flood("churn", 0, 16), *diskMiB/2)
	f.read("hog", 1)
	f.read("churn", 15)
}

func TestAGroupOutlivesAnotherProgramFillingItsDisks(t *testing.T) {
	slow.Only(t)
	f := start(t, "hog", "leaver")
	f.store("leaver", 32)
	hog := f.flood("hog", 0, 0)
	f.awaitStores(hog, *diskMiB/4)
	stopFilling := f.keepFull(0)
	f.awaitRejects(hog, *diskMiB/2)
	f.awaitStatus("its disks are full")

	hog.stop()
	f.each(0, (*localgrid.Node).Kill)
	f.each(0, (*localgrid.Node).Restart)
	f.read("hog", 1)
	f.awaitEnd(f.move("leaver", 0), apiv1.Phase_PHASE_DONE)
	f.read("leaver", 31)
	stopFilling()
	f.delete("hog")
	f.awaitFree(0, *diskMiB/8)
}

func TestAFullMinorityWaitsAndItsGroupDoesNot(t *testing.T) {
	slow.Only(t)
	f := start(t, "hog")
	full, err := f.grid.Leader(t.Context(), 0)
	f.must(err, full.FillDisk(0))
	n := uint64(*diskMiB / 3)
	f.store("hog", n)
	f.awaitStatus("disk space, without which it can't keep up")

	f.must(full.UnfillDisk())
	f.await("it caught up", func() bool { return f.waiting() == "" })
	f.must(f.grid.WaitReady(t.Context()))
	f.read("hog", n-1)
}

func TestAMoveIsAbortedIfItsDestinationFillsUp(t *testing.T) {
	f := start(t, "mover", "resident")
	f.store("resident", 1)
	f.awaitEnd(f.move("resident", 0), apiv1.Phase_PHASE_DONE)
	n := uint64(*diskMiB / 4)
	f.store("mover", n)
	before := f.freeMiB()[1]

	rate := int64(n) << 20 / 8
	id := f.move("mover", rate)
	f.awaitMove(id, "had copied a third", func(m *apiv1.Move) bool { return m.Copied > int64(n)<<20/3 })
	f.pace(id, rate/16) // filling takes seconds, in which the copy must not end
	f.each(1, func(n *localgrid.Node) error { return n.FillDisk(8 << 20) })
	f.pace(id, rate)
	m := f.awaitMove(id, "ended", func(m *apiv1.Move) bool {
		f.read("resident", 0)
		return m.Phase.Ended()
	})
	if m.Phase != apiv1.Phase_PHASE_ABORTED || !strings.Contains(m.AbortReason, "disk") {
		t.Fatalf("the move should be aborted for the disks: %v", m)
	}
	f.read("mover", n-1)
	f.each(1, (*localgrid.Node).UnfillDisk)
	f.awaitFree(1, slices.Min(before)-int64(n)/8)
}
