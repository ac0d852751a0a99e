# L18: the time for a deferred reply ran out through an outage

**Fixed** in format 27: [a deferred reply has no time limit](../deferred-replies.md). The rest of this page is about the rule before that.

**How it showed.** A call was told "gave no reply" though its service replied in the first turn that it could: after 125 s in which its callee's group was down, or its own was paused
or had no majority, or it was frozen for a move that was then aborted, or its outcome waited for disk space.

**The cause.** The deadline was 2 minutes of the group's steady time, whatever happened in them, and the sweep went before timers and mail.

**The fix** ([`host/tickets.go`](../../internal/statemachine/host/tickets.go)). Outages are taken out of a service's reply clock (see "The rest"). And a ticket waits for the calls and
overdue timers that descend from the handler which deferred it. Waiting for *any* unanswered call of the service was the simpler rule, but two services that have each forgotten
to answer the other would then wait for ever. A client's session, and the record that its call was deferred, last as long as the ticket.

**The tests.** `TestTheTimeForADeferredReplyDoesNotRunWhileItsServiceMayNot`, `TestADeferredReplyWaitsForItsCallAndThenHasItsTime`, `TestAReplyThatWaitsForNewsOutlastsAPauseOfItsGroup` and
`TestAForgottenReplyEndsThoughItsServiceWaitsForOtherThings` in `host`; `internal/testing/sim/deferred_outage_test.go`; `TestAnOutageOfTheCalleeDoesNotCostAReplyThatWasPutOff` and
`TestAPauseOfItsGroupDoesNotCostAReplyThatATimerIsToGive` on real processes. The simulation's audit accepted "no reply" for any deferred call. It now does so only if the service forgot the call,
was deleted, or was asked to wait about as long as it may.

**What it costs.** A service that keeps a chain of calls going keeps its ticket. Records have changed: `savedFormat` and `entryFormat`.

**Attacked.** Broken once, and mended. A timer's lateness was measured by the calendar, which runs a sixteenth slower than the ticket's clock after the wall time has gone back. So a
ticket ran out under a timer that had been overdue for 16 times `MaxReplyWait`, and seed 997 of the simulation failed. The lateness is now converted
(`TestADeferredReplyWaitsForItsOverdueTimerWhileTheCalendarIsAhead`). The test of twins ([L8](L8-failed-handlers-lose-timers-and-outcomes.md)) found the same, and no other ticket that ended under its call or timer.
That tickets can now last long brought two new bugs, both mended: [L37](L37-old-ticket-answers-a-new-call.md) and [S23](S23-long-ticket-keeps-old-outcomes.md).
The conversion held in runs with a timer that failed for three hours, after the wall time had gone back a day or a minute, or forward an hour.

## The rest

**How it showed.** Up to 6 s of each outage still counted, so 20 of them used the time up. And a reply that was to come from *another* handler's call ran out if that call's group
had acknowledged it before it went down, or if the callee was frozen, or waited for a third.

**The cause.** Outages were looked for only at a sweep, every 5 s, and only the time by which that was late was given back. A group with nothing to acknowledge can't be seen to be down.

**The fix.** One rule, `excuse`, takes a span out of the tickets' time. A service with tickets has a step twice a second, and if that is over a second late, all the time since its last step is excused.
So is every freeze and every election. At each such step it asks after its callees. A group that is down doesn't acknowledge that. One that is up answers if the callee is frozen, can't be routed to, lacks a call,
or stands still itself, and says for how much longer. That time only shrinks along a chain, so two services that have forgotten to answer each other still end.

**The tests** are in `host/outages_test.go`: 100 outages of each of six kinds, a group that goes down with a call, a chain of six, and a circle. All failed before. In two older tests
the callee's group now goes on acknowledging while the time runs out, since its silence is an outage. The test of twins broke the first version twice: word of an outage went round a circle for ever, and
questions piled up on a slow stream. A seed found that a fixed allowance for each election stopped the time among endless handovers. Each has a test there now.

**What it costs.** An idle group with a deferred reply makes two entries a second, and sends as many small messages for each callee that owes such a service an outcome. "No reply" comes up to 6 s later for each
outage. A hitch of under 1.5 s with no election, or of under 2 s in a callee's group, is not told from a busy entry, and counts. Word of an outage goes up at least seven services whose calls serve no ticket, and a ticket's own calls are waited for at any depth.
There are two new kinds of message: the protocol's version, and `entryFormat`.

