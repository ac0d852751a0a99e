# Finishing calls under overload

[The rules as they are](../docs/overload.md). The gateway's part, the charges for time and the attacks have
[their](backlog-at-the-gateway.md) [own](charges.md) [pages](hostile-services.md).

Unless a row says otherwise, figures are single runs on a quiet 32-core EPYC, with workloads cut to about 24 s. Those machines differ: the highest rate at which
`throughput` keeps a p99 under 100 ms was just under 250,000 calls/s on one, and under 235,000 on another. *Small* is a machine of 8 cores with 3 replicas in each group, on which
the same build varied by a third from one run to the next.

## The problem

A grid that had once fallen behind stayed behind. On `f5dafe7`, `blip` had a p99 of 33 to 47 ms, and after a pause of 2 s waits of 23 s.

| `throughput`, calls/s offered | `f5dafe7`: answered | µs a call | `4aec65f` and later: answered | µs a call |
|---|---|---|---|---|
| 175,000 (three runs each) | all | 108 to 118 | all | 112 to 113 |
| 250,000 | 134,000 | 159 to 194 in these three rows | all; on a slower machine 208,000 of 235,000 | 92; 120 |
| 350,000 | 164,000 | | not run | |
| 450,000 to 550,000 | 138,000 to 146,000 | | 225,000; 240,000 | 108; 102 |

The old build then used 12 to 29 GB of disk and up to 2.8 GB of memory in a replica, and the new one 5 GB and 0.8. So the cost of a call rose
with the backlog *inside the groups*. Profiles of a small machine, with about 12,000 unanswered calls in each group, show why. A leader went from 14.9 to 19.6 µs a call:

| | µs a call |
|---|---|
| records of unanswered calls that now live long enough to be written by a checkpoint, deleted by the next, and compacted | 2.3 |
| recording each waiting mailbox in the timeline | 1.0 |
| notices of backlogs, as control messages | 0.4 |
| the rest, probably the processor's cache | 1.0 |

Saturated followers also lose their transcripts, and run handlers themselves. So the cure is to keep the backlog inside the groups small, whatever is offered.

## Holding new work back

| design | result |
|---|---|
| a lobby, used while the group itself is behind (`f5dafe7`; below) | A group with room went on sending to one with none. |
| a control message for each call that meets a long mailbox, and held services polled in every entry (`20e9fa1`) | With no window at the gateway, 152,000 of 250,000 at 162 µs, and `blip` drained only at its end. With one, 125,000 to 187,000 on a small machine that carries 175,000. Polling wasted the lane's time. |
| the wait reported in outcomes, and held services out of the ring until they have one | No extra messages. But the slowest group never held its own clients: its callees were well, and up to 270,000 *outcomes* waited in its own mailboxes, for up to 40 s. |
| **and a service's own long mailbox counts too** (`4aec65f`) | About 10,000 unanswered calls in each group at any load. The rows above, and below. |

| on `cfe9bb2`, at 189,000 calls/s | answered in each second from 1 s after the pause | p99 under twice its calm value after |
|---|---|---|
| `blip`, a pause of 2 s; three runs | what is offered, or more | 8, 5 and 6 s |
| a pause of 10 s | 169,000 to 187,000 in four of the seconds; 0.8% of all calls were refused | 43 s |

At 470,000 offered, the worst second had 169,000 answers, and refusals began after 9 s.

**Wrong guesses.** I expected a smaller pool of unanswered calls, or a shorter `LongWait`, to lower the cost. A quarter of the pool left as many calls inside: one
client's call makes 32, and each of 625 services may have one. A gate for the whole group would bound that, and was not built. I also expected a deep queue to make calls
cheaper, by larger entries. It does for a second or two, in which 400,000 are answered. Checkpoints for a replay of 5 s gave 186,000 at 37.5 µs on a small machine, the calm cost, but
restarts need shorter ones. Keeping short-lived records out of the store is the next thing to try.

## Credit, or shedding

Room could be granted ahead, so that no accepted call is ever rejected. With 30,000 services and 48 groups, standing credit for each pair is either too small for a burst or too large
in sum, and credit on demand puts a round trip before a calm call. That was reasoned, not tried. So callers are stopped by a notice, and what arrives all the same may be shed.

