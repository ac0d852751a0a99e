package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/replica/datadir"
	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
)

// If a data folder is emptied under a busy replica, a file that it is just making stays, with no mark beside it. A node must not
// take any unknown folder with such files, so it notes in its own folder which one it last claimed.

// claimedPrefix and the data folder's lastingID are the name of that note. If it has none, its device and inode stand in.
const claimedPrefix = "claimed-data-"

// claimNote returns the note's name for the folder that is now at the data's path, or nothing.
func (m marks) claimNote() string {
	if id := lastingID(m.data); id != "" {
		return claimedPrefix + id
	}
	var stat syscall.Stat_t
	if syscall.Stat(m.data, &stat) != nil {
		return ""
	}
	return fmt.Sprint(claimedPrefix, stat.Dev, "-", stat.Ino)
}

// noteClaim may fail, as on a full disk. What a wipe leaves is then refused.
func (m marks) noteClaim() {
	note := m.claimNote()
	entries, _ := os.ReadDir(string(m.home))
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, claimedPrefix) && name != note {
			_ = os.Remove(m.home.Path(name))
		}
	}
	_ = os.WriteFile(m.home.Path(note), nil, 0o600)
}

// wiped reports whether the data folder is the one that this node last claimed, and has no log or state left that could be opened.
func (m marks) wiped() bool {
	note := m.claimNote()
	return note != "" && exists(m.home.Path(note)) && !slices.ContainsFunc(m.folders()[1:], func(dir string) bool {
		if filepath.Base(dir) == datadir.Log {
			return !wal.Remnant(vfs.Default, dir)
		}
		return !store.Remnant(vfs.Default, dir)
	})
}
