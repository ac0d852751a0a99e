package topology

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
)

// A Reserve is a file that is overwritten in place, and so needs no free space. Its two slots take turns, so that
// a crash tears only the older. Each is checksum:8 number:8, then the content, then zeros.
type Reserve struct {
	Path      string
	SlotBytes int
	number    uint64 // of the last write, which went to the slot number%2
}

// Create replaces the file with one that has no content.
func (r *Reserve) Create() error { return WriteFile(r.Path, make([]byte, 2*r.SlotBytes)) }

// Read returns what was last written, or nil. A file of the wrong size counts as missing.
func (r *Reserve) Read() (newest []byte, err error) {
	data, err := os.ReadFile(r.Path)
	if err != nil {
		return nil, err
	} else if len(data) != 2*r.SlotBytes {
		return nil, os.ErrNotExist
	}
	r.number = 0
	for _, slot := range [][]byte{data[:r.SlotBytes], data[r.SlotBytes:]} {
		if number := binary.LittleEndian.Uint64(slot[8:]); binary.LittleEndian.Uint64(slot) == xxh3.Hash(slot[8:]) && number > r.number {
			r.number, newest = number, bytes.TrimRight(slot[16:], "\x00")
		}
	}
	return newest, nil
}

// Write must follow Read or Create. The content must not end with a zero.
func (r *Reserve) Write(content []byte) error {
	slot, number := make([]byte, r.SlotBytes), r.number+1
	if copy(slot[16:], content) < len(content) {
		return fmt.Errorf("%s has no room for %d bytes", r.Path, len(content))
	}
	binary.LittleEndian.PutUint64(slot[8:], number)
	binary.LittleEndian.PutUint64(slot, xxh3.Hash(slot[8:]))
	file, err := os.OpenFile(r.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(slot, int64(number%2)*int64(r.SlotBytes))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		r.number = number
	}
	return err
}
