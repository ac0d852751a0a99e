//go:build slow

package fulldisk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

// fillFolders moves the nodes' own folders to disks on which another program then takes every free byte.
func (f fixture) fillFolders(nodes []*localgrid.Node) (mounted []string) {
	for _, n := range nodes {
		folder, kept := filepath.Join(f.grid.Dir(), "nodes", fmt.Sprintf("%v-%d", n.ID.Group, n.ID.Index)), f.TempDir()
		f.must(n.Stop())
		f.must(os.CopyFS(kept, os.DirFS(folder)))
		f.must(syscall.Mount("tmpfs", folder, "tmpfs", 0, "size=1m,mode=0700"))
		mounted = append(mounted, folder)
		f.must(os.CopyFS(folder, os.DirFS(kept)))
		f.must(n.Restart())
		f.must(f.grid.WaitReady(f.Context()))
		if err := os.WriteFile(filepath.Join(folder, "filler"), make([]byte, 1<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			f.Fatalf("the disk is not full: %v", err)
		}
	}
	return mounted
}

func TestReplicasWithNoFreeByteAcceptNewMachines(t *testing.T) {
	// The service can move only if its group hears both the registry and the destination.
	move := func(ctx context.Context, f fixture, to grid.GroupID) {
		order := &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: "resident", Group: uint32(to)}}}
		moves, err := f.client.Grid().Order(ctx, connect.NewRequest(order))
		f.must(err)
		f.awaitEnd(moves.Msg.Moves[0].Id, apiv1.Phase_PHASE_DONE)
	}
	replace := func(id grid.NodeID) func(context.Context, fixture) {
		return func(ctx context.Context, f fixture) {
			_, err := f.grid.Replace(ctx, id)
			f.must(err)
			f.must(f.grid.WaitReady(ctx))
			move(ctx, f, 1)
		}
	}
	for name, change := range map[string]func(context.Context, fixture){
		"in their group":  replace(grid.NodeID{}),
		"in the registry": replace(grid.NodeID{Group: grid.Registry}),
		"of a new group": func(ctx context.Context, f fixture) {
			added, err := f.grid.AddGroup(ctx)
			f.must(err)
			move(ctx, f, added)
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := localgrid.Options{Replicas: 3, Dir: t.TempDir(), Logs: t.TempDir()}
			var mounted []string
			t.Cleanup(func() { // once the grid has stopped
				for _, folder := range mounted {
					if err := syscall.Unmount(folder, syscall.MNT_DETACH); err != nil {
						t.Error(err)
					}
				}
			})
			f := startWith(t, options, "resident")
			full := f.grid.Group(0)
			if name == "in their group" {
				full = full[1:] // the first is to be replaced
			}
			mounted = f.fillFolders(full)
			ctx, cancel := context.WithTimeout(t.Context(), waitLimit())
			defer cancel()
			change(ctx, f)
		})
	}
}
