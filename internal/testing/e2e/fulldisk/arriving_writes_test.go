//go:build slow

package fulldisk

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
)

// The destination has room for the service as it was when its move began. One of its replicas can't reach the source, so
// it waits 10 s for that one's copy. The service grows meanwhile, and those writes then come through the log.
func TestAServiceThatGrowsDuringItsMoveDoesNotStopTheDestination(t *testing.T) {
	f := start(t, "mover", "resident")
	f.store("resident", 1)
	f.awaitEnd(f.move("resident", 0), apiv1.Phase_PHASE_DONE)
	f.store("mover", 1)
	for _, n := range f.grid.Group(0) {
		err := n.ResizeDisk(4 * *diskMiB << 20) // so that the source has space, also for the mirror
		if errors.Is(err, errors.ErrUnsupported) {
			t.Skip("this needs disks that can be resized")
		}
		f.must(err)
	}
	leader, err := f.grid.Leader(t.Context(), 1)
	f.must(err)
	f.each(1, func(n *localgrid.Node) error { return n.FillDisk(*diskMiB << 20 * 9 / 64) }) // an eighth is enough for services to grow
	late := f.grid.Group(1)[(int(leader.ID.Index)+1)%*replicas]
	f.must(late.Cut(0))
	time.Sleep(2 * time.Second) // until the replicas have measured their disks

	id := f.move("mover", 1<<30) // with a rate each replica asks the source itself, and no peer passes pages on to the late one
	time.Sleep(time.Second)
	f.awaitMove(id, "had its copy", func(m *apiv1.Move) bool { return m.Copied >= 1<<20 || m.Phase > apiv1.Phase_PHASE_COPYING })
	hog := f.flood("mover", 0, 0)
	f.awaitStores(hog, 1)
	if m := f.awaitMove(id, "was listed", func(*apiv1.Move) bool { return true }); m.Phase != apiv1.Phase_PHASE_COPYING {
		t.Fatalf("the move should still wait for the late replica, so that the new values come through the log: %v", m)
	}
	f.awaitStores(hog, *diskMiB*5/16)
	hog.stop()
	m := f.awaitMove(id, "ended", func(m *apiv1.Move) bool { return m.Phase.Ended() })
	t.Logf("the move is %v: %s", m.Phase, m.AbortReason)
	f.must(late.Heal())
	_, err = f.client.Grid().Cancel(t.Context(), connect.NewRequest(&apiv1.CancelRequest{Ids: []uint64{id}}))
	f.must(err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := f.client.Call(ctx, "resident", "get", []byte("no value")); err != nil {
		t.Fatalf("the destination answers no read: %v; free MiB: %v\n%s", err, f.freeMiB(), f.waiting())
	}
}
