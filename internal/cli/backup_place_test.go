package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"meridian/internal/backup"
	"meridian/internal/backup/place"
)

type unwritablePlace struct{ place.Place }

func (unwritablePlace) Put(context.Context, string, []byte) error {
	return errors.New("we encountered an internal error, please try again")
}

// S1146.
func TestABackupCanBeUsedWhateverKeepsItsMarkFromBeingWritten(t *testing.T) {
	var said strings.Builder
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	cmd.SetErr(&said)
	release, err := useBackup(cmd, unwritablePlace{new(place.Memory)}, &backup.Manifest{ID: "1"}, "group1")
	if err != nil || !strings.Contains(said.String(), "stop whatever prunes") {
		t.Fatalf("%v, after saying %q", err, said.String())
	}
	release()
}
