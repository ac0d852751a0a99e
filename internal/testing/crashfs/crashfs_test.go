package crashfs

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Without the package's own lock, each of these hangs.
func TestThePowerCanBeCutDuringAnyOperation(t *testing.T) {
	closed := func(c io.Closer, err error) error {
		if err != nil {
			return err
		}
		return c.Close()
	}
	for name, operation := range map[string]func(*FS) error{
		"link":  func(fs *FS) error { return errors.Join(fs.Link("file", "link"), fs.Remove("link")) },
		"reuse": func(fs *FS) error { return closed(fs.ReuseForWrite("file", "file", vfs.WriteCategoryUnspecified)) },
		"lock":  func(fs *FS) error { return closed(fs.Lock("lock")) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := New()
			if err := closed(fs.Create("file", vfs.WriteCategoryUnspecified)); err != nil {
				t.Fatal(err)
			}
			var ended atomic.Bool
			var cutter sync.WaitGroup
			defer cutter.Wait()
			defer ended.Store(true)
			cutter.Go(func() {
				for !ended.Load() {
					fs.CrashClone(vfs.CrashCloneCfg{})
				}
			})
			for range 20000 {
				if err := operation(fs); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
