# One rate for copies

**The problem.** A ceiling of 160 MiB/s cost 24 s for 4 GB on any hardware, and was too high for some. Copies also gave way to each other at their senders, and rested when the disk was slow. None of the three looked at a caller's wait.

## What to measure

| | |
|---|---|
| The copying replica's own delays: CPU, flushes | One slow follower delays no call, and a full link shows in neither. |
| The gateways' waits | They miss calls between services, and are a hop away. |
| **The leader's time from an entry's proposal until a majority has its results** | Chosen. Every resource that a copy takes from calls shows in it. |

The verdict rides in entries that are made anyway, and from the source in the pages. The usual wait is still learnt during a copy, 16 times as slowly, so that a change of load doesn't hold a copy down for ever.
A replica has one rate for each group at either end. With a single one, a cold copy out of an overloaded group would have slowed the copy that relieves it.

The ceiling, the giving way and a copy's rests are gone: the registry now holds the lesser copy. One buffer in flight stays, since it bounds a single flush, which no mean over 100 ms can.

**A wrong guess.** I first let the rate fall to 32 MiB/s for any copy. A wave of 150 small moves on 4 full cores then delayed calls by its own mirrors, and those lasted up to 5.2 s.
A copy under a mirror now keeps 128 MiB/s. What that gains by itself was not measured.

**A rate is not enough on one core.** There a copy kept Go's only processor for 10 ms at a time, and each hop of each call waited for that. On one or two cores its readers and writers now
rest twice a millisecond, as checkpoints do. For 384 MiB of 256 B values between groups of one replica, the p99 in the seconds of the copy fell from 129 to 590 ms to 27 to 70.
The move took 3.3 to 3.8 s in place of 3.0 to 3.4 (three runs of each, alternately, on a busy machine). Twenty small moves off an overloaded core took 0.86 s in place of 0.84.

Those rests have since become [turns](background-turns.md).

**The least rate follows the service's writes.** On separate machines `draw haul 53101` was copied near the least rate, while it was rewritten at 24 to 36 MiB/s. Its rounds didn't shrink, the move took 21.7 s, and the worst waits
came in a mirror of 8.9 s. A copy now goes at four times the writes or more. What that gains was not measured.

## What a wave shares

Mirrors start eight times as many to an entry as before, so a follower writes one or two checkpoints for a wave. A small copy cost five flushes. Those that end together now share three of them, and one of a single page
needs one more, not two. Each copy still has fetches of its own, but up to 48 are in flight. One fetch for many services was not built: it would save frames, and a copy must have tables of its own anyway.

## Results

One run each on 32 cores, shortened, and with 3 ms in place of today's 4 as the wait that goes unnoticed. The host starved the machine in all but the first.

| | the order took | stall; control | bystanders' p99 |
|---|---|---|---|
| `four-gigabytes` | 34.9 s, **missing the target of 30** | 20 ms | 1.48× |
| `draw haul 61002` | 11.1 s | 93; 138 ms | 1.56× |
| `draw crowd 61003`, whose p99 was over 2 s before its first order | 21.1 s | 10.2 s; 60 ms | 13× |
| `hot-group`, whose median was 35 ms before its surge | 6.1 s | 18.9 s; it never cooled | 1.33× |

The first copy went at about 115 MiB/s, with bystanders at their target's bound of 1.5×. With one replica a group, in memory, a copy went at 340 MiB/s while its rate rose to 950. So I take the rate to be what held it back, and raised the 3 ms.

Later, at `d6a902c4` and before copies rested, one run each: `storm` took 7.4 s. `hot-group`'s moves were committed 1.4 to 1.7 s after the order, with a longest wait of 861 ms, but its p99 then stayed
between 58 and 140 ms, so it counted as cooled after 8 s. Both miss their targets. Of that wait, 647 ms were spent applying entries; why was not found.
