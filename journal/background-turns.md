# Cooling a group that has one core

**The problem.** `surge --autopilot` never cooled. The autopilot ordered from 2 to 102 moves, and its slowest order took 18 to 38 s. `hot-group` stalled for 500 to 700 ms.

"Local" below is the workload with groups of one replica, on 4 cores of a busy machine. "Quiet" is groups of 7 on 32 cores, with the workloads shortened. Each figure is of one run.

## Staging overloaded the group that it was to protect

A local run showed it within 6 s, long before the surge: the group was 46% busy, the autopilot staged three services, and 1.5 s later it found the group at 105% and relieved it.
Go takes ready goroutines in turn. So a copy that yielded twice a millisecond still took half of the core, and a group's load is the time that its entries take, those turns included.
The services that had moved then had to rest for 30 minutes, and the real surge found only tiny ones to move.

I had suspected that yielding starved urgent copies. The trouble was the opposite: nothing was ever less urgent than a call.

| | |
|---|---|
| Take the copy's time out of the load | The autopilot would be right, and callers would still wait four times as long. |
| The kernel's priorities | They need more of Go's processors than there are cores, and [a starved thread stops the collector](pacing-copies.md#the-cpus). |
| A lower rate | It is too high for a full core and too low for an idle one, and does nothing about checkpoints or compactions. |
| **Background work begins a stint only while no entry is being applied** | Chosen (`process/turns.go`). It waits 32 ms at most, and then works for 4, so it keeps a ninth of a full core. A compaction keeps its pace, with up to a third, since nothing slows the writers if it falls behind. This replaces three kinds of rest: of lanes, of copies, and of table writers. |

| local, while 1.1 GiB are staged | median, ms | p99 of each second, ms | false orders |
|---|---|---|---|
| before any copy | 8 to 10 | 19 to 23 | |
| with the three kinds of rest | 36 to 43 | 80 to 107 | one, which finished two moves |
| with turns | 17 to 22 | 38 to 60 | none |

At first the wait was 8 ms. A group that was 62 to 70% busy is often busy for that long, and a page's encryption and garbage come on top of its stint, so two variants of `surge` still had false orders.
With 32 ms they had none in their first seconds of staging, at 54 and 61%.

## One busy service held up every commit

On the quiet machine staging then went well, but after the move the p99 stayed at 150 to 260 ms. Entries yielded only between shards, and a large service is alone in its own. So nothing was read from
a socket for a whole round, commits seemed slow, and the leader made its entries longer still. A shard now yields after each 400 µs of fuel.

| one service with 58% of a core, in a group of 3, in memory | median | p99 of each second |
|---|---|---|
| yielding between shards | 20 to 49 | 62 to 92 |
| **between steps** | 12 to 18 | 25 to 29 |

## A gap that bought nothing

A busy group [keeps a gap](pacing-entries.md) of up to 20 ms between entries, because long entries make each call a few microseconds cheaper. That is nothing to a call of 250 µs. A step now counts
toward that gap as 50 µs at most, so groups with short calls are paced as before. In the local `surge`, the p99 after the move fell from 50 to 127 ms to 14 to 29. That is the gain of this and the last change together, and the second run had its disks in memory.
With `BusyGap` at 4 ms for everyone, the demo's p99 fell from 41 to 62 ms to 18 to 42, until other work slowed the machine.

## Moves that changed nothing

The group that got the busiest service was then found at 95%. That service had to rest, so the autopilot moved 96 tiny ones, for 2% of relief. Services under 0.5% of a core now move only if together
they take away a quarter of the excess, or bring the group below one of its bounds. And when the rough loads of a surge's first half second allow no plan, it tries again with the next half second's, not 2 s later.

In a variant whose surge came from clients, the autopilot overloaded a destination: a gateway keeps only 100 ms of a service's calls in its group, so the backlog didn't show there. The calls that gateways hold now count too.

## How much of a core an urgent copy gets

At first it got half, at both ends. In `hot-group` the source's followers then fell up to 15 entries behind, and each step of a move waited for those: a stall had 250 ms of waiting for entries and 180 to 300 ms of freeze.
With a backlog in the mailboxes a leader now stays within 4 entries of the majority's hashes. The worst waits were then at a destination, whose leader had half a core for its calls, was found slow, and gave way.

So a sender gives an urgent copy a third, and a receiver only its idle time, unless its group is waiting for that copy. Locally the stall fell from 492 and 451 ms to 414 and 249, and the last commit came after 0.6 to 0.9 s in place of 0.5 to 0.6.

**Not built:** only the three followers that no commit waits for would send. Calls would lose nothing, but those three must reach each mirror's start before they can serve it, so each move would wait for their lag.

## Results

On 32 cores with groups of 7, shortened, three runs of each. `surge` had 9 to 11 s after its surge.

| | `surge --autopilot`: cooled, s; longest wait, ms; moves | `hot-group`: cooled, s; stall, ms |
|---|---|---|
| turns alone, with half a core for urgent copies | never; 581, 629, 826; 98, 115, 2 | 2, 2, 2; 709, 550, 645 |
| and all up to the 4 entries, while the host denied the runs 20 to 53 s of CPU time | 4, 3, 2; 444, 505, 421; 2 each | none within 4 s; 643, 922, 555 |
| all of this page but the last paragraph, while the host denied the runs 144 to 200 s | none within 4 s; 493, 632, 533; 2 each | none within 4 s; 737, 400, 599 |

The last row says little: in two of its runs of `surge` the p99 was over 100 ms before the surge, and `demo` on 2 cores ended at 121 ms against a peak of 518. **The final build has not run on a quiet machine.**

In the first run of the second row the warm group read 76% before its surge, and a service was moved then. The order after the surge came 3.3 s late, which is what the pause of 2 s after a failed plan would cost.

Locally, `draw squeeze 88101` at 1.3 times its rates cooled 4 s after the order, with 537 MiB copied unstaged. `hot-group --autopilot`, cut down to three groups, cooled 2 s after its surge.

On the starved machine, `draw squeeze 88311` at 1.15 times its rates didn't cool in 20 s, and its large service, of about 256 MiB, took 10.7 s. In one `surge`, one of the two moves took 7.8 s, apparently for a whole copy. Why it was not finished from a
staged one is not known. Both are near the least rate. A destination's waits rise with the services that have just arrived, and its rate takes that for the copy's doing. So a copy that relieves a group now keeps 128 MiB/s. That is a guess from those two speeds, and its gain was not measured.
