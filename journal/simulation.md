# The simulation

## The problem

The promises have to hold under faults that a test on real processes meets once in hours, and can't repeat.
`meridian sim` runs the real replicas and routers, log and store included, on one seeded queue of events.
The package comment of `internal/testing/sim` says what a run does.

[drawing-the-limits](drawing-the-limits.md) tells how seeds later came to draw every bound, and to leave machines down.
[wide-seeds](wide-seeds.md) tells of a second kind of seed, whose troubles last.
[checking-the-holders](checking-the-holders.md) tells how every step came to be checked for a state that a minority alone holds, and has the mutants of those rules.

## Choices

- **Real Pebble, not a map in its place.** Its goroutines make its files differ from run to run. So chance only
  picks among the log's files, and the store's are lost or spoiled all alike. The price is that a single rotten
  block is a story (`TestARottenBlockStopsAReplicaWhichThenHeals`) and not a seeded fault, and that no crash or
  failed fsync lands inside one of the store's own writes. `TestASeedReplaysExactly` holds a digest of every
  event and frame.
- **A native service, not WebAssembly.** The one story with a real module takes 3 s, where a seed takes about
  0.7 s of CPU. The service keeps a chained diary, so replies and final state can be held against each other.
- **Phases are read from the streams.** The replicas' events don't say which move they are about, and polling the
  registry (only reasoned about) would miss phases that last a millisecond.
- **Each seed leaves out most kinds of fault**, and some besiege one group. The two mutants of recovery took 92
  and 95 seeds to catch before sieges were added, and 14 and 7 after; the system changed in between too.
- **Lanes take their time before a function runs, and none during it,** but for a wide seed's long handlers, which hold their lane afterwards. So the simulation says nothing about
  speed, and finds no data race.

## Wrong guesses

- Independent random faults were expected to find whatever bad disks can do. 9,309 seeds missed a loss of
  committed entries that the check on real processes, which aims at it, found: it needs five faults in
  order. With that chain as one fault, the same bug is caught in 24 seeds.
- A fork was first reported when a handler ran. A replica may abandon an entry halfway, so 2 of 3,505 seeds
  reported forks that never took effect. Lines are now compared when their entry has been applied.
- Two stories left their own premise to chance, and stopped reaching it when the system got faster: the writer
  was no longer slowed, and no call to self was left to forward. Their loads were raised.

## Tests changed after a failure

