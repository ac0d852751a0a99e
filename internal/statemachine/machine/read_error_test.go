package machine

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian/internal/storage/store"
)

// A seeker needs a row, as a host needs those of its services.
type seeker struct{ echo }

func (s seeker) Deliver([]byte) { s.env.Fail(s.seek()) }

func (s seeker) seek() error {
	if _, found := s.env.Store.Get(1, []byte("row")); !found {
		return store.ErrDamaged
	}
	return nil
}

// L805: a store that has failed reads as empty, and a replica gives up a state that it is told is damaged.
func TestARowThatCouldNotBeReadIsNoDamage(t *testing.T) {
	for name, atLoad := range map[string]bool{"at the start": true, "in an entry": false} {
		t.Run(name, func(t *testing.T) {
			var failing atomic.Bool
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && strings.HasSuffix(op.Path, ".sst") {
					return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
				}
				return nil
			}))
			openStore := func() *store.Store {
				s, err := store.Open(disk, "state", store.Options{CacheBytes: 1 << 20, BlockCacheBytes: 1 << 20})
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { s.Close() })
				return s
			}
			s := openStore()
			m := open(t, s)
			s.Set(1, []byte("row"), make([]byte, 64<<10))
			write(t, s, m.Cut())
			s.Close()

			m, err := Open(0, openStore(), &defaults.Shared, func(env *Env, _ []byte) (Logic, error) {
				logic := seeker{echo{env}}
				if failing.Store(true); atLoad {
					return logic, logic.seek()
				}
				return logic, nil
			})
			if err == nil {
				entry, _ := OpenEntry(sampleEntry())
				_, err = m.Apply(entry)
			}
			if !errors.Is(err, syscall.EIO) || errors.Is(err, store.ErrDamaged) {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}
