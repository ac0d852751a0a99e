package admin

import (
	"log/slog"
	"path/filepath"
	"reflect"
	"testing"

	"meridian/internal/identity/token"
	"meridian/internal/identity/topology/fliptest"
)

func TestADamagedNoteStaysOutOfTheAuditTrail(t *testing.T) {
	s := &Server{cfg: Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, lateNotes: make(chan note, 1)}
	n := note{noteFormat, token.Claims{Subject: "ann", Role: token.Operate}, notePrefix + "1.json", "", "trust-disks", "group 1"}
	s.keep(n)
	if s.loadNotes(); len(s.lateNotes) != 1 || !reflect.DeepEqual(<-s.lateNotes, n) {
		t.Fatal("a sound note was not taken up")
	}
	fliptest.EachBit(t, filepath.Join(s.cfg.Dir, n.Key), func() {
		if s.loadNotes(); len(s.lateNotes) > 0 {
			if got := <-s.lateNotes; !reflect.DeepEqual(got, n) {
				t.Fatalf("the trail would have %+v", got)
			}
		}
	})
}