Each was reviewed by someone who didn't write the change.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| `dccd703`: a replica diverges only where a majority can outvote it | **No.** Seed 495 showed a real fault: a catch-up copied a diverged state, which then outvoted the good one. Two states can't be decided between, but the group could wait and say so. | **No.** It leaves out 5 of the 39 divergences that seeds 1 to 300 would have armed (at `c432c30`). The guarantee was narrowed to match. The system has since been fixed and the condition taken out: see `journal/disputed-states.md`. |
| `ee8a725`: lines are compared once their entry is applied | Yes. An abandoned entry has no effect, so its lines are no fork. | Yes. Every line of every applied entry is still compared, and the two mutants that fork are still caught. |
| `035bd7c`, `ee8a725`: two more minutes for a reply, once a full disk had stopped a handler | **No.** Outcomes and timers really were lost. | **It was not.** `8e7457e` took this out, with the excuse that it served. |
| `035bd7c`: the diaries get those minutes too, if a task never replies | Yes. The deadline of such a reply is longer than the old wait. | Yes in what it checks. The longer wait applies to all calls of that run. |
| `035bd7c`: a replica that has stopped itself writes no lines | Yes: its entry is abandoned. `ee8a725` replaced this. | Yes. The same commit stopped excusing replicas that stop near a diverged one. |
| `8e7457e`: heavier loads for the slowed writer and the calls to self | Yes. With the old loads at that commit, each fails only at its premise ("slowed", "forwarded"), and passes all else. | Yes. No check changed. |
| `8e7457e`: full disks have 1 to 256 MiB free, not 1 KiB to 32 MiB | It was narrow. The disk only reports the figure, and all of the old ones were below the reserve. | Yes. It now reaches both thresholds, though one draw in nine is no shortage. |
| `c166f2c`: a row of `TestWhoIsEnough` | Yes. It demanded that 3 steady and 2 restarted replicas go on, which is how entries were lost. | Stricter. A row for the boundary, 3 restarts, has been added. |
| `2b05cf7`: the ambushes skip one more field of a frame | Yes. The frame had gained one in `5d1b826`. | Yes. In between, stories failed but seeds passed without seeing the phases, so runs at those commits don't count. A second reading counted the five fields in `streamsender.go`, and agrees. |
| `f8ab5da`: a story's trap for the freeze shuts at once | Yes. The trap could wait 5 ms, and in the failing run Prepared left 1.2 ms after the freeze. The move committed, so no call was held: the story missed its premise, and no promise was broken. | Yes. No check changed, the draw is still made, and seeds keep their late traps. |
| `f8ab5da`: the story of cancels cuts the link only for its first move | Yes. The cancel beat the first move's Expect, so the trap cut the link for the second, which was rightly aborted. | Yes in what it checks. The cancel at `begin` now has that link cut too if Expect is sent, as all other phases do, where it had none cut. |
| `c1bd04d`: the trace of a fetched state is checked too (`applier.announce`) | Yes. In an idle group a rebuilt replica applied no entry, so it was taken to be still diverged. | Yes, and a little stricter. The same comparison decides, a rebuilt replica is held to it sooner, and a wrong state now fails as it is fetched. Judged by reading. |
| `c1bd04d`: the healing wipes the diverged replica of a group that has reported a dispute for 10 s (`settleDisputes`) | In part. It demanded a repair with no operator even in a tie, which nothing can decide. Divergence is again injected as before `dccd703`. | **No.** It takes the group's word that there is a tie: see below. |
| `ace2306`: the story of a stale call shuts its trap at once | Yes. At `ac287f3` the trap waited 3.3 ms, and the registry committed after 2.2. The source had heard, so no call was held: the story missed its premise, and no promise was broken. | Yes. No check changed, and the draw is still made. The new story passes at `ac287f3` too. |
| `b7151ff`: the outside check gains `--steady` | No, and it had not failed. This is a second mode. | Yes, in the ordinary mode: nothing is dropped, each ledger is read from its first entry, and the judge is unchanged. A steady run asks less, as an entry need only last 30 to 60 s. Judged by reading. |
| `2310c98`: the lobby's test follows the new window | **No.** The old test passes on the new code. | **It was not.** It gained that a window outlasts a restart, but lost that a waiting client is let in each second. With windows that never widen, the old test failed and all tests of `host` and `sim` passed. `4225fd8` put that back, and catches it. |
| `2310c98`: the store's model uses all parts, `Fetch` and `Trim`; seeds draw `WindowCalls` for `LobbyCalls` | No, but it was narrow: the model used one part. | Stricter. Its two live spaces may now be in different parts, and no check changed. The seeds' draw is the same. |
| `86f5868`: two stories of old disks share their ending | No, and neither had failed. | Yes. The same steps, in the same order. The other changes to `sim` from `dec8b80` to `602955a` only add: two stories and a mutant. |

