package sandbox

import (
	"os"

	"golang.org/x/sys/unix"
)

// memoryFile returns an empty file that is on no disk.
func memoryFile() (*os.File, error) {
	const name = "guest-image"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// keepPagesSmall keeps one written byte from taking 2 MiB. It fails only where there are no huge pages.
func keepPagesSmall(b []byte) { _ = unix.Madvise(b, unix.MADV_NOHUGEPAGE) }
