# Checking the tests that two redesigns changed

The stable index and the shared pools changed the subjects of many tests. Someone who wrote none of that went through each test, checker and
mutant that was changed or deleted after `f5dafe7`. Where there was doubt, the rule was taken out of the code, to see whether the test failed.

| test | what was found | what was done |
|---|---|---|
| `TestAFullWindowStillLetsAClientInEachSecond` | Its successor covered only a callee that falls silent. The rule itself was gone: in two scripts a client waited for the whole minute. | The rule is back, with a test for each script. |
| `TestLargeRepliesDoNotPileUpInAMailbox` | It passed because replies were dropped, where they had been refused. | They are refused again, and the test counts the outcomes. |
| `TestALeaderWithNoStateGivesWayToFollowersThatLackACopy` | It passed with a leader that never gives way. | It checks who leads. |
| `TestEarlyCallsDoNotSlowTheGatewaysOfACrowdedService` | It passed without its rule: 31 s against 12, and it allowed 60. | It allows 20 s. |
| `TestALongStepOfMostClocksCostsOnlyTime` | The old test was wrong, since the second group may find the time up to 1.6 s after the first. The new one allowed about 8 s. | It allows 2 s. |
| the host's tests that overlook `Taken` | No test of the host looked at those answers. | Two do. |

The others are as strict as before. The consensus model tolerates more faults than it did, and so asks more.

What is weaker by design: a seed that lowers `WaitingBytes` may now see calls between services rejected for memory, and the reply that is
never dropped is 128 bytes, where it was 4 KiB.

## The mutants

`take-over-with-a-wrong-copy` survived 1,000 seeds, for two reasons. An audit soon finds a diverged replica, so hardly any copy came from one.
And the wrong key was never read, so a replica that had it still agreed with its group. About one seed in thirteen now begins with such a move, and each
call copies that key to another.

`leave-client-records-behind` had stopped compiling, which its test didn't notice. That test now builds each mutant.

At `536818b`, where the unbroken system passes seeds 1 to 1,000, 24 of the others were caught within 60 seeds. These took longer: `judge-a-deadline-by-the-calendar` 285, `expire-calls-by-an-unsettled-clock` 253, `wall-time-never-goes-back` 194, `scribe-speaks-alone` 188, `truncate-beyond-the-stable-index` 162, `rebase-at-the-commit` 126.
`leader-ignores-its-followers-commit` still survives 1,000. `TestACommitThatOnlyReplicasWithoutAStateKnowIsShared` no longer fails with it, since a replica is now
rebased at the stable index, but `TestTwoStatesOneEntryApartCanVouchForEachOther` does.

## A second reading

Someone else then read each change to the tests of `sim`, `e2e`, `promises` and `consensus` from `f5dafe7` to `af9ff86`, with the changes above. Only those with a figure were run.

| change | is it as strict as before? |
|---|---|
| the hostile case of late replies, with 32 KiB for 1 MiB | **It was not.** Three seconds of those are 38 MiB, far below the limit that the case is about. Both sizes are now in the ordinary tests. The larger takes 30 s. |
| the hostile case of timers that never rest, with 1 service for 24 | **No.** The original is in `TestMore`, which is skipped unless it is asked for, and it still fails: a move was aborted after it had waited 30 s for its source. It stayed there until the system passed it, and has been back in the ordinary tests since `82e1a7f`. |
| `536818b`: the three stories in the first table | Stricter. The story of a long step still gives the second group 2 s that it didn't have at `f5dafe7`, and the guarantees allow those. |
| `536818b`: seeds that begin with a wrong copy, and the key that each call copies | Yes for the faults. But any divergence excuses every wrong digest of its run, and that is now 102 seeds in 1,000. |
| `c93b384`: each mutant is built | Stricter. The mended one is caught by seed 1. |
| `c31277a`, `998f8b9`: a move with damaged copies that is resumed may end either way | Yes, together. The first dropped the demand for an abort. The second put it back for a move that stays paused, and checks what an abort leaves. |
| `b4a4474`: a replica whose log has caught up counts as having stayed up | Stricter. Seeds lose machines in more states. |
| `b4a4474`, `ef223e4`: two large searches of the model have each replica count at once | Yes. They search what they did before, and leave out only the new stage. |
| `0017c5a`, `29fc3cf`: a story steps the gateways' clocks too, and healing puts those right | Yes. The story now checks its premise. |
| `4af0c16`, `bb72645`: the check from outside gains scenarios, and takes `overloaded` as a refusal | Yes. No old scenario or limit changed, and such a call must still end in an outcome. |
| `852247b`: a hostile case deploys its services in one request | Yes. |
| `8ea95dc`: the test of a copy's rests is deleted | The rests are gone. |
| `abd53ff`, in `host`: 205 MiB may wait in a flood, where 64 might | No, by design: memory is now lent. The order of the rejects is still checked. |

## A third reading

The second reader changed two tests, and someone who wrote neither change read and ran them.

| change | is it as strict as before? |
|---|---|
| `5a80f5b`: late replies of 1 MiB move from `TestMore` to the ordinary tests | Stricter. The calls, their number and size, the groups and the length of the attack are the same, and it is no longer skipped. It passed in 18 s, and a replica took 801 MiB. |
| `48b4d2c`: a scribe that is made to diverge stores another wrong value than the others | Yes, for all that is promised. Seeds lose two cases. A leader and its scribe that go wrong alike are an exception in the guarantees. A scribe and another follower that do so are not. But the leader doesn't vouch for that scribe, so the group is left as by any two followers, and seeds still have those. With the old fault, the new story failed for one pair of ten, and passed for those with the scribe and a follower. |

**The wide excuse is narrower.** A wrong digest is now judged when it is found. It is excused only if, by then, a replica has diverged in a group that has begun a move to the group that found it.
The event doesn't name its move, so such a divergence still excuses that destination's other moves.

## A fourth reading

Someone who wrote none of the code read each change to an existing test, fault injector or checker in `13221e5`, and from `5a80f5b` to `80266fb`. Only those with a figure were run.

