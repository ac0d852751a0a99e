package fulldisk

import (
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/testing/slow"
)

// sevenShared is seven disks, each with a replica of the group under test and one of a nearly empty group.
var sevenShared = localgrid.Options{Replicas: 7, SharedDisks: true}

// On full disks the log is short, so a replica that lags needs a peer's state. The peers pin that, and so can free
// nothing for a while.
func TestAGroupThatFillsItsDisksWhileReplicasLagHealsOnceItHasShrunk(t *testing.T) {
	slow.Only(t)
	f := startWith(t, sevenShared, "hog", "neighbour")
	replicas := f.grid.Group(0)
	f.store("neighbour", 2)
	hog := f.flood("hog", 0, 0)
	f.awaitRejects(hog, 1)
	f.must(replicas[1].Pause(), replicas[2].Pause(), replicas[3].Pause())
	f.awaitRejects(hog, *diskMiB/8)
	f.must(replicas[1].Resume(), replicas[2].Resume(), replicas[3].Resume())
	f.awaitRejects(hog, *diskMiB/4)
	hog.stop()
	f.read("neighbour", 1)

	f.delete("hog")
	f.awaitHealed()
	f.restart(replicas[0])
	f.read("neighbour", 1)
	f.awaitFree(0, *diskMiB/2)
}

// The other program never gives anything back, so the three have only the space of their own states to heal with.
func TestAFullMinorityLetsAPeerRestartAndFreesItsOwnDisks(t *testing.T) {
	slow.Only(t)
	f := startWith(t, sevenShared, "hog", "neighbour")
	full, healthy := f.grid.Group(0)[:3], f.grid.Group(0)[3]
	f.store("neighbour", 2)
	hog := f.flood("hog", 0, 0)
	f.awaitStores(hog, *diskMiB/4)
	hog.stop()
	for _, n := range full {
		f.must(n.FillDisk(0))
	}
	hog = f.flood("hog", 1<<32, 0)
	f.awaitStatus("disk space, without which it can't keep up")
	f.awaitRejects(hog, 1)
	hog.stop()

	f.must(full[0].Kill(), full[0].Restart())
	f.restart(healthy)
	f.delete("hog")
	f.awaitReady(full...)
	f.read("neighbour", 1)
}

func TestAWipedReplicaOnAFullDiskWaitsAndSaysWhy(t *testing.T) {
	f := start(t, "hog")
	f.store("hog", 8)
	wiped := f.grid.Group(0)[1]
	fills := []func() error{func() error { return wiped.FillDisk(0) }}
	if !onImages() {
		fills = append(fills, wiped.RefuseFiles)
	}
	for _, fill := range fills {
		f.must(wiped.Wipe(), fill(), wiped.Restart())
		f.awaitStatus("replica 1 waits for disk space, without which it can't start")
		f.read("hog", 7)
		f.must(wiped.UnfillDisk())
		f.awaitReady(wiped)
	}
}
