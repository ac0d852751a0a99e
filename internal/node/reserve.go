package node

import (
	"encoding/json"
	"errors"
	"os"

	"meridian/internal/identity/topology"
)

// A peersReserve keeps members, as JSON, even on a full disk.
type peersReserve struct{ file topology.Reserve }

const slotBytes = 4096

// open returns the members that were last written. It makes the file if there is none that it can read.
func (r *peersReserve) open(path string) (members []topology.Member, err error) {
	r.file = topology.Reserve{Path: path, SlotBytes: slotBytes}
	text, err := r.file.Read()
	if err != nil {
		_ = r.file.Create() // the node can run without it, and write then says that it is missing
	} else if text != nil {
		err = json.Unmarshal(text, &members)
	}
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return members, err
}

func (r *peersReserve) write(members []topology.Member) error {
	text, err := json.Marshal(members)
	if err != nil {
		return err
	}
	return r.file.Write(text)
}