| change | is it as strict as before? |
|---|---|
| `4637f23`: `servesWithout` asks whether a closed replica's process remembers its log | **Not for the new promise.** It took the replica's own word, so a replica that remembered nothing was excused as one that had restarted. With that memory taken out, seeds 1 to 30 all passed. Now a sound replica that is closed and opened again must count at once, and seed 2 catches that mutant, `take-opening-again-for-a-restart`. |
| the same: a replica that has stopped itself no longer counts as restarted | Weaker in one case, by design. Three that have restarted, one that was opened again and one that stayed up used to make the guarantees' third row, and now make the fourth. In other cases it demands more. |
| `4637f23`: the fault `closeSome` | Stricter. It doesn't ask what the group tolerates. The other faults of a replica are each drawn a seventeenth less often. |
| `4637f23`: the model's `reopens` | Stricter. No old search has that budget, so each is as it was. Two new mutants must be caught. |
| `2a6b7c5`: a wrong digest is judged when it is found | Stricter. A divergence that comes later, or in a group that was no source, is no excuse any more. |
| `04068cb`: the model of moves lets senders pass each other | Stricter. Every old order is still searched. A control message passes any call and none passes it, and a forwarded message counts for its addressee, both as in `stream/fair.go` and `host/routes.go`. |
| `72bc67f`: `TestAServiceThatFillsAStreamWaitsForIt` has six calls for four | Yes. A stream is now long at 2 MiB, not 1, so one more call runs. It also checks the mailbox, and that the neighbour goes ahead. |
| `72bc67f`: the test of rejects in order acknowledges the stream first | Yes. It demands the same outcomes in the same order. |
| `59bc04c`: the test of one handler's timers adds 1,000 services | Yes for the share, which it is about. Weaker by design for the pool: equal parts let that hold two to three times its size. Two tests of `admission` hold those bounds. |
| `376bce1`: the story that damages a copy while it follows cuts its link twice | Stricter. It now checks that the copy was not yet verified. |
| `ae1c70b`: the test of a flood looks for refusals among all calls, not by service | Yes. That label is gone, and the count must now be above 0. |
| `f9f5f97`: a seed can be interrupted | Yes. Such a seed counts neither as passed nor as failed. |
| `e79a73e`: the hostile cases explain their longest waits | Yes. No call, limit or demand has changed. They judge no latency, as before. |
| `450d296`, `c281d78`: the tests of full disks | Only new tests. No old one changed. |
| three more constants that seeds don't draw | Yes. They are two weights and a check of input, as others in that list are. |
| `13221e5`: `TestSeveralGenerators` uses the host's meter | Yes, it demands the same. But a node's crash now reaches the verdict through its host's part, and this test had no such part. It has one now. |
| `13221e5`: `play` and `FuzzPart` use `encode` and `decode` | Yes. The parts still go through gzip and JSON, within a bound. They have lost their format's number, since hosts must run the same program. |
| `13221e5`: each host injects its part of a benchmark's fault | Yes. It makes the same draws in the same order, so a seed picks the same victims. |

None of them hid a bug in the system.

## A fifth reading

Someone who wrote none of the code read each change to an existing test, fault injector or checker from `dfbf7ae` to `d75623b`. Five had become less strict, and are tightened.

| change | is it as strict as before? |
|---|---|
| `9634aa0`: a read may be refused for 2 s after disks have space again | **No.** The 2 s began at each service's first refusal, however long after the faults that came. They now also end 2 s after the healed grid is ready. The allowance itself is new, and the guarantees state it. |
| `a37bb4d`: four stories of forwarding set the bound on copies to one byte | Yes for forwarding, which they demand as before. **But three no longer ran with the defaults.** Each now has a twin that does, and two of those hold more calls than the bound. In the twin of the retired source, no outcome may be lost. |
| `e6c6067`: the store's `Put` and `Delete` move into the model's test | **No.** Four operations in eleven then tested code that only tests have. A handler's own sequence was tried only with `Set`, and always reverted. It is now tried with `Remove` too, and kept half of the time. |
| `e6c6067`: three tests of the cache's budget | One counts all the cache, and is stricter. **Two counted values and left out summaries.** They count both now. |
| `6fba95c`, `d75623b`: two tests of large calls set the window to 4 MiB | Yes for that window. **But no test had services take turns in the default one.** One does now. |
| `67411d1`: a seed excuses a move that is aborted for its records | Weaker by design. It needs a seed that lowered that limit, and records beyond all five reserves. The size is the destination's own word, and a new story holds the other side. |
| `486e4f1`: compactions are held while a story damages a copy | Stricter, since a compaction can no longer replace the damaged table unread. Damage in the middle of a compaction is left to the `flip` scenarios of the check from outside. |
| `3c59d21`: the trap of `TestACancelWorksInEveryPhaseBeforeTheCommit` | Yes. It only keeps a cut that nothing would mend from the second attempt. The abort, its reason and the second move are demanded as before. |
| `3c59d21`: one seed in ten draws stolen CPU time | Stricter: it adds changes of leader and excuses nothing. The draw shifts all later ones, so a seed's number no longer gives the run that it gave. No test pins a drawn seed. |
| `22a1a65`: `TestWaves` has fewer waves | Yes. The counts are still exact, and follow from the larger default. The last case still takes only its first group's waves. |
| `7d75039`: `TestJudge` calls a stream that is a minute behind `degraded` | Yes. The old answer was the fault that the check from outside had found. A new case demands `healthy` for short waits. |
| `82e1a7f`: 24 services with restless timers are in the ordinary tests again | Stricter, and it settles the debt of the second reading. `c6d518d` and `9330b66` only add cases. |
| `c3a555f`: two floods must be refused steadily from 6 s, where it was 12 | Stricter. |
| `cdd64bd`: slowed writers take 2 s to earn what took half a second | Yes. The rate is a quarter by design, and is still bounded on both sides within 20%. |
| `a37bb4d`, `a297e5d`: a grid at rest expects no copies, in seeds and in the model | Stricter. Copying and the death of a destination are optional steps, so every old order is still searched. |
| `dfbf7ae`: the check from outside gains deadlines, the API's `Call` and two scenarios | Yes. Only a call with a deadline is excused that reject. An error of the API with no `Meridian-Kind` counts as unknown, as `http.md` says. Once a clock has been stepped, the time of such a reject is not judged, and the list of promises says so. |
| `d9c2ee4`: a replica that is opened again must count | Stricter. Its mutant is now caught by seed 5. |
| `e6c6067`, `1d53295`, `ead48d1`, `c805041`: new arguments and fields, and a further measure | Yes. No demand has changed. |
| constants that seeds don't draw | Yes. They are units, buffers and weights. |

None of them hid a bug in the system: the tightened tests pass, as do 1,800 new seeds at `7d75039` with the narrower allowance. The eight mutants of `a37bb4d` are each caught within 98 seeds.
Those seeds never reached `Host.ModuleIdle`, so they don't test the unloading of an idle module.

## A sixth reading

Someone who wrote none of the code read these changes, and did not run them against mutants.

| change | is it as strict as before? |
|---|---|
| `0267c34`: the tightenings of the fifth reading | Yes, or stricter. The three stories keep their setups and demands beside their twins, the allowance for full disks can only end sooner, and the cache's bounds count more bytes. The store's model reverts in one operation of 12, where it was one of 11, and now also reverts removals. |
| `4117dfe`, `85ff6b5`, `dd5a962`: three new tests | They change no existing test, fault injector or checker. Two are narrower than their bugs: one demands that the lead stays put, but not that the move is then aborted; the other, that a low disk drops a released copy, but not that the space returns before a call is rejected. |

## A seventh reading

Someone who wrote none of the code read the changes to the check from outside since `f65167d`, and those that were made to existing tests while the fixes were attacked,
up to `39e7113`. Five had become less strict, and are tightened. What a row doesn't say was run was only read. Nothing was run against mutants.

