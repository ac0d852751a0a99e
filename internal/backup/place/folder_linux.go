package place

import (
	"os"

	"golang.org/x/sys/unix"
)

// uncache frees the memory of a file that is on disk. Nobody reads a backup soon, and it would push a node's tables out.
func uncache(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // it is only a hint
}
