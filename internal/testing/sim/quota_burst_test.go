package sim

import (
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/sandbox"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// Each of three groups gets a call at the same moment, and the quota has room for one.
func TestABurstInSeveralGroupsDoesNotPassAQuotaOfBytes(t *testing.T) {
	if knownbug.Open(t, "K57", `calls have stored their bytes`) {
		return
	}
	scenario(t, calm(3, 3), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program { return hoarder{p} }
		services := s.deployForAcme(&apiv1.Quotas{Bytes: new(int64(1 << 20))}, 0, 1, 2)
		var results []func() router.Outcome
		for _, c := range services {
			results = append(results, s.tryOnce("acme", c, testservice.Task{}))
		}
		stored := 0
		for _, result := range results {
			if !strings.Contains(string(result().Body), "quota of bytes") {
				stored++
			}
		}
		s.expect(stored <= 1, "%d calls have stored their bytes", stored)
	})
}
