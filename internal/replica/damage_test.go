package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/replica/datadir"
	"meridian/internal/storage/store"
)

// L440: a snapshot finds damage in a copy only after that has been dropped and erased. Damage to a table that is still in use
// must cost the state as before.
func TestDamageToAnErasedCopyCostsNoState(t *testing.T) {
	const owned, arriving = 1, 2
	readers := map[string]func(*store.Snapshot, store.SpaceID) error{
		"check": func(p *store.Snapshot, sp store.SpaceID) error {
			_, err := p.Scrub(sp).Step(1 << 30)
			return err
		},
		"scan": func(p *store.Snapshot, sp store.SpaceID) error {
			_, err := p.ReadSpace(sp, nil, 1<<30)
			return err
		},
		"catch-up": func(p *store.Snapshot, _ store.SpaceID) error {
			_, err := p.ReadPage(nil, 1<<30)
			return err
		},
	}
	for name, c := range map[string]struct {
		reader  string
		damaged store.SpaceID
	}{"copy, check": {"check", arriving}, "copy, scan": {"scan", arriving}, "copy, catch-up": {"catch-up", arriving}, "own, scan": {"scan", owned}, "own, catch-up": {"catch-up", owned}} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			disk := vfs.NewMem()
			open := func() *Replica {
				r := &Replica{cfg: Config{
					FS: disk, Dir: "replica", Replicas: 3, Limits: (*limits.Set)(nil).OrDefault(),
					Log: slog.New(slog.DiscardHandler), Event: func(string) {}, Stopped: func(error) {},
				}}
				r.limits = &r.cfg.Limits.Replica
				must(r.openState())
				return r
			}
			r := open()
			checkpoint := func(index uint64) {
				c := r.store.Cut(index, [][]byte{[]byte("saved")})
				must(c.Write())
				r.store.Finish(c)
			}
			text := func(sp store.SpaceID) []byte { return fmt.Appendf(nil, "a value of space %d.", sp) }
			in, err := r.store.Ingest(arriving)
			must(err)
			must(in.Add(store.Page{Index: 1}, 1))
			in.Close()
			for _, sp := range []store.SpaceID{owned, arriving} {
				for n := range 3000 {
					r.store.Set(sp, fmt.Append(nil, n), bytes.Repeat(text(sp), 8))
				}
			}
			checkpoint(1)
			snapshot, err := r.store.Pin()
			must(err)
			r.store.Drop(arriving)
			checkpoint(2)

			dir := r.cfg.dir().Path(datadir.State)
			names, _ := disk.List(dir)
			for _, name := range names {
				if !strings.HasSuffix(name, ".sst") {
					continue
				}
				f, err := disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
				must(err)
				data, _ := io.ReadAll(f)
				if at := bytes.LastIndex(data[:len(data)/2], text(c.damaged)); at >= 0 {
					_, err = f.WriteAt([]byte{data[at] ^ 1}, int64(at))
				}
				must(errors.Join(err, f.Close()))
			}
			if err := readers[c.reader](snapshot, c.damaged); !errors.Is(err, store.ErrDamaged) {
				t.Fatalf("the reading ended with %v", err)
			}
			_ = r.store.Close()
			names, _ = disk.List(r.cfg.Dir)
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, datadir.DamageMark) }) { // a kill or a full disk may leave a file empty
				f, err := disk.Create(r.cfg.dir().Path(name), vfs.WriteCategoryUnspecified)
				must(err)
				must(f.Close())
			}

			r = open()
			defer r.store.Close()
			if value, kept := r.store.Get(owned, []byte("7")); kept != (c.damaged == arriving) {
				t.Fatalf("after the restart the owned space has %q", value)
			}
		})
	}
}
