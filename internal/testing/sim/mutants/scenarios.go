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
	"pass-on-a-page-of-another-round":          {"./internal/replica/transfer", "TestAPasserSharesOnlyThePagesOfOneRound"},
	"give-up-after-one-wrong-copy":             {simPackage, "TestOneWrongSenderCostsAMoveOnlyTime"},
	"fetch-wrong-copies-for-ever":              {simPackage, "TestAMoveFromMostlyWrongSendersIsAborted"},
	"share-the-pages-of-a-suspect-source":      {simPackage, "TestAWrongSenderSpoilsOnlyAMinorityOfTheNextMovesCopies"},
	"take-over-with-a-wrong-copy":              {simPackage, "TestAMoveFromMostlyWrongSendersIsAborted"},
	"sum-a-passed-page-anew":                   {"./internal/replica/transfer", "TestDamageInAPassersMemoryShows"},
	"run-ahead-of-the-majority":                {"./internal/replica/transfer", "TestAPasserKeepsItsPeersNearTheMajority"},
	"ask-a-silent-passer-again":                {simPackage, "TestACopyOutlivesAPasser"},
	"keep-a-slow-passer":                       {"./internal/replica/transfer", "TestOnlyTheReplicaThatMadeAStripeSlowIsLeftOut"},
	"believe-a-result-below-its-floor":         {simPackage, "TestAFollowerThatIsBehindAnswersNoQuery"},
	"take-a-read-index-from-a-minority":        {simPackage, "TestAFormerLeaderThatWasPausedGivesNoStaleAnswer"},
	"take-a-read-index-from-an-old-disk":       {simPackage, "TestARestoredOldDiskGivesNoReadIndex"},
	"count-both-copies-of-a-replica":           {"./internal/replica/consensus", "TestOnlyOneCopyOfAReplicaCounts"},
	"seat-a-life-that-may-be-dead":             {"./internal/replica/consensus", "TestALateMessageOfADeadProcessUnseatsNobody"},
	"trust-a-disk-that-is-founded-again":       {"./internal/replica/consensus", "TestDisksThatAreFoundedAgainMakeNoMajority"},
	"take-the-earliest-log-for-a-read-index":   {simPackage, "TestAFollowerThatIsBehindAnswersNoQuery"},
	"query-a-frozen-service":                   {simPackage, "TestAFrozenSourceAnswersNoQuery"},
	"show-a-tentative-state":                   {simPackage, "TestAQueryShowsNoEntryThatIsNotCommitted"},
	"show-an-unverified-state":                 {simPackage, "TestAQueryShowsNoStateOfAReplicaThatHasDiverged"},
	"show-the-later-side-of-a-cut":             {simPackage, "TestAQueryWaitsForABackupsCut"},
	"query-an-unmigrated-instance":             {simPackage, "TestAQueryHasAnInstanceMigrateFirst"},
	"believe-the-sum-of-a-batch-in-the-log":    {"./internal/statemachine/host", "TestPairsThatDoNotAddUpEndAMoveThroughTheLog"},
	"weigh-a-service-before-saving-it":         {"./internal/statemachine/host", "TestTwinsAgreeOnWhetherAServiceGoesThroughTheLog"},
	"freeze-without-the-registrys-answer":      {simPackage, "TestAServiceIsNotFrozenJustAfterTheRegistryWentDown"},
	"let-the-last-batch-speak-for-its-entry":   {"./internal/statemachine/host", "TestNoBatchReachesTheIndexOfItsSeal"},
	"instances-share-their-keys":               {simPackage, "TestClassSeeds"},
	"grant-a-second-claim":                     {"./internal/statemachine/host", "TestAnOutageOfItsGroupCostsAClaimedRequestOneReview"},
	"reject-after-a-silence":                   {"./internal/statemachine/host", "TestARequestThatASilentGatewayMayHaveSentIsLostAndNotRejected"},
	"scan-beyond-an-instance":                  {"./internal/statemachine/host", "TestAScanEndsWithItsInstance"},
	"answer-another-instances-ticket":          {simPackage, "TestClassSeeds"},
	"keep-a-destroyed-instances-work":          {simPackage, "TestClassSeeds"},
	"skip-an-instances-migration":              {simPackage, "TestClassSeeds"},
	"one-session-for-all-instances":            {simPackage, "TestClassSeeds"},
	"take-an-earlier-lease-for-a-later":        {simPackage, "TestClassSeeds"},
	"drop-inline-copies-unconfirmed":           {simPackage, "TestSmallOutcomesOutliveTheGroupThatWasForwardingThem"},
	"erase-on-the-stable-index-alone":          {simPackage, "TestAStarvedReplicaKeepsItsStateUntilAMajorityWithANewerOneIsInTouch"},
	"expire-calls-by-an-unsettled-clock":       {simPackage, "TestALongStepOfMostClocksCostsOnlyTime"},
	"judge-a-deadline-by-the-calendar":         {simPackage, "TestADeadlineIsAsFarOffAsItsCallerMeant"},
	"lead-on-without-commits":                  {simPackage, "TestALeaderThatHearsAMajorityButCannotCommitStepsDown"},
	"lead-on-with-too-few-copiers":             {simPackage, "TestALeaderThatHearsTooFewCopiersGivesWay"},
	"leader-ignores-its-followers-commit":      {"./internal/replica/consensus", "TestALeaderTakesACommitThatOnlyAFollowerKnows"},
	"leader-needs-no-witnesses":                {simPackage, "TestADivergedLeaderWithABareMajorityGivesNoWrongAnswer"},
	"rely-on-old-disks-without-a-power-cut":    {simPackage, "TestAMinorityOfOldDisksDoesNotOutvoteAPausedReplica"},
	"run-a-lost-call-after-the-revived-ones":   {simPackage, "TestALostServicesCallDoesNotRunAfterTheRevivedOnes"},
	"skip-beyond-the-stable-index":             {"./internal/replica/consensus", "TestALogSkipsNoFurtherThanItsStateOrTheStableIndex"},
	"skip-beyond-the-state":                    {"./internal/replica/consensus", "TestALogSkipsNoFurtherThanItsStateOrTheStableIndex"},
	"take-a-state-that-lacks-a-copy":           {simPackage, "TestASlowFollowerKeepsACopyThatItsPeerLacks"},
	"offer-an-unstable-takeover":               {"./internal/replica/catchup", "TestAStateIsOfferedOnlyOnceItsTakeoversAreStable"},
	"count-behind-the-leaders-log":             {simPackage, "TestAFollowerDoesNotCountUntilItsDeltaHasClosedTheGapInItsLog"},
	"wait-for-a-delta-for-ever":                {simPackage, "TestAStuckFollowerThatGetsNoDeltaFetchesAWholeState"},
	"outline-no-keys":                          {"./internal/storage/store", "TestADeltaBringsOnlyWhatHasChanged"},
	"install-without-the-totals":               {"./internal/storage/store", "TestADeltaThatDoesNotAddUpIsNotInstalled"},
	"install-in-two-steps":                     {"./internal/storage/store", "TestAPowerCutDuringAnInstallLeavesOneCheckpointOrTheOther"},
	"keep-a-cached-key-that-a-delta-changes":   {"./internal/storage/store", "TestADeltaBringsOnlyWhatHasChanged"},
	"drop-a-space-that-is-only-empty":          {"./internal/storage/store", "TestADeltaDropsReplacesAndSparesSpaces"},
	"wall-time-never-goes-back":                {simPackage, "TestALongStepOfMostClocksCostsOnlyTime"},
	"leave-a-groups-own-spaces-without-totals": {"./internal/storage/store", "TestEverySpaceButACopyHasATotal"},
	"check-only-services-in-a-delta":           {simPackage, "TestAnEmptiedHistorySpoilsNoPeersTable"},
	"restore-a-space-that-has-no-total":        {"./internal/storage/store", "TestNoCatchUpTakesAnySpaceThatThePeersDiskHasWrong"},
	"inherit-a-state-unchecked":                {simPackage, "TestARolloutRebuildsAReplicaWhoseOwnSpacesWereWrong"},
	"give-away-a-disputed-inheritance":         {simPackage, "TestARolloutGivesAwayNoInheritedStateThatIsDisputed"},
	"hash-none-of-the-groups-own-writes":       {"./internal/statemachine/host", "TestTheHashCoversTheGroupsOwnState"},
	"skip-a-tenant-that-has-changed-back":      {"./internal/statemachine/host", "TestATenantsRecordIsWrittenAgainThoughItHasChangedBack"},
	"offer-a-delta-that-has-no-room":           {simPackage, "TestADeltaEndsBeforeEitherDiskIsLow"},
	"fill-a-disk-with-a-delta":                 {simPackage, "TestADeltaEndsBeforeEitherDiskIsLow"},
	"send-a-delta-from-a-low-disk":             {simPackage, "TestADeltaEndsBeforeEitherDiskIsLow"},
	"keep-nothing-of-an-unfinished-delta":      {simPackage, "TestAStuckFollowersDeltaResumes"},
	"reuse-a-table-with-another-value":         {"./internal/storage/store", "TestADeltaResumesAfterAPowerCutWithALaterCheckpoint"},
	"forget-the-history-while-cut-off":         {simPackage, "TestAFollowerThatWasCutOffForMinutesIsSentOnlyWhatHasChanged"},
}

