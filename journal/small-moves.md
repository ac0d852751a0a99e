# Many small moves, and a shorter freeze

**The problem.** A group took 26 s to give away 10,000 services of 4 to 64 KiB (`drain-tiny`), and 15 s for 1,000 of 64 to 512 KiB (`drain-small`).
Profiles with groups of one showed that the bytes were the least of it. These are CPU seconds for 5,000 tiny moves, and for 1,000 small ones:

| | tiny | small |
|---|---|---|
| destination: making files. A copy has a table of its own, and an empty file as its name | 1.2 | 1.4 |
| destination: listing all tables for each check | 1.4 | 0.9 |
| destination: reading copies back, and once more after the takeover | 0.5 | 1.0 |
| registry: looking at all moves in each entry | 1.4 | |
| source: reading the services | 1.4 | 1.1 |

A service of up to 48 KiB already came through the log. But its destination treated it as a copy that each replica had fetched, with all that [a copy's holders](who-holds-the-copy.md) need.

## Options

| | why not |
|---|---|
| Batches: up to 256 services with one Begin, shared tables, one check and one commit | Not built. It is a second protocol beside the first, in which a member can leave until the seal, and damage to a shared table costs many copies. Messages were only 0.1 ms of a move, and those of one entry share a slice and a version already. |
| Copies in the log, with no file and no check | A prototype, and unsafe: a replica that restarted had no copy, and nothing had been compared. |
| **What comes through the log is state** | Chosen ([`host/inlog.go`](../internal/statemachine/host/departure/inlog.go)). |

Every replica has such a service from its log, so Raft's own argument holds for its takeover. The entry that brings a batch adds up what the space then really holds, and compares that with
the source's digest, on all replicas alike. The pairs go into the shared tables of the next checkpoint, with a total like any service's. So the rules for holders don't apply to it, and the code for copies that the
machine fills by itself is gone. The messages are as they were, and so is the model of them. The destination still says when it has all, so that a freeze never includes the bulk or the loading of a module.

That made the log the cheaper way up to a larger size. A fetched copy costs each replica 3 to 4 ms whatever its size, and the log costs the destination's leader about 6 µs more for each KiB, with six followers.
By that estimate they meet at about 600 KiB, and `Move.SmallBytes` is 640 KiB, with 64 bytes added for each pair. Other sizes were not timed. An entry starts no more mirrors once it has read 384 KiB, and none
while 1 MiB of whole services waits on their stream, since seals would wait behind those. A move whose order names a rate is still a copy above 48 KiB, since only a copy can keep to one.

The registry now looks at all moves only after a pause of 1 ms for each 512 of them. A new order doesn't wait for that.

**What it costs.** The source reads such a service between two handlers, on its leader too: about 3 ms for the largest, and more from a cold disk. Damage to it on a replica of the destination costs that
replica's state, as damage to any service does, where it used to cost only the copy. A move of an earlier release that a backup holds still ends as a copy.

## Figures

Both changes together, before [the budget](../docs/pacing.md) replaced the older pacing. Groups of one on 4 cores of a shared machine, one run each:

| | before | after |
|---|---|---|
| 5,000 tiny moves: the order; the stall | 9.8 s; 267 ms | 4.4 s; 113 ms |
| the registry's reviews in those, which is the pause by itself | 1.4 s of CPU | 0.6 s |
| 1,000 small moves | 9.1 s; 105 ms | 4.3 s; 94 ms |

Groups of 7 on a quiet machine of 32 cores, with the order at 2 s and the traffic cut to 15 and 9 s. The first run was noisy. The figures from before are those of 4810e2f4, from another day.

| | before | after | target |
|---|---|---|---|
| `drain-tiny` | 26 s; 310 to 370 ms | 21.2, 13.7, 15.1 s; 162, 319, 466 ms | 7 s; 60 ms: **missed** |
| `drain-small` | 15 s | 5.8, 6.1, 5.3 s; 74, 91, 66 ms | 3 s; 60 ms: **missed** |

With the budget, `drain-tiny` took 16 and 23 s with groups of one on the shared machine, and has not been timed on the quiet one.

## What was left

[Waves](waves-of-moves.md) have since taken up these, and the freeze.

- **Leaders were 75 to 88% busy, and followers 30 to 55%.** Moves trickle, so nearly every entry has a step of a freeze, and can't wait for others. A leader's cost is then in the number of its entries. Freezing in waves would
  gain what batches would, with no new message.
- **The long stalls came from freeing.** Stacks taken in entries of over 45 ms showed them waiting for the core, behind a checkpoint that measured each of thousands of dropped spaces, and behind Pebble's statistics
  for as many deletions of ranges. The first now gives way to calls. The second has no place to, and would need fewer and wider ranges.
- **A review still walks the whole queue,** which is 1.5 s of CPU for 10,000 moves. Queues that are kept in order would end that.

## The freeze

An entry that carries a seal runs no handlers, since a frozen service waits for its output. In a drain nearly every entry carries one, so only one in 25 ms is spared.

**Tried, and taken out: the seal in the entry that freezes,** if the registry had answered in the last 20 ms. With both, the median freeze of `peak-freeze` fell from 16.3, 19.1 and 18.9 ms to 13.4, 12.9 and 12.7 on the quiet machine, and
the stall was 44, 46 and 92 ms against 67, 130 and 58. The two were not timed apart. But `TestAServiceThatIsFrozenJustAfterTheRegistryWentDownThawsByItself` failed: a registry that goes down in those 20 ms strands a service that
[would have thawed by itself](bugs/P11-a-frozen-service-and-a-silent-registry.md). A way to have both, which was not built: ask the registry once the copy is verified, while the service still runs, and freeze and seal in the entry that brings its answer.

A model that tested that build found more: 3 of 38 wide seeds stopped for good. A late replica fetches up to the index after the last batch (`fetchAnew`), and a seal in the entry that freezes never reaches that. Any second attempt must mend this first.
