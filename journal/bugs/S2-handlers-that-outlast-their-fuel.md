# S2: handlers within their fuel lasted for 2 to 84 s

**How it showed.** One call held up a group for 6 s by missing the processor's cache, for 2.6 s by scans beside large values, and for 84 s by moving locals.

**The cause.** Fuel had no price for any of these. Looking for more of the kind found a fourth: megabytes of code, each piece of which runs once and is then jumped over.

**The fix** is a price for each. All are the same on every replica.

- **Loads** are looked up in a model of a cache (`rewrite/misses.go`), and a miss costs 200. It is the cure of `c8eff43` with two changes. It counts from the first load, since
  an entry may hold thousands of short runs, each of which had a free start. And it adds no branch, so the compiler's quadratic work doesn't grow. A plain direct-mapped model
  made comparing two aligned buffers miss at each byte, and a hashed one let an attack take 0.4 s, so its slots are only skewed.
- **Joins** cost by the variables that their block may have set (`joinPrice`). Charging every local would have been ruinous for a C function with hundreds.
- **Cold code** has a model of its own, of whole functions, in which a run pays only once it has fetched more than the cache holds.
  Dearer jumps were tried first. They left 0.6 s, so that seven such services in one entry made a neighbour wait 3.9 s, and they took honest loops out of fuel. Conversions of floats cost 10, like other work on floats.
- **Seeks** cost by the largest value that the service has ever stored, which is now in its head and moves with it. A `next` that goes on from the last costs a quarter of that, as a key does.

| all of a message's fuel, on one core of an EPYC | before | after |
|---|---|---|
| dependent loads in 64 MiB | 6 s | 0.09 s |
| joins, with 8 to 4,000 locals | 48 s | 0.01 to 0.18 s |
| 6 MB of short jumps | 1.9 s, with only the first two prices in | 0.04 s |
| 3 to 5 MB of loads, stores or tests, each run once | not measured | 0.06 to 0.12 s |
| as many loads or tests as just fit the model of code | not measured | 0.2 s |
| 3,400 seeks beside values of 1 MiB, on real processes | 2.6 s | out of fuel after 0.2 s |

If a price is wrong again, no replica can cut the handler short, since they would then differ. The group waits for it once, keeps its leader, and makes the service
rest: see [S1](S1-elections-feed-on-a-long-handler.md).

**The tests.** `TestALoadThatMissesTheCacheCostsWhatItTakes`, `TestMovingLocalsWherePathsJoinCostsFuel`, `TestALoopOverTwoAlignedBuffersMissesOnlyOnceForEachLine`,
`TestCodeThatOverflowsTheCacheCostsMoreAndTheSameEachTime`, `TestSeeksBesideLargeValuesCostMoreThanSteps`,
`TestHandlersAreToldOfTheLargestValueThatTheirServiceHasStored` and `TestALargeGoModuleLoadsAndFitsItsFuel`; on real processes
`TestAHandlerThatMissesTheProcessorsCacheDoesNotHoldUpItsGroup` and `TestScansBesideLargeValuesDoNotHoldUpTheirGroup`.

**What it costs.** Go code uses 1.1 to 1.3 times the fuel, and a very short handler up to 1.8 times, so one that used over three quarters of its fuel may no longer fit. One that goes round and round more code than JSON and
the templates together pays more still. Single runs on a shared machine:

| | fuel before | after | time before | after |
|---|---|---|---|---|
| a typical Go handler | 14,700 | 18,500 | 1.0 µs | 1.4 µs |
| the greeter in C | 5,000 | 5,200 | 0.23 µs | 0.28 µs |
| sorting and hashing | 7.6 million | 9.1 million | 0.74 ms | 1.5 ms |
| collecting garbage | 201 million | 230 million | 16 ms | 29 ms |
| JSON, both ways | 1.7 million | 2.1 million | 0.26 ms | 0.36 ms |
| an HTML template | 19 million | 25 million | 3.2 ms | 4.4 ms |
| initialising a module of 9 MB | 34 million | 42 million | | |

That module compiles in 5.6 to 6.9 s (5.7 before) and takes 118 MiB (80), so a group now keeps about ten Go modules loaded, and not twelve. A service that has once stored 1 MiB
can begin 180 scans in a handler, or use 700 keys, where it could 4,000. It changes what an entry does (`entryFormat`), and a service's head (`savedFormat`).

**A crowd.** Offenders that were not yet known each got one long step, up to seven in an entry. With the worst module, on 4 cores for the whole grid, a neighbour waited 1.2 s beside 7 services
that began at once, and 13 s beside 70. No price can do much about that, and suspecting a whole module would punish its honest services.

So a group that has lately had a long step, and has over eight services waiting, runs handlers on trial ([`host/trials.go`](../../internal/statemachine/host/trials.go)): with the fuel of 0.2 ms, then 0.75, then 3. A run that needs more is undone, and its
call, outcome or timer is put back as it was. After three the service counts as slow, and gets all of its fuel when it is a slow service's turn. Only fuel decides, so replicas agree.
`TestANeighbourDoesNotWaitForALongStepOfEachOfACrowd` has lost its mark, `TestEveryKindOfHandlerOfACrowdIsPutBackAndRunsOnce` tries calls, clients, timers and outcomes through restarts, and half of the twins' seeds now run on trial.
A neighbour still waits for the first entry's seven, for one trial of each of the crowd, and for the long steps that get their half of the time meanwhile.
On real processes and 4 cores, beside 140 services, its longest wait fell from 9.5 s to 0.4 s, and the crowd took 15 s for 9.7 (`TestACrowdOfLongHandlersDoesNotHoldUpANeighbour`).
While a group is wary, an honest handler of over 0.2 ms may take up to 2.3 times its fuel. It changes `entryFormat`, `savedFormat`, and transcripts (the protocol's version).

Waiting for a slow disk also has only its fixed price.

**Attacked.** Fuel did not depend on an instance's past: 3,000 runs of two Go modules in random order, with five budgets, many ending in a trap or out of fuel, each
gave what a fresh instance gave (`TestARunIsTheSameHoweverEarlierOnesEnded` keeps a part of that). No address reaches the models. No module was found that takes 2 s ([one was later](S440-empty-functions-outlast-their-fuel.md), and is priced now), but some take longer than the table says:

| one message | |
|---|---|
| stores that straddle two pages, 1 MiB apart, which have no price for missing | 0.9 s |
| dependent loads that hit the model, in pages that the processor can't translate together | 0.36 s |
| links followed by `memory.copy` | 0.2 s |
| the first scan after 3,000 values of 1 MiB were deleted, on real processes | 0.7 s |

They were left: such a service then rests, and a test at each store would slow every honest one.

The new prices could have failed `TestAFloodIsRefusedAndLeavesNothingRunning`. It asks for as many steps as take 5.4 ms, and all of a message's fuel lasted only 4.1 ms on a quiet
core. Its handler now takes the same time for a third of the fuel. [P30](P30-a-flood-that-was-measured-too-early.md) has the other handlers of tests that were near their limit.

**The trials, attacked.** Broken once, and mended: a run that was cut short drew a new seed ([L110](L110-trials-load-the-dice.md)). Each caller of a handler was read for what it changes beforehand, and nothing else was left undone.
300 seeds of the twins passed with handlers that make all of their writes, calls, timers and tickets before they are cut short, and that check the order of each caller's calls.
A suspect was not starved: beside 20 to 1,000 neighbours that never rest, with handlers of up to 2.9 ms and four budgets, it ran within 900 entries in each of 51 runs.

**Found by** the independent reviews of `f65167d`.
