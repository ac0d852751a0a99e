package main

import (
	"context"
	"fmt"
	"strings"
)

// A scenario is a test that sets up its case directly.
type scenario struct{ pkg, test string }

const simPackage = "./internal/testing/sim"

// scenarios has, for each mutant that seeds are slow to catch, a test that must fail with it.
var scenarios = map[string]scenario{
	"a-full-window-is-never-polled":         {simPackage, "TestAStreamGoesOnAfterAFullWindowWasLost"},
	"charge-arriving-writes-to-nothing":     {simPackage, "TestTheWritesOfAnArrivingServiceDoNotFillItsDestination"},
	"delete-nothing-that-is-in-a-move":      {simPackage, "TestADestinationThatIsDestroyedAtTheCommitCanBeRetired"},
	"erase-on-the-stable-index-alone":       {simPackage, "TestAStarvedReplicaKeepsItsStateUntilAMajorityWithANewerOneIsInTouch"},
	"expire-calls-by-an-unsettled-clock":    {simPackage, "TestALongStepOfMostClocksCostsOnlyTime"},
	"give-up-a-state-at-the-takeover":       {simPackage, "TestALoneHolderGivesItsPeersTheCopy"},
	"judge-a-deadline-by-the-calendar":      {simPackage, "TestADeadlineIsAsFarOffAsItsCallerMeant"},
	"jump-on-the-replicas-word-alone":       {simPackage, "TestAGroupTakesNoJumpOnItsReplicasWordAlone"},
	"keep-the-code-of-a-failed-migration":   {simPackage, "TestARowOrAMoveCannotUndoAMigrationThatTheRegistryHasNotHeardOf"},
	"lead-on-with-too-few-copiers":          {simPackage, "TestALeaderThatHearsTooFewCopiersGivesWay"},
	"leader-ignores-its-followers-commit":   {"./internal/replica/consensus", "TestALeaderTakesACommitThatOnlyAFollowerKnows"},
	"leader-needs-no-witnesses":             {simPackage, "TestADivergedLeaderWithABareMajorityGivesNoWrongAnswer"},
	"rebase-at-the-commit":                  {simPackage, "TestTheLastHolderKeepsItsStateWhoeverIsElected"},
	"rely-on-old-disks-without-a-power-cut": {simPackage, "TestAMinorityOfOldDisksDoesNotOutvoteAPausedReplica"},
	"rows-undo-a-migration":                 {simPackage, "TestARowOrAMoveCannotUndoAMigrationThatTheRegistryHasNotHeardOf"},
	"take-over-with-a-wrong-copy":           {simPackage, "TestACopyThatIsWrongCostsOnlyThatCopy"},
	"wall-time-never-goes-back":             {simPackage, "TestALongStepOfMostClocksCostsOnlyTime"},
}

// catch returns nil if the test fails with the mutant, whose source it keeps in dir.
func (s scenario) catch(ctx context.Context, m mutant, dir string) error {
	err := m.runGo(ctx, dir, "test", "-vet=off", "-tags=slow", "-run=^"+s.test+"$", s.pkg)
	if err == nil {
		return fmt.Errorf("it survived %s, or that test is gone", s.test)
	} else if strings.Contains(err.Error(), "--- FAIL: "+s.test) {
		return nil
	}
	return err
}
