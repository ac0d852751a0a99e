# Waiting for memory

**The problem.** In a profile of the whole machine under `throughput.toml`, applying entries was 47% of all the CPU used, though five replicas
in seven run no guest code. The largest item was finding a key in the cache (8%), and Go's maps were about as much. Both are a few
instructions and then a wait. A group has hundreds of services, each touched once in a while, so nothing is still near the processor.

**What was done,** in the order of the waits that it removes:

| | before | after |
|---|---|---|
| a follower's writes | two waits each, one after another | 32 at a time: all the index cells are read, then all the records, so the waits overlap |
| a service's records | a Go map: header, directory, table, group | one array (`0f21f18`) |
| the cache's pages | 4 KiB each, so a lookup also misses the table of pages | 2 MiB, once the cache holds 4 MiB |

**Figures.** They were not all measured apart. Together with [fewer flushes](prompt-followers.md), a call went from 69 to 63 µs on a shared
Xeon, in spite of the fifth that [crews](crews.md) add. With crews in turn it was 58 µs on a quiet EPYC, where `c432c30` had needed 84.
Without huge pages, on that machine, it was 76 µs against 70 and 71 for the two nearest variants with them: one run each.
In profiles of `stall.toml`, the maps of records were 2.7% of the machine, and the arrays are 1.5%. That is all that a hand-written table
buys; it is a hundred lines, and tested against a map.

**What went wrong.** A huge page has to be found and cleared by whoever first touches it, and that was the machine lane. During an order,
warming the cache with copies took 4.3% of the machine there, nearly all in page faults. A background lane now keeps one ready.

**Not done.** The Go heap has no huge pages unless the system gives them to everyone. The leader still reads the old value of each key that
is written, for the digest, and a miss there costs 20 µs.