| change | is it as strict as before? |
|---|---|
| `7964382`, `8f3951d`: the flood test times its handler's steps itself, and unrolls them ([P30](bugs/P30-a-flood-that-was-measured-too-early.md)) | Yes. The rate, the duration, the timeout and the demands are the same, and the service can't beat 185 calls a second, as it could before. It was run once. The sizing gave 5.0 to 5.2 million steps, and a search found that 9.4 million fit the fuel. So **a processor 1.8 times as fast would run out**, at under 0.58 ns a step. The test would then fail, and not pass for no reason. |
| `f042c00`: replies to a full group are awaited until no call is unanswered | The old test was wrong: two runs kept 398 and 400. **But the new one also passed if none was kept, or status said nothing.** It now demands hundreds in status as well. The case of large replies passed three runs of three. |
| `2798a8d`: `holders-cut` commits its move before the cuts | It now reaches its last part, and fails if it doesn't. **But holders no longer fell behind before the freeze,** in the order that once found a bug. Only a story did that. The old order is back as `holders-cut-early`, which adds one idle mover to each run. It passed with 2 groups of 3 and the tight tuning. A run with the default tuning, on one core, was stopped unfinished after four minutes. |
| `2798a8d`, `1692fb8`: `restart-arriving` slows its copy, and aims twice | Stricter. It fails if it misses the copy, where it used to pass. The fault is dealt once, so the second aim repeats no verdict. The copy no longer runs at full speed. |
| `54e75c8`: status's lines about `limp` are left out | Stricter. Status then counts as healthy more often, and the judge only ever holds that against it. |
| `54e75c8`: the judge excuses rejects and lost outcomes for a retirement, and `spin` for its fuel | Yes. Only the new `retire-dead` and `long-handlers` can bring those about. The excuse for a reject is wider than it need be: it asks for the reason and the time, and not, as that for a lost outcome does, whether either service was ever on that group. |
| `54e75c8`: no lost reply is excused, and the nodes' alarms are read | Stricter. A panic is excused on a node whose disk was ever damaged, but no log was read before. New faults and services shift a seed's draws. |
| `9c8f31c`: the two tests of foreign disks give `--old-disks 1` | Yes. That was the default when they were written, and only their marks have changed besides. But they don't cover today's default. `TestTheDiskOfAnotherGroupDoesNotOverwriteAGroup` was run once with it: after the power cut the six waited, and after `trust-disks` they gave the right total. |
| `0c77885`: a restarted gateway remembers a retirement | Stricter in that it asks for no status first. **But it watched for a stale reply for 5 s, where it was 10.** It is 10 again, and was run. |
| `7e189b9`: the story of a diverged lone holder cuts its group off for 20 s | **The story without that cut was gone.** Both are there now, and were run. |
| `f99c3d8`: the test of small calls to a dead group waits a millisecond | It has a new demand. **But the old bound on records came after the wait.** It comes before it again, and was run. |
| `e41b768`, `5d7305e`: three tests of connections that are pushed out wait for the closing | Yes. The counts are as exact as before. That the listener doesn't wait for a closing is the fix. |
| `64d1a3b`: the tests of scans and of deep recursion | Stricter. Each has one more demand. |
| `8805dcd`, `1fef384`: new switches in the witness, the stray replica and the gateway's test grid | Yes. They are off in every old test, and no draw has changed. |

None of them hid a bug in the system.

## The simulation's changes for L32

| change | is it as strict as before? |
|---|---|
| `raves` excuses the alarms of a replica's handlers | Yes. It holds only for a replica that has diverged, in a seed where that changes its calls. The sound replicas run the same entries with no excuse. |
| `Stray` no longer has the scribe go wrong in its own way, and may repeat | Stricter. |
| Stories that needed a diverged source forge frames | Yes, they demand the same of the destination. **But a wrong copy was still excused by any divergence at its source,** which L32 now rules out. Only forged frames excuse one now. |
| The stories of disputes let the laggard be given a state | Forced by the fix. Every trace is still checked, and they now demand that the sound state is kept with no operator. |
| `TestALeaderThatDivergesDuringABadMoveIsRebuilt` awaits one divergence, not two | Yes. The other was the source's, which is now a forgery. |
## Shelves, copies and pieces

Someone who wrote none of the code read the changes to the tests of `host`'s records, of `stream`, and to the stories of clocks, retirements and full disks, since `7c6faa3`. With each of six fixes taken out (W5, W6, W13, S29, S30, S31), its stories fail.

| change | is it as strict as before? |
|---|---|
| tests that expect `expired` or `Lost` now leave no room on the shelves | Yes. The fixes force it, their demands are the same, and others test the same with room. |
| `TestACallThatAnInquiryHasRejectedNeverRuns` wants the reply in place of `Lost` | Stricter. |
| the streams' model saves to piles, and compares two sets | Stricter. |
| marks of known bugs are gone, and two new ones cover what is left | Stricter. |
| no change: `TestAFullPoolMakesNoSmallServiceForgetOnAWrongClock` | **Marks had made it pass without its fix.** It has no room for them now, and fails without it. |
| no change: the seeds excuse `expired` after 5 minutes | As before, so only stories and `host`'s tests check that an outcome is shelved. |
## Copies for peers, the thaw, and full logs

| change | as strict? |
|---|---|
| the model of holders: steps for the duplicate, and no rule of ranks | Yes. Both follow the code, except that the model never lets a duplicate go for want of room. |
| the model's excuse for a copy that no survivor can use | Yes. It applies only to the new searches without the source, is the open part of S8, and leaves the search able to find a missing duplicate. |
| "forgetting the stable index" also took the duplicate away | **No: it no longer showed that this one rule is needed.** It takes only that away again, in a search with restarts. |
| `kept_copy_test.go`: the other holders live until they have witnessed the checkpoint | Yes. L32 forces it, and the takeover is still not stable, or no peer would fetch the copy. |
| `TestACopyThatIsWrongCostsOnlyThatCopy` forges pages | Yes. A diverged replica no longer sends any. |
| the marks of S8, S22 and S37 are gone | Yes. The bodies are as they were. |
## Trials, stubs and pulses

Someone who wrote none of these read them. None had to be put back.

| change | is it as strict as before? |
|---|---|
| `TestCallsFromTheFirstSecondOfAnOutageAllRun` | Yes. The old one bounded what senders hold, so that nothing would be shed. This one has the same callers, and demands that every call runs, whole and in order, within the receiver's memory. |
| `TestCallsThatHaveNoRoomRunInOrder` | Stricter: every call must be replied to. It now acknowledges as it goes, or large replies would be refused. Shedding on full disks has a case in `TestCallsThatHaveNoRoomWaitOnTheDisk`. |
| two tests of forgotten replies use `passInTouch` | Forced: a group that acknowledges nothing is now an outage. The times are the same. |
| `freezeA` sends the seal | Forced: an unsealed freeze now ends by itself. It only makes the freezes last as they did. |
| the twins | Stricter. Even seeds have other limits, so that they run on trial. |
| the flood test's rate | The same at up to 6 million steps, and the same overload beyond that. |
| `slow_test`, `late_resend_test` use `unrolled` | The same steps and demands, for a third of the fuel. |
| `carry` and `hoard` use `isPayload` | It compares every byte, as before. But they no longer make a long step, so they load a group less. |
## Routes, gateways and commands

| change | is it as strict as before? |
|---|---|
| `TestAReplyMayComeFromTheNextOwner` ([H16](bugs/H16-a-replicas-key-draws-calls.md)) | It demanded what the bug was. It still demands the reply with no word from the last owner, and the exact attempts. But all its groups are up to date, which [hid a stall](bugs/H16-a-replicas-key-draws-calls.md). |
| `TestCatchUpEndsThoughItIsSlowerThanMovesArrive` plays four seeds | Yes. The workload and the limits are the same, seed 1 is among them, each must end, and it fails if none misses a copy. |
| `TestAGroupsNumberIsNotTakenTwice` starts its groups | Yes. It demands the same numbers, and a group that isn't running is now rightly refused. |
| the large pool's test has a second path | Stricter. The first only gained a header. |
| `history` keeps a refusal's code when it has too many reasons | Yes. The totals are the same, and the demo excuses only the code `overloaded`. |
| the twins' comparison has the condemned groups | Stricter. |
## The check from outside, once more

