# Moves in waves, and a freeze of four commits

**The problem.** In a drain of [small services](small-moves.md) the leaders were 75 to 88% busy, because moves trickled: nearly every entry had a step of some freeze. `drain-tiny` took 8.6 to 13 s, with stalls of 117 to 144 ms.

## Where the time went

CPU seconds for 10,000 moves of 4 to 64 KiB, with groups of one replica on four cores of a busy machine:

| | in all | of that |
|---|---|---|
| the source | 3.7 | reading the services 1.0; the rest of its walk over the departures 0.35; measuring dropped spaces 0.3; garbage 0.3 |
| each of two destinations | 2.8 | applying the pairs 0.25; decoding and obeying the messages 0.25; the log and the network 0.9 |
| the registry | 2.3 | reviews 0.6; signing deeds 0.43; saving moves 0.2; lists for the client that follows them 0.23 |

So a move's own messages cost each end about 0.05 ms. What cost more was paid for each *entry* that had any step: new tasks made each replica wait for the commit and send a status, and the leader review them all.

## Options

| | |
|---|---|
| Messages for a batch: one Begin, one seal, one Prepared | Not built. It would save part of those 0.05 ms, and be a second protocol, in which a member can leave until the seal. And a hot group sends its services to dozens of others, so a batch between two groups has about three. |
| **Waves over the same messages** | Chosen. Messages of one entry already share a slice, a frame, an entry at their receiver and a version of the table. Each move keeps its own epoch, receipt and cancel, and a wave may go to any number of groups. |

## The design

- **The freeze** ([`host/freeze.go`](../internal/statemachine/host/departure/freeze.go), [`replica/freezes.go`](../internal/replica/freezes.go)). The leader asks the registry while the services that are ready still run. The entry that logs the answer freezes and seals all of them, and runs no handler and starts no mirror.
  Answers are 25 ms apart. The moments at which a registry's fall [strands a service](bugs/P11-a-frozen-service-and-a-silent-registry.md) are the same as before, and an earlier fall now freezes nothing, so the source's thaw after 6 s is gone.
  The last batch claims only the entry before its own, or a late replica that dropped it would fetch up to an index that never comes. That stopped the first attempt.
- **The beginnings.** The registry starts the moves of a large order at the same interval. Queued moves stand in lines ([`lines.go`](../internal/statemachine/registry/moves/lines.go)), and a review looks at those under way, at the first of each line, and for timeouts at the next 512.
  A small move no longer passes a larger one of its own line.
- **Tasks.** A move through the log changes none before its takeover. An entry walks only the departures that have a mirror, or are about to. A follower sends a status for new tasks only if it has something to say.
- **Witnesses.** A sender used to ask all its peers for their hashes with every page. It now does so only if the log has not yet verified that page's index.
- **Freeing.** Beyond 128 in one checkpoint, spaces of up to 64 KiB are deleted key by key ([`drops.go`](../internal/storage/store/drops.go)).
- **Relays.** A leader with moves and over 20 MiB of log a second has three followers pass its entries on.
- **The hottest service first.** On [the full grid](where-the-time-goes.md) a service of 265 MiB was held for 23 s, for 150 small ones that each brought more relief for a byte. An urgent copy is no longer held for small ones, nor any copy for those that only arrive at its group. This has not run at that size.

## Figures

Groups of 7 on a quiet machine of 32 cores, with the order early and the traffic shortened. One run each, with new seeds, and not in turns with an earlier build. The second build also has the [new governor](tracing-an-order.md), and its host was noisy.

| the order; the stall | before, on another day | waves | all that is above | target |
|---|---|---|---|---|
| `drain-tiny` | 8.6 to 13 s; 117 to 144 ms | 7.9 s; 78 ms, under the profiler | 6.3 s; 91 ms | 7 s; 60 ms |
| `drain-small` | 5.3 s | 4.3 s; 76 ms, with relays. 6.6 s without, in the run with L2500 | 6.9 s; 129 ms | 3 s; 60 ms |
| `storm` | 12.9 s | 10.4 s; 1.5 s | 4.7 s; 1.7 s | 4 s; 1 s |
| `peak-freeze`: the median freeze; the stall above the control's | 16 to 19 ms | 5.2 ms; 8 ms | | 15 ms above |

