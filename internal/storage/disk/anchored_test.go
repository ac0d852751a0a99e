package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian/internal/storage/durable"
	"meridian/internal/storage/store"
)

// L802: the log is cut behind a checkpoint, so one that the next start won't find must not count.
func TestAStoreWritesNoCheckpointOnceItsFilesAreDisplaced(t *testing.T) {
	for name, whole := range map[string]bool{"its folder": true, "its manifest": false} {
		t.Run(name, func(t *testing.T) {
			dir, copied := filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "copy")
			s, err := store.Open(FS(), dir, store.Options{})
			must(t, err)
			defer s.Close()
			must(t, os.CopyFS(copied, os.DirFS(dir)))
			if whole {
				must(t, errors.Join(os.Rename(dir, dir+".old"), os.Rename(copied, dir)))
			} else {
				const manifest = "/MANIFEST-000001"
				must(t, os.Rename(copied+manifest, dir+manifest))
			}
			before, _ := filepath.Glob(dir + "/*")
			s.Set(1, []byte("key"), []byte("value"))
			if err := s.Cut(1, [][]byte{[]byte("saved")}).Write(); !errors.Is(err, durable.ErrDisplaced) || errors.Is(err, store.ErrDamaged) {
				t.Errorf("the checkpoint ended with %v", err)
			}
			if after, _ := filepath.Glob(dir + "/*"); whole && !slices.Equal(before, after) {
				t.Errorf("the other folder had %v, and now has %v", before, after)
			}
		})
	}
}
