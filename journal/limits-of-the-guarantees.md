# Which limits a failed minority can reach

**The problem.** [The guarantees](../docs/guarantees.md) listed a limit of moves that turned out to take one lost disk. So each of the other
limits was asked the same question: can it lose confirmed data, or stop a group or a service for good, while only a minority has failed?

A replica has *failed* from when it stops, is cut off, or loses or spoils its data, until it has caught up with a sound state. Full disks and
the copies of arriving services have pages of their own.

## Mended

**A minority of wrong clocks could put a service's time ahead for a month,** and fire its timers early. See
[wrong-clocks](wrong-clocks.md#a-jump-needs-the-gateways).

**A wiped replica that restarted before it had caught up passed for an old disk.** A group tolerates one old disk after a power cut, and any
minority of empty ones. So two wiped disks and a power cut, each of which it promises to survive, could lose a confirmed entry. The model
had allowed for this in the faults that it tolerates. Without that allowance it finds the loss in 9 steps, in a group of 5:

```
1. B (counted) takes the log of A in term 1, up to e1
2. B (counted) restarts with an empty or damaged disk
3. C (counted) takes the log of A in term 1, up to e1; e1 is committed
4. A (counted) restarts with an empty or damaged disk
5. the power is cut, and every replica restarts
6. D (restarted) campaigns in term 2, with a log up to the base
7. A (restarted) votes for D in term 2
8. B (restarted) votes for D in term 2
9. E (restarted) votes for D in term 2; D wins term 2, and appends e2
```

The log already had a mark for damage, which lasts until the replica has caught up. An empty log now gets the same mark, in the first frame
that is written. On the real code the story showed the wrongful election, but no lost call: the leader had rebased both logs past that call.
The group then had no state to go with its log, and stopped until the last holder was back.

## Recovery

**The first row covers every failed minority.** If at most 3 of 7 have failed at a moment, then 4 have stayed up or have caught up, and those
elect, commit and admit with no assumption about any disk. A replica that is only fetching a state still counts among them. So every other
row needs a majority to have failed at once, though some of those may be running again.

| limit | failed at once | verdict |
|---|---|---|
| a group waits for `trust-disks` | 4 or more of 7 | It can't be avoided: see below. |
| in a group of 3, one dead replica and one restart | 2 of 3 | The same. |
| a second replica is lost before a restarted one has been admitted | 2 of 3, or 4 of 7 | The same. It [no longer lasts](recovery.md#counting-in-elections-before-the-state-has-caught-up) until that one's state has caught up. |
| a replica opens its disk again after finding damage, with a minority down | 4 of 7 | It was first left as it was, [wrongly](#a-second-reading). It now takes a log that is damaged, or whose flush has failed. |
| after a power cut, two old disks and two late replicas lose calls | all | It was the default, and [now](bugs/L6-old-disks-in-a-power-cut.md) takes `--old-disks 1`. The same messages arrive when two machines are dead and no disk is old, so a group can serve in both cases or in neither. |
| fewer than 4 have their data | 4 or more | A call that was on exactly those disks is gone. |
| a catch-up begins again from nothing | 2 or more | It costs time. Each new start needs a new failure, and the group serves meanwhile. |
| a replacement waits for 4 of the 6 others | | With 3 failed, itself included, 4 are there. |

**Why the wait can't be avoided.** Let fewer than a majority have stayed up, and let the others be restarted or silent, with at least one
silent. Those others are a majority, so they may have committed an entry among themselves, in a later term if need be. Take such a majority
that includes a silent replica. Its restarted members are then at most a minority. Give them disks from before that entry, and let the silent
replicas be merely slow. In that history only a minority of disks is bad, and going on loses a confirmed call. Those in touch receive exactly
the messages that they would if all disks were current and the silent replicas dead, because whatever a replica writes is rolled back with
its disk. Telling the two apart takes a counter that can't be rolled back, a bound on delays, or an operator.

## Divergence

A state diverges only through bad memory or a bug, which the promises don't cover: replicas don't lie. These limits say how far it is
contained all the same.

| limit | verdict |
|---|---|
| a tie leaves a catch-up waiting | A sound replica gives its state once the sound ones in touch outnumber the others that have a state. While a majority is sound they do. A tie in a group of 3 is one diverged replica and one with no state, which is 2 of 3, and even then the group serves. |
| the only state in touch is copied unchecked | The replica that takes the copy had failed, and with a bad copy it still has. So the bad states stay a minority, and the next audit outvotes them. Outvoting a sound replica takes a majority that is diverged or had no state. Refusing the copy would stop a group of 3 for good with one machine lost and one laggard, and those two cases look the same. What is left is that such a copy shows as ready until that audit, at most 128 entries later. |
| a diverged leader has already answered | One replica can give a wrong answer this way, or send one to another group. The log is unharmed. Preventing it means comparing a majority's results before each answer, which is another round trip for every call, and is protection against replicas that lie. |

## Clocks

| limit | verdict |
|---|---|
| a handler's time stays ahead | It now takes most of a group's clocks and the gateways' together. That looks exactly like a correction, which has to be followed. |
| `expired` for fresh calls, until a time in the future | It takes the same for 12 hours, or for 10 minutes with 65,536 sessions. A wrong caller can't do it alone: no stamp runs that is over a minute ahead of the group. The state is whole, and can be exported. Serving those calls could run a forgotten one twice. |
| an old call that has never run may run; idle sessions are kept longer | Nothing is lost, and nothing stops. |
| a group that was down stays behind while the gateways are | It takes an outage, which is a failed majority, and ends with the wrong clock. |

## The rest

| limit | verdict |
|---|---|
| a frozen service waits for the registry | It takes a majority of the registry. Going on without it could give a service two owners. |
| calls in the custody of a destroyed group are lost | It takes a majority of that group. |
| calls to a group that is down are refused; a busy service's clients wait; a move is aborted | The caller or the operator is told, and nothing had been confirmed. |
| a resend after 5 minutes is told that the outcome is unknown | The call's effects stay. |
| "ran, gave no reply"; an outcome whose handler traps | They follow from what a service does, on every replica alike, and no failure brings them about. |
| the times for a restart, a lost leader and a cut link | They bound time only. |
| the digest has 64 bits; a disk honours fsync | A minority of disks that ignore fsync are old disks. A damaged copy also has to pass the checksums of its files. |

## A second reading

Someone who wrote none of this tried the verdicts above in the simulation, at `af9ff86`. Two didn't hold. The first has [since been mended](damaged-copies.md#a-repair-is-no-restart), and the second has not.

**A damaged copy can stop a group that has lost only a minority.** A replica that finds such damage starts again, and so stops counting, though its log and its
own state are sound. The table above counts it as failed. But any number of copies may be damaged, so it is the repair that makes the majority fail. In each story a move
is paused once it is verified, some replicas are killed, and the copy is damaged on others.

| replicas | dead | damaged copies | the group's own services |
|---|---|---|---|
| 7 | 0, 1, 2 | 3, 6, 1, in that order | go on |
| 7 | 1 | 3 | wait for `trust-disks`, or for the dead replica |
| 7 | 2 | 2 | the same |
| 7 | 3 | 1 or 4 | the same |
| 3 | 1 | 1 | the same |

**One diverged leader can change a moving service's state for good.** The writes that follow the copy, and the seal, are taken from the source's leader alone. In 18 stories of 18,
with groups of seven, that leader diverged in one write after the mirror had started. The move was done, all of the destination kept the wrong value, the leader was outvoted,
and the sound copies were freed. That is outside the promises, as all divergence is, but it is more than a wrong answer. No seed notices, because the audit doesn't look at the key that diverges.
The seal could wait until a majority of the source has reported the leader's digest for the entry of the freeze. That would cost one round trip for each move, and none for each call.
