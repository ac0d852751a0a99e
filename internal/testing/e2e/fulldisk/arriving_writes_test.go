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

	id := f.move("mover", 0)
	time.Sleep(time.Second)
	hog := f.flood("mover", 0, 0)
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
