# Eight groups on separate machines

The [full grid](where-the-time-goes.md) left three things unexplained, and one machine of 32 cores shows none of them: its replicas have whole cores, and no packets.

1. Why does a typical call take 106 ms, against a limit of 15, on machines that are a third idle?
2. How fast do copies go on two cores, once they count idle cores and send each byte once?
3. What do callers wait while three of seven replicas are away?

`workloads/eight-groups.toml` has the full grid's load for each group, and its whole order, on a sixth of the machines: 56 of 2 cores, 7 for the registry, and 4 for gateways and generators.
It was cut to 70 s, with the order at 20. The round trip was 2 ms. Every answer was right in every run.

**The machines were virtual, and each borrowing gave others.** Their hosts denied them different amounts of time, which sets the waits more than any change here does. So only runs with the same letter compare well.

## The wait of a call

It follows the time that the worst leader is denied: see [the wait on small machines](the-wait-on-small-machines.md).

## The order

| machines | build | cores denied, of 2 | 498 moves | the hottest service | 3.7 GiB | longest stall |
|---|---|---|---|---|---|---|
| A | a518d950 | 0.26 | 53 s | 28 s | 106 s | 723 ms |
| B | with [idle cores](idle-cores.md) | 0.10 | 14.5 s | 17 s | 70 s | 378 ms |
| C | and [pages passed on](passing-pages-on.md) | 0.13 | 13.5 s | 23 s | 85 s | 561 ms |
| C | and direct writes, which were not kept | 0.12 | 12.9 s | 18 s | 92 s | 482 ms |

## Three of seven away

4 s after the order, three replicas each of three groups and the registry were killed, for 25 s.

| machines | build | cores denied | refused | p99; longest wait | largest replica |
|---|---|---|---|---|---|
| A | a518d950 | 0.23 | 9.6% | 4.8 s; 8.5 s | 1,421 MiB |
| B | with [a spared follower](a-weak-majority.md) | 0.08 | none | 181 ms; 801 ms | 2,741 MiB |

The second run had far quieter hosts, so it doesn't show what that change gains. Its memory was S2750.

## Far zones

What do a move, a lost leader and a catch-up cost with round trips of 100 ms between zones? `workloads/far-zones.toml` ran once at a518d950, on 11 machines.
Each of its two groups had two replicas in each of two zones, and one in a third. The gateway was in the first. No call was refused. The groups' leaders changed only when they were killed. The registry's changed once, which was not traced.

| | | in round trips |
|---|---|---|
| a usual call, which leads to calls between the groups | 510 ms; 420 with other leaders | 5; 4 |
| 100 small moves; one of 512 MiB | 5 s; 15.7 s | |
| the longest freeze | 669 ms | 6.7 |
| the longest wait during the order | 1.9 s | 14 more than usual |
| that after a leader was killed | 1.3 and 1.6 s | 8 and 12 more |
| while two replicas were away, and when they caught up | a p99 of 733 ms at most | |
| from their return until they were level, after 15 s away | 4.8 and 6.4 s | |

The longest wait met a freeze, and was then slow in applying and committing too. That was not traced.

## Power cuts

Does every promise hold when machines really lose what they have not flushed, during waves of moves and catch-ups? `workloads/restless-groups.toml` ran once at f58fe91a, on 16 machines.
The power was cut 13 times: six times for one replica, four times for a whole group, once for the registry, and twice for all 15 replicas. Ten catch-ups by a peer's changes were installed, of 14 that began.

All 1,047,978 answers were right, and every value was read back. 7,129 moves were done, and one was aborted cleanly. 77,022 calls were refused, while or just after a whole group was down.
An outage of about 1.5 s cost waits of 5 to 6.5 s. A group's first leader was still replaying, and gave way 1.4 s after its election.