// trials has, for each wide mutant that only one kind of trouble brings out, the name of that trial.
var trials = map[string]string{
	"an-era-stays-recent":                    "clocks were ahead",
	"believe-lost-at-once":                   "retirement",
	"call-a-condemned-group":                 "presumed dead",
	"call-a-denounced-group":                 "presumed dead",
	"call-without-a-lease":                   "presumed dead",
	"charge-arriving-writes-to-nothing":      "long pause",
	"count-an-outage-against-a-reply":        "long outage",
	"delete-nothing-that-is-in-a-move":       "retirement",
	"erase-on-the-stable-index-alone":        "starved replicas",
	"give-up-a-state-at-the-takeover":        "lone holder",
	"lead-on-with-too-few-copiers":           "links stay cut",
	"lead-on-without-commits":                "links stay cut",
	"lease-from-any-group":                   "presumed dead",
	"rebase-at-the-commit":                   "holders behind the log",
	"release-before-the-takeover-is-stable":  "holders behind the log",
	"rely-on-old-disks-without-a-power-cut":  "old disks",
	"run-a-lost-call-after-the-revived-ones": "revival",
	"tolerate-only-one-old-disk":             "old disks",
	"truncate-beyond-the-stable-index":       "holders behind the log",
	"vouch-for-any-life":                     "old disks",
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
