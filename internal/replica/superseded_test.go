package replica

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/wal"
	"meridian/internal/testing/knownbug"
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
	if knownbug.Open(t, "S1620", `the group waits for a majority`) {
		return
	}
	newTrioWith(t, func(cfg *Config) {
		if cfg.Self.Index > 0 {
			supersede(t, cfg)
		}
	}).expectToServe(t)
}

func TestFiveOfSevenServeWithTheOneOldDiskThatTheyAllowFor(t *testing.T) {
	if knownbug.Open(t, "S1621", `the group waits for more replicas`) {
		return
	}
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
	if knownbug.Open(t, "S1623", `has stopped: flushing the log`) {
		return
	}
	newTrioWith(t, func(cfg *Config) {
		cfg.FS, cfg.Home = fullHomeFS{cfg.FS}, "home"
		if err := cfg.FS.MkdirAll(cfg.Home, 0o700); err != nil {
			t.Fatal(err)
		}
	}).expectToServe(t)
}
