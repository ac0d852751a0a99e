package localgrid

import (
	"fmt"
	"testing"
	"time"
)

// A gateway that is down holds nothing, and must find its port free when it is started again.
func TestANewGatewayIsNotGivenThePortOfAnEarlierOne(t *testing.T) {
	began := time.Now()
	var ports claims
	defer ports.release()
	address, err := ports.claim(0, "")
	if err != nil {
		t.Fatal(err)
	}
	offered := false
	for at, end := began, time.Now().Add(portTick); at.Before(end); at = at.Add(portTick) {
		offered = offered || address == fmt.Sprint("127.0.0.1:", portAt(at))
	}
	if !offered {
		t.Errorf("%s was not on offer when it was claimed", address)
	}
	seen := map[int]bool{}
	for tick := range quietPorts().size() {
		port := portAt(began.Add(time.Duration(tick) * portTick))
		if seen[port] || port < quietPorts().first || port > quietPorts().last {
			t.Fatalf("port %d is offered after %d ticks", port, tick)
		}
		seen[port] = true
	}
}

func TestPortsAvoidThoseOfOutgoingConnections(t *testing.T) {
	for outgoing, want := range map[string]portRange{
		"32768\t60999\n": {16384, 32767},
		"16384\t32767\n": {32768, 65535},
		"1024\t9999\n":   {16384, 65535},
		"1024\t65535\n":  {16384, 32767}, // none is safe
		"":               {16384, 32767},
	} {
		if got := portsOutside(outgoing); got != want {
			t.Errorf("beside %q the ports are %v, want %v", outgoing, got, want)
		}
	}
}
