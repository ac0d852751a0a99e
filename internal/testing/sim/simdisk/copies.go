package simdisk

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Place is the offset of a byte in a table of a given size.
type Place func(size int) int

// Footer is read when the store opens. When damage anywhere else is found may depend on Pebble's goroutines.
func Footer(size int) int { return size - 1 }

// Middle is among the pairs, unless the table is tiny.
func Middle(size int) int { return size / 2 }

// HasCopy reports whether the store lists a copy that a move has brought.
func (d *Disk) HasCopy(move uint64) bool { return d.copyPrefix(move) != nil }

// copyPrefix returns what the keys of a move's copy start with, or nil.
func (d *Disk) copyPrefix(move uint64) []byte {
	for _, name := range list(d.files, stateDir) {
		var space uint64
		if _, err := fmt.Sscanf(name, stateDir+"/%x.copy", &space); err == nil && space&(1<<48-1) == move {
			return binary.BigEndian.AppendUint64([]byte{2}, space)
		}
	}
	return nil
}

// DamageCopy flips a bit in each table that has a key of a move's copy, whatever else that table has. The replica may be
// running, if its compactions are held.
func (d *Disk) DamageCopy(move uint64, place Place) {
	prefix := d.copyPrefix(move)
	for _, name := range list(d.files, stateDir) {
		if prefix == nil || !isTable(name) {
			continue
		}
		// Pebble may have removed the file since, if a compaction had replaced it.
		file, err := d.files.Open(name)
		if err != nil {
			continue
		}
		info, err := file.Stat()
		must(err)
		table := make([]byte, info.Size())
		_, err = file.ReadAt(table, 0)
		if must(file.Close()); err == nil && hasKey(table, prefix) {
			at := place(len(table))
			d.overwrite(name, at, table[at]^1)
		}
	}
}

func (d *Disk) overwrite(name string, at int, value byte) {
	file, err := d.files.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	must(err)
	defer file.Close()
	_, err = file.WriteAt([]byte{value}, int64(at))
	must(err)
	must(file.Sync())
}

// hasKey reports false for a table that is unfinished, or damaged already.
func hasKey(table, prefix []byte) bool {
	reader, err := sstable.NewMemReader(table, sstable.ReaderOptions{})
	if err != nil {
		return false
	}
	defer reader.Close()
	iter, err := reader.NewPointIter(context.Background(), sstable.IterOptions{BlobContext: sstable.AssertNoBlobHandles})
	if err != nil {
		return false
	}
	defer iter.Close()
	first := iter.SeekGE(prefix, 0)
	return first != nil && bytes.HasPrefix(first.K.UserKey, prefix)
}
