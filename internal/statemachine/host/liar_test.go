package host

import (
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
)

func TestAnotherGroupCannotSpeakForAClient(t *testing.T) {
	g := newBench(t)
	c := grid.ClientCall{To: a, Epoch: 1, Number: 1, FirstSent: g.now, Method: []byte("set"), Body: []byte("1")}
	g.stream(1, c.Append(nil))
	g.expect(g.ran, "[]")
}

func TestAMovesSourceCannotSpeakForTheClientsOfOtherServices(t *testing.T) {
	g := newBench(t)
	g.host.heldCopies[1] = &heldCopies{source: 1} // as after a commit, while the source has yet to send its last copy
	c := grid.ClientCall{To: a, Epoch: 1, Number: 1, FirstSent: g.now, Method: []byte("set"), Body: []byte("1")}
	g.stream(1, (&control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: 1, Messages: [][]byte{c.Append(nil)}}}}).Encode())
	g.expect(g.ran, "[]")
}

// Group 2 has never had the caller or the callee, so it has nothing of theirs to send or to pass on.
func TestAnotherGroupCannotSpeakForAService(t *testing.T) {
	if knownbug.Open(t, "H30", `the forged call has run`) {
		return
	}
	g := newBench(t)
	if g.stream(2, call(a, 1, 0, "set")); len(g.ran) > 0 {
		t.Error("the forged call has run")
	}
}
