package host

import (
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

func TestAnotherGroupCannotSpeakForAClient(t *testing.T) {
	g := newBench(t)
	c := grid.ClientCall{To: a, Epoch: 1, Number: 1, FirstSent: g.now, Method: []byte("set"), Body: []byte("1")}
	g.stream(1, c.Append(nil))
	g.expect(g.ran, "[]")
}

func TestAMovesSourceCannotSpeakForTheClientsOfOtherServices(t *testing.T) {
	g := newBench(t)
	g.awaitHeld(1, 1)
	c := grid.ClientCall{To: a, Epoch: 1, Number: 1, FirstSent: g.now, Method: []byte("set"), Body: []byte("1")}
	g.stream(1, (&control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: 1, Messages: [][]byte{c.Append(nil)}}}}).Encode())
	g.expect(g.ran, "[]")
}
