package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/loopdisk"
)

// S1204.
func TestWhatAWipeHasLeftIsKnownUnderAnotherDeviceNumber(t *testing.T) {
	for kind, options := range map[string]string{"ext4": "defaults", "xfs": "nouuid"} {
		t.Run(kind, func(t *testing.T) {
			own, other := loopdisk.New(t, kind, options), loopdisk.New(t, kind, options)
			m := foundedMarks(t, grid.NodeID{})[0]
			m.data = own.Dir
			m.noteClaim()
			for _, d := range []*loopdisk.Disk{own, other} {
				state := filepath.Join(d.Dir, "state")
				if err := errors.Join(os.Mkdir(state, 0o700), os.WriteFile(filepath.Join(state, "000007.sst"), nil, 0o600)); err != nil {
					t.Fatal(err)
				}
			}
			own.Renumber()
			if err := m.claim(); err != nil {
				t.Errorf("its own disk is refused: %v", err)
			}
			m.data = other.Dir
			if err := m.claim(); !errors.Is(err, errForeign) {
				t.Errorf("the claim of another disk has ended with %v", err)
			}
		})
	}
}
