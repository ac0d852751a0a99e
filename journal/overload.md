# Finishing calls under overload

[The rules as they are](../docs/overload.md). The gateway's part, the charges for time and the attacks have
[their](backlog-at-the-gateway.md) [own](charges.md) [pages](hostile-services.md).

Unless a row says otherwise, the older figures are single runs on a quiet 32-core EPYC, with workloads cut to about 24 s. Those machines differ: the highest rate at which
`throughput` keeps a p99 under 100 ms was just under 250,000 calls/s on one, and under 235,000 on another. *Small* is a machine of 8 cores with 3 replicas in each group, on which
the same build varied by a third from one run to the next.

## The figures

These are of `4117dfe`, with new seeds, on one quiet EPYC of 32 cores. The sections after the next have older ones. Each run is
`meridian bench FILE --seed S --report r.json`, with a copy of the workload in which the duration and the named rate or time are changed.
The *best rate* was 230,000 calls/s: runs of `throughput` for 10 s had a p99 of 54 ms there, and of 123 ms at 250,000.

| workload, seeds | target | result | |
|---|---|---|---|
| `blip` at 184,000, 17 s, a pause of 2 s; 46357, 46384, 46410 | what is offered in each second; calm in 10 s | that, to within 1%; calm after 3, 2 and 2 s; no refusal | met |
| the same for 42 s, a pause of 10 s; 46436, 46488, 46540 | the same, in 50 s | at least 228,000, 255,000 and 201,000 a second until it had drained; calm after 13, 13 and 15 s; no refusal | met |
| `throughput` at 460,000, 22 s; 46593 | 184,000 in each second, the rest refused | 230,000 to 328,000; refusals from the third second; p99 7.5 s | met |
| `stall --scale 1.5 --control`; 47001 | calm 5 s after each order | a p99 under 100 ms after 0.3, 1 and 3 s. The worst stall was 2.5 s, and 472 calls were refused | met, but the control's p99 was 58 ms, not 100 |
| `draw squeeze 8302`, 706 MiB, ordered at 5 s, with the surge at 3 s or at 23; 46872, 46801 | 1.25 times the calm time | 16.6 s against 9.7; 13.2 s in a second run | **missed** |
| `noisy-neighbour`, 26 s, at 2, 4 and 10 times; 46629, 46663, 46698 | quiet: no refusal, p99 under 50 ms | none; 24, 36 and 31 ms from clients, and 28, 47 and 36 from services | met over a run. 1, 3 and 1 of the flood's 20 seconds had 51 to 125 ms |
| | greedy: 80% of what is left; calm in 2 s | 3,230, 3,130 and 3,140 calls/s, which is 63 to 65% of the core. The quiet ones alone leave 36 to 55%. Calm in 2 s | met |
| `one-down`, 37 s; 46756 | served as before | p99 20 to 22 ms before, 16 to 22 with a group down, 18 to 20 with the registry down; 41 to 58 for 4 s while the group caught up | met |
| `throughput` at 175,000, 8 s, alternately with `f5dafe7` | no dearer | 102.5, 103.3 and 104.7 µs against 108.1, 108.6 and 109.3 | met |
| `noisy-neighbour` without its flood, 7 s, likewise | no dearer | 842, 905 and 875 µs against 863, 871 and 855 | the ranges overlap; the leaders' part is 10% dearer |

A call now gets cheaper as the backlog grows. Most of that gain is probably from `80266fb`, by which a busy replica writes a third as many checkpoints.

| offered, calls/s | calls that wait, about | µs a call |
|---|---|---|
| 175,000 | 4,000 | 103 |
| 230,000 | 5,000 | 90 |
| 250,000 | 7,000 | 90 |
| 460,000, the first 3 s | up to 540,000 | 86 |
| 460,000, later | 700,000 to 1,000,000 | 83 |

**The copy.** In a profile of the overloaded source, its followers at first spent 28 to 51% of their time on pages, and five of six next to none on handlers. Five seconds
later all six ran handlers, for 36 to 70% of their time, and pages got 11 to 29%. So the followers that serve the copy stop reading transcripts, and their one core is shared.
No cure has been tried. On `ead48d1`, `draw squeeze 7202` took 8.9 s against 7.6.

**`stall` at 1.3 times its rate** fell behind because group 0's state outgrew the cache of 512 MiB, and one service's reads from the disk can't be spread over cores.
At 1.4 times, those took 14% of its leader's time, and answers fell to 102,000 a second. With a cache of 1 GiB they took 5%, and it kept up. Since `e6c6067` a write needs no read, and it carries 1.5 times.

**Leaders with one core, at a low rate,** were 28% dearer than on `f5dafe7`. Asking for a thread's CPU time went through Go's scheduler, and a raw system call removed over half of that.

## A flood with deadlines

At ten times the capacity, quiet calls through the services that also call the greedy ones waited for up to 3 s. A callee's notice is a round trip old, so the callers sent
in waves, each of over a second's work. Those calls expired, and each reject then waited for one client's call, because the two mailboxes took turns. With so many calls unanswered,
the callers held their own clients. These are single floods of 7 or 8 s, of builds with switches that were not kept; like runs differed by up to a half.

| | quiet p99 from services: in the first second | later |
|---|---|---|
| before | 268, 365 ms | 34 ms to 3 s |
| the two mailboxes get equal time | 322 | 72 to 180 |
| and a mailbox's rate is trusted sooner | 303 | 56 to 143 |
| and callers add up what they have sent | 315 | 36 to 89 |
| the last two without equal time | 255 | 35 ms to 1.5 s |
| all three, a window of 512 KiB for large calls, and the network let in every 0.5 ms | 165, 159 | 25 to 83 |
| **the same, with a window that begins at 256 KiB and grows** | 90, 110, 96 | 25 to 51 |

The fixed window (`6fba95c`) was wrong: it held calls of 64 KiB to about 110 MiB/s, and had some refused, where 4 MiB carried all of 150.

**The first second is still slow.** Until the first notice arrives, 46 MB a second come in on the streams. In a profile of that second, the leader spent 38% of its time on reading, copying and
sending, against 15% later. Three more cures were tried on the row before the last, twice each. Only 256 KiB in flight on a stream gave 115 and 125 ms, and would slow long links. Notices from a wait of 30 ms
gave 214 and 83. Refusing at a quarter of the time to the deadline gave 254 and 166.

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
its first order and stayed there, at about 110,000 calls/s, with refusals. I suspected the shared disk, but [it was the cache](#the-figures).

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
