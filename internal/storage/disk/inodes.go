package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"
)

// A ballast holds inodes as empty files, which are numbered from 0.
func (b *Ballast) inodePath(number int64) string {
	return filepath.Join(b.dir, fmt.Sprint("inode-", number))
}

func (b *Ballast) countInodes() {
	for {
		if _, err := os.Lstat(b.inodePath(b.inodes)); err != nil {
			return
		}
		b.inodes++
	}
}

// Inodes implements diskspace.InodeBallast.
func (b *Ballast) Inodes() (held, free int64, limited bool) {
	var stat syscall.Statfs_t
	if syscall.Statfs(b.dir, &stat) != nil || stat.Files == 0 {
		return b.inodes, 0, false
	}
	return b.inodes, int64(min(uint64(stat.Ffree), math.MaxInt64/2)), true
}

// HoldInodes implements diskspace.InodeBallast.
func (b *Ballast) HoldInodes(count int64) error {
	for ; b.inodes < count; b.inodes++ {
		if err := os.WriteFile(b.inodePath(b.inodes), nil, 0o600); err != nil {
			return err
		}
	}
	for ; b.inodes > count; b.inodes-- {
		if err := os.Remove(b.inodePath(b.inodes - 1)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