**Attacked again.** No way was found to keep a forgotten reply from ending, short of an outage that lasts. Two ways to end one by faults were made into tests.

*An outcome in a group that its caller has left.* If that group was down, the callee saw nothing amiss, and the time ran out. Now a service with tickets asks its callees once, at its first pulse after a move, for
[their copies](../../internal/statemachine/host/calls/retained.go) of the outcomes that it lacks (`recall`). That is an inquiry with no number, which settles nothing. So the reply is given during the outage
(`TestADeferredReplyOutlastsAnOutageOfAGroupThatItsServiceHasLeft`, `TestAskingForCopiesSettlesNoCall`). Outcomes that are on their way just then are sent twice. It changes `savedFormat`, `entryFormat` and the protocol's version.

*That didn't help* if the callee had no copy, if the callee's group didn't hear the registry and so went on answering by the old route, or if it was the callee that had left the group which is down. The time now stands still in all three.
A service recalls from a callee once after a move of *either* end, and the callee also says which calls it has answered (`KindGiven`). While one of those outcomes has yet to come, the time stands still. And a group that is asked after a callee
by a caller whose route it doesn't know yet says that the callee stands still, straight to the group that asked. Neither waits for a service, so neither can be part of a circle.
Stopping the time for *any* unanswered call is simpler, but never ends a forgotten reply in a circle, or of a service that always has some call out.
The tests are `TestADeferredReplyOutlastsThatOutageThoughTheCalleeHasNoCopy`, `TestTheTimeForAReplyStandsStillOnlyWhileAGivenOutcomeIsOnItsWay` and `TestServicesThatHaveMovedAndForgottenEachOtherDoNotWaitForEver` in `host`, and in `sim`
`TestADeferredReplyWaitsWhileItsCalleesGroupHasNotHeardOfItsMove` and `TestADeferredReplyWaitsForAnOutcomeInAGroupThatItsCalleeHasLeft`. If either end has ever moved, a service with tickets now asks one question for each run of
unanswered calls to a callee that lasts over a pulse, and the callee reads all its tickets for that. It changes `savedFormat`, `entryFormat` and the protocol's version.

*Hitches.* 150 pauses of 0.9 s, with 15 s between them in all, ended a reply. Excusing all that a pulse is late was tried first, but 300 pauses of 0.4 s fell between the pulses. Now each pulse is at a random point of its half second, and
if it is over 62 ms late, the time since the last one counts as 62 ms (`excuseLateness`). Of 600 pauses of 0.4, 0.9 or 1.4 s, with 60 s between them in all, 101, 46 and 17 s count (`TestManyHitchesDoNotUseUpTheTimeForAReply`). A late pulse has to count for something:
in the log, hitches look just like entries that are always slow, and there a forgotten reply must end too. It now does so after about 2,000 turns, at most half an hour (`TestAForgottenReplyEndsThoughEveryPulseIsLate`). An election no longer excuses the time before the last entry.
The tests of `host` had let time pass with one entry a second, which is a pause each second. They now make one at each pulse, as a leader does (`stayUp`), with the same limits. It changes `entryFormat`.

*Hitches of a callee's group,* of under 2 s. To the caller they look like a long link. Taking a late acknowledgement for a late pulse was built and run first, and not kept: with a sound callee whose acknowledgements take 0.3 s or 0.6 s
a forgotten reply ended after 3 min 24 s or 9 min 37 s, and six tests failed. Now a service that is asked after has a pulse too, with or without tickets, and answers with the latest four spans in which that was late
(`host/hitches.go`). The caller excuses them, and passes them on to its own callers. Each loses 62 ms at each hop, so no circle keeps one up, and 62 ms count before each, so a forgotten reply ends.
Of 166 pauses of 0.9 s, with 17 s between them in all, 22 s count: over a link of 0.3 s too, and 43 s three calls further up. Of 375 pauses of 0.4 s, with 37 s between them, 76 s count.
`TestManyHitchesOfACalleesGroupDoNotUseUpTheTimeForAReply` had only acknowledgements for a callee. It now has real groups, in lines and circles, and also demands that the reply ends in time afterwards, and every pulse with it.
`TestALongLinkIsNoHitch` and `TestAForgottenReplyEndsThoughItsCalleesAlwaysHaveHitches` are new. A group that is asked makes two more entries a second, until 4 s after the last question, and a callee whose entries are always slow now delays
its callers' "no reply" as it does its own. It changes `savedFormat`, `entryFormat` and the protocol's version.

