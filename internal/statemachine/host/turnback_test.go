package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
)

// P550.
func TestCallsThatWaitLongAreTurnedBackOnRequestButForOneThatHasBegun(t *testing.T) {
	for begun, want := range []string{"[13 12 11]", "[13 12]"} {
		g := newBench(t)
		turnedBack := func() string {
			g.answers = nil
			g.apply(machine.Inputs{}.Calls(wire.Bytes(wire.Bytes(nil, grid.AppendTurnBack(nil, 1<<20, 1)), grid.AppendTurnBack(nil, a, 1))))
			var numbers []uint64
			for _, answer := range g.answers {
				g.expect(answer.Status, fmt.Sprint(grid.Busy))
				numbers = append(numbers, answer.Number)
			}
			return fmt.Sprint(numbers)
		}
		for n := range uint64(13) {
			if g.client(n+1, g.now, "ask"); n == 9 {
				g.hearOfBacklog(5 * time.Second)
			}
		}
		g.expect(turnedBack(), "[]")
		g.wait(300 * time.Millisecond)
		s := g.host.rows[a].service
		s.drawn[fromClients] = uint64(begun)
		g.expect(turnedBack(), want)
		g.expect(s.mail.Clients.Len(), fmt.Sprint(begun))
	}
}
