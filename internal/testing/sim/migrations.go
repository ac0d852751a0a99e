package sim

import (
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// migrate upgrades a service with a migration. Each of its handlers checks that its code and its data belong together.
func (s *simulation) migrate(c *service, migration string) {
	c.edition = unsureEdition
	upgrade := &apiv1.UpgradeRequest{Address: c.address, Migration: migration, Module: &apiv1.Module{Code: testservice.Module(testservice.MigratedEdition)}}
	s.command(&request.Command{Key: s.operator.key(), CheckedVersion: new(uint64), Kind: &request.Command_Upgrade{Upgrade: upgrade}}, nil, func(err error) {
		s.say("migration of %s: %v", c.address, err)
		if s.count(unlessRefused("migration", err)); err == nil {
			c.edition = testservice.MigratedEdition
		}
		if err == nil && migration == testservice.FailingMigration {
			s.fail("an upgrade of %s succeeded, though its migration fails", c.address)
		}
	})
}

// migrateAmidCommands gives the service new rows, calls and a move at about the time of its migration.
func (s *simulation) migrateAmidCommands(c *service) {
	runs := func() int { return s.reached["event: migrated"] + s.reached["event: migration failed"] }
	before := runs()
	s.migrate(c, pick(s.Rand, testservice.Migration, testservice.Migration, testservice.FailingMigration))
	if s.hostile && s.Chance(0.5) { // so the registry is slow to hear that it has run
		s.repairAfter(s.Between(100*time.Millisecond, time.Second), s.sever(func(from, to grid.NodeID) bool {
			return from.Group < grid.Registry && to.Group == grid.Registry && runs() > before
		}))
	}
	for range 4 {
		s.later(s.Between(time.Millisecond, 500*time.Millisecond), func() {
			set := &request.Command_SetAudience{SetAudience: &apiv1.SetAudienceRequest{Address: c.address, Audience: &apiv1.Audience{All: true}}}
			s.command(&request.Command{Kind: set}, nil, func(error) {})
			s.perform(s.newSession(c), testservice.Task{})
		})
	}
	s.later(s.Between(time.Millisecond, 200*time.Millisecond), func() { s.bounce(c, 1) })
}
