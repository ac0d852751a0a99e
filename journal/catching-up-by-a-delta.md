# Catching up by a delta

## The problem

A follower caught up by running the log again. A busy group makes entries nearly as fast as a follower runs them, so 20 s of absence took
about 20 s to make up, and a follower that was a fifth slower never did ([S2000](bugs/S2000-a-busy-groups-follower-stays-behind.md)).
The group looked whole, and had no slack. With three of seven back for 4 s, a lost leader stopped it for 40 and 43 s, and 17% of the calls were refused.

The entries of those 20 s are 110 MiB, and take 10 s of a core. The keys that they changed are 35 MiB.

## Options

| | what it costs | |
|---|---|---|
| The leader rests for a follower | a slow machine takes up to a third of its group's time | tried for S2000, not kept |
| Drop the state and fetch a whole one | grows with the state, and two of three replicas were without a checkpoint at once | tried for S2000, not kept |
| Send a peer's checkpoint files as they are | 87 to 100 MiB, and one ingest for each checkpoint, since their tables overlap. No state between two of those can be checked | the prototype |
| **The peer merges those files, and sends pairs** | 35 MiB, 0.25 s of the sender's core, and one ingest | chosen |

Each replica keeps second names for the tables of its last 35 s of checkpoints: the *history*. That writes nothing twice. With a minute, a service that has left could hold disk space for longer than D36 allows. It may take
as much as the kept log, and an eighth of the disk's spare space. Pebble's sequence numbers could not take its place, since compactions erase them.

### Deletions that leave no trace

Replicas cut checkpoints at different entries. A record that is made and removed between two of the sender's is in none of its tables, and may be in the receiver's checkpoint.

| | |
|---|---|
| Keep every deletion | 11 to 23% more CPU on every call, in the prototype |
| Keep them for all but the host's records | 3%, and the store would have to know which keys those are |
| Send from an earlier checkpoint, so that the receiver can tell by itself | two or three checkpoints more, which is five times as much for a slow follower. Not built |
| **The receiver lists the keys of its own last checkpoints, with digests** | nothing on a call's path. The sender looks them up, which was 0.15 of its 0.39 s at first |

## What makes it safe

- **A service's space is patched only if both checkpoints claim a total for it.** The receiver takes the old pairs' sums from its old total, adds the new ones, and compares. So a service never
  depends on a history being right. One that doesn't add up is sent again whole. A service that has left now keeps its total, or its old copy would be sent whole.
- **Any other space was sent whole,** unless it was large and neither history had a key of it. That one case rested on the histories, and was wrong. Now [every space has a total](a-total-for-every-space.md).
- **One ingest** takes the disk from its old checkpoint to the peer's. The log skips only afterwards, and no further than that state or the stable index.
- **Copies.** One that has had none of the log's writes depends only on its source, so the receiver keeps its own, and a staged service is not sent. Any other comes from the sender, with the saved state that
  describes it. The receiver declines a state that lacks a copy which it holds, and a state is offered only once its takeovers are stable. The model shows what goes wrong without either rule.
- **Only a service's or a copy's space is dropped as a range.** Bulk reads don't see such a deletion, and the store may cut a dropped space out at any later time. A space that is merely empty at the sender is used again.
- **The follower stays what it was.** It has forgotten nothing of its log, so one that counted goes on counting, as in a rerun. One that had restarted is admitted by the usual rule.

In the simulation each sender adds up its whole snapshot, and each receiver compares its disk with that after the install. A patch that doesn't add up fails the seed too, though the replica would go on.
That found a bug in one of 120 wide seeds: if a delta's only page was lost, the sender read the second from cursors that had reached their ends, and sent no changes.

## What each change gained

One group of three on a shared machine, a core for each replica, 60 to 70% busy, and a follower away for 14 or 15 s. One run each, so the figures are rough.

| | from its start to admitted | the fetch | its CPU in the next seconds |
|---|---|---|---|
| One round, with the old state read through Pebble's iterator | 3.6 s | 1.7 s | 90 to 94% for 3 s |
| Bulk reads, no old entries sent meanwhile, and a second round | about 2.1 s | 1.45 s | 83, 76 and 68% |
| Summaries of the unchanged keys in place of their values, and a third of the sender's core | 1.6 s | 1.0 s | as its peers |

- The iterator took 0.56 of the receiver's 0.83 s, for blocks that it put in the block cache.
- Caching the unchanged values cost 0.42 s in page faults, and the replay still spent 0.39 s asking the disk for keys that it lacks. Now the cache is told that it has seen them all.
- The group goes on during a round, and a follower with a third of its core to spare needs twice as long again to replay that. The second round keeps the cache, and took 0.33 s.

