package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/machine"
)

// L818, L819.
func TestAClosedServiceGivesTheOutcomesOfEarlierCallsAndRunsNoNewOne(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	set := func(openTo ...string) {
		g.rows(&control.Row{Service: 10, Address: "acme:10", Epoch: 1, Access: &control.Access{Tenant: "acme", OpenTo: openTo}})
	}
	bob, stamp := grid.NewCaller("zeta", "bob", false), g.now
	send := func(number, received uint64, stamp grid.Time) grid.Status {
		c := grid.ClientCall{To: 10, Epoch: 1, Caller: bob, Number: number, Received: received, FirstSent: stamp, Method: []byte("set")}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
		return g.lastStatus()
	}
	fates := func() []control.Fate {
		q := &control.FateQuestion{Service: 10}
		for number := range uint64(3) {
			q.Calls = append(q.Calls, &control.FateQuestion_Call{Caller: bob, Number: number + 1, FirstSent: int64(stamp)})
		}
		return g.host.Answer(&control.Question{Kind: &control.Question_Fate{Fate: q}}).Fates
	}
	set("zeta")
	g.expect(send(1, 0, stamp) == grid.Replied && send(3, 0, stamp) == grid.Taken, "true")
	g.expect(fates(), "[FATE_RAN FATE_UNSURE FATE_WAITING]")
	set()
	g.expect(fates(), "[FATE_RAN FATE_SHUT_OUT FATE_WAITING]")
	g.expect(send(1, 0, stamp) == grid.Replied, "true")
	g.expect(send(2, 0, stamp) == grid.Private && send(1, 0, stamp+1) == grid.Private, "true")
	g.expect(send(1, 1, 0) == grid.Expired && send(1, 0, stamp) == grid.Expired, "true") // it has been acknowledged

	s := g.host.rows[10].service // as if it had just arrived, from a group that is down (L1101)
	own := s.space
	s.space = keyspace.Arrived(7)
	g.awaitHeld(7, 1)
	g.expect(fates(), "[FATE_RAN FATE_UNSURE FATE_WAITING]")
	s.space = own
	g.host.endCopiesFrom(1)

	s.standIn = true // as if it had lost its records
	g.expect(fates(), "[FATE_RAN FATE_UNSURE FATE_WAITING]")
	s.standIn = false

	g.passSeconds(20 * time.Minute) // the session is forgotten (L1102)
	g.expect(fates()[0], "FATE_RAN")
	g.expect(send(1, 0, stamp) == grid.Expired && send(2, 0, stamp) == grid.Expired && send(1, 0, g.now) == grid.Private, "true")
}
