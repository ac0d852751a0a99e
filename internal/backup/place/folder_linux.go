package place

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const pieceBytes = 256 << 10

// writeGently spares the nodes of this machine, and makes nothing durable. One piece at a time goes to the disk, so a log's flush
// queues behind little. None stays in memory, where it would push out their tables.
func writeGently(file *os.File, data []byte) error {
	for piece := range slices.Chunk(data, pieceBytes) {
		if _, err := file.Write(piece); err != nil {
			return err
		}
		if err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return &os.PathError{Op: "sync_file_range", Path: file.Name(), Err: err}
		}
	}
	uncache(file)
	return nil
}

// uncache has a file leave memory. It would push out the nodes' tables, and hide what becomes of it on the disk from the next read.
func uncache(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // it is only a hint
}