On the quiet machine, with groups of 7, the first row's build gave `peak-return-leader` longest waits of 0.92 and 2.7 s, and `peak-faults` 1.4 s, with no call refused.
Commit 328bc0d9 gave the figures below there, in shortened runs with new seeds that did not alternate with the release. None refused a call.

| | longest wait | from a follower's start until it was admitted |
|---|---|---|
| `peak-return-leader` | 418, 170, 139 ms | 3.6 to 5.0, 2.4 to 3.0, 2.1 to 3.0 s |
| `peak-faults` | 406, 386 ms | 4.5 to 4.8, 2.0 to 2.8 s |

So the target of 3 s is missed in two of five. While the followers returned, calls waited up to 208, 71 and 91 ms. `peak-return` itself was not run.

With 1.1 GiB in four services and 30 MB of writes a second, the first try failed after 120 MiB: a new checkpoint had pushed the oldest tables out of the sender's history.
The follower replayed the log, as it should. The history now stays while a delta is read, unless the disk is low. In the second try the history fell short just before the offer,
and all 1.2 GiB came whole, in 10 s. The sender now looks again when its checkpoint is written. At that rate of writes the history covers only about 8 s.

## When a follower asks

Being 2 s behind is not enough for a follower that is slower: it would be 1 s behind on average, and so would a lost leader's calls. But a catch-up [emptied the cache](a-warm-catch-up.md), so
an ordinary hitch must not cause one. So the first needs 2 s. For 35 s after that, a follower that isn't gaining asks at 250 ms, or at twice what the last such catch-up took.

A wrong guess: at first every later catch-up needed twice the lag that the last had taken. After a long absence that was over 2 s, and a follower with no time to spare stayed that far behind for good.

## A follower that can't run the log

One that was behind the leader's log, or had missed a copy that nobody kept, dropped its state. It now asks for a delta first. It has ceased to count anyway, or is stopped at the takeover, so the rules for safety are the same, and the model has both cases.

| no peer has a history that reaches back | |
|---|---|
| Always fetch the services that differ | If that is most of the state, a whole state is better: it resumes, and needs no room beside the old one. |
| List all totals in the offer | 2.4 MB for 100,000 services. |
| Compare digests of ranges inside a service | Both ends would read all of it, which costs about as much as sending it. |
| **The offer has the totals at 64 points, spread over its bytes** | Chosen. It is taken if under half differ. Peers are asked so only once all have refused, since an offer costs a checkpoint. |

A state of under 16 MiB is still dropped at once. So is any after a failed delta, after 6 s without an offer, or after three deltas that each left it stuck again.
The history may now be as large as the state, so with gigabytes it covers its 35 s too.

With 640 MiB in four services, and 20 s of absence in which the log grew by about 480 MiB, a follower was level 1.3 s after its start, with 65 MiB. At b4b881b5 it dropped its state, and took 3.0 s. Each is one run, on a shared machine.

## Amid moves

A follower that waited at a takeover didn't ask, and amid moves one that is behind nearly always does. Now it asks if it gets from one takeover to the next, and has fetched little that the delta would bring again.
That helps where each copy costs a round trip or a few steps. It can't help where the link is too slow for the bytes: such a follower was 17 moves behind after 24, and 14 without its attempts. So those get 9 s at most.

A wrong guess was that the asks cost nothing. One for each tick filled a slow follower's lane, and it fetched nothing for four minutes. Only one is queued now.

## When the group needs the follower

On [the full grid](where-the-time-goes.md) a starved follower was in a delta when three others died, its sender among them. The group stood for the 3 s that it waited for that sender, and then for its replay. Now:

- A broken connection ends the fetch, and another peer is asked without a rest. A second loss in a row counts as a failure, or a bad link would keep the machine stopped for good.
- While the group commits nothing, no further round is waited for.
- Such a group verifies nothing, so no peer can write a new checkpoint. After 200 ms a peer offers its last one, if that spares half of the replay. In the simulation a call then waited under 7 s, where the replay was 16 s.

Nothing helps a group that needs a follower which is too slow for its load: a majority must run each entry.

On eight groups of machines with 2 cores, two returning followers lost their first offers. Each had fetched nothing when its sender ended the session, 3.7 and 4.4 s later, so it had probably been silent for too long: before
its first fetch it waits for its machine and its checkpoint, and reads its history. By the next offer no history reached back. They fetched over 700 MiB, and were level after 38 and 44 s, where their peer took 9.
Now the control lane holds the offer meanwhile, and the sender keeps its history from the first ask.

## A longer absence

