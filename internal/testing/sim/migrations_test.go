package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

func TestARowOrAMoveCannotUndoAMigrationThatTheRegistryHasNotHeardOf(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		c := services[0]
		s.migrate(services[1], testservice.Migration) // so that the group keeps the module
		s.migrate(c, testservice.FailingMigration)
		s.await(waitLimit, s.operator.pending)
		s.expect(s.reached["migration refused"] == 1, "a failing migration was not refused")

		stop := s.keepCalling(c, 20*time.Millisecond, testservice.Task{})
		s.outcomeOf(s.ask(c, testservice.Task{}))
		mend := s.cutLinks(0, grid.Registry)
		s.migrate(c, testservice.Migration)
		s.await(waitLimit, func() string {
			return unless(s.reached["event: migrated"] >= 2*len(s.groups[0].members), "the migration has not run")
		})
		s.setAudience(c, &apiv1.Audience{All: true}, func() {})
		move := s.startMove(c, 1)
		s.later(2*time.Second, func() {
			s.expect(c.edition == unsureEdition && s.reached["event: source began"] == 0, "the move has begun before the upgrade had ended")
			mend()
		})
		s.await(waitLimit, s.operator.pending)
		s.expect(c.edition == testservice.MigratedEdition, "the upgrade was refused")
		s.expectDone(move)
		stop()
	})
}

func TestADeletionEndsAMigrationWhoseGroupIsSilent(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		s.migrate(services[0], testservice.Migration)
		s.await(waitLimit, s.operator.pending)
		mend := s.cutLinks(grid.Registry, 0)
		s.migrate(services[1], testservice.Migration)
		s.later(time.Second, func() { s.delete(services[1]) })
		s.await(waitLimit, func() string { return unless(s.reached["migration refused"] == 1, "the upgrade has no answer") })
		mend()
	})
}

// What it wrote would be mixed with the backup's data, which could then never be loaded.
func TestNoMigrationRunsOnAServiceThatIsStillBeingLoaded(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		lost, b := s.deployOn(0, 1, 2)[2], s.newBackups()
		s.outcomeOf(s.ask(lost, testservice.Task{}))
		b.mustTake()
		s.killGroup(s.groups[2])
		dead := b.retireLast()
		s.forgetLines(lost)
		s.migrate(lost, testservice.Migration)
		s.await(waitLimit, s.operator.pending)
		b.loadServicesOf(dead)
		s.expect(s.reached["migration refused"] == 1, "the migration was not refused")

		s.expectReply(lost, grid.MethodResume, "", grid.RevivalOver)
		s.migrate(lost, testservice.Migration)
		s.await(waitLimit, s.operator.pending)
		s.expect(lost.edition == testservice.MigratedEdition, "the migration was refused after the revival too")
		s.checkRevived(lost, s.clients.outcomes)
	})
}
