# Pushes

**The problem.** A chat that was built on 4810e2f4 pushed to browsers by long polls. They were half of the room's code, each waiting browser was a deferred reply on all seven replicas, and a post waited 20 s behind its own poll.

## Where events are kept

None of the rejected options was built. They were judged by counting the places that they would touch.

| option | what it takes |
|---|---|
| records with a tag of their own | a second case in exports, imports, revivals, deletions, the data's digest, the views of queries, and the erasing of an instance |
| a range of the service's keys behind a short random prefix | a key that a program of the last release may use would be refused, and every `get`, `put` and `delete` would compare it |
| **keys that are longer than any that a handler can name** | one comparison in `next`, and one in `inspect`. But each key has 513 bytes before it |

So events share pages of 1 KiB, and the last page is in the topic's head. An event of 100 B then takes about 155, a publish is one read and one write, and so is following a topic.
Pages are numbered, and found by a search, so that no publish needs a seek: beside a large value that would cost twenty times a read.

## Ids that can go back

A listener that resumes after event 5 must not be given event 6 of another history. But ids were to count from 1.

| option | why not |
|---|---|
| a random suffix on every id | the first event would not be `1` |
| numbers that jump ahead after a restore | by how much? Two restores of one backup must differ too, and clocks may be wrong |
| a counter for each partition, of its destroyed instances | a new instance's ids would depend on its neighbours |
| **a *life* in the id, which is 0 until something has gone back** | an instance that has published leaves a tombstone of about 12 bytes for good |

Each page names the id before it, so a topic can check any position against its own record. A change of life therefore does no harm by itself, and the life can be a hash of whatever is at hand: the series of eras, and an import's first ticket.

**A wrong guess.** A position with a lower number than the oldest kept seemed to mean a listener that had fallen behind, so it went on from the oldest. In 2 of the first 24 seeds it then had events twice:
its instance had been destroyed, which made its number low, and then restored. Now a position that is not of the oldest page's life goes on only with the present life.

## How a gateway learns of an event

Reading is a query. That brings the read index, the gate for verified states, a backup's cuts, freezes, access and quotas, with no new code in the router. What was left is when to read.

| option | cost |
|---|---|
| the leader sends events with its answers | the group keeps who follows what, and that must move, and survive elections. A second path for safety |
| a query that waits at a replica | the router would scan each idle topic at every tick, and keep rounds going |
| a watch for each topic at the replica that has answered | state and a quota at every replica, and renewals for idle topics |
| **one question for each group: which topics have changed since entry i?** | 8 bytes to each listening gateway for each topic that an entry changes, and 14 idle answers a second |

The answer is a hint, from a ring that every replica keeps in memory. It costs one more round trip than sending the events would.
There is no periodic read as a backstop. It would hide a missed headline from the simulation, and cost every idle topic.

## Listeners

A listener has no queue, only a position. Those at one position share a read, and a read is encoded once. Every second read is for those who have kept up.

Places are not shared by the rule of `admission.Pool`, which gives one tenant a fifth: with a limit of 20,000 files that is 2,200. A listener can resume, so one tenant may have all, and gives way when another comes.
A browser has a connection of HTTP/2 to itself, and a tenant could have only 256 of those busy. So a connection with a subscription counts among the listeners instead.
The bound was for malformed requests, which the server answers by itself, and which only its goroutines show. Counting a connection's bytes can't replace it: a hundred such requests are 1.3 KB, as an honest one is.
So the gateway watches the number of goroutines, and above a bound closes the listeners' connections that send anything. That protects its memory, but can't tell whose fault it is. Counting frames would, if the gateway ended TLS beneath its server.

## Turns at writing

On four cores of a busy machine, which the 10,000 listeners shared with the grid, at 20 events a second. One run each. The gateway had about two cores, and that is 200,000 writes a second.

