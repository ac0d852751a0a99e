package replica

import (
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian/internal/protocol/grid"
	"meridian/internal/replica/datadir"
	"meridian/internal/testing/sim/simworld"
)

// A patient is the third replica of a group whose others are sound. It is closed, and has a checkpoint.
type patient struct {
	*trio
	cfg Config
}

func newPatient(t *testing.T, disk vfs.FS) *patient {
	p := &patient{trio: &trio{Universe: simworld.New(1)}}
	p.Weather = simworld.Calm
	tuning := DefaultTuning()
	tuning.CacheBytes, tuning.BlockCacheBytes, tuning.SegmentBytes, tuning.Direct = 1<<20, 1<<20, 32<<10, false
	for i, fs := range []vfs.FS{vfs.NewMem(), vfs.NewMem(), disk} {
		p.cfg = Config{
			Self: grid.NodeID{Index: uint16(i)}, Replicas: 3, FS: fs, Dir: "replica", Log: slog.New(slog.DiscardHandler),
			Tuning: tuning, Stopped: func(error) {},
		}
		if err := Format(p.cfg); err != nil {
			t.Fatal(err)
		}
		if fs != disk {
			_, end := p.open()
			t.Cleanup(end)
		}
	}
	p.live(30 * time.Second)
	return p
}

func (p *patient) open() (r *Replica, end func()) {
	life := p.NewLife(p.cfg.Self, new(simworld.Hardware))
	r, err := Open(p.cfg, life)
	if err != nil {
		return nil, life.End
	}
	life.Listen(r)
	return r, func() { life.End(); r.Close() }
}

// live reports whether the replica is ready after a life of some length.
func (p *patient) live(long time.Duration) bool {
	r, end := p.open()
	defer end()
	p.pass(long)
	return r != nil && !r.stopped.Load() && r.Health().Ready
}

func (p *patient) heals() bool {
	for range 12 {
		if p.live(10 * time.Second) {
			return true
		}
	}
	return false
}

func (p *patient) file(t *testing.T, dir, ending string) string {
	names, _ := p.cfg.FS.List(p.cfg.dir().Path(dir))
	for _, name := range names {
		if strings.HasSuffix(name, ending) {
			return p.cfg.FS.PathJoin(p.cfg.Dir, dir, name)
		}
	}
	t.Fatalf("%s has no %s", dir, ending)
	return ""
}

// mounts is a disk on which the log's and the state's folders are mounts of their own.
type mounts struct{ vfs.FS }

func mountOf(path string) string {
	for _, mount := range []string{"replica/" + datadir.Log, "replica/" + datadir.State} {
		if path == mount || strings.HasPrefix(path, mount+"/") {
			return mount
		}
	}
	return ""
}

func (m mounts) Rename(from, to string) error {
	if from == mountOf(from) {
		return syscall.EBUSY
	} else if mountOf(from) != mountOf(to) {
		return syscall.EXDEV
	}
	return m.FS.Rename(from, to)
}

// S830.
func TestAReplicaHealsThoughItsFoldersAreMounts(t *testing.T) {
	for name, spoil := range map[string]func(*testing.T, *patient, *badSectors) error{
		"a lost table": func(t *testing.T, p *patient, d *badSectors) error { return d.Remove(p.file(t, datadir.State, ".sst")) },
		"an unreadable table": func(_ *testing.T, p *patient, d *badSectors) error {
			d.spoil(p.cfg.dir().Path(datadir.State), ".sst")
			return nil
		},
		"an unreadable segment": func(_ *testing.T, p *patient, d *badSectors) error {
			d.spoil(p.cfg.dir().Path(datadir.Log), ".segment")
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := &badSectors{FS: vfs.NewMem()}
			p := newPatient(t, mounts{disk})
			if err := spoil(t, p, disk); err != nil {
				t.Fatal(err)
			}
			if !p.heals() {
				t.Fatal("it doesn't heal")
			}
			for _, place := range []string{"state/state.damaged", "state/unreadable", "log/unreadable", "unreadable"} {
				if _, err := disk.Stat(p.cfg.dir().Path(place)); err == nil {
					t.Errorf("%s is left", place)
				}
			}
		})
	}
}