A second reader judged the changes since `367d431`, by reading unless a run is named. None was found to hide a wrong answer.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| `6f8f9d3`: two stories of a late copy await `copy fetched late`, not `hollow: wrong digest` | Yes. It awaited a step that the new design doesn't have. | Yes. No check changed. The event alone doesn't show that the copy is ahead of the changes, but in a run of each story it was: at index 1,521, where the mirror started at 12. |
| `6f8f9d3`: after a failed file operation a copy's pairs are compared, not their sum | No, but the record no longer has a sum. | Stricter. The disk must hold exactly the source's pairs before the record's key. |
| `6f8f9d3`: one more call, with 15 s to wait, before a timer is timed after a long step of the clocks | **Not shown.** The old story passes at that commit and after it, and the added call took 4 to 6 ms. | **It was not.** It let a service stall for 15 s after a move. The call has been taken out again. |
| `6f8f9d3`: the test that a slowed service pays nothing for rewriting one key is deleted | No. Its mechanism is gone. | **No, and the system promises less:** a mirror charges every write, also to one key. Two stories still check that a fast writer is slowed and moves. None checks that a slow writer is spared on a stream that others fill, and at `eebce2f` it is not. (Mended since, with `TestANeighbourThatFillsTheStreamDoesNotStarveAMove`.) |
| `6f8f9d3`: three mutants of the mirror and the rounds replace that of the journal | No. Its code is gone. | Yes in what they break. The second reader did not run them. |
| `1a1efac`: a rhythmic writer's job makes no calls once it has been ended | Yes. Its last calls were made after the diary had been read, and so were reported as lost. With those calls kept, and a wait for them, the story passes. | Yes. The load is the same until the move has ended. |
| `c12f508`: the stories of a retirement count outcomes by their reason | Yes. One relayed call in 16 asks to be rejected. | Stricter. Such a reject no longer stands in for a retirement's. |
| `b9f7721`: the audit accepts `Lost` | No, the outcome is new. | **It was not.** Any reason that excuses a reject, such as a full disk, also excused a lost outcome. Now only the retirement of a dead group does. |
| `a16973b`: time leaps on all clocks, healing puts the clocks right, and only a call's true age lets it expire | Yes. Healing set every clock to the latest that any had shown, which hid that a group never recovered from a wrong one. | Stricter at the defaults. A client gives up only on a call that is truly too old. But in a seed that draws a short `SettlingTime`, one step of any clock soon excuses every `expired`, for the rest of the run. |
| `a1f0efa`: a deadline is carried through three moves in quarters, not thirds | Yes. The third leap reached the deadline before the last move. | Stricter. It must not have come after any of the three. |
| `94fdc12`: a full disk may stop an outcome's handler, and a replica whose reserve was taken may stop | Yes. Such an outcome is now put off, not lost, and the old disks never refused a write. | Yes for outcomes: one that never runs still fails the run. A stop is excused only for want of space, but for the rest of the run, and also if the replica had no reserve to take. |
| `ec3ea1b`: the test that a failed `Open` leaves nothing running is deleted | Yes. It looked for Pebble's scheduler, which `93b64d1` replaced with one that starts nothing until the store is open. | Yes. `TestEveryFileOperationFails` still fails each step of `Open`. |
| `795c94b`: a destination fills a third of the way through the copy, and its space is compared once the filler has gone | It was weak. It asked only for the 8 MiB that the filler had left. | Stricter about a copy that is never freed. It no longer shows that space comes back while the disk is still full. |
| `6aaaa18`: the outside check excuses a reject that names the disk, and the Go client's `bad_stamp` | No. Both belong to new faults. | Yes for the old faults, under which neither applies. Each is wider than the guarantee: one full group excuses writes to any group, and any wrong clock, even a lone or brief one, excuses `bad_stamp` and extends the 10 s for outcomes to a minute. In the scenarios of those two cases, the HTTP probe is still held to 3 s. |
| `6be5719`: the catch-up's sender is restarted early, and the traffic lasts 75 s | Yes. The benchmark took a sender that was down on purpose for a crash. | **It was not.** The sender was back for half of the fetch. It now stays down until the state has been fetched, which has yet to be run. |
| `f5eafe3`: the story of a move to a group with no majority shuts its trap at once | Yes. A move that is prepared before the trap shuts is rightly committed. The failure did not recur in a run at the commit before. | Yes. No check changed. |
| `7a1444d`: the story of a leader that is still replaying starts all replicas at once | Yes. Run before that change, it fails only at its premise, the handover, after the call was answered in time. | Yes. No check changed. |
| `a9f7abe`, `7059efc`, `e5d4012`: time leaps while a call waits and a service is at its limit of records | Yes. Such a service rightly refuses calls for minutes. | **No, in those seeds.** Any call that waits for 3 s sets off the leap, whatever it waits for, and may then expire. So a seed that reaches `MaxSessions` or `MaxSavedBytes` says little about stuck calls. No other seed is affected. |
| `a9f7abe`, `7059efc`: `DrainBurst` and `CheckpointPatience` get higher least values | In part. Each declaration says why the system can't work below them. `7059efc` also fixed the system. | **No.** The seeds' range was narrowed after a failure, though the defaults are still inside it. That fix has no story. |
| `e313427`, and the other excuses in `limits.go` | Yes. A key that has been forgotten can't stop a second deploy. | Yes at the defaults, which excuse nothing. A limit that was drawn and reached excuses its kind of refusal on every node and for the whole run. A rejected call must still have had no effect. |
| `5a0e2d3`: `servesWithout` counts a recovering replica as neither steady nor restarted | By the table in the guarantees, yes. | **No.** Seed 317 showed a real limit, which was documented and not removed: if one machine is lost while its group restarts, four good machines of five can wait for an operator. No seed now makes that loss. |

### What `settleDisputes` lets through

It never checks that the dispute is real, so a group that asks for an operator where its majority could have acted now passes.
To measure that, the system was broken so that it outvotes nobody and calls every difference a dispute. Of seeds 1 to 300, at `c1bd04d`:

