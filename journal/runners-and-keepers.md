# Runners and keepers

**The problem.** All seven replicas [run every entry](who-executes.md). Where replicas share a machine, that is most of what a call costs: 32 cores carry about 270,000 calls a second, at 85 µs each.

**The idea.** While a group is busy, only a few replicas, its *runners*, run the entries. The others, its *keepers*, hold the log, vote, and copy a runner's state. With three runners two hashes must agree, which weakens D50, so it would be an operator's choice: `--runners 3`.
It was to stay only if it carried 1.4 times the default's calls, and met the targets for waits. Among those: a second when two runners are lost at once.

**The result: it was built whole, and taken out again.** It carries the calls. But at that rate two lost runners stopped their group for 1,155, 1,212 and 936 ms, where the default takes under 400. Orders also take from 1.25 to 3.8 times as long.
It is a near miss, and [one cause is our own](#what-to-try-first). A leader that runs no entries was rejected by a wider margin.

The commit "Let only some replicas of a group run its entries" has the feature, with its model, simulation, mutants, flags and manual. "Try keepers that take tables" has the experiments that came before it. Each is taken out by the next commit.

All figures are from a quiet machine of 32 cores, with new seeds and shortened workloads. Every answer was right.

## What a keeper should take

`throughput` for 6 s, one run each. CPU times count from the third second, and p99 is of the whole run. The last column is the percent of a core in one group.

| runners; what keepers take | offered | µs a call | p99, ms | leader / runner / keeper |
|---|---|---|---|---|
| 7 | 280,000 | 90 | 602, and 12% refused | 99 / 82 |
| 7 | 330,000 | 80 | 436, and 14% refused | 104 / 85 |
| 5; tables every second | 350,000 | 64 | 95 | 120 / 100 / 13 |
| 3; **checked deltas** every second | 390,000 | 53 | 57 | 133 / 111 / 33 |
| 3; tables every 500 ms | 390,000 | 47 | 62 | 132 / 110 / 20 |
| 3; tables every second | 460,000 | 39 | 1,483, after a bad start | 165 / 145 / 15 |
| 3; nothing but the log, as a bound | 460,000 | 39 | 94 | 144 / 119 / 12 |

Tables are a runner's checkpoint files, ingested as they are. Nothing checks them, so one runner's damage would reach five disks, and a keeper that is promoted has an empty cache.
[Deltas](catching-up-by-a-delta.md) are checked against each service's total, keep the cache warm, and have their model already. They cost 6 µs a call more, and were chosen.

Five runners keep D50, and carried 1.3 times the calls in that one run, with the cheaper way. They were not measured further.

## The design

A keeper is a follower that is always catching up, with its machine closed. That one rule gave most of the feature, and the first seeds of the simulation all passed.

- **Roles are in no log.** No promise depends on them, so a leader grants them for 1.5 s. A follower that hears nothing, gets no deltas, is short of disk or is in a rollout runs its entries.
- **The runners are the leader and those that would campaign next,** so a runner is elected. The keepers form a chain behind the last of them. Only that one writes checkpoints for them, every 500 ms, and the keeper that is promoted first has the least to replay.
- **Only the leader counts fewer hashes.** Followers take its word, or a majority's.
- **A keeper can't tell that it lacks an arriving service's copy.** So it counts toward the stable index only up to an entry after which none was arriving. The model and a scenario show what goes wrong otherwise.
- **A source wakes nobody.** A destination has five runners for a copy, and four for a move through the log. All run when the group is quiet, compiles a module, or can't verify an entry for a second.
- The registry records each group's runners. New services, plans and the autopilot treat a group that needs fewer hashes like a smaller one.

## The figures that decided

Three runners at 380,000 calls/s, and the default at 270,000, alternately. In each run of 12 s one group loses its leader, another its leader and the next replica, and then 200 services are moved. No call was refused.
The machine was denied 1 to 3 cores, most in the second pair.

| | three runners | default | target |
|---|---|---|---|
| µs a call, before the faults | 58, 55, 54 | 85, 85, 86 | 65 |
| p99 in the third second, ms | 90, 60, 51 | 89, 133, 88 | 100 |
| a lost leader: longest wait, ms | 372, 397, 338 | 404, 559, 378 | 300: both miss |
| **two lost at once** | **1,155, 1,212, 936** | 391, 381, 357 | 1,000 |
| the order: stall, ms | 434, 421, 324 | 254, 435, 299 | |
| the order: seconds | 2.3, 2.1, 1.7 | 0.9, 1.2, 0.9 | |

With one core for each replica, at each workload's own rate, keepers relieve nobody. These are single runs, from before the two changes below, but for the second of `peak-faults`.

| | three runners | default |
|---|---|---|
| `busy-order`: longest wait; the order | 122 ms; 14.9 s | 155 ms; 10.8 s |
| `hot-group`: stall; µs a call | 228 ms; 536 | 215 ms; 712 |
| `peak-faults`: longest wait; the order | 304 and 281 ms; 3.2 and 3.4 s | 181 ms; 0.9 s |

An order is slower because a majority must run each takeover, and the keepers that are promoted for that replay first.

**Two changes** followed a run at 400,000 calls/s in which an order kept calls waiting for 470, 307 and 320 ms in three successive seconds. A move through the log now promotes one keeper and not two, and a promoted keeper replays [in spare time](catching-up-in-spare-time.md).
They were measured only together, and at a lower rate, so neither has a gain of its own.

## What to try first

- A replay in spare time gives way until nothing has been committed for 300 ms. So the second change probably added to the wait for two lost runners. That wait was not measured before it. A keeper that replaces a lost runner should replay at full speed.
- The rest of that wait is an election, the opening of a machine (20 to 190 ms on a crowded one), and the replay of up to 0.6 s of entries, which a busy group runs little faster than it makes them. Deltas every 250 ms would halve that, for more CPU.
- Moves through the log need no holders, so keepers could count toward their takeovers. But a state is offered only once its takeovers are stable.

## A leader that runs no entries

A follower sent the leader each entry's output, and the leader kept no state at all. So this is a bound. Three groups of 7 at 250,000 calls/s, with one core for each replica, one run each:

| | leader, % of its core | followers that run | p99, ms |
|---|---|---|---|
| as it is | 94 | 78 to 85 | 285 |
| it orders, and six run | 26 | 70 to 79 | 141 |
| it orders, five run, and one keeps | 26 | 71 to 86 | 134 |

The estimate had been 1.5 to 2 times a group's capacity. But the limit only passes to the followers, which were nearly as busy: 94 over 79 is **1.2 times**. It was not run at higher rates.
That would not pay for a leader that has no state for moves, questions or its own succession. With many peers, or on small virtual machines, [a leader's burden is larger](packets-of-a-leader.md), and there it was not measured.

## Wrong guesses

- That our own compiler had left little to gain. A runner still costs over three times what a keeper does.
- That deltas would be too dear. At 25,000 calls/s in a group a keeper cost 60% of a runner, since much of a delta's cost is for each service. At 97,000 it cost 30%.
- That a replica which reports an invalid copy is a reason to promote all keepers. Every late copy is reported so.

## What was checked

Of 1,110 seeds with keepers, of all kinds and on three builds, two failed. Neither seems to come from keepers, and neither was reproduced without them.

- An egress seed ([S2900](bugs/S2900-a-session-was-shut-out-after-a-revival.md)): a revived service had a session's first call, and the next five were lost with their group. After `stale_era` the simulation's client kept its number, and was told `gap` for ever.
- A rollout seed: a group of seven switched builds with one replica lost, and three that had restarted just before. It then waited for `trust-disks`, which the simulation didn't give.

Five mutants were each caught by a scenario. One test on real processes covered a backup, two lost runners, moves both ways, a restart and a restore. No check from outside was made, and no rollout of real processes.
