package store

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/diskspace"
	"meridian/internal/testing/knownbug"
)

// A sizedDisk reports as free what the store's files leave of its size.
type sizedDisk struct {
	vfs.FS
	size atomic.Int64
}

func (d *sizedDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free := d.size.Load()
	names, _ := d.List(dir)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil {
			free -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(0, free)), TotalBytes: 1 << 40}, nil
}

// The store is twice the reserve, of which five sixteenths are left. Each service's sessions come and go, so what it holds stays the same.
func TestRecordsThatComeAndGoDoNotUseUpTheReserve(t *testing.T) {
	if knownbug.Open(t, "S1242", `clients are refused after`) {
		return
	}
	const spaces, sessions = 32, 100
	disk := &sizedDisk{FS: vfs.NewMem()}
	disk.size.Store(1 << 30)
	s, err := Open(disk, "store", Options{Space: diskspace.New(disk, "store", testReserve, nil)})
	must(t, err)
	defer s.Close()
	for sp := range SpaceID(spaces) {
		for i := range 16 {
			s.Put(sp+1, fmt.Append(nil, "d", i), make([]byte, 1<<16))
		}
	}
	checkpoint(t, s, 1)
	awaitCompactions(s)
	before := s.db.Metrics().Total().TablesSize
	disk.size.Store(before + testReserve/16*5)
	record := func(round, session int) []byte {
		return fmt.Appendf(nil, "o%x", SumOf(fmt.Append(nil, round, session), nil))
	}
	for round := range 300 {
		for sp := range SpaceID(spaces) {
			for session := range sessions {
				s.Put(sp+1, record(round+1, session), make([]byte, 32))
				s.Delete(sp+1, record(round, session))
			}
		}
		checkpoint(t, s, uint64(round+2))
		s.RetryCompactions()
		awaitCompactions(s)
		if !s.space.Measure().Allows(diskspace.ClientCall) {
			t.Fatalf("clients are refused after %d sessions", round*spaces*sessions)
		}
	}
}