At first a call was shed as soon as its service was over its share. The check from outside then found 3,827 accepted calls rejected after a restart of 4 s. Now memory is lent for
them, until three quarters of the pool are used. That covers five groups' whole backlog, not 47. Taking a stream in no faster than its mailboxes drain would cover all, at the price of
making neighbours wait.

## Neighbours on one core

In `noisy-neighbour` the quiet services were never refused, but their p99 was 80 to 107 ms. The turns were fair. The leader's one core was the cause: Go looks at sockets only when nothing
else can run, so each step of a commit waited for an entry, and the leader took slow commits as a reason for longer entries.

| small machine | quiet p99, in most seconds | greedy calls/s |
|---|---|---|
| before | 80 to 160 ms | 3,000 to 3,300 |
| entries of at most 3 ms | 40 to 80 | 2,600 |
| letting the network in every 0.5 ms (`process/yield.go`) | 35 to 50; on another machine 50 to 95 | 2,900; 2,400 |
| and services that were idle go first (`host/ring.go`) | 25 to 70 | 2,700 to 2,800 |
| **the same, every 2 ms** | 35 to 90 | about 2,800 |

These differences are near the noise, but for the first. Yielding costs a saturated core about a tenth of its work, so I took the longer interval. On the 32-core machine the quiet p99 was then 35 to 67 ms, over 50 in five seconds
of twenty, and greedy got 2,800 calls/s. At 0.5 ms it had been 28 to 52, after 130 in the first second. At ten times the capacity it was 33 to 103, and for seven seconds calls *through* the services that also call
the greedy ones waited up to 7 s. I think their clients were held, but a small machine did not show the same.

## Copies no longer rest

Copies [rested](pacing-copies.md) when CPUs were scarce, which is when a move is needed most. `draw squeeze 2201`, with 512 MiB:

| | the order, on a group that nearly keeps up | on an overloaded one | its stall there |
|---|---|---|---|
| with rests | 8.5 s | 15.4 s | 7.8 s |
| **without** | 8.1 s | 7.1 s | 3.8 s |

One host does not collapse without them. `stall`, cut to 42 s, alternately, with a new seed for each pair:

| | stall, ms | the host was crowded | calm again after the order |
|---|---|---|---|
| `f5dafe7` | 10,141; 111; 205 | in the first run | not in the first run |
| `a63357f` | 405; 2,192; 182 | in the second | at once, in all three |

On a quiet host the stall may be somewhat longer than with rests; three runs can't say. Separate machines were not tried. At 1.3 times its rate `stall` fell behind before
its first order and stayed there, at about 110,000 calls/s, with refusals. The cause was not found; it wrote 15 GB, so I suspect the shared disk.

## Before: the lobby

**The problem.** `throughput.toml --scale 2.4` offers 600,000 calls a second to a machine that can do about 380,000. Answers fell to under
20,000 a second, though every core was busy. Each client's call becomes 32 between services, and is answered when the last of them is.
Turns are fair, so every service went on beginning new calls, while the few that everybody calls fell ever further behind.

Refusing clients doesn't help by itself: they resend. What has to be bounded is the work that has been begun.

**Options.** A shared 32-core Xeon, 12 s of that load, one run each.

| while a group is behind, a service's clients wait if it has | answers a second, under the load | all answered after | largest replica |
|---|---|---|---|
| (they never wait) | 393,000, falling to 18,000 | 24 s | 1.6 GiB |
| 128 calls unanswered, but for one client a second (`f1776cf`) | 109,000 to 393,000 | 19 s | 1.0 GiB |
| 32 more than it had a second ago | 106,000, falling to 38,000 | 33 s | 1.8 GiB |
| **twice what it had before, and 64; a sixteenth more each second** | 91,000 to 377,000 | 22 s | 1.4 GiB |

**The second is best here, and was wrong.** A review pointed out that one service that calls itself for ever keeps its group behind for ever.
A neighbour with 128 calls out, say to a group that is down, would then have served one client a second. The third was my answer to that, and
bounds nothing: 2,500 services adding 32 each is most of the overload. The last keeps what a service needed while the group was well, and doesn't
count calls to a group that is down.

The clients' calls wait in a lobby, which outcomes pass. When that is full they are refused as busy, as before.

**What is left.** Only a group that is itself behind holds back. One with room to spare goes on sending to one that has none, until its quota
toward that callee is used up.
