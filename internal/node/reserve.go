package node

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"

	"meridian/internal/topology"
)

// A peersReserve is a file that is overwritten in place, and so needs no free space. Its two slots take turns, so that
// a crash tears only the older. Each is checksum:8 number:8, then members as JSON, then zeros.
type peersReserve struct {
	path   string
	number uint64 // of the last write, which went to the slot number%2
}

const slotBytes = 4096

// open returns the members that were last written. It makes the file if there is none that it can read.
func (r *peersReserve) open(path string) (members []topology.Member, err error) {
	r.path = path
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	if err != nil || len(data) != 2*slotBytes {
		_ = topology.WriteFile(path, make([]byte, 2*slotBytes)) // the node can run without it, and write then says that it is missing
		return nil, err
	}
	var newest []byte
	for _, slot := range [][]byte{data[:slotBytes], data[slotBytes:]} {
		if number := binary.LittleEndian.Uint64(slot[8:]); binary.LittleEndian.Uint64(slot) == xxh3.Hash(slot[8:]) && number > r.number {
			r.number, newest = number, bytes.TrimRight(slot[16:], "\x00")
		}
	}
	if newest != nil {
		err = json.Unmarshal(newest, &members)
	}
	return members, err
}

func (r *peersReserve) write(members []topology.Member) error {
	text, err := json.Marshal(members)
	if err != nil {
		return err
	}
	slot, number := make([]byte, slotBytes), r.number+1
	if copy(slot[16:], text) < len(text) {
		return fmt.Errorf("%s has no room for %d bytes", r.path, len(text))
	}
	binary.LittleEndian.PutUint64(slot[8:], number)
	binary.LittleEndian.PutUint64(slot, xxh3.Hash(slot[8:]))
	file, err := os.OpenFile(r.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(slot, int64(number%2)*slotBytes)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		r.number = number
	}
	return err
}
