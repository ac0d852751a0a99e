package replica

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/protocol/wire"
	"meridian/internal/testing/sim/simworld"
)

// An instructed gateway counts what it is told of the tenant acme.
type instructed map[outside.Verb]int

func (instructed) Lost(grid.NodeID) {}

func (g instructed) Receive(_ grid.NodeID, frame []byte) {
	if grid.FrameKind(frame[0]) != grid.FrameInstructions {
		return
	}
	var i outside.Instruction
	rest := wire.Read(frame[1:])
	if i.Read(&rest); i.Tenant == "acme" {
		g[i.Verb]++
	}
}

// P4302.
func TestEveryGatewayIsToldToExpectATenantThatMakesRequests(t *testing.T) {
	g, gateways := newTrio(t), []instructed{{}, {}, {}}
	leader := g.replicas[0]
	for i, gateway := range gateways {
		id := grid.NodeID{Group: grid.Gateways, Index: uint16(i)}
		g.NewLife(id, new(simworld.Hardware)).Listen(gateway)
		leader.Receive(id, []byte{byte(grid.FrameProbe)})
	}
	g.pass(100 * time.Millisecond)
	offer := outside.Instruction{Verb: outside.Offer, Tenant: "acme", Head: (&outside.Request{URL: "http://fine"}).Encode()}
	for range 2 {
		for range 10 {
			leader.sendToGateway(grid.AnyGateway, offer.Append([]byte{byte(grid.FrameInstructions)}))
		}
		g.pass(2 * time.Second)
	}
	offers := 0
	for i, told := range gateways {
		if offers += told[outside.Offer]; told[outside.Expect] != 2 {
			t.Errorf("gateway %d was told %d times, for two bursts", i, told[outside.Expect])
		}
	}
	if offers != 20 {
		t.Errorf("20 offers have come %d times", offers)
	}
}