// A badInode is a disk with one file that can't be opened, renamed or removed, though its folder can be renamed.
type badInode struct {
	vfs.FS
	path atomic.Pointer[string]
}

func newBadInode(failure error) *badInode {
	d := new(badInode)
	d.path.Store(new("none"))
	d.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if bad := *d.path.Load(); op.Path == bad || op.Kind == errorfs.OpRemoveAll && strings.HasPrefix(bad, op.Path+"/") {
			return &fs.PathError{Op: "stat", Path: bad, Err: failure}
		}
		return nil
	}))
	return d
}

func (d *badInode) Rename(from, to string) error {
	err := d.FS.Rename(from, to)
	if name, inside := strings.CutPrefix(*d.path.Load(), from+"/"); inside && err == nil {
		d.path.Store(new(to + "/" + name))
	}
	return err
}

// S829.
func TestAReplicaHealsFromAFileThatItCannotOpen(t *testing.T) {
	for dir, ending := range map[string]string{datadir.Log: "label", datadir.State: ".sst"} {
		t.Run(dir, func(t *testing.T) {
			disk := newBadInode(syscall.EBADMSG)
			p := newPatient(t, disk)
			if disk.path.Store(new(p.file(t, dir, ending))); !p.heals() {
				t.Fatal("it doesn't heal")
			}
			if path := *disk.path.Load(); !strings.HasPrefix(path, "replica/discarded.") {
				t.Errorf("the file is at %s, where it would be taken for a last copy", path)
			}
		})
	}
}

func TestAReplicaGivesUpNoFileForAnErrorThatIsNotTheFiles(t *testing.T) {
	expectKept := func(t *testing.T, p *patient, table string, mend func()) {
		if p.heals() {
			t.Error("it has replaced its state")
		}
		mend()
		if _, err := p.cfg.FS.Stat(table); err != nil || !p.live(10*time.Second) {
			t.Errorf("it is not ready once the fault has ended: %v", err)
		}
	}
	for _, failure := range []error{syscall.EMFILE, syscall.ENOMEM, syscall.EACCES, syscall.ESTALE} {
		t.Run(failure.Error(), func(t *testing.T) {
			disk := newBadInode(failure)
			p := newPatient(t, disk)
			table := p.file(t, datadir.State, ".sst")
			disk.path.Store(&table)
			expectKept(t, p, table, func() { disk.path.Store(new("none")) })
		})
	}
	t.Run("only the state's storage is away", func(t *testing.T) {
		var away atomic.Bool
		p := newPatient(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if away.Load() && strings.HasPrefix(op.Path, "replica/state/") && op.Kind != errorfs.OpStat && op.Kind != errorfs.OpRename {
				return &fs.PathError{Op: "open", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})))
		table := p.file(t, datadir.State, ".sst")
		away.Store(true)
		expectKept(t, p, table, func() { away.Store(false) })
	})
}

// The earlier one may be long out of date, if its removal was interrupted.
func TestADamagedStateIsKeptBesideAnEarlierOne(t *testing.T) {
	disk := vfs.NewMem()
	p := newPatient(t, disk)
	if err := errors.Join(disk.MkdirAll(p.cfg.dir().Path(datadir.Damaged), 0o700), disk.Rename(p.file(t, datadir.State, ".sst"), p.cfg.dir().Path("state/token"))); err != nil {
		t.Fatal(err)
	}
	_, end := p.open()
	end()
	if _, err := disk.Stat(p.cfg.dir().Path(datadir.Damaged + ".later/token")); err != nil {
		t.Error(err)
	}
}
