# Metering untrusted code

wazero has no fuel, and its stack limit depends on the frames that its compiler happens to make. Both must be the same
on all replicas, so one pass rewrites each module. Package `rewrite` says what it adds.

**Fuel** is paid for each *stretch* of code with one entrance, and checked only at calls and loops. Paying for each basic
block would be more exact and slower; that was only reasoned about. The limit was 500 million, meant to be about 100 ms,
and is [now a fifth of that](charges.md). Single runs
of `BenchmarkHostile` and `BenchmarkGoGuest`, on a busy machine:

| what uses 500 million | lasts |
|---|---|
| Go, sorting and hashing (from its rate) | 53 to 92 ms |
| Go, collecting garbage (from its rate) | 109 ms |
| a tree of calls | 27 ms |
| fills of 64 MiB | 53 ms |
| an empty loop | 253 ms |
| a cache miss at each turn | 358 ms |

So a hostile guest gets about four times its share, and chains of dependent misses get [far more](charges.md#dependent-loads). Go can't
preempt a guest between imports: a collection that starts then stops the whole process until the handler ends.

**Depth** is counted in bytes of an upper bound of each frame. A count of calls would let huge frames reach wazero's
limit first. A module of 7 MB from Go has a largest bound of 321 KiB.

**Tables are constant.** Neither Go nor C needed to change one, and refusing that is safer than undoing it.

**Compiling is work too**, which the first version forgot. One function of *n* small loops:

| n | in a row | nested |
|---|---|---|
| 1,000 | 0.2 s | 0.4 s |
| 4,000 | 2.5 s | 6.3 s |
| 8,000 | 12 s | over 15 s |

So 56 KB could hold a core for a long time. `rewrite/size.go` now refuses by branches × (branches + 10 loops), summed
over the module. That bounds the shapes that were tried, not all: a full 16 MiB of small branches may still take minutes.

Compiling on four goroutines took 0.7 s for the test guest; on one, the counter takes 1.3 s. It uses one, as a panic in the
compiler can be caught only there.

**The disk cache** brings a load down to 0.17 s. wazero checksums the code in its files but not the functions' offsets,
so each folder has a seal of our own. A process waits 20 s at most for another's lock, as that one may be paused. With the
counter loaded, a process grows from 8 MiB to 32 (59 at the peak, if it is the one that compiles).

## The test that couldn't fail

Random programs run rewritten, under both of wazero's engines, and unmodified. That passed at once. But of eight bugs
then planted in the pass it caught two: its stores were so dense that one's mark made up for another's. With sparse
addresses at the ends of blocks, and long statements, it caught seven. The eighth, a mark trusted across a loop's
turns, has a case in `TestNothingIsLeftOver`.