| the healing | seeds that catch it |
|---|---|
| with no operator, as before `dccd703` | 19 |
| as it is | 6 |
| if it also failed the run when a majority is running, ready and agrees | 18, and the unbroken system passes all 300 |

The nineteenth is seed 191, a true tie. The third row is now in the code; a second reading found that it only adds a way to fail, and 2,500 seeds pass with it. No check of a call, a diary or a move
was loosened, and `TestADivergedReplicaIsRebuiltAndSaysSo` still catches this mutant.

The simulated operator also knows which replica is wrong. So the runbook's advice, to keep the leader's state, is not what is
tested: where the leader is the one that diverged, it keeps the wrong state.

What was done to the stories before they were first committed, in `035bd7c`, left no trace to review.

`f491901` makes a replica that the simulation corrupts store as many bytes as its peers. Seeds 103206 and 107251 had drawn a limit of a few KB on stored bytes,
and the fault's extra key took the leader alone over it, so that it answered differently until it was found out, half a second to a second later. With that key left out
of the count and nothing else changed, both passed. A second reader found the test wrong and the new one as strict, and noted that the fault still writes 8 bytes more toward
one handler's limit, which could cause a false failure but can't hide a real one.

A second reader found two later changes sound. Neither changes an assertion or a time limit:

- `ef57609`: the other replicas now write those 8 bytes too, to a key that doesn't change. No seed had failed by them.
- `1dda227`: the simulation looks for a call that waits for records to expire as often as such a call may wait, and not every 3 s.
  In seed 374532 an outcome lived for 2 s, and each call expired between two looks, so time never leapt. Only seeds that draw an
  `OutcomeLife` below 6 s are affected.

## Runs

| commit | seeds | failed | simulated | calls checked | moves done, aborted |
|---|---|---|---|---|---|
| `8e7457e` | 1 to 9,309 | 2 (`journal/bugs.md`) | 89 h | 9,174,937 | 108,188; 21,836 |
| `7b49598` | 1 to 8,401 | 0 | 79 h | 8,129,605 | 90,849; 18,471 |
| `602955a` | 700,001 to 710,000 | 1 | 90 h | 9,555,718 | 104,548; 21,862 |
| `a18cb50` | the same | 1 | 89 h | 9,575,728 | 104,371; 21,939 |
| `5c960b2` | 800,001 to 810,000 | 1 | 92 h | 9,581,415 | 103,987; 21,839 |
| `22410a0` | those two ranges, and 900,001 to 910,000 | 0 | 273 h | 28,914,477 | 313,148; 65,298 |

The last four are `meridian sim --first F --seeds N`, mostly in parts. No failure was a wrong answer; in each a group waited for ever.

- **Seed 700603, at `602955a`.** A replica said that it was ready before its disk said that it had healed. `a18cb50` fixes that.
- **Seed 701976, at `a18cb50`.** After a power cut three replicas of five needed a state, so nothing could commit. The leader had
  restarted from a checkpoint one entry past the commit index in its log, and the other replica with a state was at that index.
  With no entry at which to compare traces, each took the other to be behind, and neither gave its state. Seed 809761, at `5c960b2`, was
  the same with the follower ahead. `22410a0` fixes both. A change of code changes what a seed does, so each fix has a story that fails without it.

Rare states stay rare: at `602955a`, 510 of those seeds had a divergence, and only 41 kept a call in the lobby.

The first two were runs of `--seeds 10000` that were stopped early. The second took 7 min 22 s on 11 cores of a busy
machine. Some of its rare states follow, counted once for each replica that sees them; `--coverage` prints all.

```
reached                                           times    seeds
event: catch-up begun                             20370    6371
event: catch-up begun again                       1241     682
event: catch-up resumed                           1954     760
event: copy given up                              311      245
event: copy resumed                               1376     633
event: damaged state set aside                    933      786
event: destination full                           2628     231
event: diverged                                   466      356
event: early call                                 84449    1220
event: hollow: no copy                            305      242
event: hollow: wrong digest                       764      542
event: no room for a call                         97379    977
event: parked                                     50769    668
event: registry aborted while frozen              3642     736
event: relied on old disks being few              174      86
event: session expired                            54184    866
event: slowed                                     303      69
event: source thawed                              9271     1742
fault: grid power cut                             2831     1808
fault: last holder out of touch                   28367    3868
fsync failed                                      5826     2805
gateway said bad_stamp                            1        1
gateway said unknown_session                      187      116
power cut with a bad disk                         5434     2520
write torn                                        5651     2796
```

