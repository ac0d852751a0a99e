package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/identity/topology"
	"meridian/internal/node/program"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica"
	"meridian/internal/replica/datadir"
	"meridian/internal/replica/formats"
	"meridian/internal/sandbox"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

const (
	// scratchDir, in a replica's data folder, is where the next build rehearses.
	scratchDir = "rehearsal"
	// copyAttempts allows for copies that a compaction has spoiled.
	copyAttempts        = 5
	rehearsalCacheBytes = 32 << 20
)

// Rehearse tries whether this build could take over a node that an earlier one is running: see program.RehearseFlag. It
// converts a copy of the last checkpoint, and leaves the modules in use compiled in the node's cache.
func Rehearse(folder topology.Folder, config *topology.Config, r program.Rehearsal) error {
	if slices.Compare(r.From, formats.Current) > 0 {
		return versions.Compare("the running build", r.From, "this one", formats.Current)
	}
	if err := formats.CheckAge("the running build", r.From); err != nil {
		return err
	}
	if config.ID().Group == grid.Gateways {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		_, err := (&node{folder: folder, config: config}).gatewayConfig(ctx)
		return err
	}
	engine, err := sandbox.NewEngine(folder.Path(config.Cache))
	if err != nil && !diskspace.Full(err) {
		return err
	}
	defer engine.Close()
	cfg := replicaConfig(folder, config)
	engine.Demote = process.Demote
	cfg.Load = func(code []byte) (sandbox.Program, error) { return engine.LoadApart(context.Background(), code) }
	for attempt := 1; ; attempt++ {
		if err := rehearseOnCopy(cfg, r); !errors.Is(err, store.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) || attempt == copyAttempts {
			return err
		}
	}
}

func rehearseOnCopy(cfg replica.Config, r program.Rehearsal) error {
	state := filepath.Join(cfg.Dir, datadir.State)
	if !exists(state) {
		return nil
	}
	if err := os.Mkdir(r.Scratch, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(r.Scratch)
	// Tables never change, so they are linked. Doing that both before and after the manifest is copied misses only one
	// that came and went in between.
	for _, tables := range []bool{true, false, true} {
		if err := copyState(state, r.Scratch, tables); err != nil {
			return err
		}
	}
	// A replica's own file system frees a table by cutting it short, and these tables are the running replica's.
	s, err := store.Open(vfs.Default, r.Scratch, store.Options{CacheBytes: rehearsalCacheBytes, BlockCacheBytes: rehearsalCacheBytes})
	if err != nil {
		return err
	}
	return errors.Join(replica.Rehearse(cfg, s, r.From), s.Close())
}

// copyState links the large files of a store that is in use, or copies the others.
func copyState(from, to string, tables bool) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := entry.Name()
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		isTable := strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")
		switch {
		case entry.IsDir() || isTable != tables || strings.HasSuffix(name, ".staged") || strings.HasSuffix(name, store.IncrementSuffix) || strings.HasSuffix(name, store.HistorySuffix) ||
			strings.HasSuffix(name, store.FetchedSuffix):
			continue
		case tables:
			err = linkTable(source, target)
		default:
			var data []byte
			if data, err = os.ReadFile(source); err == nil {
				err = os.WriteFile(target, data, 0o600)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// linkTable makes do with a symbolic link if the state is mounted by itself. A compaction can then spoil the copy until the
// rehearsal ends.
func linkTable(source, target string) error {
	err := os.Link(source, target)
	if !errors.Is(err, syscall.EXDEV) {
		return err
	}
	if source, err = filepath.Abs(source); err != nil {
		return err
	}
	return os.Symlink(source, target)
}
