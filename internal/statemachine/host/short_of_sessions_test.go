package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
)

// Its timers have taken its equal part of a pool that is now full, so it has only the reserve for its sessions.
func TestAServiceWhoseOtherRecordsLeaveNoRoomForgetsItsSessionsAfterAnOutage(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) == "timer" {
			return h.SetTimer(m.Body, int64(g.now.Add(10000*time.Hour)), m.Method, make([]byte, 4000))
		}
		return h.Reply(nil)
	}
	for number := range uint64(1000) {
		g.expect(g.client(number+1, g.now, "timer"), fmt.Sprint(number+1, " replied"))
	}
	g.host.shards[0].ledger.RecordBytes += g.host.limits.RecordBytes.Get() // of neighbours
	for _, outage := range []time.Duration{0, 48 * time.Hour} {
		g.observations = &control.Observations{Wall: new(int64(g.now.Add(outage)))}
		g.wait(time.Second)
	}
	g.observations = nil
	for session := range uint64(180) { // the reserve holds 128
		c := grid.ClientCall{To: a, Epoch: 1, Session: grid.SessionID{session + 1}, Number: 1, FirstSent: g.now.Add(48 * time.Hour), Method: []byte("get")}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
		g.expect(g.told(), "1 replied")
		if session%60 == 59 {
			g.passSeconds(2 * grid.SessionTTL)
		}
	}
}
