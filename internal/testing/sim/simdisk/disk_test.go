package simdisk

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const segment = logDir + "/segment"

var (
	synced   = bytes.Repeat([]byte{1}, 4*sectorBytes)
	unsynced = bytes.Repeat([]byte{2}, 4*sectorBytes)
)

// midWrite returns a disk whose log has one write that is synced, and one that isn't.
func midWrite() *Disk {
	d := New()
	must(d.files.MkdirAll(logDir, 0o700))
	write(d.files, segment, synced)
	d.settle()
	file, err := d.Mount().OpenReadWrite(segment, vfs.WriteCategoryUnspecified)
	must(err)
	defer file.Close()
	_, err = file.WriteAt(unsynced, int64(len(synced)))
	must(err)
	return d
}

func TestAPowerCutLosesTearsOrKeepsOnlyWhatIsUnsynced(t *testing.T) {
	r, seen := rand.New(rand.NewPCG(1, 1)), map[int]bool{}
	for range 100 {
		d := midWrite()
		d.PowerCut(r)
		rest, ok := bytes.CutPrefix(read(d.files, segment), synced)
		if !ok {
			t.Fatal("a synced write was lost")
		}
		seen[bytes.Count(rest, []byte{2})/sectorBytes] = true
	}
	if len(seen) != 5 {
		t.Errorf("of 4 sectors, only these numbers ever survived: %v", seen)
	}
}

func TestAKillKeepsAWriteWithoutMakingItDurable(t *testing.T) {
	d := midWrite()
	d.Kill()
	if !bytes.HasSuffix(read(d.files, segment), unsynced) {
		t.Error("the write is gone")
	}
	if !bytes.Equal(read(d.Image().files, segment), synced) {
		t.Error("the write has become durable")
	}
}
