# Checks that were put back

**The problem.** Between d62a20c and a3ed2929 twenty checks were made weaker, most of them just after they had failed. A model that had written none of those changes put fourteen of them back, replaced them or judged them.
The numbers are those of the list that was made of them. The other six belong to bugs with pages of their own.

**How it was measured.** An allowance that one seed in thousands needs is not tested by a hundred seeds. So seeds from 58000000 on were chosen by the limits and trials that they draw, and only those were run.
Runs on real processes had 3 cores of a busy machine.

## The seeds

| | the allowance | now | chosen seeds |
|---|---|---|---|
| 7 | Moves stopped for a replica that they outpaced, and it had a second minute | **Gone.** | 25 of those trials among many modules pass. One that was chosen for row 10 fails: [S1280](bugs/S1280-a-slow-follower-is-never-ready-amid-moves.md) |
| 8 | A service's long rest put off every wait, by up to 2 minutes | **Replaced.** Every wait has its old limit. A seed with long handlers and a lowered `HoldUp` has a `LongestRest` of 10 s at most, which is more than those earn by default. `TestALongRestHoldsUpOnlyItsService` has a rest of 40 s | With no allowance and no bound, 1 of 25 failed: 58003188, whose `HoldUp` of 24 ms orders rests of 30 s. With the bound 70 pass |
| 9 | The leap in time came after 20 s, though a replica wasn't ready | **Gone.** | 25 with room for few outcomes pass |
| 10 | A staged move was finished though it wasn't ready | **Gone.** | 24 of 25 whose sources keep under 65 bytes of changes pass. The other is S1280 |
| 11 | The followers of some restored grids had longer to become level | **Gone.** | 80 pass. The allowance would have applied to 12 |
| 17 | Revivals drew no limit on a handler's writes | **Drawn again.** The simulated operator divides its pages to fit. A real grid always has the default | 2 of 10 failed with whole pages. With divided ones 40 pass |
| 17 | A surge's calls could take 2 µs | **At least 4 ms again, unless the seed lowers `MaxWork`.** There it is still weaker than at first. At a tenant with a quota it lasts 0.5 s, as it first did everywhere | With no exception 141 of 142 with short entries passed. Seed 182 failed: it lowers both limits on an entry's work, and its group had logged 133,000 entries

The seeds for which rows 9 to 11 were made take other courses today, and nothing in the product was changed for them. So their faults may still be there, and a large sweep would now show them.

**A second reader** found rows 8 and 17 still weaker than at first, and three other checks too.

| check | now |
|---|---|
| Rests of 10 s at most | The bound has gone, with no allowance in its place. 13 seeds with a `HoldUp` under 30 ms pass, as does 58003188, which takes another course today. A seed in which two such rests meet one call would still fail. `TestACallToARestingServiceEndsWhateverHappensMeanwhile` adds a kill, a power cut and a move |
| Small calls in a surge | They take at least 4 ms in every seed. That showed [S1591](bugs/S1591-a-backlog-took-minutes-with-a-tiny-budget.md) |
| `flushTwice` restarted the host | Each of its tests runs both with and without those restarts |
| No test raced a call with a first `open` | `TestACallAfterAFirstOpenIsNotRefusedByAnOlderLookup` |
| Scenarios had no deeds | All have. That changed their delays, and showed [S1592](bugs/S1592-an-image-for-a-peer-starves-a-full-follower.md). Two scenarios had rested on their seed: one cut a link up to 5 ms late, and one didn't expect its callee to reject a call on purpose |

## Other tests

