package grid

import "testing"

func TestOnlyAPeerOfOneEndMayRelay(t *testing.T) {
	gateway, otherGateway := NodeID{Gateways, 0}, NodeID{Gateways, 1}
	leader, follower, stranger := NodeID{Registry, 0}, NodeID{Registry, 1}, NodeID{3, 0}
	for _, c := range []struct {
		name                   string
		from, to, sender, self NodeID
		valid                  bool
	}{
		{"a follower passes a gateway's frame on", gateway, leader, gateway, follower, true},
		{"the leader takes it", gateway, leader, follower, leader, true},
		{"a gateway passes the leader's frame on", leader, gateway, leader, otherGateway, true},
		{"the gateway takes it", leader, gateway, otherGateway, gateway, true},
		{"another group's replica claims to speak for a gateway", gateway, leader, stranger, leader, false},
		{"it asks a follower to say so", gateway, leader, stranger, follower, false},
		{"it claims to speak for the leader", leader, gateway, stranger, gateway, false},
		{"a follower claims to speak for another group", stranger, leader, follower, leader, false},
	} {
		frame := Relay{c.from, c.to, []byte{byte(FrameProbe)}}.Frame()
		if relay, valid := OpenRelay(frame[1:], c.sender, c.self); valid != c.valid || relay.From != c.from || relay.To != c.to {
			t.Errorf("%s: got %v, %t", c.name, relay, valid)
		}
	}
}
