# Trials of format 27's last changes, on real processes

A model that had written none of the code tried what no other test on real processes had reached. The builds were from 409739d9 to c1a273ac, on four cores of a shared machine, so the waits say little.
Each trial checked every reply, and every node's log for a divergence. The drivers were not kept. No answer was wrong, and nothing was lost.

| trial | size | result |
|---|---|---|
| A rollout from 4810e2f4, in groups of 3, 4, 5 and 7. A minority of each is killed, wiped, rewound, paused, cut off or throttled at random steps, and some stay down | 29 runs | All ended, and none asked for `trust-disks` |
| The same at a bare majority, some of which has just restarted, amid staged and running moves | 5 runs | The same |
| Moves of 30 MiB between groups of 3, 4, 5 and 7, while minorities of both ends fail | 90 orders. In 53 one replica of the source changed the pairs that it sent | Four moves were aborted. Each had a source of 3, a wrong sender, and a further fault at the destination |
| Such moves while a minority of the destination's disks fill | 3 moves | Done |
| 33 pieces of Go and C, each at the largest input that 4810e2f4 allows it, through a rollout, a move and restores of both builds' backups | 2 runs | The same answers, and no lower limit of fuel or stack |
| Go sessions through a revival just after a move, while gateways are killed ([S2900](bugs/S2900-a-session-was-shut-out-after-a-revival.md)) | 5 runs | No session was shut out |
| Short outages beside another tenant's 2,400 long polls | 1 run | No call was refused |
| A flood on a group that needs a throttled follower, through a backup, a move, and once a rollout | 3 runs | Only the flood was refused. [P3151](bugs/P3151-an-unknown-freeze-was-called-zero.md) |
| The autopilot beside quotas, a class, pins, a drain, groups of 1, 3 and 5, and restarts | 3 runs | It kept its rules, and usage was exact. [P3150](bugs/P3150-a-drain-chose-the-smallest-group.md) |
| [The cache through deltas and rollbacks](a-warm-catch-up.md), and the writers of events: random reads, writes, deletions and scans against a model, amid moves. `CatchUp.Lag` was 100 ms, and caches were as small as 4 MiB | 4 runs, one under the race detector: 97 deltas, 57 rollbacks, 138,000 calls, 56,000 queries, 555,000 events | All right. A planted fault, which kept a record of an absent key, showed within 40 s |

## The rollout that waited for `trust-disks`

[One seed](runners-and-keepers.md) had a group of seven wait after its switch, with one replica lost and three just restarted. Neither the runs above nor 113 rollout seeds from 1,000,315,000 showed that again.
If those three had not yet been admitted, then four of seven didn't count. The group then waits with or without a rollout, as the limit of B14 says. That is inferred, since the seed was not kept.

## Seen, and left

- `revive` did not get past retiring the group while each gateway was killed about every 5 s. Retiring takes 20 s.
- A tenant with a quota of 0.01 cores had calls wait for 101 s, after the machine's disk had stood for some seconds. Accepted work runs at the quota's pace, but why so much was accepted was not traced.
- With a wrong sender, two staged moves of 32 MiB were shown as 64 and 67 MiB until they were finished.