| | the change | as strict? | now |
|---|---|---|---|
| 6 | The demo's waits had to fall under 100 ms, and no longer to a tenth of their peak | **No.** | It demands both. It passed 4 of 4 runs on 2 cores, two of them narrowly, and 2 of 2 on 3. Its workload is still the easier one |
| 12 | `status` was asked about bursts, and no longer about a flood | **No.** | `TestStatusHidesNothingOfALastingFlood` has the old load. The service must be named while calls wait, and its refusals listed. The old demand, that some call waits, is not promised |
| 14 | The test of a slow leader and a missing copy had a longer grace | Yes for its own case, but nothing else had the defaults | The old form's hand-overs were traced, and are right. The replica catches up, and gets the lead from a throttled leader (D84). It gives that back, since it can't reach the source (D46). `TestTheLeadDoesNotGoRoundBetweenSlowReplicasAndOneThatIsCutOff` allows none before the catch-up, and 4 in 50 s |
| 15 | No simulated table was torn, or damaged during a compaction | **No.** | Scenarios must replay, so `store` has those cases: `TestAPowerCutThatTearsATableIsHarmless`, `TestDamageDuringACompactionGivesNoWrongValue` |
| 16 | `flip-last` doesn't pause its move. Refused probes are one finding | Yes, by reading. The old pause ended before the damage, and `flip-verified` damages a paused copy. A move that isn't committed, or one refused probe, still fails the run | Unchanged |
| 18 | The mutant `drop-inline-copies-unconfirmed` was deleted | **No.** | It is back. `TestSmallOutcomesOutliveTheGroupThatWasForwardingThem` loses 4 of 5 replies with it. Seeds were not tried again |
| 19 | The test of a paused registry began again after any abort | **No.** | Only after one for the limit on a freeze, and only if that much time has passed. No run has reached that branch |
| 20 | `go test ./...` leaves sizes and tests to the tag `slow` | In CI, yes | Unchanged. Their full sizes can't fit ten minutes on 2 cores |

## The waits after faults

Rows 3 and 4 were that the check from outside had gone from a slack of 1 or 2 to 3 and a tmpfs, and that P642's symptom had lost its number and its test.
The symptom has both again, as [S963](bugs/S963-a-loaded-restart-outlasts-ten-seconds.md), whose page has runs with a slack of 1 on a disk. The simulation holds loaded restarts to the promised 10 s.

But on real processes CI allowed 100 s, and never ran `restart-two` or timed a lost leader. Its part `waits` now runs five such scenarios alone, with groups of 3 and no tmpfs of their own.
These are the seconds of four runs with a slack of 2, on 3 cores of a machine whose load was over 100. The first failed.

| | promised | | | | |
|---|---|---|---|---|---|
| a leader is killed or paused | 1 | 0.42 | 0.40 | 0.43 | 0.38 |
| a link is cut one way | 3 | 0.89 | 1.04 | 0.99 | 0.87 |
| a restarted group serves | 3 | 2.47 | 2.20 | 2.08 | 1.92 |
| the last outcome after `restart-loaded` | 10 | **11.4** | **10.6** | 8.7 | 6.6 |
| and after `restart-two` | 10 | **21.6** | **11.6** | 7.6 | 7.1 |

So CI has a slack of 3, which is still weaker than the promise. A smaller one may do on its 32 idle cores, but that was not measured.

## What CI had never checked

| | now |
|---|---|
| A rollout's longest wait | The part `rollouts` runs last and alone, and allows 3 s. From the last release it was 0.8 and 1.2 s. From the first, with 23 nodes on 3 cores, it was 2.95 and 2.5 s |
| `TestLeadersAreKilledAtEveryStep` | That part runs its 18 cases. Each takes about 5 minutes of CPU. Twelve were run once, with no error: all but `staged/lost`, `started/lost`, `opened/restarted`, `fenced/restarted` and the two of `exec` |
| The flooded catch-up on btrfs | Still not run: see [S590](bugs/S590-a-full-btrfs-is-slow.md) |
| Scenarios play one seed | They still do. `-shift N` plays them all with another |

## Tests that failed now and then

Linux shares the processors among sessions. So these ran beside 5 to 8 busy loops with a session each, which left a test under half a core.

