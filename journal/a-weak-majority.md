# A majority that needs a slow follower

## The problem

A result waits until a majority has run its entry. With three of seven away that takes all who are left, so the group goes at the pace of its slowest machine.
On [the full grid](where-the-time-goes.md#with-faults) one such group made a quarter of all calls wait, for up to 37 s. On eight groups, at `a518d950`, it was 8.5 s.

[`weak-majority`](../workloads/weak-majority.toml) shows it on one machine. A follower runs for 10 ms in each 100, and its group then loses a minority. There were three causes.

1. **The group did far less than that follower could have.** The leader went by its own speed, and made small entries. The follower also carried a third of the group's streams, and was the first choice to send old entries to those who returned.
2. **The backlog lay where no gateway saw it:** in the leader's queue, in unverified entries, and on the streams. A stream is believed only from a lag of 1 s, and not at all if nothing is acknowledged for a second.
3. **The part in mailboxes was taken for a [slow spell](slow-spells.md),** and could grow for 5 s. At a third of the capacity that is 10 s of waiting, and a call between services may pass that group twice.

## The design

The leader knows what no gateway can: that it is missing replicas, and that its next entry waits for the others. [`pacing.Strain`](../internal/replica/pacing/strain.go) counts the ticks at which both hold.

| at so many of the last 20 ticks | the leader |
|---|---|
| 5 | *spares* its slowest follower. Entries are 40 ms apart, hold that much work, and only four may be unverified. That follower is no carrier, relay or helper. |
| 15 | is *strained*. It tells the gateways at each tick how long an input waits for its log: the bytes ahead, over those verified in the last second. |

A gateway then refuses a share of the calls to that group, and of those whose handlers call it: none at a wait of 400 ms, and all at 800. A wait of 800 ms in its mailboxes is an overload at once.
A group that has all its replicas does none of this, so floods and pauses are judged as before.

The first version also refused calls to a group that was only slow to answer, as with flushes of 400 ms, where that helps nobody. So the first 256 KiB don't count unless calls wait in mailboxes too.
It also refused quiet services as often as busy ones. Each gateway now lets in 20 calls a second to services that have no other under way, and have lately had none refused. The runs on real processes below are from before both rules.

It also refused calls in ordinary short outages ([S2910](bugs/S2910-an-outage-was-taken-for-strain.md)). So a gateway now refuses none until 2,048 have piled up.
It then goes on until the strain ends, and it counts no long polls ([S3060](bugs/S3060-a-pile-of-calls-was-kept.md)).

Sparing adds some 15 ms to each entry, and a hiccup can begin it. So it lasts for 2 s at first, and for 8 and then 32 if the holding comes back.

## Options

| | |
|---|---|
| Verify by a majority of those that are up | Two of seven with the same fault could then be believed. Not tried. |
| End the patience for a slow spell at an expected wait of 3 s | It would not see the backlog ahead of the log. And for its first seconds a slow spell of 3 s looks the same, so it would be refused too: see [one measure](refuse-by-one-measure.md). Not tried. |
| Believe a stream's lag sooner | That is the age of its oldest slice. At a quarter of the capacity a new call waits for four times as long. It would also refuse quiet services in every flood ([P1225](bugs/P1225-a-lagging-stream-refuses-quiet-services.md)). Not tried. |
| Refuse all or nothing | Word takes about 150 ms to act, in which a group at a tenth of its capacity is sent 1.5 s of work. Not tried. |
| The follower puts its checkpoints off | Compactions were 9% of a follower's time on the full grid. But a majority would no longer have a short replay after a power cut. Not built. |
| The autopilot moves load away | It goes by the leader's busy time, which falls. Not built. |

## What each change gains

Four groups of three on four shared cores, at 24,000 calls a second. One replica is killed, and another is throttled 2 s later, for 10 s. One run each.

| | refused, of all calls | longest wait | answered a second, meanwhile |
|---|---|---|---|
| `a518d950` | 5.9% | 3.5 s | about 20,800 |
| with the refusals alone | 13% | 1.7 s | about 18,000 |
| and with sparing | 0.6% | 0.95 s | about 23,500 |

A wrong guess was that the follower simply had too little time. It needed 20% of a core for small entries, and 8% for large ones. With refusals alone it did less than before, since a short queue keeps entries small.

In the simulation a group of five lacks two, and its machines are 70% busy:

| the third follower | before: refused; longest wait of the others | now |
|---|---|---|
| is four times as slow, for 12 s | 58%; 8.3 s | 62%; 1.8 to 3.2 s in twelve seeds |
| takes 8 ms over each entry, for 8 s | 24%; 2.1 s | none; 0.24 s |
| runs nothing for 6 s | none, so that 6 s of calls pile up | all but those of the first 0.8 s |

## On a quiet machine of 32 cores

`weak-majority`, cut to 21 s, with the throttle at 2 s and three replicas away from 4 s to 17. The builds alternated, with new seeds. Every answer was right. Nearly every call of the first block leads to the weak group, which can do about a quarter of its work.

| | `a518d950` | now |
|---|---|---|
| longest wait; the median | 18.3, 16.8, 15.8 s; 8.1, 7.5, 6.6 s | 8.7, 8.2, 7.9 s; 19, 18, 20 ms |
| that of the calls from 1 s after the kills on | 17.8, 15.4, 14.8 s | 2.2, 2.0, 2.1 s |
| refused, of all calls | 18, 27, 31% | 55, 53, 54% |
| the traffic that never touches that group: longest wait; calls refused | 129, 62, 59 ms; 8, 0, 0 | 56, 48, 66 ms; 0, 0, 4 |
| from the replicas' return until no call waits for 0.5 s | over 4 s, when the traffic ended | 1 to 2 s |

More calls are refused, since those used to wait for the replicas' return. The longest waits are those of the group's standstill: after 2 s at a sixth of the group's speed the follower had 7 s of replay.

## On eight groups of separate machines

Three of seven were killed in three groups and the registry, for 25 s, during the order of `eight-groups`. One run each.

| | `a518d950` | `981c853f` |
|---|---|---|
| refused | 9.6% | none |
| the median wait; p99; the longest | 153 ms; 4.8 s; 8.5 s | 50 ms; 181 ms; 0.8 s |
| the returned followers were level after | 8 to 13 s; five of nine after 37 to 170 s | 5 to 10 s; four of nine after 25 to 116 s |

**That shows no gain of this design.** The second run had other machines, of which two and not fourteen were denied a third of a core, and a day's other changes. No group then needed a slow follower.

## What is left

- **A follower that is behind when it comes to be needed stops its group until it is level.** The calls of the first second wait for that. It may be 2 s behind, or twice as long as its last [delta](catching-up-by-a-delta.md) took, and it replays slowly.
  No delta can bring it further than a peer's last checkpoint, since nothing later can be verified without it. A peer can run its log again to get further, but [that gained nothing](a-needed-follower.md).
- Beyond those 20 calls, the refusals for the log take no account of who asks for most.
- A call that reaches the group only by way of a further service is not refused for the log's backlog.
- That follower may still be asked for a delta.

## The second of the kills

The full grid then answered a ninth of its usual calls. On eight groups it was a quarter, for 3 s. There the nodes' CPU times show the cause: one group's three quick replicas were nearly idle, while its fourth ran on.
It was a group that stood for a follower, as above. A client's call leads to 16 others and counts only when all have ended, so one group in eight holds up most of them.
On the full grid some eight groups also lost their leaders, and only one such call in twenty passes none of eight groups. That is inferred, not traced.