Every one of the 936 combinations of phase, target and fault was struck at least 9 times:

```
ambushes: all (kinds of fault, of 24; the rarest)
phase      at the source  at the destination  at the registry
begin      718 (24; 21)   789 (24; 23)        755 (24; 22)
begun      747 (24; 21)   701 (24; 20)        731 (24; 20)
expect     679 (24; 19)   695 (24; 21)        713 (24; 17)
copying    506 (24; 13)   486 (24; 14)        456 (24; 10)
copied     672 (24; 17)   639 (24; 16)        669 (24; 18)
following  639 (24; 14)   650 (24; 17)        707 (24; 21)
checked    600 (24; 18)   659 (24; 17)        614 (24; 15)
frozen     615 (24; 14)   596 (24; 12)        625 (24; 15)
prepared   633 (24; 17)   569 (24; 15)        611 (24; 16)
committed  595 (24; 18)   577 (24; 15)        572 (24; 12)
settled    604 (24; 19)   599 (24; 17)        573 (24; 13)
released   622 (24; 13)   548 (24; 11)        527 (24; 14)
aborted    348 (24; 10)   407 (24; 10)        377 (24; 9)
```

## Runs with drawn limits

A seed replays only at its own commit. Each run was of new seeds, after the failures of the one before had been mended, except that those of
the sixth were mended only after the seventh. On rented cores a seed takes about 0.7 s.

| commit | seeds | failed | simulated | calls checked | moves done, aborted |
|---|---|---|---|---|---|
| `182ca7e` | 6,000 | 4 | | | |
| `0576c0d` | 5,250 | 3 | | | |
| `3d5979a` | 300,000 to 310,239 | 1 | 118 h | 9,690,874 | 66,431; 34,918 |
| `d1efd46` | 34,546 from 310,240, and 1 to 3,000 | 6 | 432 h | 35,813,096 | 241,493; 127,968 |
| `89e4fe8` | 350,000 to 384,999, and 1 to 3,010 | 4 | 436 h | 35,718,595 | 245,354; 127,391 |
| `89e4fe8`, with the three commits from `1dda227` to `7167b5d` | 400,000 to 417,999, and 1 to 3,000 | 3 | 240 h | 19,942,611 | 135,404; 71,390 |
| `7167b5d` | 420,000 to 431,999 | 0 | 137 h | 11,391,934 | 78,202; 41,049 |
| `361ccaf` | 500,000 to 515,999 | 0 | 181 h | 15,231,342 | 104,134; 54,798 |

[bugs.md](bugs.md) has the causes. Two seeds had a wrong answer, `expired` for a call under a second old ([wrong-clocks](wrong-clocks.md)).
In two, a group waited for ever. The rest were too slow, or aborted a move without need. About one seed in 10,000 has failed in each
run but the last two. The seventh was clean though it still had the faults of the sixth, so a clean run doesn't show that no seed would fail.

Wrong guesses, and options that were not taken:

- Seed 203010 was reported as a call with no outcome after a step of the clocks, and had nothing to do with clocks: a follower waited
  for a transcript that it had dropped. The simulation lets records expire only when all replicas are ready, so the call waited too.
- **Keeping a diverged leader from announcing its digest** (seed 205341) would take a comparison of traces before each mirror starts: one more round
  trip for every move, and no answer in a tie, which is what that seed had. The verification is that comparison already, so the move now aborts
  as soon as it fails.
- **Sizing all pages by the last round trip** (seed 205268) would let a copy that is being slowed on purpose make up for it with larger pages. Only
  moves that name a rate do so. That seed also made its first round twice, since the changes were no longer kept, and still would.

## The last three failures

No seed is known to fail now. The three failures of the sixth run had no wrong answer, and each missed the 60 s that are allowed for progress.
Two were faults of the system, and were confirmed by replaying the seed on its own code with the fix added.

| seed | cause | change | evidence |
|---|---|---|---|
| 414989 | Gateways resent after 20 to 100 ms, and an entry took one frame, so the leader's queue grew faster than it drained. Each `expired` came after its attempt had been given up, ended no call, and counted as silence | A call is not resent while its group is refusing older attempts that were given up | With the rule switched on at 58 s, in the midst of the jam, `expired` reached the clients after 10 s, and the run passed |
| 401388 | A copy of 1.1 MB was verified in steps of one page of 128 bytes, and a step waits up to 20 ms for its lane | Steps are lengthened, up to 1 MiB, so that there are about 1,024. With the default page nothing changes | The verification took 4.9 s, where it had not ended after 29 |
| 406428 | **The test was wrong.** A session had been forgotten, and the service takes 5 s to refuse each of its calls, all at the same time. The simulated client gave up only its oldest call at each timeout, 12 in 50 s | Once the faults have ended, any call behind one that was given up is given up at its own next timeout, if it has waited for twice `MaxGapWait` | The seed's log, and `TestTheCallsOfAForgottenSessionEndTogether`, which the old client fails on a grid with no fault. The seed was not replayed with this change |

