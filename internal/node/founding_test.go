package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/datadir"
	"meridian/internal/storage/wal"
)

// restoredFolder returns that of a replica which is yet to be founded, at an index, and the path of its restored state.
func restoredFolder(t *testing.T, index uint64) (_ topology.Folder, _ *topology.Config, restored string) {
	plan, err := provision.Create(t.TempDir(), provision.Spec{
		Groups: 1, Replicas: 1, Hosts: []string{"127.0.0.1"}, Gateways: []string{"127.0.0.1"}, Settings: provision.Settings{Port: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	folder := plan.Folder(grid.NodeID{})
	config, err := folder.Config()
	restored = filepath.Join(folder.Path(topology.RestoredFolder), datadir.State)
	err = errors.Join(err, os.MkdirAll(restored, 0o700), os.WriteFile(filepath.Join(restored, "7.sst"), []byte("pairs"), 0o600))
	if err = errors.Join(err, topology.WriteSealed(folder.Path(topology.FounderFile), index)); err != nil {
		t.Fatal(err)
	}
	return folder, config, restored
}

// S821: a restored replica's founding ends after its state has been made, and before its log.
func TestAFoundingThatWasInterruptedIsFinished(t *testing.T) {
	const index = 77
	start := func(folder topology.Folder, config *topology.Config) error {
		data, err := lockData(config.Data)
		if err != nil {
			return err
		}
		defer data.Close()
		return (&keeper{node: &node{folder: folder, config: config}, data: data}).claimData(t.Context())
	}
	for name, goOn := range map[string]func(topology.Folder, *topology.Config) error{"by --init": Found, "by a start": start} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			folder, config, restored := restoredFolder(t, index)
			data, permit := folder.Path(config.Data), folder.Path(topology.FounderFile)

			config.Data = data // so that the state is copied
			obstacle := filepath.Join(restored, "8.sst")
			must(os.Symlink("nowhere", obstacle))
			if Found(folder, config) == nil {
				t.Fatal("the founding was not interrupted")
			}
			must(errors.Join(os.Remove(obstacle), copyRestored(folder.Path(topology.RestoredFolder), filepath.Join(data, datadir.State), false))) // had it got that far

			must(goOn(folder, config))
			log, err := wal.Open(vfs.Default, filepath.Join(data, "log"), wal.Options{})
			must(err)
			defer log.Close()
			if log.Last() != index || log.Damaged() || exists(permit) || !exists(filepath.Join(data, datadir.State, "7.sst")) {
				t.Errorf("its log ends at %d, and it has its permit: %v", log.Last(), exists(permit))
			}
			if Found(folder, config) == nil {
				t.Error("it was founded again")
			}
		})
	}
}

// P1464. Links stand in for the mounts, which need rights. Neither may be removed or replaced.
func TestAReplicaIsFoundedOnEmptyMounts(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	folder, config, _ := restoredFolder(t, 77)
	data := folder.Path(config.Data)
	must(os.MkdirAll(data, 0o700))
	log, state := t.TempDir(), t.TempDir()
	for name, disk := range map[string]string{datadir.Log: log, datadir.State: state} {
		must(errors.Join(os.Mkdir(filepath.Join(disk, "lost+found"), 0o700), os.Symlink(disk, filepath.Join(data, name))))
	}
	if spendPermit(folder, data) == nil {
		t.Fatal("a start has taken the mounts for data, and spent the permit")
	}
	stray := filepath.Join(state, "1.sst")
	if must(os.WriteFile(stray, nil, 0o600)); Found(folder, config) == nil {
		t.Fatal("it was founded on a mount that is not empty")
	}
	must(errors.Join(os.Remove(stray), Found(folder, config)))
	if isEmpty(log) || !exists(filepath.Join(state, "7.sst")) || !exists(filepath.Join(state, "lost+found")) {
		t.Error("the log and the state are not on their disks, beside what was there")
	}
}
