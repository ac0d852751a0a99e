package host

import (
	"crypto/ed25519"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
)

// A backup has copied the key, and so ended it. The group has not heard from the registry since.
func TestAGroupThatIsCutOffBelievesNoKeyFromABackup(t *testing.T) {
	if knownbug.Open(t, "H1400", `the forged call has run`) {
		return
	}
	g := newWaryBench(t)
	owners := &control.Owners{Key: signer(1).Public().(ed25519.PublicKey)}
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Owners{Owners: owners}}).Encode())
	g.wait(24 * time.Hour)
	deed := &control.Deed{Service: uint32(far), Signature: ed25519.Sign(signer(1), grid.DeedStatement(far, 2))}
	if g.stream(2, call(a, 1, 0, "set"), (&control.Message{Kind: &control.Message_Deed{Deed: deed}}).Encode()); len(g.ran) > 0 {
		t.Error("the forged call has run")
	}
}