A second reader found the old client wrong, and the new one (`361ccaf`) as strict in what it demands. The minute, the first call that a session may
give up, and the audit are as before. A call behind that one may now be given up sooner, so the audit may see fewer late outcomes, but the old client
too gave it up at its first timeout as the oldest call. The eight mutants that lose, reorder or expire calls were run again, and each was caught within 80 seeds.

Options that were not taken for 414989, and only reasoned about:

- **Believing a late `expired`.** An answer doesn't carry the call's stamp, and an earlier request with the same number may have had another. It would
  also leave the queue full.
- **Dropping repeats at the leader** would have it decode and look up every call, all the time, for the sake of a rare state.
- **Counting late refusals for each service**, as outcomes are. The queue is the group's, so services with one call each would still seem silent.

A late *outcome* names no attempt, so it holds back no resend of another service's call. It does end its own call, so that state makes progress.

## It can fail

`go run ./internal/testing/sim/mutants` breaks one rule at a time, and runs seeds from 1 until one fails. Measured on the code of the sixth run above, where the unbroken
system passes seeds 1 to 3,000.

| mutant | seeds | caught as |
|---|---|---|
| `skip-fsync` | 5 | no progress: a group has lost its majority's data |
| `acknowledge-before-the-write` | 32 | replicas differ at an index |
| `wiped-replica-votes` | 7 | replicas differ at an index |
| `trust-a-restarted-disk` | 11 | replicas differ at an index |
| `rely-on-old-disks-without-a-power-cut` | 23 | replicas differ at an index |
| `leader-ignores-its-followers-commit` | **not in 3,000** | see below |
| `thaw-on-a-timeout` | 10 | an answered call is not in the final state |
| `leave-client-records-behind` | 1 | calls have no outcome |
| `leave-timers-behind` | 3 | calls have no outcome |
| `run-an-early-call` | 2 | calls ran out of order |
| `forget-a-caller-unasked` | 1 | calls have no outcome |
| `drop-held-calls` | 3 | calls have no outcome |
| `take-a-slice-twice` | 2 | a call ran twice |
| `a-full-window-is-never-polled` | 38 | calls have no outcome |
| `mirror-misses-deletes` | 1 | a service doesn't hold what was written to it |
| `rounds-miss-short-lived-keys` | 172 | a copy doesn't match its digest |
| `rounds-miss-short-lived-records` | 34 | a copy doesn't match its digest |
| `cut-the-log-ahead-of-the-checkpoint` | 15 | no progress: a replica waits for a state |
| `scribe-speaks-alone` | 733 | replicas differ at an index |
| `crews-share-an-outbox` | 1 | replicas differ at an index |
| `wall-time-never-goes-back` | 66 | a fresh call has no outcome |
| `expire-calls-by-an-unsettled-clock` | 64 | a fresh call is told that it has expired |
| `take-over-without-a-copy` | 3 | replicas differ at an index |

The survivor took 273 seeds when it was written. At `7167b5d`, 1 of 7,452 seeds from 420,000 caught it (423388: a replica waits for a state), and
`TestTwoStatesOneEntryApartCanVouchForEachOther` catches it at once. Each figure is one run: `rely-on-old-disks-without-a-power-cut` took 219
seeds a few commits earlier. So a run of a hundred seeds is weak evidence for several rules.

Since a majority must witness each entry, and peers lend each other copies, two more mutants survive seeds 1 to 600 (at `a9434d1`). Neither is harmless, and a story catches each at once.
With `scribe-speaks-alone` only a follower that is late reads a wrong transcript: `TestAScribeThatGoesWrongAloneMisleadsNoFollower`. With `give-up-a-state-at-the-takeover`, replicas that
would have got the copy from a peer wait for a state instead: `TestALoneHolderStillHasTheCopyAfterAPowerCut`.

The command counts any failing seed as a catch. At `d1efd46` two mutants were "caught" by seed 590, which failed without them too, so the same
seeds must first be run unbroken.