| | an event: p50, p99, ms | a call through the same gateway: p50, p99, ms |
|---|---|---|
| each event wakes all listeners | 106, 250 | 43, 140 |
| three write at a time, and tenants take turns | 787, 1,494 | 5.0, 77 |
| and one that is behind gets all kept reads in one write | 142, 209 | 5.8, 42 |

**A wrong guess.** It seemed that events would join by themselves when writes fall behind. They did only while all listeners fell behind together. Once the first were ready early, each read had one event, and the rest were given those one by one.

## Figures

`BenchmarkEvents` at 6d5ba84e, on a quiet machine of 32 cores: groups of 7, one topic, and 120 events at 20 a second. Three runs. Every listener had every event in order, on its first connection.

| listeners | an event's p50; p99, ms | cores: the group; the gateway | p99 of a call through that gateway, ms |
|---|---|---|---|
| 1 | 3.1, 3.7, 4.0; 6.4, 5.9, 7.5 | 0.23, 0.29, 0.32; 0.13 to 0.17 | 3.4, 4.3, 5.1 |
| 10,000 | 55, 43, 45; 120, 104, 105 | 0.34, 0.34, 0.33; 5.5 | 13, 13, 8.9 |
| 10,000, and five moves | 51, 27, 33; 100, 56, 90 | | 12, 11, 9.0 |

The p99 misses its target of 100 ms. The group's CPU is 5 to 50% above that for one listener, on a machine that is then much busier. On four cores it was 0.14 against 0.15. Its reads were not counted.

**What stands in the way is not known.** The gateway spends 27 µs on a write here, and 10 on four cores. At 10 µs, its 24 turns would pass an event on in 4 ms. It uses only 5.5 cores, so something is serial.
That may be the one lock of the turns, the hub's lane, which each listener visits for each event, or the one process that has all the listeners. No profile was taken, and it was not run there without the turns.

## A few writers

What was serial was the waking of a thread for each listener, under the turns' lock. Now a few goroutines write to all connections, and a listener's own only opens, beats and ends.
Two series on the quiet machine, each of three alternating runs, with 10,000 listeners:

| | an event's p50; p99, ms | cores: the gateway | the group; with one listener | a call's p99, ms |
|---|---|---|---|---|
| each listener writes in its turn | 27, 25, 27; 58, 47, 52 | 5.4, 5.1, 5.4 | 0.31, 0.29, 0.30; 0.24, 0.24, 0.25 | 10, 7.6, 9.4 |
| a few goroutines write, and one is started whenever a turn is free | 30, 33, 25; 71, 85, 51 | 4.4, 4.5, 4.1 | 0.28, 0.29, 0.28; 0.27, 0.28, 0.24 | 9.5, 8.4, 8.6 |
| the same, in the second series | 49, 34, 51; 95, 92, 100 | 4.6, 4.5, 4.6 | 0.32, 0.30, 0.33; 0.25, 0.25, 0.30 | 10, 9.9, 9.0 |
| **another is started only for each 16 that wait** | 22, 22, 22; 46, 46, 42 | 3.7, 3.8, 3.8 | 0.28, 0.27, 0.29; 0.26, 0.27, 0.28 | 16, 16, 11 |

**A wrong guess** was that the goroutines alone would do. They emptied the line as fast as the hub filled it, so the hub still woke a thread for nearly every listener.
The first row shows that the earlier miss was partly that day's machine. The price of the last is in the last column: all 24 writers now run at once, and a call beside them waits longer.

The group answers 1.000 reads for each event, with one listener or with 10,000. So it does the same work, and its CPU time is 2 to 7% higher on a machine that is then much busier. On four cores it was 0.30 against 0.34, in one run.

## Checks

A call that doesn't publish takes 14,204 instructions in `BenchmarkCalmCall`, by `valgrind`, and took 14,217 before.
`TestTopicSeeds` catches all ten mutants. Of 192 seeds, 32 of them with groups of mixed sizes, one failed, by a fault of the check of exports:
a destroyed group's reply reached its client after the revival, and its line was taken for one that the revived service must have.
