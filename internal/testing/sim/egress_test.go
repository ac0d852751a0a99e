package sim

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

func TestEgressSeeds(t *testing.T) {
	sweep := Sweep{First: 1, Seeds: slow.Size(8, 48), Egress: true, Workers: runtime.GOMAXPROCS(0), MaxFailures: 3}
	summary := sweep.Run(t.Context())
	for _, r := range summary.Failures {
		t.Errorf("meridian sim --egress --seed %d --log\n%v", r.Seed, r.Err)
	}
	for _, state := range []string{
		"request ended with status 0", "request ended with status 1", "request ended with status 2", "request ended with status 3",
		"request sent again", "event: request offered again",
	} {
		if summary.Reached[state].Times == 0 {
			t.Errorf("no seed has reached: %s", state)
		}
	}
}

// S2700. By its reviews alone, this backlog takes minutes.
func TestABacklogOfRequestsGoesAsFastAsItsGatewayHasRoom(t *testing.T) {
	s := newSimulation(1, nil)
	s.setup = calm(1, 3)
	s.setup.gateways, s.setup.refusals = 1, true
	s.setup.drawn.values = map[string]int64{"Sender.QueuedBytes": 1, "Sender.ReserveFlights": 1}
	s.openWeb(0)
	result := s.play(func() {
		s.boot()
		s.deployErrands()
		for to := s.newSession(&service{address: s.web.addresses[0]}); s.web.made < 200; {
			s.sendErrand(to, testservice.Errand{Host: trustedHost, AtMostOnce: s.web.made%2 == 0, Timeout: 200 * time.Millisecond})
		}
		s.await(30*time.Second, func() string {
			return unless(len(s.web.visits) == 200, fmt.Sprint(len(s.web.visits), " requests have come"))
		})
		s.auditErrands()
	})
	if result.Err != nil || result.Reached["limit: Sender.QueuedBytes"] == 0 {
		t.Error(result.Err)
	}
}
