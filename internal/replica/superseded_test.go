package replica

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/wal"
)

// supersede gives a replica a home folder which knows of a later log than its own.
func supersede(t *testing.T, cfg *Config) {
	cfg.Home = "home"
	if err := cfg.FS.MkdirAll(cfg.Home, 0o700); err != nil {
		t.Fatal(err)
	}
	later, err := wal.Open(cfg.FS, "later", wal.Options{Home: cfg.Home})
	if err != nil {
		t.Fatal(err)
	}
	later.SupersedeCopies()
	if err := errors.Join(later.Pending().Flush(), later.Close()); err != nil {
		t.Fatal(err)
	}
}

func (g *trio) expectToServe(t *testing.T) {
	if g.pass(10 * time.Second); !g.replicas[0].Health().Ready {
		t.Errorf("the group waits for %s", g.replicas[0].Health().WaitingFor)
	}
}

func TestAGroupThatIsAllBackServesFromItsOneCurrentDisk(t *testing.T) {
	newTrioWith(t, func(cfg *Config) {
		if cfg.Self.Index > 0 {
			supersede(t, cfg)
		}
	}).expectToServe(t)
}

// L1000: the later logs may have calls that no other has.
func TestAGroupWaitsForItsLaterLogsOrAnOperator(t *testing.T) {
	for name, spoil := range map[string]func(*Config){
		"no log is current": func(cfg *Config) { supersede(t, cfg) },
		"only one has its mount": func(cfg *Config) {
			if cfg.Self.Index > 0 {
				supersede(t, cfg)
				cfg.Route = "under the mount"
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newTrioWith(t, spoil)
			g.pass(10 * time.Second)
			for _, r := range g.replicas {
				if h := r.Health(); h.Ready || !strings.Contains(h.WaitingFor, "check the mounts") {
					t.Fatalf("a replica is ready: %v, and waits for %q", h.Ready, h.WaitingFor)
				}
				r.node.Vouch([]uint64{r.node.Life()})
			}
			g.expectToServe(t)
		})
	}
}

func TestFiveOfSevenServeWithTheOneOldDiskThatTheyAllowFor(t *testing.T) {
	startReplicas(t, 5, func(cfg *Config) {
		if cfg.Replicas, cfg.OldDisks = 7, 1; cfg.Self.Index == 1 {
			supersede(t, cfg)
		}
	}).expectToServe(t)
}

// A fullHomeFS takes no new file in the home folder.
type fullHomeFS struct{ vfs.FS }

func (fs fullHomeFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(name, "home/") {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

func TestAFullSystemDiskDoesNotStopAReplica(t *testing.T) {
	newTrioWith(t, func(cfg *Config) {
		cfg.FS, cfg.Home = fullHomeFS{cfg.FS}, "home"
		if err := cfg.FS.MkdirAll(cfg.Home, 0o700); err != nil {
			t.Fatal(err)
		}
	}).expectToServe(t)
}
