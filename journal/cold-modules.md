# What a cold module costs, and what was done about it

**The problem.** With 101 modules on each group, overloaded `throughput` kept 64 to 71% of its rate with one. The target is 80%.

The layout, the shared imports and the footprints below went when [our own compiler](own-back-end.md) came, whose code is a fifth as large.

## Why

`BenchmarkHandlers` had misled: its hundred modules share one file, and so one copy of the code in the caches. `BenchmarkThroughput/guest=wasm/modules=101` in `host` gives each its own.
These are three runs of each on a crowded EPYC, with 256 calls in an entry:

| | µs to apply a call |
|---|---|
| one module | 5.3, 5.4, 7.3 |
| 101 instances of one mapping of the code | 7.7, 8.8, 9.2 |
| 101 mappings of one file | 8.0, 8.4, 9.6 |
| 101 files | 10.0, 11.1, 15.7 |

So about half is the instance's memory, and half is code. The virtual machines have no hardware counters. Instead a debugger stepped through both handlers, and `perf`'s samples were laid over that trace.

- The two handlers run 35 KB of code: 700 lines in 32 pages, with 270 different branches that are taken. Tests of bounds are a third of it.
- The samples that many modules add lie at the first instruction of a line, and behind the first load from each page: the globals, the stack, the marks, the tags, the table, and wazero's own records.
- That is paid once for each module in each round, so **it depends on the size of entries.** A saturated group had small ones: more than half left a backlog, and the next then got no gap and a budget of 3 ms.

## What each change gained

`throughput --scale 1.2` for 6 s on 32 cores of an EPYC, one run of each, all with the new layout and the shared imports. The machine's host took 0.3 cores from most runs, but 0.03, 0.06 and 0.14 from those of 249,000, 145,000 and 173,000, which flatters these.

| answered, 1,000/s; µs a call | one module | 101 modules | entries a second with 101; those that left a backlog |
|---|---|---|---|
| | 160; 146 | 121; 199 | 124; 68 |
| footprints | | 127; 188 | 114; 60 |
| footprints, and turns by module | | 145; 167 | 126; 65 |
| a backlog's entries may work for two of the usual gaps | 249; 102 | 173; 148 | 61; 9 |
| all three | | 189; 137 | 64; 9 |

So 101 modules keep 76% of the rate with one, and **the 80% is still missed.** The runs are of commit 11cf9353, which has a switch for each change. In the run of 249,000 footprints were on too.
Now only a group of 24 modules or more has footprints and turns by module.

**Layout** (`native/order.go`, and `firstCase` in the rewriter). This had [shown no gain](own-back-end.md) in the misleading benchmark. It leaves 624 lines, and 138 taken branches. It was not timed alone.

**Shared imports.** Each module has a runtime of its own, and so had its own copy of the code that leads out to the host. All now use one. The fuel is reached by one pointer, where wazero's setter took 1.5% of the host's benchmark.

**Footprints** (`footprint.go`). The marks say what a run wrote, and the model of misses what it read. The test that begins each function can now also say that it ran.
In the host's benchmark, with the variants taking turns in one process:

| asked for ahead | time, as a share of that with nothing |
|---|---|
| only memory | 0.97, 1.02, 1.03 |
| memory, and exactly the lines of the debugger's trace, before the new layout | 0.85 |
| memory and whole functions, before it | 0.85 |
| **memory and the first 12 KiB of each function** | 0.96, 0.95 |
| the first 4 KiB | 0.98, 0.99 |

**Turns by module** ([`gather.go`](../internal/statemachine/host/gather.go)) gained nothing in that benchmark, where a round has fewer than two services of a module.

## Not done

| | |
|---|---|
| Sharing equal functions or pages between modules | The benchmark's modules are all alike, and real ones differ in every address. It would gain only here |
| One test of bounds for a whole frame | By the trace it would save an eighth of the code. But a handler would trap before stores that WebAssembly says it makes |
| Shortening wazero's tests of bounds | A tenth of the code. It needs to know which registers are live, and a slip lets a guest out |
| Asking ahead for a function's entries in the table | Finding them cost more than it saved |
| Asking ahead for a message's addresses and context | Copying them is 1.4% of a replica on the full grid. In the benchmark the asking cost what it saved |
