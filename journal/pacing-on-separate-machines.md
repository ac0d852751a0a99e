# Which pacing is needed on separate machines

**The question.** The mechanisms that pace a copy were chosen on one host, where dozens of replicas share a disk. Each was switched off on machines of 4 cores, to see which
could go. `353a3be` has the switches. [docs/pacing.md](../docs/pacing.md) describes those that stay. All figures are of shortened workloads without controls, one run each.

## The disk

Eight groups swapped services of 600 MiB that were rewritten at 12 MiB/s, each group with one setting. The figures are medians over four groups:
the p99 of a client of that group during the copy, in ms, and the move's time. Before the copy that p99 was 10 to 18 ms.

| switched off | fast disks | 250 MiB/s |
|---|---|---|
| nothing | 21, 13.3 s | 21, 10.4 s |
| one buffer in flight, and yielding | 35, 10.3 s | 26, 8.8 s |
| yielding alone | 30, 11.4 s | 24, 11.9 s |
| pacing tables by the checkpoints' inflow | 19, 13.6 s | 18, 15.7 s |
| a table writer's rests | 22, 11.4 s | 20, 10.4 s |
| a gap between entries that grows with slow flushes | 31, 11.0 s | 22, 11.1 s |
| all of them | 23, 9.7 s | 30, 9.9 s |

Groups with one setting differed as much as these rows do. I was about to delete them all. Then I tried a disk that is really too slow, and replicas with one core:

| the stall, in ms | nothing off | no limit of one buffer | all off, and no postponed compactions |
|---|---|---|---|
| `haul 7104`, 1.3 GiB, disks of 100 MiB/s | 47, in 23 s | 197, in 31 s | 243, in 30 s |
| `haul 7101`, 250 MiB/s | 67 | 55 | 147 |
| `haul 7105`, 250 MiB/s | 125 | 66 | 181 |
| `squeeze` 7101 and 7102, one core: the longest wait of a usual calm second | 42 and 47 | | 50 and 45, and once 772 |

So **one buffer in flight stays**, and so does **the pace of tables**: without it, calls waited 300 ms for reads even before the move. The rests, the wider gap and the postponed
compactions were only ever off together with that pace in these runs. They have not been shown to gain anything, nor been tried on one host, so they are still to be judged.

## Which copy goes first

`crowd 7102` stalled for 59 ms without giving way, without passing in the registry and without a limit on the bytes of small moves, and for 82 with them. But at the target load,
letting 512 MiB of small moves start at once put a source 1.5 s behind, on a machine that was also being denied CPU time. With 24 MiB, 498 small moves took 13 to 18 s, and with 64 MiB 7 to 9 s.
The limit is now 64 MiB. One run is too little to delete the other two by.

## The mirror

With all that, the copy itself hardly shows, and the longest waits come while the mirror is sent. The destination's leader sends each byte on to six followers, so a service that
writes 24 MiB/s costs it 150 MiB/s, and the backlog came on top of that at 48 KiB/ms or more. A group always sent one batch in each entry, whatever its rate.

| the stall, in ms | as before | 1.5 times the writes, and 6 KiB/ms | 1.25 times, and 2 KiB/ms |
|---|---|---|---|
| `haul 7101` | 64, 94, 115, 169 | 50 | 50 |
| `haul 7102` | 66, 73, 75, 77, 77 | 92 | 66 |
| `haul 7105` | 44, 73, 79, 112, 151 | 79 | 70 |
| `crowd` 7102 and 7104 (with a rate of 48 KiB/ms that was kept exactly) | 114, 81 | 82, 56 | |

The first column has runs with various of the disk's mechanisms off. The middle one was chosen: it helps `crowd`, and the last adds 3 to 4 s to a move.

I had expected it to cure `haul`. It doesn't, because **the steady writes alone double the waits** on these machines, whose links carry about 70 MiB/s each and cost a core in all.
Verifying a copy before its mirror starts would shorten that time, but not lower the waits within it. What would is a mirror that bypasses the destination's log. Neither was built.

**The fixed gentle rate was a mistake** (`88a7a96`). On machines with slower links the last round took so long that hundreds of MiB gathered, and a mirror then lasted up to 34 s, much of it at
6 KiB/ms after the traffic had ended. `haul` 8401, 8403, 8404 and 8407 took 45 to 60 s. The rate now follows the backlog, so that only a short one is sent gently.