Someone who wrote none of the code read the changes to `internal/testing/blackbox` from `7c6faa3` to `6fe6ca8`, against [the list of promises](results-by-promise.md). One is taken back, and three are tightened.

| change | is it as strict as before? |
|---|---|
| `3535a1a`: `carry` and `hoard` compare their payloads for a third of the fuel | It found every changed byte, as before. **But it lightened the load of `restart-loaded`,** whose limit a run had missed for want of processor time. And a handler near the end of its fuel is what once showed that a fix had raised the price of old code. The old handler is back. |
| an upgrade may be refused while its group is down | Allowed: no promise has an upgrade succeed then, and the probe must have been without an answer for 10 s. **But the copy of a refused upgrade could fail with any error.** It must now get the first one's code. |
| the same, if a scenario has kept its group from hearing the registry for 10 s of the wait | The reader added this one, after seed 93105 had failed for it. The refusal is true, changes nothing, and is in the code of `f65167d` too. It covers only the long cuts of `holders-*` and `flip-*`. |
| a bank may be refused a call to the dead group in `bystanders` | Allowed by D49, for that group's services and that time. **But it excused banks in groups that nobody had filled.** Now only the group that flooded is excused. |
| rejects and lost outcomes around a retirement | Stricter. A client's call is no longer excused, and one end must have been on that group, or moving just then, as the runbook said at `f65167d`. |
| `expect` stops waiting for a call that is owed no outcome | Yes. It is the judge's own rule, and changes only for a call of `old-calls` that was refused because its session had been idle for over 10 minutes (D4). |
| a panic is excused only while a disk is damaged; scenarios fail if they miss their aim; `no_reply` must take its 2 minutes | Stricter. |
| `old-calls` took `expired` after 5 minutes | That was the promise, and [W5](bugs/P14-where-the-documents-promised-less.md) is now a wider one. **It demands the outcome after 5:30 and 11:00,** unless disks were filled or the service may have had 16 MiB of outcomes. |

## Three tests that failed on a crowded machine

- `TestCallsGoOnAfterEachScenario` missed its premise: no stream filled. One caller may have about 14 MiB unanswered, and a callee that was short of CPU had most of that in its mailbox when it was killed.
  If the stream is not full after 5 s, a second service now sends too (`addSenders`). The load before that, and all that is demanded, are as they were.
- `TestMovingLocalsWherePathsJoinCostsFuel` took 30 ms for what takes 0.13, five times running. It now collects the compiler's garbage first, and measures its thread's CPU time. The limit is the same.
- `TestAHostThatIsDoneEarlyWaitsForTheNextPlay` is unchanged: see [P48](bugs/P48-the-next-play-finds-its-port-taken.md).
## The last mends

Someone who wrote none of these checked them. None had to be put back.

| change | is it as strict as before? |
|---|---|
| `TestAFullPoolMakesNoSmallServiceForgetOnAWrongClock` has no room for marks | Stricter. Its plot and demands are the same, and it fails when shortness goes by the share alone. |
| the twins count copies, shelves and marks | Stricter: these are only added demands. They fail when a dropped copy is miscounted by a byte. |
| S95's story plays 30 seeds | Stricter. The old seed is the first, the limit is the same, and 6 fail without the fix. |
| `replica.tenures` is listed as fixed | Yes. It is a new factor of `LeastTenure`, which seeds draw. |
| the wide seeds' narrowings (read only) | They touch only the trials, which are new, so no older check is weaker. Each gives up a demand that no promise makes, except the excuse for a move that lacks copiers. That lets a real abort pass, and asks only that the leader of a group of over three has cut links, not that it reaches a bare majority. [The limits on records](wide-seeds.md) were not listed, and are now. |

## Holders, and skipped time

These were changed by the author of the fixes, and listed for a second person to check.

