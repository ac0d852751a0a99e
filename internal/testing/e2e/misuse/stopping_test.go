//go:build slow

package misuse

import (
	"net/http"
	"testing"
)

// "No call fails", behind a load balancer that heeds /readyz.
func TestAGatewaySaysThatItIsStoppingWhileItStillServes(t *testing.T) {
	s := openWith(t, 1)
	check := func() int {
		status, _ := s.post(t.Context(), "", "/readyz", nil)
		return status
	}
	for range 3 {
		s.await("the gateway is ready", func() bool { return check() == http.StatusOK })
	}
	s.loads.Go(func() { s.gateway().Stop() })
	s.await("it is not", func() bool { return check() != http.StatusOK })
	if status := check(); status != http.StatusServiceUnavailable {
		t.Error("/readyz:", status)
	}
	if status, text := s.post(t.Context(), s.grid.Token(), "/v1/call/calm/count", nil); status != http.StatusOK {
		t.Error("a call:", status, text)
	}
}
