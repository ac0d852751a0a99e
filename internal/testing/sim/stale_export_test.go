package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/testing/sim/testservice"
)

// exportDigest asks a group's leader for an export through a gateway, again and again until it begins one.
func (s *simulation) exportDigest(g *group, service uint32) uint64 {
	var page *control.ExportPage
	for began := s.Now(); page == nil; s.pass(10 * time.Millisecond) {
		s.expect(s.Now()-began < waitLimit, "no export has begun")
		answered := false
		question := &control.Question{Kind: &control.Question_Export{Export: &control.ExportQuestion{Service: service}}}
		s.gateways[0].router.Ask(g.id, question, 15*time.Second, func(r *control.Report, _ error) { page, answered = r.GetExport(), true })
		s.await(waitLimit, func() string { return unless(answered, "an export has no answer") })
	}
	return page.Digest
}

// A disk doesn't say that its last entry was committed. So after a power cut a leader knows that only once it has committed
// one of its own, which takes a majority that has finished its replay. It must not answer before.
func TestAnExportAfterAPowerCutHoldsTheLastConfirmedCall(t *testing.T) {
	t.Parallel()
	for name, drag := range map[string]time.Duration{"quick followers": 0, "followers that replay for longer": time.Second} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(1, 7), func(s *simulation) {
				keeper, g := s.deployOn(0)[0], s.groups[0]
				for range 100 {
					s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
				}
				for _, m := range g.members {
					m.cutPower()
				}
				for _, m := range g.members[1:] {
					m.hardware.Drag[world.Compute] = drag
				}
				for _, m := range g.members {
					m.start()
				}
				s.pass(200 * time.Millisecond)
				first := s.exportDigest(g, 1)
				s.await(waitLimit, s.unreadyReplicas)
				s.pass(5 * time.Second)
				later := s.exportDigest(g, 1)
				s.expect(first == later, "the export has the digest %x, and lacks a confirmed call: with no call since, it is now %x", first, later)
			})
		})
	}
}
