package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A stallingFS holds up each compaction as it creates its first table.
type stallingFS struct {
	vfs.FS
	stalled chan struct{}
	proceed chan struct{}
}

func (fs stallingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		select {
		case fs.stalled <- struct{}{}:
		default:
		}
		<-fs.proceed
	}
	return fs.FS.Create(name, category)
}

func TestOpenDoesNotWaitForACompactionThatIsDue(t *testing.T) {
	mem := vfs.NewCrashableMem()
	before := stallingFS{mem, make(chan struct{}, 1), make(chan struct{})}
	s, err := Open(before, "store", Options{})
	must(t, err)
	for len(before.stalled) == 0 {
		s.Put(1, []byte("a"), nil)
		s.Put(1, []byte("z"), nil)
		checkpointNow(t, s)
	}
	after := stallingFS{mem.CrashClone(vfs.CrashCloneCfg{}), make(chan struct{}, 1), make(chan struct{})}
	close(before.proceed)
	must(t, s.Close())

	s, err = Open(after, "store", Options{}) // which would never return, if it waited
	must(t, err)
	<-after.stalled // the compaction begins without being prompted
	close(after.proceed)
	must(t, s.Close())
}
