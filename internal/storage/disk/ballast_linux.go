package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func fallocate(file *os.File, offset, bytes int64) error {
	return unix.Fallocate(int(file.Fd()), 0, offset, bytes)
}