| change | why |
|---|---|
| `TestCutsAloneDoNotLeaveAGroupWithoutAState` | It demanded that holders give up their states, which [S8's fix](bugs/S8-waiting-replicas-stop-their-group.md) prevents. It now demands that the first does not, and has a second case that wipes it. It no longer demands that the last one does. |
| `TestAMoveIsAbortedWhenCutsLeaveOneHolder` | The first holder loses its copy to a wiped disk. The demands are the same. |
| `TestALoneHolderThatHasDivergedIsNotCopiedToALaggard` | In a group of three the laggard is no longer rebased. A group of five is added, in which it must be. |
| `TestTheOnlyStateIsCopiedThoughItLacksACopy` | The laggard is cut off before it has verified its copy. The demands are the same. |
| `leapForWaitingCalls` | It helps no call whose reply will never be given, and so ends [outages of its own making](wide-seeds.md). It also helps a session's later calls. No limit has changed. |

## Full disks

Someone who wrote none of these checked them. None had to be put back.

| change | is it as strict as before? |
|---|---|
| `TestTablesDoNotPileUpWhileCompactionsWaitForSpace` waits for each compaction | Yes. The limit is the same, and now holds after every checkpoint. Without the fix it fails at the 200th. |
| `TestLargeCallsDoNotStopAGroupWhoseDisksFillJustThen` | Stricter. The old story is one of its eight. |
| `cramped` lets no claim succeed | Yes: its stories meet the disks that they met before. They also pass when claims succeed. |
| `TestAFullGroupWithMoreThanAReserveForADeadGroupGoesOn` excuses a replica whose disk filled before it ran the handler | Its first case demands less, but nothing promised: that replica is a full minority, which may wait. A majority must have the space, the group must delete and read, and the replica must catch up in the end. Three new cases demand a checkpoint of all, and the marked test has a majority that is too late. All four fail without the claim. |
## The lease, and the wide seeds' last excuses

| change | is it as strict as before? |
|---|---|
| `TestMostGroupsAreNotBelievedWhenTheyHaveAllBeenRetired` | Its plot differs, and had to: the old one forbade what `TestCallsNeedTheRegistryOrMostGroups` demands after the same messages. The new one has both ways to lose a lease, and shows that a call is sent when it may be. A gateway that keeps its lease rests on being told, which the next test holds. |
| `TestMostGroupsAreRetiredOnlyWhenEveryGatewayKnows` | It was weaker: it removed the gateway's list unread. It now first demands that the list names the group. |
| the excuse for `unknown_session` | It is narrow enough: never a session's first call, and only for a deleted service that has met a destroyed group. |
| `expectReads` ends at used-up reserves | It ended too soon, at 5/16 of the reserve, where clients are told `busy` only under 4/16. It now ends there. |

Someone who wrote none of these then checked them, by the events of each story. Two had lost what they were about.

| change | verdict |
|---|---|
| `TestCutsAloneDoNotLeaveAGroupWithoutAState` | The change is forced. But in both cases the late copy now comes from a peer, where the old story had a committed move whose copy only the source had. `TestTheSourceKeepsACopyThatEveryHolderHasLost` has that again. |
| `TestALoneHolderThatHasDivergedIsNotCopiedToALaggard` | It was weaker. In the group of five nothing could be committed until the laggard had its state, so the holder diverged only after it had been copied. It now diverges first, and the story demands that. |
| `TestAMoveIsAbortedWhenCutsLeaveOneHolder`, `TestTheOnlyStateIsCopiedThoughItLacksACopy` | As strict. Both reach their old states, and make their old demands. |
| `leapForWaitingCalls` (read only) | Stricter. If a later call has waited long enough, so has the session's first, so for this change it never leaps where it didn't before. |
## Stamps, pulses, copies of outcomes and small outcomes

| change | is it as strict as before? |
|---|---|
| three stories fill their disks to 9/32 in place of 15/32 | Yes. S29's rank forces it, and each demands that a step did go ahead of its stream. |
| `TestTwoFullGroupsTakeTheLastOutcomesThatEachHasForTheOther` has three sizes | Stricter. Two of them fail with the old rank. |
| `passSeconds` makes an entry at each pulse | The limits are the same, but they are now asked only of a group that is on time. One whose entries are always late has 16 times as long, which is the cost of L18's fix, and has its own test. |
| the twins' last phase ends after 50 minutes, not 6,000 rounds | Yes, that is the same time. |
| `TestCallsThatADeadGroupHeldEndWhenItIsRetired` is gone | Yes. Its plot remains, and now allows no lost outcome. |
| four tests delete the callee, in place of giving it no room for copies | Yes, since only that leaves it with none. |
| two tests of lost services' calls play two flushes before the calls must be gone | Changed with [L155](bugs/L155-a-lost-services-calls-are-dropped.md), whose bug was to drop them sooner. The demands are the same. A second person checked it: see the last section. |
| four tests delete the callee on full disks, and one expects a deleted service's reply in place of `Lost` | Changed with W6, since only that now leaves a callee with no copy. Each demands that the copies were left behind. A second person checked it: see the last section. |
| `TestManyHitchesOfACalleesGroupDoNotUseUpTheTimeForAReply` has real groups for its callees | The first case has the old pauses, and a few more of them. The reply must now also end afterwards. A second person checked it: see the last section. |

## Tests that failed now and then, and the thorough judge

Someone who wrote none of these checked them. Two were mended.

| change | is it as strict as before? |
|---|---|
| the judge's planted violations became those of a thorough run | It was weaker. The thorough checks caught some for the plain ones, which are all that the tests' real runs make: with the plain check of a reject's time undone, all passed. The older ones are planted in a plain run again, and that now fails. |
| `TestTheDiskOfAnotherGroupDoesNotOverwriteAGroup` ([P77](bugs/P77-two-tests-rested-on-speed.md)) | It ignored the answers to its filler, and without that any log is short enough. Each large call must now be rejected by the service. The log went from 15 MB to 2, and both stories fail if the marks' owner is ignored. |
| the judge's thorough checks (read only) | They only add demands, or narrow an excuse. No test's real run is thorough or deals `full-faults`, so they can't make one fail now and then. The judge's own tests use made-up records. |
| `TestALoneHolderThatHasDivergedIsNotCopiedToALaggard` | Stricter. Both groups fail if a checkpoint is written and served with no witnesses, and if a replica's own word makes a state witnessed. It passes if only the server's check is undone, since no such checkpoint is written. |
| `TestTheSourceKeepsACopyThatEveryHolderHasLost` | It is new, and fails if the source is released at the commit. |
| `TestCrossedDialsEndInOneConnectionAndLoseNothing` | It fails if the loser doesn't wait, or no dial is refused. It no longer shows that the real times of a dial are long enough, which depends on the machine. |
| `TestAValidModuleIsNotCalledInvalidWhenItsCodeCannotBeMapped` | Stricter. It fails if the system's error is blamed on the module. |
| `status` and `top` are asked until they show what is wanted | The phrases are the same, but one answer that lacks them is let pass. No promise is made of a single answer on a busy machine. That a restart waits for its node is still shown by `TestARestartWithAProgramThatFailsOnlyAsANodeIsUndone`, which fails if it doesn't. |
| the rest of [P65](bugs/P65-sweeps-by-hand-outran-a-writer.md), [P66](bugs/P66-tests-that-rested-on-a-quiet-machine.md), [P76](bugs/P76-tests-that-raced-on-real-processes.md) and P77 (read only) | Yes. They wait for a premise, or try again to reach it, and then demand what they did. `flip-late` and the move whose destination fills up have their old rates back before anything is judged. `TestOneTokenCannotUseUpTheGridsAddresses` is stricter. |
| the tag `slow` | The pattern in `.ci/run` matches every test in the files that have it, the two from `internal/testing/blackbox` among them. |

## Deleted callees, hitches and lost services' calls

Someone who wrote none of these checked them. None had to be put back.

| change | is it as strict as before? |
|---|---|
| four tests delete the callee on full disks | Yes. Each fails without what it is about: the doubts, the second inquiry, or the time that stands still for an outcome on its way. |
| `TestADeletedServiceThatHasItsRecordsRejectsACallThatItHasNotRun` | Stricter: it wants the reply where it allowed `Lost`. It fails if the copies are left behind. |
| `TestAnOutcomeOutlivesItsCalleesDelete` | Stricter. Its old body passes too. |
| `TestManyHitchesOfACalleesGroupDoNotUseUpTheTimeForAReply` | The change is forced, since the old callee only acknowledged. It fails if a callee names no hitches. |
| `TestARetiredGroupIsNotHeardAfterARestart`, `TestALateCallOfALostServiceDoesNotWaitForEver` | Yes. Both fail if the calls are not dropped after the flushes. |
| `TestAResendIsNotRefusedForTheNearbyStampOfAnother` went with the second fix of L57 | It wanted one thing that the fix which was kept doesn't give: a reply at once to a resend with another stamp, which is told `unavailable` and tries again. With that changed, it passes. The test that remains has nearby stamps too. |
| the judge's two lists, the filler of the swapped disks, and the mends of P65 and P66 (read only) | Yes. No planted violation was dropped, and the rest wait for a premise or demand one. |

## Stripped services

A delete on full disks no longer leaves a callee without copies ([P14](bugs/P14-where-the-documents-promised-less.md), W6), and these tests demanded that it did. The table is their author's account, and a second person's check follows it.

| change | is it as strict as before? |
|---|---|
| `TestALaterCallIsNotLeftWaitingByARetiredGroupThatComesBack` wants the outcome in place of `Lost` | Stricter. It still fails without the second inquiry. |
| `TestRetiringAnEmptyGroupLosesNoOutcomeThatIsBeingForwarded` wants the copies to be sent, in place of a doubt | Its plot no longer reaches the doubts. The next test fails without them, and so does `TestRetiringItsCalleesGroupsLosesNoOutcomeOnItsWayToAServiceThatKeepsMoving`. |
| `TestADeferredReplyWaitsForAnOutcomeInAGroupThatItsCalleeHasLeft` destroys the callee, and `TestADeferredReplyOutlastsThatOutageThoughTheCalleeHasNoCopy` takes its copy by hand | Yes. Both fail if the time doesn't stand still for an outcome on its way. |
| `TestCopiesThatDoNotFitDoNotKeepADeleteFromFreeingSpace` looks at the keys on the disk, in place of the space's number | Stricter. It also demands that nothing is charged, that the copies stay, and that the old space goes in the end. |
| `TestServicesThatAreDeletedTogetherDoNotCountOnTheSameSpace` and `TestReplicasAgreeWhenAMoveStripsADeletedService` want a stripped service with its copies | Yes. The demands on the disks and on the replicas are the same. |
| `TestStoreMatchesModel` drops ranges too | Stricter. Its check of the disk also used to miss the spaces outside the first part. |

## Tests that changed with the finds from outside

Each was read by somebody who had not written it, and some were run against planted bugs.

| change | as strict? |
|---|---|
| L210: the test that groups confirm an unknown address is replaced | **No.** It had also shown that all groups are asked. A new test does. |
| L211: one case of a retirement is now refused | Yes. It fails without the fix. |
| L251: group 1 acknowledges in eight tests of `host` | Yes. But in eight **others** it still didn't, so the roll call stopped the time whatever the older rules did, and two planted bugs in those went unseen. Those tests now have no roll call (`newBenchWithoutRoll`), and the same planted bugs are all caught as before. |
| L270: a count of copies goes from 1 to 2 | Yes. That all are freed is checked as before. |
| L230: a forgotten order must not run again | Yes, and stricter. |
| S231: a folder is not marked before it has opened | **No.** Nothing showed that its marks come back. A new test does. |
| L250: two tests demand replies for rejects | Stricter, by reading. |
| S290: simulated gateways meet a group that is added | Yes, by reading. No limit changes, and real gateways do so at each renewal of their lease (L284). |
| P111: the thief's frames are kept by their senders | Yes, by reading. |

Someone who wrote none of these read all eight, and broke the code in eight ways. Six were caught, as their author says. Two changes around a move's burial passed the old test and the new alike.
`TestRetiringAnEmptyGroupLosesNoOutcomeThatIsBeingForwarded` no longer guards the doubts, but two others do. The rest are as strict, though those in `host` count keys and not the bytes that are freed, which hid [S281](bugs/S281-a-stripped-service-freed-nothing.md).

## Revival, admission and small moves

Every changed test since `6f67fbe1` was read against the one that it replaced.

| change | as strict? |
|---|---|
| `TestErrorsOfTheHost` takes a prefix, since the SDK's `ErrNoRoom` says more | **No.** It now demands the SDK's exact words. |
| The audit spares revived services | **No.** It skipped a survivor's code at each line about a revived caller, a revived service's owners and its own order of calls, and excused its `expired` at any time. All four are checked now, and `expired` only while the revival is being ordered. The calls that a revived service makes are still checked only for their order. |
| `TestALargeGrid` passes unless every move is aborted | **No.** None may be, unless `-may-abort` says so. |
| `TestSmallMovesNeedNoCheckpointAndFewAreMirroredAtOnce` allows 8 mirrors, not 5, "since followers lag" | **No.** A mean over replicas is never above the highest that one has had. It allows 5 again, and passes. |
| `TestACallThatCannotWaitIsToldThatItsSessionIsUnknown` has other limits | Yes. But it passed without the fix that it came with: the sessions' table refuses that call first, and the test fails without that rule. The fix was dead code, and is gone. |
| No move is demanded of a source whose simulated disks are clogged by tables | **No.** It was [taken back](seeds-that-lost-their-aim.md#three-excuses-that-were-taken-back) later. |
| A deploy may be refused after a seed has lowered the budget for modules | Yes. The documents say so. |
| `TestWaves` expects 3, 4, 5 and 32 rounds, not 1, 1, 1 and 4; the schedule's rules | Yes. They are exact, and follow the [new rule](short-mirrors.md). |
| The controller's and the pacer's tests | Yes. They are exact, and floods must be found sooner. |
| `bench` resends refused calls while it loads and reads back, and connects its groups first | Yes. Only calls that had no effect are sent again. But a first second's waits no longer include new connections, unlike those of an older build's `bench`. |
| `TestStatusNamesAServiceWhoseCallsWaitAtAnotherGateway` begins with 5,000 calls, not 100 | Yes. Its load only brings about the state, which a growing flood no longer does, since that is refused sooner. It demands the same of `status`. |
| Twelve mutants are hunted by seeds, not by named tests | Stricter for the seeds. The tests remain, but nothing shows any more that they fail with those mutants. |

Of 130 wide seeds with a revival, two failed. One was the check's own mistake: it took the refusal of an export for an empty export.
In the other, 1260 at `96ea9d81`, a follower that had been left behind was still not ready after a minute in which moves kept arriving.

## S531, S532 and a revived service's time

Someone who wrote none of these read their tests, and took each part of each fix out in turn. They only add tests, and `041a7557` narrows an excuse, so nothing became weaker. But three parts of seven had no test.

| part taken out | noticed? |
|---|---|
| S531: stragglers are found; the short grace doesn't apply to them | Yes, both |
| S531: a straggler is given `CopyGrace`, and not `ApplyGrace` | **No.** `TestAStragglerIsGivenTheGraceForACopy` now notices. |
| S531: one that stands still is not waited for | **No.** It would cost each move 10 s, and no answer. |
| S532: the word is forgotten when the group has no move | Yes |
| S532: it is kept across an outage of the registry | **No,** though the test's comment said so. `TestAGroupsWordOnItsCallersOutlastsAnOutageOfTheRegistry` now notices. |
| A revived service takes its backup's time | Yes |

## Carriers, the pace of orders, and the tag slow

Every change to a test, a checker or a limit from `610bd599` to `4aef3849` was read by someone who had not written it. The [simulation's own changes](seeds-that-lost-their-aim.md) are that reader's, and are not judged here. No workload has changed.

| change | as strict? |
|---|---|
| Many tests are smaller, or skipped, without the tag `slow` | In CI, yes: each full size is the old one, and CI finds those tests by their source. `go test ./...` alone shows less. |
| `TestThePauseFollowsWhatAFrameUsuallyCosts` is deleted; the other tests of rounds expect other figures | Yes. Its mechanism is gone, and the others are still exact. |
| The schedule's rules; a hot move that halts is urgent in two tests; a slow start begins one move, not two | Yes. They are exact. Only an urgent move now holds a large copy, so without that flag those two would pass whatever halting did. |
| The heap's slack is expected at a quarter of the load | Yes. The wanted cycle is four times as long. |
| A full disk must get back three quarters, or else all but a sixteenth of what it had at first | Yes, on a disk that begins with 13 sixteenths free. Two tests skip a step that btrfs and XFS images can't make. |
| The outside check excuses a reject for a quota, and a flood's call that was refused as `overloaded` | Yes. Both apply only inside the new drills that bring them about. |
| The test of an upgrade from a stopped grid is split into steps | Yes. The same calls and replies. |
| The simulation's surge marks all its calls as in doubt, one time in three | Yes. The other two are as before. |

## The seeds' new allowances, and a second reading of the rest

Someone who wrote none of these read them at `fb27ab3b`. Two hid a fault of the product. Where this differs from the section above, it is the later verdict.

| change | as strict? | now |
|---|---|---|
| A marked flood may delay others 1.25 times as long as any flood, and no longer 500 ms | **No.** The same commit had made both delay them about four times as long | [P640](bugs/P640-the-warm-up-lets-a-flood-in.md). The 500 ms are back, with no warm-up. Without the fix of H550 the wait is 1.7 s |
| A replica that moves outpace gets another minute | **No.** It excused any replica that was late twice, which is how S531 had shown. What is left of that bug had no test | [S641](bugs/S641-moves-outpace-a-slow-follower.md). Only a replica with pages of 128 bytes is excused |
| `TestAStragglerIsGivenTheGraceForACopy` allows 10 s, not 5 | **No.** The follower had begun to fall 5.4 s behind. That was mended, and the bound stayed | 5 s again. It falls 4.5 s behind, and 16.8 without the rule |
| A wait counts from the end of a rest of over 10 s | **No.** Any rest put off every wait, with no end. It can apply to 31 of the first 3,000 wide seeds | By 2 minutes at most. That is still weaker than before, but the drawn limit asks for such rests |
| A staged move whose copy was given up is finished though it isn't ready | **No.** One such copy, anywhere and however long ago, excused every staged move | Only a move to that replica's group, in the minute for which it rests |
| A service may be revived twice between two moves | Not quite. Its epoch could skip once for each lost group, whether or not it was revived | At most once for each of its revivals, unless it is deleted |
| The leap waits at most 20 s | Yes. It is the simulation's own help, and all replicas must still become ready | |
| `lookups_test.go` accepts a reject that the call asked for | Yes. Only the callee's handler gives that reason, so it was reached | |
| A slow start begins one move, not two | Yes. It is exact, and the case of S532 still wants 16 | |
| The hot move that halts is urgent, in two tests | Yes. Both fail if a halting move holds a large copy | |
| `TestThePauseFollowsWhatAFrameUsuallyCosts` is deleted; the pacing's figures | Yes. The pause is now a limit, and the figures are exact. No test reads the pause that `sendRound` works out | |
| The heap's slack at a quarter of the load | Yes. The cycle is four times as long, and the percentage is the same | |
| A full disk must get back three quarters, or all but a sixteenth of what it had at first | In effect, yes. But on a tmpfs the demand would have fallen with a product that took more at its start | Three quarters there, always |
| Two tests skip a step off tmpfs | The skip, yes. But the test of a wiped replica passed in silence on any "unsupported" error, also beside a failed restart | It leaves out that one step, and only on images |
| The outside check excuses a reject for a quota | **No.** Nothing checked that the quota was reached, so one that rejected every write would have passed | The first reject must come within two payloads of it. Other calls' rejects are still judged only by their time |
| It excuses a flood's call that was refused as `overloaded` | Yes. Only that drill's client has the excuse, and such a call must be in no ledger | |
| Its flood's calls take a sixth of the work | Easier, and changed after it had failed. The drill is new, and what the dear calls showed is [P100](bugs/P100-a-backlog-on-few-cores-outlasts-ten-seconds.md), which has its test | |
| The demo's workload | Easier: no bursts, no skew among the busy services, shorter handlers, and on 2 cores a sixth less work. Its verdict is the same. It is a showing and no test runs it, so its passing on 2 cores is no sign of a better product | |
| The guarantees list a limit of D27 | The limit is old: [L22](bugs/L22-resend-to-a-lost-service.md) states it, and that page is as it was at d62a20c. The guarantees of that release promised more than it did | |
| The tag `slow` | Yes. A search of the text finds 49 tests that use the package, and `tools/testpool` chooses all of them. A use in any other function of a test file stops it with an error. It would miss a renamed import, or a use outside test files, and there is none | |

After these changes 14 wide seeds were run, and passed: three that draw long rests, six with two revivals, and five that had once failed. It was not checked that any of them still needs its allowance.

## A test that needed quick disks

`TestAFreezeThatAPausedRegistryHoldsIsNamed` failed on an overloaded machine. It paused the registry for 1 s, and wanted that named as the freeze's main cause. But the
destination's slow flushes used up part of that second, and with flushes of 130 to 240 ms they were the main cause. It also took any freeze of 1 s as proof that the pause had come before the commit.
With 200 ms added to every flush it failed twice in two runs.

Now the pause is counted from when the destination has answered a call, and is doubled until the move's receipt shows that it was over half of the freeze. The explanation is asked for only then,
and only once, and must charge half of the pause as before. With the same 200 ms it passed twice, at a pause of 4 s, of which 3.9 were charged.

## The changes before the release

Someone who wrote none of these read them, from `fb27ab3b` on.

| change | as strict? | now |
|---|---|---|
| The test above | Yes. It asks once, for the same share, and only the receipt and the call's wait make it try again. But a pause of 4 s can abort the move, and it then failed by chance | It begins again after an abort |
| The test of stored grids cancels a move that the rollout has ordered again | **No.** One that hung would have passed. And it failed by chance if that move had ended already | That move must exist, and end. Stricter than at first |
| Seeds draw no scrub step under 512 KiB | **No.** It hid why a seed didn't replay | The cause is mended, and they draw from 4 KiB |
| The test of eras waits until five minutes of stamps are forgotten | Stricter. A fresh call must be told `expired` at the first try | |
| A restored grid with a forgotten reply and a lowered `ReplyTick` has longer to come to rest | Yes. Its followers must keep within 250 ms in the old time, and the exact check follows | |
| A marked flood is tested with the default warm-up | Stricter. The bound is the same | |
| Scenarios that damage tables run in lockstep with Pebble | Their demands are the same. They no longer meet a compaction under way. Seeds and the check from outside still do | |
| The simulated disk passes a table on when it is closed | Nearly. A crash now leaves an open table empty, and never half written. Nothing reads such a file | |
| The tests of the copies' rate, the slowdown and the spreading of work expect other figures | Yes. They follow new limits, and are as narrow | |
| The demo's verdict, and its workload on 2 cores | **No,** as [its page](the-demo-on-two-cores.md#why-it-still-failed-and-the-new-verdict) says. Both were changed after it had failed. Waits must now fall from 200 ms to under 100, and no longer to a tenth. 3 of 10 runs pass the old verdict | It promises nothing, and no test runs it. Its passing is no sign of a better product |
| The tests of P550, P640 and P642 are no longer expected to fail | Yes. Their bodies are the same | |
| `TestParkedCallsEndWithOneThatItsGroupRefuses` sends its first call before the others | Yes. It wants the same outcomes. In the old order that call is now parked, by design | |

That reader changed the check from outside in two places. Another found it as strict to count refused probes as one finding. That `flip-last` no longer pauses its move has had no second reading.

A further reader found `TestStatusNamesAServiceWhoseCallsWaitAtAnotherGateway` as strict after 6b2b6eff: it wants the same line and the same condition from the other gateway, by the same deadline.
Its load is narrower. One session sends bursts, where many callers made a lasting flood, whose held calls are [now refused](bugs/P550-a-floods-first-calls-wait.md). So it no longer shows what `status` says during a flood at one service.

## L1700, S1504 and the undoing of S1280's fix

A model that had written none of these read them at `74e9c836`. All 69 mutants were caught there, the slowest by its 138th seed.

| change | as strict? | now |
|---|---|---|
| L1700: the model's `tolerated` | Stricter. Every state that it searched is still searched, and so are those with a rewound disk beside one that is astray | The model must also find harm in the old rule |
| L1700: `age_test.go` promises fewer quorums | **Not quite.** It had to stop demanding that those serve, since that lost calls. But it then accepted either answer for them, and the new test fixed only one, in a group of 3 | With all replicas present, a quorum is enough exactly if it is promised, in groups of up to 7 |
| S1504: the marked test's caller has returned from a group that is then retired | Yes. It demands the same. The old inquiry named no epoch, which no group sends. The case that was fixed has a test that must pass. But nothing showed that the marked test fails only for want of the unrelated group | `TestCallsBehindALostOneRunOnceAllGroupsAreFlushed` has the same steps with that group up, and passes |
| S1280: the tests of stragglers | Yes. They and their code are as before the fix, to the letter. The deleted test was of the deleted rule | |
| S1280: three tests of slow copiers are expected to fail | Their bodies are as strict as with the fix: the same load, seeds and bounds. They ask more than the one test before it. The product is weaker, and the known issues say so. No passing test would notice if such a follower were ready even less | |
| P1901, which came later: the test of stragglers plays 15 s, not 5 | Yes for the new rule, by reading: it also demands that none is found before 10 s. By design a straggler is now found later | |

Four tests were weaker than their bugs. Each new form was seen to fail with a fault put in.

| test | what it lacked | the fault that it now notices |
|---|---|---|
| `TestALongLinkIsNoHitch` | It set back a service's clock, and hitches no longer go by that | A group takes the time since its last watch for a hitch. No other test in `host` with "Hitch" or "Pause" in its name notices that |
| P1506's | It checked only that the plan waits | The plan waits, and doesn't use what it has measured |
| P1631's | It had no viewer | A fresh reading is shared among the listed services |
| P1633's | It left out the autopilot | The autopilot as it was before `74e9c836` |

## The changes after `74e9c836`

A model that had written none of them read every changed test and check.

| change | as strict? | now |
|---|---|---|
| Shared setups in `e2e`, `node`, `sim`, `host` and `registry`; new arguments; two stories that print a new field | Yes. The steps and demands are the same | |
| The consensus model, `age_test.go`, the Go client's model, `TestALongLinkIsNoHitch`, S1504's control, CI's part `waits` | Stricter. They only add cases, and the default slack is as it was | |
| P1526, P1654, P1527: marks are removed, or a passing twin is added | Yes. The modelled service's new rules are the `Judge`'s, and a test shows that a real gateway sends `Meridian-Held` | |
| L1320: `--no-wait` waits 60 s where it waited 40, and the drill of restores no longer gives it | Yes, for the new rule. A fresh call needs an era only after a restore that didn't wait. No test has such a restore amid faults | |
| L1642: a paused leader logs idle time, and callers are no longer told of a pulse that work made late | Yes, with the test on real processes. The deleted demand was of the deleted rule | |
| P1529: the marked test is replaced | For the Go client, yes. **Narrower** otherwise: a gateway still holds a call until it expires if a client writes it at once, and no test says so | |
| H1823: one expectation is reversed | The old one was the bug. But no case showed that another tenant's failing handlers stay hidden | There is one |
| P1901: `TestAStragglerIsGivenTheGraceForACopy` is unchanged | **No.** It passed with no wait for stragglers | Its follower can't carry the moves, and must catch up. It falls 7 moves behind, of 8 allowed: 10 with `ApplyGrace`, and 13 with `ShortGrace` or no wait. The old case stays under another name |

Three kinds of new test could have failed when the machine stalled. None had been seen to.

| test | the risk | now |
|---|---|---|
| `admin`: plans and the autopilot after a move | A question times out after 700 ms | They run under `synctest`, and the waits must be exact |
| `TestAPauseWithinWorkIsIdle` | Four busy threads hide half of the pause if a sample is 100 ms late | Three of them stop before the last sample. It also bounds the time between samples, and fails if there are none |
| `TestHandshakesMayTakeLongerAsSilencesMay` | A stall of 2 s makes a silence that the client should not bear | It begins again only if its server has measured a round trip of 2 s, not 1 |

## The changes from `4810e2f4` to `fe3362ad`

A model that had written none of them read the changed tests and checks. Of the deleted files on pulses, hitches, roll calls, the idle meter, the repair and `tools/plot` it read only the tests' names, since their rules are gone.
A ticket whose client is silent now ends after 10 minutes, not 2. So a test that still waited a little over 2 minutes could no longer fail.

| change | as strict as its new rule? | now |
|---|---|---|
| The simulation's audit excuses `NoReply` once a client has waited 7/8 of `SessionTTL` | **No.** It excused scenarios too, whose clients ask all along | Only runs with random faults have the excuse. There it is still wider than the rule, since the audit doesn't know when a service last heard its client |
| The simulation's outages of deferred replies last 140 s | **No.** All of them passed with a host that ignores resends | `TestAClientThatAsksKeepsItsReplyForLongerThanASessionLasts` fails with that host |
| `TestTheTimeForADeferredReplyDoesNotRunWhileItsServiceMayNot`, `TestACallStaysOpenWhileItsTimeoutsHandlerTraps` | **No.** They waited 130 s and 4 minutes | They wait 20 minutes. The first fails if a ticket doesn't wait for the work that serves it |
| `TestAReplyThatWaitsForNewsOutlastsAPauseOfItsGroup` | **No.** It gave the client 110 s after the pause, and the rule gives 5 minutes | It waits 298 s |
| The check from outside doesn't ask whether a timeout came early, once any clock has been stepped | **No.** That held for the rest of the run | It asks again from a moment at which services' times must be right, with 20 s of slack. A planted violation shows that. No full run has tried it |
| `TestAResendToAServiceThatWasLostWithItsGroupIsNotRejected` looked only at the first answer | Nearly | It checks all answers |
| The sandbox's fingerprint and the recording are skipped while format 27 has none | For an unreleased format, yes. `TestTheReleasedFormatsStayRecorded` demands them only once `deploy/release-commit` names the release, so nothing stops a release without them | |
| The test of moves in a rollout follows any number of aborts "to switch to another build", not one | Wider, and no comment says why. The move must still end in the right place | |
| `known_issues_test.go` matches bugs, not tests, and no longer reads the README | Yes. The documents no longer name tests, and the README only links to the list. It still checks both ways | |
| A restore on a machine with a slow clock is tested only with no word for the clocks | Yes. With that word, D93 rests on it | |
| Tests of the bridge and `--via` | Yes. Kills at each step and a crash before the rollout are still tested, from 4810e2f4 | |
| Lineages, past timers, plans, eras in the router and the clients' models, the autopilot's pauses | As strict, or stricter | |

## Tables, deltas, the budget, leaders and small moves

A model that tested catch-ups and had written none of the code read the tests that these five changes had changed or deleted since `fe3362ad`.

| change | as strict as its new rule? | now |
|---|---|---|
| The two tests of the registry's slowdown are deleted | **No.** The governor has tests, but none showed that its share reaches the registry, or that moves start slowly | `TestTheRegistryIsToldToSlowMovesDownWhileTheyDelayCalls` fails if the entry says 0, or if work starts with all of its room |
| The test of old copies on a low disk has only copies that were pulled | For those, yes. None showed that one which went through the log is kept until its release, and no longer | There is one, and it fails if such a copy lingers |
| The tests of a copy's rate, of a backup's pace and of its waits are deleted | Yes. Their cases are in `budget`, `pace_test.go`, `rest_test.go` and `share_test.go`. The test of a delayed backup now has three replicas in one process and made-up waits, so no test of it has real processes | |
| The simulation's `Move.SmallBytes` is 48 KiB unless a seed draws it | Yes. With the default its services would have no bulk copy to test. Seeds often draw a larger one | |
| Tests of damaged, refused and duplicated copies force a bulk copy | Yes. A service that comes through the log has no copy, and has its own tests | |
| The scheduler's cases on the age of a batch are deleted, and a later order no longer waits | Yes. The first rule is gone, and the second has four cases | |
| A rest across a power cut has an entry just before the cut | Yes. Its limit is the same. The longer rest of an idle group is as designed | |
| The stories of an hour's outage first let 2 s pass | Yes, for a gateway that has heard its group. The other case is S1003 | |
| Stuck replicas are held by a rerun, not an image; background turns; two mutants' anchors; the tests of S2000 | As strict, or stricter | |
