package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
)

func TestANodeStartsOnTheTableThatAWipeHasLeft(t *testing.T) {
	if knownbug.Open(t, "S1204", `the data is refused`) {
		return
	}
	m := foundedMarks(t, grid.NodeID{})[0]
	state := filepath.Join(m.data, "state")
	if err := errors.Join(os.RemoveAll(m.data), os.MkdirAll(state, 0o700), os.WriteFile(filepath.Join(state, "000007.sst"), []byte("table"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := m.claim(); err != nil {
		t.Error(err)
	}
}
