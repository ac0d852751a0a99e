# Classes

## The problem

A move helps only a program that is split into many services, and each needed a deploy: 485 a second, 4 to 6 KiB on every replica, and one of 1,048,576 addresses for good.
A model that built a shop as a new user would found that a million empty carts took 22 GiB.

## The choice

An instance is a range of keys in a partition, and a partition is an ordinary service. Restate does the same. The aim was that sessions, streams, moves, backups and quotas need not know of instances.

**The data.** `host/instances` is a program that wraps the module's. The executor doesn't know of it, so a plain service pays a few branches. All that it stores is among the partition's own keys,
and so exports, imports, revivals and digests work as they are.

Each instance has a small head, which every message reads. A design with no head was worked out first, and dropped on paper. It could not count an instance's bytes, erase a large one atomically, or say which migrations it has run.
Counting bytes also means that a partition's writes are not [queued](queued-writes.md).

**`Destroy`** raises an incarnation that is part of the prefix, and old keys go in pages, by a timer. Deleting all at once would hold the group for as long as 8 GiB takes. Making the instance's calls wait
would hold its neighbours. It takes effect at once, and not at the handler's end, so that reads still see the handler's own writes.

**Calls between services** are numbered and ordered between partitions. That is stronger than the promise, and needs no record for a pair of instances. Its price is that one instance's calls wait
behind its neighbour's, if both go to the same partition.

**Clients' sessions** were the hard part. Clients number their calls for each address, and a session's record stays in memory for 10 minutes.

| option | why not, or why |
|---|---|
| a session for each instance | 128 B for 10 minutes: a group's pool would allow about 800 new instances a second. It remains for hand-made identities |
| sessions on the disk | a read, two writes and two deletions more for most calls, and a second copy of their expiry |
| give clients the hash's secret | anyone with a token could aim keys at one partition |
| let a call skip the numbers that it acknowledges | unsafe. A client acknowledges past a hole, and counts on nothing behind a hole running |
| **leases**: the high bits of a number | a skip is explicit, and the record's count still only rises, so the argument for exactly once is unchanged |

With leases alone, the records would number a client's open calls times the partitions. Clients already ask for an era before a first call, so that answer now names the partition, and they keep their spare sessions by it.
Nothing depends on that being right. The question costs a call to an idle instance one more round trip to its gateway.

**Turns.** A gateway holds most of a backlog, and there calls are sent by fair queueing. A partition's own queues stay in order of arrival, and a long one is sorted into turns about every 50 ms.
A queue for each instance would have changed the checkpoint, the freeze, and the turning back of calls.

**Migrations** are a list in the partition, and an instance runs those that it has missed in the transaction of its next message. Running all of them in the background would make an upgrade take as long as a pass over the class.
With a list, a misspelt name would have broken every instance, so the upgrade runs it for one. And going back to the old module would have broken all that were asleep, so that takes the last migration back.
At first that was judged from the present module, and a migration was listed again with each module. Both were wrong: see [L2240](bugs/L2240-a-class-ran-a-migration-twice.md) and [L2241](bugs/L2241-a-migration-that-was-taken-back-returned.md).

## Figures

All are from 4 cores of a busy machine, which the nodes shared with their caller. None is from groups of 7. Each is one run, unless it lists more.

| | how | found |
|---|---|---|
| memory | `meridian bench`, 2.5 million instances of 200 B on one group of 1 | 777 MiB at the most |
| restart | the same run, with the replica killed | all calls answered 1.3 s after its start |
| first calls | the Go client, 2,000 at a time, to a million of the shop's `stock` on 2 groups of 1 | 105,000 a second |
| upgrade | that class, with a migration; then every instance was checked | 1.8 s |
| a move's stall | `bench`, 2 groups of 3, 2,000 calls a second: a partition of 100,000, and a service of 20 MB | 17, 50 and 32 ms; 13, 33 and 38 ms |
| CPU a call | `bench`, 2 groups of 1, 80,000 a second with a skew of 0.9: a million instances, and 2,500 services | 31 µs; 27 µs |
| the highest rate | the same, offered 130,000 a second | 68,000, 83,000 and 68,000; all 130,000 each time |
| a plain call | instructions in the host's benchmarks, by `valgrind`, before and after | 0.9% more from a client, 2.0% more from a service |

**The rate misses its aim** of 85% of plain services'. The generator was short of CPU in those runs, and its checker has a record for each instance, so the grid's own share is not known.
Profiles show no single cause: the question for an era, a flow for each call, and reads that miss the cache.

### What the question for an era costs

A client asks before it calls an instance that it has not called lately, and remembers only 32,768 to 65,536. To isolate that, an experiment gave it the class's secret, so that it asked once for each partition.
Each run offered 50,000 calls a second for 6 s, with a skew of 0.9, to 2 groups of 1. They had 4 cores of a machine with a load near 200, and are in the order in which they ran.

| round | callee | calls a second | µs a call: gateways | leaders | generator |
|---|---|---|---|---|---|
| 1 | 2,500 services | 49,940 | 18.4 | 21.1 | 14.8 |
| 1 | a million instances | 49,904 | 23.0 | 23.2 | 19.8 |
| 1 | the same, with no questions | 49,679 | 16.6 | 23.9 | 16.3 |
| 2 | 2,500 services | 49,850 | 14.4 | 15.9 | 12.4 |
| 2 | a million instances | stopped at a limit of 40 s | | | |
| 2 | the same, with no questions | 44,502 | 14.6 | 19.6 | 14.7 |
| 3 | 2,500 services | 49,926 | 13.0 | 15.3 | 11.4 |
| 3 | a million instances | 43,667 | 16.7 | 18.0 | 15.3 |

The rounds differ as much as the callees do, so this is only a hint. With questions a gateway took 25 and 28% more than for plain services, and without them no more. The leaders took 10 to 23% more either way.
So the questions may be the gateways' whole excess, and are not the whole gap. Nothing was changed: an era belongs to a partition, which a client can't work out, and a much larger cache costs it memory for each instance.

The router now answers a question at once if it knows the era, with no flow, timer or place in a queue. The gain was not timed by itself.

### The highest rate

On a quiet machine of 32 cores, 4 groups of 7 were offered 300,000 clients' calls a second for 5 s, with a skew of 0.9 and one write of 200 B each. Three runs. No call was refused, and the generator fell behind by seconds in all.

| | answered a second | µs a call: followers | gateways | leaders | generator |
|---|---|---|---|---|---|
| 2,500 services | 182,000, 202,000, 202,000 | 63 | 23.5 | 15 | 16.5 |
| a million instances, made by their first calls | 82,000, 85,000, 88,000 | 138 | 59 | 37 | 39 |

**That is 45, 42 and 44%, against a target of 85.** The generator used 3.3 cores in both, and sends on two goroutines, so it may have set both rates. A grid that has room spends it on more entries, which explains some of the other columns.
But the gap is not only the generator's. One replica that shared four full cores with it had 38,500 against 83,600, at 22 µs against 11.6, and its gateway took 42 against 18.6.

At 25,000 a second, handling a message took replicas about 1.4 times as long. Most of that is waiting for memory: an instance's head and its value are each a look-up that misses the processor's caches, and neither is fetched ahead or queued, as a plain service's are.
The client and the router each keep a flow for every call, and the checker a record for every instance. So 85% needs all of these: heads fetched ahead, queued writes, and an era that serves a whole class.

The lists of migrations that this page describes have since been [replaced](migrations-by-recorded-facts.md).
