# One budget of time

**The problem.** With no fault, the order of `workloads/busy-order.toml` overloaded two groups that were two thirds busy. Calls that wait 30 to 90 ms at most waited 1 to 5 s, and an urgent order of four services took as long as the large one, 13 s.

## The trace

Groups of one replica, with profiles of 5 s before the order and 5 s of it. The longest wait was 921 ms, all of it in mailboxes and in applying entries.

| what a busy replica did more | cores |
|---|---|
| taking pages in; of that, creating files | 0.15; 0.04 |
| compactions | 0.08 |
| serving pages | 0.08 |
| verifying | 0.03 |
| the moves' work in the log | too little to show |

That sum fits in the idle third of the core. The harm was in *when* it ran. Every copy under a mirror, and so every small move, counted as urgent and put its sender's background work in a hurry. Each goroutine in a hurry, and each compaction, then took a third of the time for itself, in the middle of entries.
The urgent order waited twice: the registry took older orders first, and each replica fetched mirrored copies by their moves' numbers.

## The design

| part | what it does | what it replaces |
|---|---|---|
| one line for background work (`process/turns.go`) | A stint begins only while no entry is applied. Starved work gets a ninth of the time, all together, or a third if a compaction or a caller waits. Only relief and a catch-up hurry a sender. | a third for each goroutine in a hurry |
| an account on each replica (`replica/budget`) | Serving, fetching, verifying and a backup's reads are charged by a clock that stands still while entries are applied. So waits for the disk count, and so do compactions and checkpoints that run in between. A sender tells its receiver how long to rest. | rates in bytes, with floors of 32 and 128 MiB/s; the backups' pace |
| the leader's governor | It caps the share at a majority's idle time, and cuts it while entries take a third longer than usual. It learns the usual only when there is no work, or that is at its floor. | two estimators |
| the registry's room | It follows the share. Orders take turns, and a second may have one move beyond a full room. | the slowdown's own controller, and its starts in batches |

A move's work in the log is not timed step by step. It lowers the idle time and lengthens entries, and so narrows the room. Compactions keep their own pace, since nothing slows the writers if they fall behind.
One floor in bytes is left: a copy outruns its service's writes, or it would never end.

## Wrong guesses

- **That the CPUs' idle time is the budget.** A leader with 2,000 calls a second uses 72% of its core, on many small entries. It gives that up at no cost, so its moves had 15% when they could have had 70. `drain-tiny` took 39 s. The measure is now the time in which no entry is being applied.
- **That a slower order is always a gentler one.** A leader's CPU time rose from 62 to about 80% whether the order took 14 s or 37. Much of it goes into statuses, tasks and extra entries, for as long as any move runs.
- **That a wait below the usual one can always be learnt.** That pulls the usual down, and with waits that vary by themselves the share stayed under 0.17 for all 20 seeds of a test. The usual is now learnt afresh only after eight short intervals in a row.
- **That each lane should pay for its own time.** On one core they mostly wait for each other, so the same time was charged up to three times.

## Results

Groups of 7 on a quiet machine of 32 cores, shortened, with new seeds. Each figure is of one run, and other changes to copies and moves came in between, so the rows don't say what each part gains by itself.

| `busy-order` | longest wait, ms | bystanders' p99 | large order, s | urgent order, s |
|---|---|---|---|---|
| 4810e2f4 | 970; and 4,200 and 5,300 on a noisy host | | 13.8 | 13.0 |
| by the CPUs' idle time | 98 | 2.1× | 36.6 | 0.6 |
| that, with a governor that ignores waits | 105 | 2.1× | 26.8 | 0.3 |
| by the time between entries, with cheaper tables | 170; the control 34 | 3.1× | 29.1 | 0.6 |
| that, with a governor that tolerates twice the delay | 392 | 9.1× | 21.1 | 0.4 |

An order that outlasts the traffic shares its end with the reading back of all values.

| others | by the CPUs' idle time | by the time between entries |
|---|---|---|
| `hot-group`: the order; stall | 1.2 s; 355 ms | 1.0 s; 351 ms |
| `busy-gigabyte`: the move; bystanders | 19.3 s; 0.8× | 22.0 s; 4.8×, with flushes of 90 ms that lasted while the share was at 6% |
| `storm`: the order; stall | | 12.9 s; 805 ms |
| `drain-small`: the order; stall | 16.9 s; 79 ms | 13.5 s; 539 ms |

**A nearly idle group.** With small services in the log, the governor held a drain at its floor: 300 moves a second beside 2,000 calls a second, and 1,500 without those. Any such work makes an entry of 1 ms several times as long.
A group that keeps up now admits moves with at least half the square of its room. `drain-tiny` with groups of one replica, on four cores of a busy machine, then took 6.9 s, with a stall of 59 ms (one run).

**The last build,** which also has small services in the log. One run each on the quiet machine.

| | the order, s | longest wait, ms | bystanders' p99 |
|---|---|---|---|
| `busy-order` | 22.6; the urgent one 0.9 | 291 | 7.5× |
| that, with each lane charged for itself, and without the floor for idle groups | 22.0; 1.1 | 215 | 4.2× |
| `busy-gigabyte` | 20.7 | 183, with flushes of 30 to 75 ms | 2.6× |
| `drain-tiny` | 11.3 | 137 | |
| `drain-small` | 5.3 | 131 | |

So those two changes gained `busy-order` nothing, and may cost its bystanders. `busy-gigabyte` is worse than with 4810e2f4. Its slow flushes came only after copies got 2 MiB in flight to the disk, but that was not tested as the cause.

## What is left

- `busy-order` misses its targets for the stall, the bystanders and the large order. Its longest waits are single pauses of 40 to 70 ms, in which a leader's threads wait for their core. They came at any share, and were [traced later](tracing-an-order.md).
- A move of tens of MiB with tiny values fills its room for 4 s, and the rest of its order waits.
- A full link shows only in the entries' waits. No run had one.
