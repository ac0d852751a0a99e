package node

import (
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian/internal/identity/topology"
	"meridian/internal/node/program"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/datadir"
	"meridian/internal/replica/formats"
)

// ownerPrefix begins the name of an empty file that says whose data a folder holds. See formats.Mark for why it is a name.
const ownerPrefix = "owner-"

// errForeign is part of every refusal of a data folder.
var errForeign = errors.New("the data is refused, and left untouched")

// An unmarkedError is such a refusal that is only for want of a mark.
type unmarkedError struct{ error }

func (e unmarkedError) Unwrap() error { return e.error }

// marks say whose a data folder is, and which builds can read it. Without them the newest log wins an election
// wherever it came from, and another group's would replace this one's on every replica.
//
// The log's and the state's folders are marked too, since each can be restored or mounted by itself.
type marks struct {
	home  topology.Folder // the node's
	data  string
	owner string
	// follows says that the node's group has gone on to this build. Data of any earlier one is then only an old disk, or the halt's.
	follows bool
}

// gridName tells a node's grid from any other.
func gridName(folder topology.Folder, config *topology.Config) (string, error) {
	path := config.Credential(folder, topology.AuthorityFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	certificate, _ := pem.Decode(text)
	if certificate == nil {
		return "", fmt.Errorf("%s is not PEM", path)
	}
	digest := sha256.Sum256(certificate.Bytes)
	return fmt.Sprintf("grid-%x", digest[:8]), nil
}

func newMarks(folder topology.Folder, config *topology.Config) (marks, error) {
	grid, err := gridName(folder, config)
	if err != nil {
		return marks{}, err
	}
	m := marks{home: folder, data: folder.Path(config.Data), owner: fmt.Sprintf("replica-%s-of-%s", topology.FolderName(config.ID()), grid)}
	order, err := program.OpenStore(folder).Mark()
	m.follows = slices.Equal(order.To, formats.Current)
	return m, err
}

// folders returns the data folder, and then those of the replica's in it that exist.
func (m marks) folders() []string {
	all := []string{m.data}
	for _, name := range datadir.Folders {
		if path := filepath.Join(m.data, name); !isEmpty(path) && exists(path) {
			all = append(all, path)
		}
	}
	return all
}

// check refuses data that is someone else's, or another build's. It writes nothing.
func (m marks) check() error {
	folders := m.folders()
	var owned, named bool
	for _, dir := range folders {
		entries, err := os.ReadDir(dir)
		if errors.Is(err, fs.ErrNotExist) || err != nil && dir != m.data {
			continue // a folder that can't be read is the replica's to repair
		} else if err != nil {
			return err
		}
		for _, entry := range entries {
			owner, is := strings.CutPrefix(entry.Name(), ownerPrefix)
			if is && owner != m.owner {
				return fmt.Errorf("%w: %s belongs to %s, and this is %s. Give this node its own data, or an empty folder", errForeign, dir, owner, m.owner)
			}
			owned = owned || is
		}
		sets, _ := formats.Marked(dir)
		for _, set := range sets {
			if err := m.compare(set); err != nil {
				return err
			}
			named = true
		}
	}
	switch {
	case len(folders) == 1 || m.wiped():
		return nil
	case !named:
		return unmarkedError{m.compare(nil)}
	case !owned:
		return unmarkedError{fmt.Errorf("%w: nothing says whose %s is. Give this node its own data, or an empty folder", errForeign, m.data)}
	}
	return nil
}

func (m marks) takesOver(set versions.Set) bool {
	return m.follows && set != nil && slices.Compare(set, formats.Current) < 0
}

func (m marks) compare(set versions.Set) error {
	if m.takesOver(set) {
		return nil
	}
	if err := formats.CheckAge("the data in "+m.data, set); err != nil {
		return fmt.Errorf("%w: %w", errForeign, err)
	}
	if err := versions.Compare("the data in "+m.data, set, "this build", formats.Current); err != nil {
		return fmt.Errorf("%w: %w. Run the build that wrote it", errForeign, err)
	}
	return nil
}

// write marks folders that have passed check. The data folder must be marked before anything is kept in it.
func (m marks) write(folders ...string) error {
	return writeMarks(folders, ownerPrefix+m.owner, formats.Mark())
}

func writeMarks(folders []string, names ...string) error {
	for _, dir := range folders {
		for _, name := range names {
			if path := filepath.Join(dir, name); !exists(path) {
				if err := topology.WriteFile(path, nil); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// newest returns the latest formats that any of the folders is marked with, or nil.
func (m marks) newest() (newest versions.Set) {
	for _, dir := range m.folders() {
		sets, _ := formats.Marked(dir)
		newest = slices.MaxFunc(append(sets, newest), slices.Compare)
	}
	return newest
}

// takeOver replaces the marks of the builds that this one follows, which from then on refuse the data. Calls are waiting,
// so nothing is synced: after a power cut the node's program.Mark still starts this build.
func (m marks) takeOver() error {
	for _, dir := range m.folders() {
		sets, _ := formats.Marked(dir)
		for _, set := range slices.DeleteFunc(sets, func(set versions.Set) bool { return !m.takesOver(set) }) {
			if err := os.Rename(filepath.Join(dir, formats.MarkOf(set)), filepath.Join(dir, formats.Mark())); err != nil {
				return err
			}
		}
	}
	return nil
}

// claim checks the data folder, and marks it unless the marks inside it already speak for it: a full disk must not keep a replica from its data.
func (m marks) claim() error {
	if err := m.check(); err != nil {
		return err
	}
	if err := m.takeOver(); err != nil || len(m.folders()) > 1 && !m.wiped() {
		return err
	}
	return m.write(m.data)
}

// claimAgain is claim for the very folder that this process has claimed. If that is emptied under a busy replica, the files that
// it goes on to write have no marks. They get those once the replica has opened, which it doesn't with an old build's log or state.
func (m marks) claimAgain() error {
	err := m.claim()
	if _, unmarked := errors.AsType[unmarkedError](err); unmarked {
		return nil
	}
	return err
}

// isMark reports whether a name in a data folder is a mark's, or what a crash has left of the making of one.
func isMark(name string) bool {
	name = strings.TrimPrefix(name, ".")
	return strings.HasPrefix(name, ownerPrefix) || strings.HasPrefix(name, foundingMark) || formats.IsMark(name)
}