A reply that comes by a call back is [L251](L251-a-call-back-through-an-outage.md).

**The limit.** Some of each pause still counts, so enough of them end a reply, unless the service [names its own time](#a-time-of-the-services-own). The default can't be made exact. A group that is up for a moment each second writes the same log
as one whose every entry takes a second, and replicas decide by the log alone. In the second a forgotten reply must end (`TestAForgottenReplyEndsThoughEveryPulseIsLate`), so each such entry has to count for something. Less than 62 ms would only trade one for the other.

**`recall`, attacked.** It held. An outcome that comes again, at once, after a restart, or while it is kept for a handler that fails, is handled once (`TestAnOutcomeThatComesTwiceIsHandledOnce`). In 50 new seeds of the twins about 400 services
recalled with calls unanswered, and no outcome was lost.

**The later rules, attacked.** They held. 24,000 random and malformed questions, answers and outcomes changed no frozen service, miscounted no call, and left a replica that kept restarting the same as one that didn't.
With pulses at random points, word of an outage went up a chain of nine. On real processes a forgotten reply ended after 2 min 0.06 s. In 220 new seeds of the twins every forgotten reply ended, and none other did.

**The hitches, attacked.** They held. In 500 seeds of the twins, which then also compared the hitches, no replica differed, and no frozen service changed. In circles of one to four groups, with restarts and links of 0 to 1.5 s drawn anew all the time, a forgotten reply ended within 2 min 4 s of the last hitch.

**Found by** the independent reviews of `f65167d`.

## A time of the service's own

**The problem.** Whenever the platform ends a call, it guesses that the service has forgotten it. No measure of time makes that guess always right. So the service gets the last word:
`defer_until` names a time and a handler, and only that handler ends the call ([`host/timers.go`](../../internal/statemachine/host/timers.go)). It then doesn't matter what counted toward the time.

| option | |
|---|---|
| only a longer time | not built: it moves the guess, and 3,000 pauses become 60,000 |
| a ticket with no end, and an ordinary timer | not built: a service that forgets the timer keeps its callers for ever, and each reply must cancel it by name. Timers are also limited to 1,024 |
| a table of its own | not built: it would repeat the retries, full disks, trials, transcripts and `status` lines of timers |
| **a timer that is named by its ticket** | chosen. It has a new kind of key, so no stored record changes |

**What it took besides.** A service's timers were in a sorted slice, which was cheap only because there were at most 1,024. They are now in a tree.
The first thought for gateways was to raise their longest timeout from 3 minutes to over an hour. That was wrong: a call could then wait at a gateway until it is too old to run, and be told `expired`. So the longer time
counts only once the service has taken the call (`TestOnlyACallThatWasTakenHasTheLongerTimeout`). A client's own timeout is not stretched, since its caller relies on it.

The first version could still lose a reply. A client can't acknowledge the outcomes behind an open call, and in an hour a busy session fills its service with them. The service then [drops the open call's record](S23-long-ticket-keeps-old-outcomes.md),
and the call was told `expired`. Now its ticket stands for it, and keeps its session (`TestALongCallOutlastsTheOutcomesBehindIt`).

**What it costs.** A service with such a ticket keeps its pulse, two entries a second in an idle group, for up to an hour. Its callers may have default tickets, which need its word of outages.
A timeout whose handler always traps keeps its call open, as a failing timer already did. It is charged to its service, `status` names it, and an upgrade or a delete ends it.

**The tests** are `host/timeouts_test.go`, `sdk/sdktest/timeouts_test.go`, `TestATimeoutGivesItsReplyThroughAMoveAndAPowerCut` in `sim`, whose seeds draw timeouts and excuse no "no reply" for them, and
`TestATimeoutGivesItsReplyAfterAMoveARestartAndAnUpgrade` on real processes.
Once, outside the tests, `meridian call` and `curl` each waited 11 minutes for such a reply on real processes, through two moves. Both got it to the second.

## Pauses of the service's own group

