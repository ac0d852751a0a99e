package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"meridian/internal/backup"
	"meridian/internal/backup/place"
	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/replica/datadir"
	"meridian/internal/statemachine/machine"
)

// A restored grid is a new one, with keys of its own, whose replicas are founded on their groups' states. Until then each has
// that state in its node's folder, so that it travels with the folder. The founder's permit then holds the state's log index.

// Restore gives the folders of a new plan the states of a backup. It is a provision.Spec's Furnish.
// The old grid had stopped at the time at, for which the operator may have vouched: see machine.Restore.
// It calls wait once the states are written, and removes them if that fails.
func Restore(ctx context.Context, plan *provision.Plan, from place.Place, m *backup.Manifest, at time.Time, vouched bool, wait func() error) error {
	r := machine.Restore{At: grid.Time(at.UnixNano()), Vouched: vouched, Retirements: map[uint32][]byte{}}
	for _, g := range m.Retired {
		signature, err := plan.Sign(grid.RetirementStatement(grid.GroupID(g)))
		if err != nil {
			return err
		}
		r.Retirements[g] = signature
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(4)
	for _, g := range m.Groups {
		all.Go(func() error { return restoreGroup(ctx, plan, from, m, g, r) })
	}
	err := all.Wait()
	if err == nil {
		err = wait()
	}
	for _, member := range plan.Grid.Members {
		if folder := plan.Folder(member.ID()); err != nil {
			_ = os.RemoveAll(folder.Path(topology.RestoredFolder)) // the rest is as any interrupted provisioning leaves it
		} else if len(m.Retired) > 0 {
			err = noteRetired(folder, member.Node.Group, m.Retired)
		}
	}
	return err
}

func noteRetired(folder topology.Folder, own grid.GroupID, retired []uint32) error {
	if slices.Contains(retired, uint32(own)) {
		return topology.WriteFile(folder.Path(topology.RetiredFile), nil)
	}
	return topology.WriteSealed(folder.Path(topology.RetiredGroupsFile), retired)
}

func restoreGroup(ctx context.Context, plan *provision.Plan, from place.Place, m *backup.Manifest, g backup.Group, r machine.Restore) error {
	members := plan.Grid.Group(g.Group)
	first := plan.Folder(members[0].ID())
	config := replicaConfig(first, plan.Config(members[0]))
	config.FS, config.Dir = vfs.Default, first.Path(topology.RestoredFolder)
	index, err := backup.Restore(ctx, from, m, g, config, r)
	for i := 0; i < len(members) && err == nil; i++ {
		folder := plan.Folder(members[i].ID())
		if err = topology.WriteSealed(folder.Path(topology.FounderFile), index); err == nil && i > 0 {
			err = cloneState(config.Dir, folder.Path(topology.RestoredFolder))
		}
	}
	return err
}

// cloneState gives one folder the state that is in another, all or nothing.
func cloneState(from, to string) error {
	state := filepath.Join(to, datadir.State)
	partial := state + ".partial"
	if err := copyRestored(from, partial, true); err != nil {
		return errors.Join(err, os.RemoveAll(partial))
	}
	return errors.Join(os.Rename(partial, state), topology.SyncFolder(to))
}

// copyRestored puts the files of the state that is in one folder straight into another. Tables never change, so they may be shared.
func copyRestored(from, to string, share bool) error {
	from = filepath.Join(from, datadir.State)
	files, err := os.ReadDir(from)
	if err == nil {
		err = os.MkdirAll(to, 0o700)
	}
	if err != nil {
		return err
	}
	for _, file := range files {
		clone := vfs.Copy
		if share && strings.HasSuffix(file.Name(), ".sst") {
			clone = vfs.LinkOrCopy
		}
		if err := clone(vfs.Default, filepath.Join(from, file.Name()), filepath.Join(to, file.Name())); err != nil {
			return errors.Join(err, emptyFolder(to))
		}
	}
	return errors.Join(topology.SyncFolder(to), topology.SyncFolder(filepath.Dir(to)))
}

// format makes a founder's disk, on its restored state if its permit names one.
func format(folder topology.Folder, config *topology.Config) error {
	cfg, permit := replicaConfig(folder, config), folder.Path(topology.FounderFile)
	if info, err := os.Stat(permit); err == nil && info.Size() == 0 && !exists(folder.Path(topology.RestoredFolder)) {
		return replica.Format(cfg)
	}
	var index uint64
	if err := topology.ReadSealed(permit, &index); err != nil {
		return err
	}
	// Data inside the folder has yet to be copied to its host. Anywhere else a replica needs files that no peer's damage can reach.
	if err := copyRestored(folder.Path(topology.RestoredFolder), filepath.Join(cfg.Dir, datadir.State), filepath.IsLocal(config.Data)); err != nil {
		return fmt.Errorf("copying the restored state, which belongs in the node's folder: %w", err)
	}
	return replica.FormatAt(cfg, index)
}
