package sandbox

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// What the cache keeps of the modules that no process has mapped. They may be needed again after a restart, an upgrade or a move.
const (
	maxUnusedBytes = 16 << 30 // a thousand Go modules
	unusedShare    = 4        // nor more than one part in so many of the space that they would leave free
	// Small modules are counted apart: they cost next to nothing to send, and must not push out those that take seconds to compile.
	smallEntry      = 256 << 10
	maxSmallEntries = 4096
	// leftoverAge is how long a half-written file stays, or a folder of an earlier format, which an older build may still use.
	leftoverAge = 24 * time.Hour
)

// ownName matches what any version of the cache has put in its folder.
var ownName = regexp.MustCompile(`^[0-9a-f]{64}-[0-9a-f]{32}\.v\d`)

// prune removes the files that were opened longest ago, beyond those limits.
func (c cache) prune(maxBytes int64) {
	var unused []fs.FileInfo
	var disk unix.Statfs_t
	_ = unix.Statfs(c.dir, &disk) // if this fails, so does all the rest
	free := int64(disk.Bavail) * int64(disk.Bsize)
	entries, _ := os.ReadDir(c.dir)
	for _, e := range entries {
		path := filepath.Join(c.dir, e.Name())
		switch info, err := e.Info(); {
		case err != nil || !ownName.MatchString(e.Name()):
		case filepath.Ext(path) != entrySuffix:
			if time.Since(info.ModTime()) > leftoverAge {
				os.RemoveAll(path)
			}
		case !inUse(path):
			unused, free = append(unused, info), free+info.Size()
		}
	}
	slices.SortFunc(unused, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	room := min(maxBytes, free/unusedShare)
	smallRoom, small := free/unusedShare, 0
	for _, info := range unused {
		var excess bool
		if info.Size() < smallEntry {
			small, smallRoom = small+1, smallRoom-info.Size()
			excess = small > maxSmallEntries || smallRoom < 0
		} else {
			room -= info.Size()
			excess = room < 0
		}
		if excess {
			os.Remove(filepath.Join(c.dir, info.Name()))
		}
	}
}

func inUse(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return !tryLock(f, unix.LOCK_EX)
}
