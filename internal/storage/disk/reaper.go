package disk

import (
	"math"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	reapInterval = 100 * time.Millisecond
	reapFloor    = 1 << 20 // bytes at each step
	reapSteps    = 100     // in which any backlog is gone
	maxDoomed    = 4096
	// doomedSuffix is one that the store clears away when it opens, should the process end first.
	doomedSuffix = ".freed.staged"
)

// A reaper deletes large files a little at a time. A file system that discards freed blocks does so as it
// commits its journal, and every flush of every log on that disk waits: freeing a moved service at once cost
// its neighbours more than moving it did.
type reaper struct {
	mu      sync.Mutex
	doomed  []string
	bytes   int64
	step    int64
	reaping bool // a timer is set
}

// take reports whether it will see to a file, which then no longer has its name, unless an earlier process
// had already begun on it.
func (r *reaper) take(name string) bool {
	size, alone := sizeIfAlone(name)
	r.mu.Lock()
	defer r.mu.Unlock()
	doomed := strings.TrimSuffix(name, doomedSuffix) + doomedSuffix
	if !alone || size < reapFloor/4 || len(r.doomed) >= maxDoomed || doomed != name && os.Rename(name, doomed) != nil {
		return false
	}
	r.doomed, r.bytes = append(r.doomed, doomed), r.bytes+size
	if r.step = max(reapFloor, r.bytes/reapSteps); !r.reaping {
		r.reaping = true
		time.AfterFunc(reapInterval, r.reap)
	}
	return true
}

// sizeIfAlone reports false for a symbolic link, and for a file that has another name. Both must keep their contents.
func sizeIfAlone(name string) (int64, bool) {
	var stat syscall.Stat_t
	err := syscall.Lstat(name, &stat)
	return stat.Size, err == nil && stat.Mode&syscall.S_IFMT == syscall.S_IFREG && stat.Nlink == 1
}

func (r *reaper) reap() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.free(r.step); len(r.doomed) > 0 {
		time.AfterFunc(reapInterval, r.reap)
	} else {
		r.reaping = false
	}
}

// finish frees all the files at once.
func (r *reaper) finish() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free(math.MaxInt64)
}

func (r *reaper) free(bytes int64) {
	for left := bytes; left > 0 && len(r.doomed) > 0; {
		name := r.doomed[0]
		size, alone := sizeIfAlone(name)
		freed := min(size, left)
		if !alone || size <= left || os.Truncate(name, size-left) != nil {
			_ = os.Remove(name) // or the next start does
			r.doomed = r.doomed[1:]
		}
		left, r.bytes = left-freed, r.bytes-freed
	}
	if len(r.doomed) == 0 {
		r.bytes = 0
	}
}
