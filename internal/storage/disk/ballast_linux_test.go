package disk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestABallastAdoptsFilesAndOutlastsItsProcess(t *testing.T) {
	dir := t.TempDir()
	table, linked := filepath.Join(dir, "1.sst"), filepath.Join(dir, "2.sst")
	b, err := OpenBallast(filepath.Join(dir, "reserve"))
	for _, err := range []error{
		err, os.WriteFile(table, make([]byte, 1<<20), 0o600), os.WriteFile(linked, make([]byte, 1<<20), 0o600), os.Link(linked, linked+".too"),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if !b.Adopt(table) || b.Adopt(linked) || b.Size() != 1<<20 {
		t.Fatalf("it should have adopted only the file that has no other name, and holds %d bytes", b.Size())
	}
	for _, size := range []int64{3 << 20, 1 << 19, 0, 2 << 20} {
		if err := b.Resize(size); err != nil {
			t.Fatal(err)
		}
		if b, err = OpenBallast(b.dir); err != nil || b.Size() != size {
			t.Fatalf("it holds %d bytes, not %d: %v", b.Size(), size, err)
		}
	}
}
