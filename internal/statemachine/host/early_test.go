package host

import (
	"fmt"
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
)

func TestEarlyCallsLeaveRoomForTheOneThatTheyWaitFor(t *testing.T) {
	g := newBench(t)
	body := make([]byte, grid.MaxBodyBytes)
	for number := range uint64(defaults.Host.WaitingBytes.Get() / 2 / len(body)) {
		c := grid.ClientCall{To: a, Epoch: 1, Number: 2 + number, FirstSent: g.now, Method: []byte("set"), Body: body}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
	}
	held := g.host.rows[a].service.mail.HeldCalls()
	g.expect(held > 0 && g.answers[0].Status == grid.Taken && g.answers[held].Status == grid.Gap, "true")
	g.restart()
	g.client(1, g.now, "set")
	g.drain(nil) // each replaces a large value, and is charged for that
	g.expect(len(g.ran), fmt.Sprint(1+held))
	g.expect(g.host.rows[a].service.mail.HeldBytes(), "0")
	g.expect(g.host.waitingPool().Used, "0")
}
