package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/datadir"
	"meridian/internal/replica/formats"
)

func foundedMarks(t *testing.T, ids ...grid.NodeID) (all []marks) {
	plan, err := provision.Create(t.TempDir(), provision.Spec{
		Groups: 2, Replicas: 3, Hosts: []string{"a", "b", "c"}, Gateways: []string{"a"}, Settings: provision.Settings{Port: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range ids {
		folder := plan.Folder(id)
		config, _ := folder.Config()
		m, err := newMarks(folder, config)
		if err = errors.Join(err, Found(folder, config)); err != nil {
			t.Fatal(err)
		}
		all = append(all, m)
	}
	return all
}

func TestDataOfAnotherReplicaOrBuildIsRefusedAndLeftUntouched(t *testing.T) {
	swap := func(ours, theirs string) error { return errors.Join(os.RemoveAll(ours), os.Rename(theirs, ours)) }
	remark := func(m marks, to string) (err error) {
		for _, dir := range m.folders() {
			if mark := filepath.Join(dir, formats.Mark()); to == "" {
				err = errors.Join(err, os.Remove(mark), os.Remove(filepath.Join(dir, ownerPrefix+m.owner)))
			} else {
				err = errors.Join(err, os.Rename(mark, filepath.Join(dir, to)))
			}
		}
		return err
	}
	list := func(dir string) (paths []string) {
		filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { paths = append(paths, path); return nil })
		return paths
	}
	for name, c := range map[string]struct {
		spoil func(ours, peer, neighbour, stranger marks) error
		want  string
	}{
		"a peer's":        {func(m, o, _, _ marks) error { return swap(m.data, o.data) }, "belongs to replica-0-1-"},
		"another group's": {func(m, _, o, _ marks) error { return swap(m.data, o.data) }, "belongs to replica-1-0-"},
		"another grid's":  {func(m, _, _, o marks) error { return swap(m.data, o.data) }, "belongs to replica-0-0-"},
		"only its log":    {func(m, _, o, _ marks) error { return swap(m.data+"/log", o.data+"/log") }, "belongs to replica-1-0-"},
		"unmarked":        {func(m, _, _, _ marks) error { return remark(m, "") }, "(formats unnamed) is older than this build"},
		"older":           {func(m, _, _, _ marks) error { return remark(m, "formats-27.8.20.7.6.4") }, "(formats 27.8.20.7.6.4) is older than this build"},
		"too old":         {func(m, _, _, _ marks) error { return remark(m, "formats-26.7.19.6.6.4") }, formats.ErrTooOld.Error()},
		"newer":           {func(m, _, _, _ marks) error { return remark(m, "formats-999.1") }, "is older than the data"},
	} {
		t.Run(name, func(t *testing.T) {
			all := foundedMarks(t, grid.NodeID{}, grid.NodeID{Index: 1}, grid.NodeID{Group: 1})
			m := all[0]
			if err := errors.Join(m.claim(), c.spoil(m, all[1], all[2], foundedMarks(t, grid.NodeID{})[0])); err != nil {
				t.Fatal(err)
			}
			before := list(m.data)
			if err := m.claim(); !errors.Is(err, errForeign) || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
			if !slices.Equal(before, list(m.data)) {
				t.Error("the folder was changed")
			}
		})
	}
}

func TestALostMarkOrAnEmptyDiskKeepsNoReplicaDown(t *testing.T) {
	m := foundedMarks(t, grid.NodeID{})[0]
	if err := errors.Join(os.Remove(filepath.Join(m.data, ownerPrefix+m.owner)), m.claim()); err != nil {
		t.Error(err)
	}
	if err := errors.Join(os.RemoveAll(m.data), os.Mkdir(m.data, 0o700), m.claim()); err != nil {
		t.Error(err)
	}
	if !isEmpty(m.data) || !exists(filepath.Join(m.data, ownerPrefix+m.owner)) {
		t.Error("an empty disk must be marked, and still count as empty")
	}
}

func TestAFolderThatIsWipedUnderItsReplicaIsClaimedAgain(t *testing.T) {
	all := foundedMarks(t, grid.NodeID{}, grid.NodeID{Index: 1})
	k := &keeper{marks: all[0]}
	data := k.marks.data
	var err error
	if k.data, err = lockData(data); err != nil {
		t.Fatal(err)
	}
	defer func() { k.data.Close() }()
	writeTable := func() error {
		dir := filepath.Join(data, datadir.Folders[len(datadir.Folders)-1])
		return errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "000007.sst"), []byte("table"), 0o600))
	}

	entries, _ := os.ReadDir(data)
	for _, entry := range entries {
		os.RemoveAll(filepath.Join(data, entry.Name()))
	}
	if err := errors.Join(writeTable(), k.reclaim()); err != nil {
		t.Errorf("emptied while a table was being written: %v", err)
	}
	if !errors.Is(k.marks.check(), errForeign) {
		t.Error("it is marked before the replica has looked at it")
	}
	if err := errors.Join(os.RemoveAll(data), k.reclaim(), k.marks.check()); err != nil {
		t.Errorf("removed: %v", err)
	}
	if second, err := lockData(data); err == nil {
		second.Close()
		t.Error("the new folder is not locked")
	}

	if err := all[1].write(data); err != nil || !errors.Is(k.reclaim(), errForeign) {
		t.Errorf("another replica's mark is not heeded: %v", err)
	}
	if err := errors.Join(os.RemoveAll(data), writeTable()); err != nil || !errors.Is(k.reclaim(), errForeign) {
		t.Errorf("another folder with no marks is taken: %v", err)
	}
}
