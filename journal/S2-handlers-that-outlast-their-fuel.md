# S2: handlers within their fuel lasted for 2 to 84 s

**How it showed.** One call held up a group for 6 s by missing the processor's cache, for 2.6 s by scans beside large values, and for 84 s by moving locals.

**The cause.** Fuel had no price for any of these. Looking for more of the kind found a fourth: megabytes of code, each piece of which runs once and is then jumped over.

**The fix** is a price for each. All are the same on every replica.

- **Loads** are looked up in a model of a cache (`rewrite/misses.go`), and a miss costs 200. It is the cure of `c8eff43` with two changes. It counts from the first load, since
  an entry may hold thousands of short runs, each of which had a free start. And it adds no branch, so the compiler's quadratic work doesn't grow.
- **Joins** cost by the variables that their block may have set (`joinPrice`). Charging every local would have been ruinous for a C function with hundreds.
- **Cold code:** a stretch costs 10, a branch 3 and a table 16. Conversions of floats cost 10, like other work on floats.
- **Seeks** cost by the largest value that the service has ever stored, which is now in its head and moves with it. A `next` that goes on from the last costs what it did.

| all of a message's fuel, on one core of an EPYC | before | after |
|---|---|---|
| dependent loads in 64 MiB | 6 s | 0.09 s |
| joins, with 8 to 4,000 locals | 48 s | 0.01 to 0.06 s |
| 6 MB of short jumps | 1.9 s, with the first two prices in | 0.45 s |
| 3 to 5 MB of loads, stores or tests, each run once | not measured | 0.34 to 0.59 s |

If a price is wrong again, no replica can cut the handler short, since they would then differ. The group waits for it once, keeps its leader, and makes the service
rest: see [S1](S1-elections-feed-on-a-long-handler.md).

**The tests.** `TestALoadThatMissesTheCacheCostsWhatItTakes`, `TestMovingLocalsWherePathsJoinCostsFuel`, `TestJumpsOverColdCodeCostFuel`, `TestSeeksBesideLargeValuesCostMoreAndStepsDoNot`,
`TestHandlersAreToldOfTheLargestValueThatTheirServiceHasStored` and `TestALargeGoModuleLoadsAndFitsItsFuel`; on real processes
`TestAHandlerThatMissesTheProcessorsCacheDoesNotHoldUpItsGroup` and `TestScansBesideLargeValuesDoNotHoldUpTheirGroup`.

**What it costs.** Go code uses 1.3 to 2 times the fuel, so a handler that used over half of its fuel may no longer fit. Single runs on a shared machine:

| | fuel before | after | time before | after |
|---|---|---|---|---|
| a typical Go handler | 14,700 | 19,400 | 1.0 µs | 1.0 µs |
| the greeter in C | 5,000 | 5,300 | 0.23 µs | 0.34 µs |
| sorting and hashing | 7.6 million | 13.9 million | 0.74 ms | 1.4 ms |
| collecting garbage | 201 million | 311 million | 16 ms | 39 ms |
| JSON, both ways | 1.7 million | 3.1 million | 0.26 ms | 0.52 ms |
| an HTML template | 19 million | 32 million | 3.2 ms | 6.9 ms |
| initialising a module of 9 MB | 34 million | 56 million | | |

That module compiles in 6.7 s (5.7 before) and takes 108 MiB (80), so a group now keeps about ten Go modules loaded, and not twelve. A service that has once stored 1 MiB
can begin 180 scans in a handler, or use 700 keys, where it could 4,000. It changes what an entry does (`entryFormat`), and a service's head (`savedFormat`).

**What is left.** The bound is for one handler. Offenders that are not yet known each get one long step, up to seven in an entry, so many services with the worst module
can add up to seconds, once. Waiting for a slow disk has only its fixed price.
