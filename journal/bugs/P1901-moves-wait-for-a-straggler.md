# P1901: moves wait for a follower that stays behind

No answer was wrong, and a service ran while its move waited.

**Found by** the model that wrote [S1900](S1900-an-awaited-copy-was-read-back-in-short-steps.md)'s fix, with which the test of [P1640](P1640-moves-waited-for-one-slow-follower.md) failed. With more moves it failed without that fix too.

**How it shows.** [The manual](../../docs/pacing.md) says that a move doesn't wait for one replica of five. In the simulation 16 services moved, a second apart, to a group with one slow follower. These many took over a second:

| each service | before | with both fixes |
|---|---|---|
| 96 KiB | 7, up to 1.6 s | none |
| 160 KiB | 3, up to 5.7 s | 1, for 3.6 s |
| 320 KiB | 6, up to 10.3 s | 2, up to 10.4 s |

**The cause.** Since [S531](S531-a-replica-left-behind-lost-ground.md) no service is frozen while a replica that has been behind for a while is getting on. That while was 1.25 s.
But since [S641](S641-moves-outpace-a-slow-follower.md) such a replica fetches its copies ahead, and usually catches up by itself.

**The first fix.** It was waited for only after a whole `CopyGrace`, which is 10 s. In the tests of S531 and S641 it falls 0.4 and 3.8 s behind, as it did.

**What it costs.** A follower that can't carry the moves is not ready for longer, before they pause for it.

**What failed.** Never to wait for it. `TestAReturningFollowerCatchesUpWhileMovesKeepComing` then failed: its follower stayed at one takeover after another, 16 entries behind, and was not ready.
That is [S1280](S1280-a-slow-follower-is-never-ready-amid-moves.md), whose page says what a fix of both needs.

**The second fix.** No move waits for a straggler at all. That returning follower is now ready, since it is under 5 s behind. One whose link can't carry the moves loses ground until they end.
`TestAStragglerIsGivenTheGraceForACopy` demanded the opposite of this bug's test, for the same follower, and is gone with the rule.

**The tests.** `sim`: `TestMovesDoNotWaitForAFollowerThatIsAFewSecondsBehind` and `TestALongRunOfMovesDoesNotWaitForOneSlowFollowerOfFive`.
