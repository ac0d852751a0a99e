package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/testing/sim/testservice"
)

// H806.
func TestATenantCanExportWhileAnotherReadsAllImages(t *testing.T) {
	shape := calm(1, 3)
	shape.limits = func(l *limits.Set) { l.Replica.ExportPageBytes.Set(1) }
	scenario(t, shape, func(s *simulation) {
		c := s.deployOn(0)[0]
		id := s.listServices(new(apiv1.ListServicesRequest))[0].Id
		beginExport := func(account string) {
			s.outcomeOf(s.ask(c, testservice.Task{Keys: 8, Writes: 2})) // so that no earlier image will do
			q := &control.Question{
				Asker: &control.Asker{Account: account, Id: s.Rand.Uint64(), PatienceNanos: int64(waitLimit)},
				Kind:  &control.Question_Export{Export: &control.ExportQuestion{Service: id, Reader: s.Rand.Uint64() | 1}},
			}
			var report *control.Report
			answered := false
			s.gateways[0].router.Ask(0, q, 15*time.Second, func(r *control.Report, _ error) { report, answered = r, true })
			s.await(waitLimit, func() string { return unless(answered, "an export has no answer") })
			s.expect(len(report.GetExport().GetNext()) > 0, "an export of %s is not under way: %v", account, report)
		}
		for range limits.Default().Transfer.MaxImages.Get() {
			beginExport("acme")
		}
		beginExport("zeta")
		s.expect(s.coverage.Has("Transfer.MaxImages"), "the replica has never run out of images")
	})
}