`DeferUntil` left plain `Defer` as it was: 3,000 pauses of a second still ended a reply, since each counted for 62 ms. The argument under "The limit" was too quick. A group whose entries each take a second doesn't write the same log as one that is paused, for its leader logs that work (`ReplayMicros`).

**The fix.** A late pulse counts only up to the entry before it, plus the work that its own entry reports. `TestThousandsOfHitchesDoNotUseUpTheTimeForAReply` has its first body again, and passes.
**It costs** a wait while a disk is slow: [S1033](S1033-a-forgotten-reply-on-a-slow-disk.md).

**`Defer` can't be exact.** A forgotten reply must end in a grid with no fault. A client that is to call back, and is paused, looks to every node like one that never will.

**It can be nearer to that.** A model that had not written this page checked the argument, and found that it doesn't cover pauses of the grid's own processes. These are left to try:

- The leader could log for how long it was awake, by a fine ticker. Today its pauses of under 62 ms count in full. `TestPausesTooShortToBeSeenDoNotUseUpTheTimeForAReply` shows that, and is expected to fail. A fix would need it to pause a simulated process.
- Each pause of a callee's group is seen, and still counts for 62 ms. A count of hops could end circles in place of that.
- Groups that the service doesn't call could report their pauses of under 3 s.

**None of those would end it.** They were weighed, and not built.

1. Take a reply that needs a message from another group, and comes just inside the 2 minutes.
2. Pause that group for a moment before it reads the message, between two ticks of whatever watches it. The reply now comes too late.
3. Leave the pause out, and let the link take that moment longer. Every process then sees the same events at the same times.
4. D20 wants the reply in the second run and "no reply" in the third. No rule can give both.

Excusing a link's time too only moves the edge, or else never ends a forgotten reply. A finer watch lowers the 62 ms, at the price of a ticker in every leader. It would take as many more pauses to lose the same time.
It takes at least 1,000 pauses of its own group to cost a reply one minute.
A second reader agreed only that `Defer` can't be exact. The longer pauses of other groups could be seen, and now are.

## Pauses of other groups

**How it showed.** A group that the service doesn't call was paused 92 times for 0.9 s, and the reply ended, though that group had been up for only 37 s.

**The cause.** The [roll call](L251-a-call-back-through-an-outage.md) finds only a group that is silent for over a second after it was asked. Only callees named their shorter pauses.

**The fix** (`host/hitches.go`). Each group that hears the roll called has a pulse, and names in its answer the spans in which that was late.
A step forward of its wall time counts as such a span too, since steady time stands still while all replicas are down. The group that asked gives the union of all spans back to its tickets, at the next pulses.
That replaces the callees' own hitches, which were passed up chains of calls and lost 62 ms at each hop.

In the simulation, with 150 s of pauses in all:

| pauses | all groups were up for | before, the reply ended after | now so much counts |
|---|---|---|---|
| 500 of 0.3 s | 50 s | 298 pauses | 53 s |
| 166 of 0.9 s | 66 s | 92 | 17 s |
| 214 of 0.7 s, two groups in turn | 64 s | 120 | 21 s |
| 214 of 0.7 s, every fourth in its own group | 64 s | 162 | 35 s |

On real processes, with another group paused for half of each second for 150 s, "no reply" came after 120 s before, and after 232 s now (one run each).

In the simulation with no fault, a forgotten reply ended after 121 s in six groups, idle or called, with delays of 0 to 75 ms on every link.

Two simpler rules were weighed, and not built. Excusing each span as it comes loses those that come after a later one of another group. Adding up the groups' totals counts one machine's pause once for each group on it.

**What it costs.** While any service has a deferred reply, every group that has had a service makes two more entries a second if it is idle. A hitch anywhere now delays "no reply" everywhere, by up to a second more than it lasted.

**What is left.** Pauses of under 62 ms still count, in any group, and about that much of [each longer one](L1971-a-part-of-every-pause-counts.md). So do cuts of a link and pauses of the registry that are too short for the roll call, and another service's freezes of under a second.
And a sixteenth of the time is never given back, so that a slow group can't keep all forgotten replies for ever. So half an hour of short pauses with hardly a break still ends a reply.

**The tests** are `TestShortStopsOfOtherGroupsDoNotUseUpTheTimeForAReply` in `sim`, and `host/hitches_test.go`. The tests of callees' hitches keep their limits, and now carry the roll call too.
