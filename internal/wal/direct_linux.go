package wal

import (
	"os"
	"syscall"
)

// A directFile writes past the page cache, and through the disk's own cache, in one system call.
type directFile struct{ *os.File }

func openDirect(path string) (file, error) {
	f, err := os.OpenFile(path, os.O_RDWR|syscall.O_DIRECT|syscall.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	return directFile{f}, nil
}

func (f directFile) writeDurably(p []byte, offset int64) error {
	_, err := f.WriteAt(p, offset)
	return err
}
