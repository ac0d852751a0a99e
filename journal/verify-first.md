# Verifying a copy before its mirror starts

**The problem.** Callers wait longest [while a mirror is sent](pacing-on-separate-machines.md#the-mirror). A mirror started when 32 MiB were left, and then lasted
through a reading of the whole copy, at about 1.3 s for each GiB.

## Options

They were compared by argument, and the last was built.

| | why not |
|---|---|
| Trust the pages' checksums | Nothing would compare the copy with the digest that the service has kept. |
| Read the copy back in a stage of its own, between two rounds | It adds the whole reading to the move, from a disk whose cache no longer has it, and one more exchange. |
| Take the replaced values' digests from the copy's warm cache | A large service doesn't fit, so the disk is needed anyway. |
| **Read each table back just before it lands** | Chosen. The copy's record keeps the sum of what was read, less the pairs that it replaced. No message is added. |

At the mirror a replica adds the mirrored writes to that sum, by reading just their keys, and compares it with the digest in the log. It holds a snapshot from the
last page on, because a checkpoint may write some of those keys meanwhile. A match passes. Anything else, and any copy of 16 MiB or less, is read whole as before.
`internal/testing/model/rounds_test.go` checks the rules.

`BenchmarkCopy`, on one core of a busy machine, in memory:

| values | first round, with reading back | a key that a later round changes | checking all blocks: Pebble's way; ours |
|---|---|---|---|
| 32 B | 8.0 s/GiB | 5.8 µs | 0.63; 0.39 s/GiB |
| 400 B | 2.3 | 6.9 | 0.55; 0.37 |
| 2 KiB | 1.6 | 11 | 0.57; 0.33 |
| 128 KiB | 1.0 | 400 | 0.28; 0.35 |

I had planned to build tables on several cores. But one core builds 450 MiB/s or more unless the values are tiny, and [the rate](one-rate.md) stops a copy well below that. It was not built.

## When the mirror starts

Its backlog is what the service writes while the rest is fetched. So it starts when the rest should take 100 ms at the speed of this round. The rest includes what the sender has yet to
checkpoint, which the old rule didn't see. A round asks for a checkpoint if over 8 MiB are unwritten.

Two first guesses were wrong, in a move of 1 GiB on 4 cores whose mirror lasted 918 ms. One round that failed to halve the rest ended the rounds, though it had only come before the checkpoint
that it asked for: now two must. And a replica that was near stopped fetching, so 50 MiB had gathered when the others were: now it keeps up.

## Records in a mirror

A mirrored service's records were written back in every entry, so that no replica's own checkpoint could show in the mirror. While nothing can be sent, the mirror now only notes
their keys, and takes their values once. With one client's call in each entry, an entry took 7.1 to 9.5 µs with no mirror, 9.3 to 10.5 before, and 7.9 to 9.2 now (three runs, a busy machine).
The backlog for each call fell from 192 bytes to 42.

## The reading after the takeover

It now goes in steps of 16 MiB, so other moves' verifications pass it. **A checkpoint still waits for it.** After that checkpoint, damage that all replicas' copies had before the
takeover would cost the group its state ([L14](bugs/L14-damage-before-the-takeover.md)). It is also why a move of 4 GB is called done a second after its service runs at the destination.

It now reads two tables at a time where there are more than two cores: 1 GiB took 195 and 172 ms in place of 260 and 252. Between single replicas on 4 busy cores, in memory, a staged move of 3.7 GiB was committed
0.28 s after its order and done after 1.4 s, so **that target is still missed**. More readers would take the cores of the calls that have just arrived. Unstaged, that move took 16.6 s, with the lane that builds tables busy for half of it.

## Results

`four-gigabytes` on a quiet machine of 32 cores, one run: the mirror lasted 210 ms, and the stall was 20 ms.