In that run 25 s away, a restart and the age of a checkpoint were already more than the history's 35 s, and a follower fetched 4 GiB in 63 s. A machine's reboot takes longer still.
So while some replica's log stands still, its peers forget nothing, for up to ten minutes and as many bytes as the state has ([`retention.go`](../internal/replica/catchup/retention.go)).
A checkpoint that drops a service ends that for a while, because the history may hold that service's bytes (D36). So it would not have helped in that run, which had moves.
In the simulation a follower that is away for three minutes is sent under 1 MiB of 8, where it was sent all. It was not timed on real processes.

## The sender is the limit

A busy sender has about a third of a core to spare, and with three of seven away every commit waits for it. 33 MiB cost it 0.38 s, which was 1.1 of the 1.9 s after which a follower was level. These are from single profiles:

| | before | after |
|---|---|---|
| The outline's keys are first sought in the history's step before the delta, and not all over the state | 0.27 s, with the merge | 0.13 s |
| One seek for each space, where there were three | 0.18 s | not profiled |

In a hot group each page also passed the deletions at its service's start again, which was most of a sender's time ([S3061](bugs/S3061-each-page-passed-the-same-deletions.md)).

To skip the lookups for services' own keys would need a second attempt for every service that keeps a queue.

## Runs with faults

On a quiet machine of 32 cores, with groups of 7, each workload was cut short after its last fault, and run once with a new seed. They didn't alternate with the release. Every answer was right, and no call was refused.
Calls had become cheaper meanwhile, so 1.35 times the rate kept leaders only 70 to 75% busy, and 90% was not reached.

| | longest wait | level after |
|---|---|---|
| `peak-return` | 59 ms, and 56 before the return | 1.5, 1.8 and 2.3 s |
| `peak-return-leader`, at 1.35 times its rate | 197 ms | 1.5, 2.7 and 2.7 s |
| `peak-leader`, likewise | 210 ms | |
| `sick-leader` | 447 ms | |
| `lost-zone` | 338 ms, and 285 at the return | 2.1 to 3.8 s, twelve at once |
| Its zone dies during the order, and returns after 100 ms | 201 ms | 1.0 to 4.7 s |

The next had groups of three on four cores of a crowded machine, and are one run each. Every answer was right, and no call was refused.

| | longest wait | level after |
|---|---|---|
| 52,000 calls a second on 71% of a core, 12 s away, and the leader killed 4 s after the return | 278 ms | 2.5 s |
| `lost-zone`, with two groups and 15,000 calls a second | 235 ms | 2.2 s |
| The same zone dies during the order, and returns after 100 ms | 572 ms | 3.0 s |
| Four times: a follower returns, twice on an older disk, and 0.6 to 1 s later the whole group is killed | 7.2 s | |

At `3222afff`, on the quiet machine again, shortened, one run each unless there are two figures. Every answer was right, and no call was refused.
1.8 times the rate kept leaders only 77 to 79% busy, since their entries grow, so 90% was again not reached.

| | longest wait | level after |
|---|---|---|
| `peak-faults` | 342 ms | 2.8 to 4.2 s |
| at 1.8 times its rate | 447 ms | 2.9 to 6.2 s |
| `lost-zone` | 330 ms at the kill, and 625 at the cut | 1.1 to 3.1 s |
| Its zone dies during the order, and returns after 100 ms | 197, 438 ms | 1.0 to 4.9 s |

Builds shortly before `a518d950` gave `lost-zone` 507, 661 and 582 ms, and `sick-leader` 246 to 353. The last of each was on a noisy host.

## What is left

A delta has since been [bounded by both disks](bugs/L4014-a-delta-filled-two-disks.md), [resumes](resuming-a-delta.md), and [no longer holds the log back](bugs/S4103-a-delta-kept-its-follower-unadmitted.md).

- A replay after a rollback is short and has nobody to ask, so [S1202](bugs/S1202-a-second-lost-leader-costs-a-replay.md) stays. [S963](bugs/S963-a-loaded-restart-outlasts-ten-seconds.md) is about commits, not replays.
- `replica/readahead.go` stays, since it throws no half-fetched copy away. `transfer/catchup.go` stays for a state that is damaged or gone. `replica/catchup.go` stays for the replays that are left: on a low disk, and beside a backup or an export.
- After more than 35 s away, each service that has changed is sent whole if the state is under 256 MiB or a service has left meanwhile. After ten minutes it always is.
- A service that arrived meanwhile is sent whole, even to a follower that had a staged copy of it.
- A patch can lack deletions if its sender has itself been given the service by a delta, and the receiver by a move's copy. A key that has gone since that copy is then in neither history. The total shows it, and the service is sent again whole.
  Rollout seed 800027 at `a518d950` had that: all 622 keys were sent, and six others stayed. To list a copy's keys in the outline would cost both ends a reading of the whole service, and to send it whole would cost
  that for every service that has just arrived. So the receiver only notes which spaces were copies since the delta's start. The simulation accepts a wrong patch of those, and still of no other.
