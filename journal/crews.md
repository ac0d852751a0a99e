# Running a group's services side by side

**The problem.** A group ran its handlers on one core. On `stall.toml` the hot leader's machine lane was 53% busy on a quick machine
and 65 to 80% on a slower one, so a move's extra work tipped it over, and `throughput.toml` collapsed at its own rate.

**Options.**

1. *One lane* (`08fe89c`).
2. *Workers run the guests, and the lane reads their [transcripts](transcripts.md).* Only reasoned. Reading a transcript costs half
   of what running does, so this can't gain more than a factor of two.
3. *Apply an entry while it is being committed.* Only reasoned. It would hide about 1.5 ms of each round of 6. But a deposed leader
   would have run calls that never happened, and have to reload its whole state. The simulation rightly calls that a fork.
4. *Crews* (`4dcb85c`). The store's cache is in eight parts, a service's part picks its crew, and what crews have for the group is
   merged in a fixed order after each round. The result doesn't depend on which ran when, so **each replica chooses for itself**.

Because of that last property, serial and parallel are one build, and differ in `SpreadAbove`. Quiet 32-core EPYC, `73eb194` with
3 ms between entries, one run each; `stall` is shortened to 33 s and `throughput` to 12:

| | `throughput`: p50, p99 | µs a call | `stall`: p50, p99 | µs a call |
|---|---|---|---|---|
| crews in turn | 42, 79 ms | 58 | 22, 39 ms | 124 |
| side by side above 150 µs of work | 35, 82 ms (a noisy host) | 77 | 24, 408 ms (the same) | 168 |
| that, with one more prompt follower | 22, 47 ms | 70 | 19, 193 ms (one second of 446) | 142 |
| that, with 2 ms between entries instead | 21, 43 ms | 71 | 18, 42 ms | 148 |

**The choice: side by side, but only when it pays.** It halves the waits of a group that is nearly full, and costs a fifth more CPU:
wake-ups, and records that follow their crew from core to core. So a leader spreads a round only if the crews besides the busiest have
400 µs of work, and a follower only when it is behind. A replica with one core never does.

**Wrong guess.** I had taken the lane for the cause of the stall. With crews alone, on a machine whose lane had room, the stall went
from 88 to 143 ms and the p50 from 16 to 19. Timing each stage of each entry showed the waits to be in the commits:
[prompt-followers](prompt-followers.md). Crews are what keeps a slower machine from tipping over.

**What it changes for services.** Limits that belong to the group, such as a stream's backlog, are read as they were when the round
began, so a round ends once a crew has sent 256 KiB. Each crew runs at least one handler in an entry, so seven of the longest
can hold up one core for 0.7 s, where one could for 0.1 s. One service still runs on one core.

**What I got wrong.** A handler that overruns its turn leaves its service a debt, which is paid by sitting turns out. In one ring that cost time,
since the others took their turns meanwhile. Alone in a crew it cost nothing, so a service with 100 ms handlers had 98% of the core. No benchmark
has such a service; I saw it in reading the loop again.

The simulation runs the crews of a round in a random order, on some replicas and not on others, and compares traces after every entry.