| test | what showed | now |
|---|---|---|
| `TestTheLastReleasesBackupsAndExportsAreOfUse/restore` | The same timeout, in 3 of 10 restores. A restored grid is ready before it has compiled its modules, and `status` said that the first call waited for that | Unchanged. Leaving that time out was tried, and a second reader found it weaker |
| `TestSmoke` | The same refusals. Its calls need 0.8 of a core. | It runs in a session of its own, and not in that of all `go test ./...`. Beside 60 busy loops there and one elsewhere it passed twice, where the old form failed. CI then starved it again. So as root that session now asks for the share of its 14 processes, and CI tests 8 packages at once, not 32. On 5 cores with 14 busy sessions it passed twice in 27 s, where the old form hadn't ended after 190. A second reader counts both as relaxations: the assertions are the same, but the machine is less busy |
| The three tests `TestAllThatThe…StoredOpensAfter…` | In 3 of about 9 runs they never caught the old release with a move in each phase. Each order waited for the last, so few moves overlapped, and 1 try in 49 succeeded. After 30 s that release aborted the queued move, and none could | The orders and the cuts go out at once, and the queued move is ordered again. 31 tries of 77 succeeded. What is demanded is unchanged |
| `TestLeadersAreKilledAtEveryStep` | In CI, one group's leader was never killed. Each replica was asked whether it led when it logged its own first step, and those are up to 0.7 s apart. A change of leader in between left none that said yes. CI kept no logs, but pausing a leader at that moment gave the same message | Each group's leader is found once, at its first replica's first step. The same pause then passed. The logs are also read to their end before a step counts as missed |
| `TestADeadCallee` | Neighbours were refused, and a move aborted. Nodes that had no CPU were a main cause of the waits | Unchanged |
| `TestAHandlerThatMissesTheProcessorsCacheDoesNotHoldUpItsGroup` | A wait of 3.7 s in 1 of 2 runs, and of 0.1 s with no load | Unchanged |
| `TestADeletedServicesModuleDoesNotHoldUpARestart/control` | No failure. Its wait grew from 0.2 to 1.5 s, of 5 allowed | Unchanged |
| `TestAGroupOfAProvisionedGridIsRevived` | No failure in 2 runs. Its first deploy compiles a module, so it was probably starved too | Unchanged |

The last four have a session of their own in CI. They judge time, so they can still fail if other work fills the machine. The first failures of the third and the fourth left no message, so those may have had another cause.

## Tests that had never been seen to fail

Each fix was taken out. The tests of K6, P920, L829, S980, P950, S1023 and of a backup that hangs then failed, each with its bug's symptom. That of S980 only adds up the waits.

**H806's test passed without its fix,** since it calls only the function that chooses an image. `TestATenantCanExportWhileAnotherReadsAllImages` fails without it.

## Five mended tests, read again

| | as strict as at a3ed2929? |
|---|---|
| `TestLentSessionsAreReusedButNeverAfterAFailure` | Yes. It fails if a session is lent again after a timeout |
| `TestAForgottenReplyEndsThoughEveryPulseIsLate` | Yes, by reading. It has its old body again |
| The audit's excuse for a lowered quota | Yes, by reading: no seed of that release lowered one. Nothing bounds how long a group may take to learn of the restored quota. A timer that is put off is excused at any time, but must run in the end |
| `loadServicesOf` | Yes, by reading. It passes over only a service that was in a move to the lost group |
| The survey in seeds with tenants | Yes, by reading. It has its 3 chances in 100 again |

## Tests that have changed since 499e9305

A model that had written none of the changes read them.

| | as strict as before? |
|---|---|
| `TestAWithdrawalDoesNotMakeAWaitingCallLookItsAddressUpAgain` | Yes. It fails if the lookup is dropped when a withdrawal is put first, and if it is dropped when that is taken |
| `TestHeldCallsGetAHeadStartOnLeavingABarrenGateway` | Stricter, by reading: it wants exact numbers |
| `TestAHandshakeThatMetAPauseIsNoLongRoundTrip`, whose helper changed | Yes. It fails if a ping doesn't shorten the round trip |
| The client's model at a token's rate | Nearly the same workload: a flow is held 55,825 times, and was 57,963 times. Its checks are unchanged |
| `killAtSteps` | Yes, by reading: every kill must still happen. One whose watcher is late now comes after the rollout, where it used to fail the test |
| [P2100](bugs/P2100-tests-that-rested-on-one-answer.md): `keepsFailing`, `shows`, `downAndRestore` and the pauses of a busy group | Yes, by reading. Every run of a refused command must fail |
| P2100: `mayStop` | For a wrong yes, a lasting no and P950's timeout, by reading. A no that passes is accepted, as documented |
| P2100: the flipped bit, and the freeze | Yes, by reading, once the fault is made. A run that can't make it is skipped or tries again |

The new tests were read for what could fail by chance. Two of S2023 ran on the real clock, and no longer do.
The gateway's three of slow links passed 40 runs on one core while their process was stopped for up to 2.3 s at a time, and S2120's failed with its symptom in 100 of 100.