- **`storm` had become slow by its budget.** Its last move began only 8.8 s after the order, and with the new governor after 3.7. In the simulation a leader that is killed or cut off costs 60 copies 0.2 to 0.8 s. Its stall is the paused leader's: 1.3 s of the first run's were on that node.
- **`drain-small` varies most.** In the run of 6.9 s a tenth of the mirrors lasted over 0.5 s, so I took its groups to have been judged busy, and many services to have gone as copies. That line is now at two fifths of a group's time. The long mirrors went, but the order
  then took 6.7 and 4.7 s, with stalls of 120 and 68 ms. Both slow runs were the first on a fresh machine, so no gain in time has been shown for that change.
- **Twice the window for whole services,** in turns with those two: 4.8 and 4.2 s, with stalls of 90 and 93 ms, and a median freeze of 32 and 35 ms against 30 and 19. It was not kept, since callers come first.

## What stands in the way

- `drain-small` puts 214 MiB through one leader's core, at about 10 ms for each MiB with six followers. That is 2.1 s before any call.
- A wave of 50 stays frozen for 18 to 30 ms at the median. Its seals wait behind up to 1 MiB of other services, and the registry signs each deed in the entry that commits.
- The source reads each service through Pebble's block cache, for 0.1 ms, which is two fifths of its leader's time. Its own merger has no cache to fill, but would have to see the unwritten changes.

## What each gained

One run each, on four cores of a busy machine, unless it says otherwise. The other changes were not timed apart.

| | without | with |
|---|---|---|
| the registry's reviews, for each move | 60 µs | 25 µs |
| the source's walk over its departures, for each move | 35 µs | 10 µs |
| deleting by keys: the stall of `drain-tiny` | 103, 116, 130 ms | 55, 64 ms; and a compaction of 0.45 s came sooner |
| a pace that goes by the calls' time: the order | 8.3 s | 5.7 s |
| statuses for 60 copies, in the simulation, with two seeds: source; destination | 873, 1,497; 3,766, 4,119 | 128, 772; 2,930, 3,236 |
| frames with hashes at the source, likewise | 3,510, 3,552 | 2,514, 2,130 |

## Wrong guesses, and mistakes

- **That waves would be faster by themselves.** At first the drain took 8.3 s, and had taken 4.7. A wave was as large as the registry's room, which follows the time that entries leave idle, and the drain's own work took that away.
- **That the stall came from the freezes.** A trace showed Pebble measuring each of a checkpoint's 2,000 deleted ranges, in one goroutine that got the core whenever a long entry yielded. Merging neighbouring ranges was only reasoned about: the busier services leave first, and they are not neighbours. A copy might also land between two.
- **That a leader sees each wave.** It looked for moves at each tick, of 50 ms. One run began with 0.6 s at the lowest pace, which fits waves that fell between all those ticks. It now notes them as they pass.
- **That every entry with an answer could skip its handlers.** With a silent destination the answers go on, and the twins' calls never ran.
- **That nobody fetches a service that went through the log.** A grid that is restored from an earlier release's backup does. Its group stopped for good, until the converter kept those on offer. Only the tests of recorded backups showed it.
- Faster starts also met [L2500](bugs/L2500-a-service-was-weighed-before-it-was-saved.md).

## A slow source

With flushes and background steps of 30 ms at the source, the simulation moves 500 services through the log in 0.9 s and as copies in 23 s. It stages them in 41 s, and finishing those takes 109 s, since each step of a round costs 30 ms. None is aborted.
It has no time for each file of a checkpoint, which was the cause on real disks, and whose flushes now overlap. That was not run again.
