package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/identity/topology"
	"meridian/internal/replica/datadir"
	"meridian/internal/storage/durable"
)

// foundingMark is in a data folder from before a founding writes anything until it has written all. No replica
// runs beside it, so whatever else the folder then holds is a part of that founding.
const foundingMark = "founding-unfinished"

// Found makes the first disk of a new group's replica. It works once for each folder: a replica that has
// lost its disk must fill an empty one from its group, and would otherwise claim that nothing had happened.
// If it is interrupted, it can be run again, or the node's start finishes it.
func Found(folder topology.Folder, config *topology.Config) error {
	if !exists(folder.Path(topology.FounderFile)) {
		return fmt.Errorf("node %v is no founder, or has been founded already: just run it, and it catches up from its group", config.ID())
	}
	data, err := lockData(folder.Path(config.Data))
	if err != nil {
		return err
	}
	defer data.Close()
	mark := filepath.Join(data.Name(), foundingMark)
	if !exists(mark) && !isEmpty(data.Name()) {
		return fmt.Errorf("%s is not empty: a replica is founded on an empty folder. If this one has been founded, just run it", data.Name())
	}
	marks, err := newMarks(folder, config)
	if err != nil {
		return err
	}
	if err := marks.claim(); err != nil {
		return err
	}
	if err := topology.WriteFile(mark, nil); err != nil {
		return err
	}
	return finishFounding(folder, config, marks)
}

// finishFounding does the whole of a founding that has been begun, if there is one. If the permit has been deleted since,
// it leaves an empty disk. The data must be locked and claimed.
func finishFounding(folder topology.Folder, config *topology.Config, marks marks) error {
	mark, permit := filepath.Join(marks.data, foundingMark), folder.Path(topology.FounderFile)
	if begun, err := durable.Exists(vfs.Default, mark); !begun {
		return err
	}
	permitted, err := durable.Exists(vfs.Default, permit)
	if err != nil {
		return err
	}
	for _, name := range datadir.Folders {
		if err := emptyFolder(filepath.Join(marks.data, name)); err != nil {
			return err
		}
	}
	if !permitted {
		return topology.RemoveFile(mark)
	}
	if err := format(folder, config); err != nil {
		return err
	}
	if err := marks.write(marks.folders()...); err != nil {
		return err
	}
	if err := topology.RemoveFile(mark); err != nil {
		return err
	}
	return errors.Join(topology.RemoveFile(permit), os.RemoveAll(folder.Path(topology.RestoredFolder)))
}

// spendPermit makes sure that a replica which takes part in its group can't be founded afterwards.
func spendPermit(folder topology.Folder, data string) error {
	permit := folder.Path(topology.FounderFile)
	switch permitted, err := durable.Exists(vfs.Default, permit); {
	case !permitted:
		return err
	case isEmpty(data):
		return fmt.Errorf("this replica has no disk yet: if its group is new, run `meridian node --init %s` once; if it has ever run, delete %s", folder, permit)
	}
	return topology.RemoveFile(permit)
}
