# An order at the limits

**The question.** What breaks in a cooling order at nine tenths of the load that its groups can carry, at far more than that, with a hundred modules, and with a slow machine in every group? And does new code still stall its destination?
One machine gives each replica a whole core and no packets, so three groups of 7 on machines of 2 cores answer it.

`workloads/three-small-groups.toml` has the full grid's hottest group, which gives its hottest service to a second group, and 150 busy ones to a third. Those two are as busy as the full grid's others, so the order is far denser than there.
Each row is of one run of 34 s, on one set of virtual machines, with no control. The build had [the faster lone copy](a-large-copy-on-small-machines.md). Every answer was right, no move was aborted, and nothing hung.

| | calls/s, offered | refused | longest wait: before the order; after it | the order, s | hand-overs after the order |
|---|---|---|---|---|---|
| as it is | 170,000 | 1.0% | 776; 913 ms | 16.0 | 1 |
| 1.4 times that | 238,000 | 2.6% | 177 ms; 3.8 s | 23.1 | 3 |
| 2.4 times, which is nearly twice what the groups carry | 408,000 | 45% | 2.9 s in all | 26.0 | not counted |
| six busy processes on one machine of each group | 170,000 | none | 211 ms in all | 10.8 | not counted |
| the busy services have 100 modules | 170,000 | **9.4%** | 1.1; **7.7 s** | 56.5 | 4 |
| `new-code`, on two groups | 22,400 | none | 75; **166 ms** | 9.8 | none |

| | why |
|---|---|
| as it is | The second group's leader was denied half a core from the start, and gave way only 4 s into the order, when its calls waited 0.8 s. That is [S3190](bugs/S3190-a-hand-over-costs-more-than-it-saves.md)'s other side. |
| 1.4 times | The groups that took the load on could not carry it. Their leaders had half a core left before, and calls were refused once the services ran there. Two of the hand-overs were for a late copy, and the third for stolen time. |
| 2.4 times | The excess was refused, and accepted calls waited about a second. The moves still ended. |
| slow machines | The lead left them, and they cost the callers nothing. In another such run each fell behind again and again, and fetched 20 to 300 MiB from a peer every 10 to 20 s. |
| modules | A bug: [S5206](bugs/S5206-new-code-filled-a-busy-leader.md). |

## New code on a busy group

The destination's leader had 0.7 cores idle before the order, and none in it. Its host then denied it 0.3 cores, it gave way for that, and the same befell the next.

- **The modules came faster than they were compiled:** six a second, for a compiler that takes under two. Each costs the leader 15 MB of sending.
- **The compiler took all that was idle.** Its low priority holds only within the machine. The host counts its own work for the machine's packets against the same two cores, and then stops all of it. A container's quota would do the same, and the compiler doesn't see that.

With 30 modules, on other machines, one run each:

| | the third group's leader: idle cores | longest wait in the order's first 9 s | the order, s |
|---|---|---|---|
| as it was | 0.0 to 0.1 | 2.1 s | 24.1 |
| **modules are sent as the compiler needs them** | 0.0 | 768 ms, in a run whose waits were twice as long before the order | 25.4 |
| **and the compiler has a third of a core** | 0.3 to 0.5 | 376 ms | 50.8 |

The compiler now goes down to a third only while less than a fifth of its machine is idle (`sandbox/restraint.go`). So new code takes twice as long to reach a busy group, and hardly longer on a quiet one. That rule was not timed: the run had a fixed third.
The last run still had a wait of 1.5 s, in the second group, which changed its leader twice around the hottest service's takeover.

In those runs a module was still one entry, whose 15 MB held up the leader's other frames. It now comes in parts.
