# A faster CI

**The problem.** `.ci/run` took 25 to 30 minutes on 32 cores, and `go test ./...` 21 on 2. The aims were 15 and 10, with no test dropped or weakened.

**How it was measured.** All figures are from a machine of 32 cores that other work kept at a load of 50 to 280. So most are CPU seconds, and they are single runs unless two are given.
Neither whole command was timed after these changes.

## Where the time went

- `go test ./...` took 344 s on 32 cores. Every package but the simulation had ended after about 200. Its 88 tests with subtests ran one after the other, each on as many cores as it had cases, before its other tests could start.
- The slow tests of `hostile`, `misuse`, `fulldisk`, `client` and `promises` flood a grid or measure memory. They don't call `t.Parallel`, so each package was one long line.
- The race detector then ran the tests of `host` one after the other: 612 s of CPU, with nothing beside it.
- On 2 cores it is CPU time. Of the quick tests, the simulation's scenarios take 339 s, `fulldisk` 337, `hostile` 236, `promises` 227, `bench` 166, `e2e` over 105, `deploy` 98 and `client` 93.
  These were taken on 6 cores, where a flood that lasts a fixed time does more work than on 2.

## What each change gained

| change | by itself |
|---|---|
| `tools/testpool` runs each slow test in a process of its own, the longest first | A package no longer takes the sum of its tests. On 32 cores, 8 tests that don't call `t.Parallel` run at once, and 16 that do. The longest is `TestCallsGoOnAfterEachScenario`: 337 s on 6 busy cores. |
| The static checks, the race detector and the simulation's slow tests run beside the rest, at a niceness of 19 | They leave the critical path. The race detector's tests run 8 at a time, and the longest has 68 s of CPU. |
| The simulation's tests with subtests call `t.Parallel` | Without the two sweeps of seeds, the package takes 69 s on 6 cores, and keeps 4.9 of them busy. |
| The simulation's tests collect garbage at 400%, as `meridian sim` does | 30 seeds take 66.8 and 66.9 s of CPU, against 74.7 and 75.4. |
| Each mutant's types are checked, where it was compiled | 480 s of CPU became 55 with a cold build cache, and 7 with a warm one. |
| `gridtest` gets the program from `go run`, which caches what it links | 0.8 s of CPU for each test program, against 6.3. |
| `gridtest.StartWarm` shares compiled modules among a package's grids | `stall` takes 29.5 and 24.6 s of CPU, against 65.1 and 48.1. |

## Tests that judge time

Linux's autogroups share the processors equally among sessions, and `nice` ranks only the threads of one session. Each node of a detached grid has a session of its own.
So all of a `go test` gets as much as one such node. With the slow tests beside it on the busy machine, a build of 99 s of CPU took 7 minutes. Therefore:

- The slow tests still come after `go test ./...`, not beside it. That costs about three minutes.
- Each slow test now has a session of its own, where all of them shared one.
- The simulation lowers its own priority when it runs whole on 8 cores or more. It now uses every core from its start, when the tests of real grids run.
- Below 16 cores the parts run one after the other, with at least two heavy tests at once, as `go test` had on 2 cores.

## The tests that changed

No limit, duration, workload or seed has changed.

| tests | change | why it is as strict |
|---|---|---|
| those in `internal/testing/sim` that have subtests | `t.Parallel` on the parent | Their subtests were parallel already, and run on a simulated clock. |
| `TestEveryMutantStillFitsTheCode` | `go/types` in place of `go build` | It checks the same packages with the same edits, and now also that each edited file is part of the program. Both ways found that `leave-timers-behind` had stopped compiling, with the same message. A new test holds the check against the compiler. |
| those of `hostile` that use `try`, all of `fulldisk`, the grids of `stall`, the quick grids of `client`, and `added_group_test.go` and `drain_test.go` in `admin` | `StartWarm` | None is about compiling. A grid's nodes shared one cache already, which the gateway's check filled during the deployment. So only the deployment is shorter. The tests of loading modules, and all of `e2e`, still start with an empty cache. |
| the tests in those two files of `admin` | `t.Parallel` | Each has its own grid, and waits for conditions with two minutes of patience. |
| the race detector in `host` | a process for each test | They never ran side by side, so no race between two of them could show. Each process waits 100 ms at its exit for late reports, where one waited 1 s. |
| every slow test | a timeout of 30 minutes each, for 60 a package | It only ends a test that hangs. |

## What failed, and what was not built

- **A flat hash table for the models' states.** Half of `internal/testing/model`'s time is in one map. Linear probing took 44.5 s of CPU, against 45.2, and was taken out again.
  The wrong guess was that the map's extra indirections were the cost.
- **A hot spot in the simulation.** There is none. The largest function is `memmove`, with 7%, and allocating takes 17%. Compiling modules takes 4%.
- **A setting that shortens the product's timeouts for tests.** The tests that sleep through one take 95 to 140 s and under 10 s of CPU. Side by side they end long before the longest test, so CI would gain nothing,
  and a test would still have to sleep to hold each default. Some of those timeouts decide what an entry does, so the setting would be one more way for replicas to differ.
  On 2 cores it could shorten three quick tests of `e2e`, which take 47, 68 and 88 s.
- **Ten minutes on 2 cores** are 1,200 s of CPU, with compiling. The packages above alone have 1,600. That needs a cheaper product, or moving `fulldisk`, `hostile` and `promises` behind the tag `slow`, which would weaken the README's command.

## The test services stay apart

The simulation's service is a native `sandbox.Program`. It calls the host directly, takes binary tasks and keeps a diary, so that a seed needs no module.
The outside check's is a module that is written against the public SDK and takes text, as a user's would. Much of it exists only in a real sandbox: running out of fuel, memory or stack, and prying at the machine.
They share one idea, a chained ledger, whose format belongs to each one's checker. One service would tie those checkers together, and a mistake in it would blind both.

## The whole run

The first took 771 s on 32 cores with a cold build cache, beside other work, against 1,787 s at d62a20c. `go test ./...` took 383 s of that, and the slow tests 384.

## On 2 cores

`go test -count=1 ./...` at 6f67fbe1 took **25 min 11 s** on 2 cores of a busy machine, with the dependencies compiled, and passed. That is one run. It took 2,453 s of CPU, without the nodes of detached grids.
Ten minutes are 1,200, so **the aim is missed**, and not for waiting. There is no whole run from after the changes below: the one that was begun lost its build cache.

| package | s, with two at a time |
|---|---|
| `e2e`, of which the runbook's page takes 143 | 455 |
| `sim`, `model` | 288, 278 |
| `fulldisk`, `hostile`, `blackbox` | 267, 197, 163 |
| `deploy`, `rollout`, `client`, `bench` | 118, 117, 102, 100 |

A profile of all tests but those of `sim` and `model` had nothing large. Compiling modules was the most, with 134 s. An idle node takes 0.9% of a core, and starting one 0.1 s.

| change | by itself, in single runs |
|---|---|
| A model's worker remembers the last 32,768 keys, and so asks the shared table less often | `model`: from 163 s of CPU to 149 |
| The model of a switch allocates less for steps that it can't take | from 149 to 119. The counts of states are the same |
| More tests share compiled modules: most of `e2e`, `rollout`, `bench`, `admin`, `console`, `localgrid`, and the simulation's banks | `localgrid`: from 38 s to 30; `console`: 47 to 41; `admin` and `rollout`: no clear change. At most those 134 s |

In `e2e` the README's page, the operator's day, the counter, the Rust example and the tests of many modules still begin with an empty cache.

**Not done: the tag `slow` for every test of over a minute.** Those have about 700 s of CPU, by estimate. The command would still take about 15 minutes, and would lose the check from outside, the seeds and the largest models.
The floods use all the CPU that there is for a fixed time, so a cheaper product doesn't shorten them either.

## Leaving the dearest tests to the tag

At 610bd599 the command took 22 min 33 s on 2 cores. A profile of those two cores, with some other work in it, had:

| | s of CPU |
|---|---|
| the grids' nodes and commands | 935 |
| the simulation; the models | 390; 146 |
| compiling; linking; vet | 357; 88; 20 |
| checking and compiling modules at deploys | 93 |
| idle | 201 |

So the guess that repeated work was the cost was wrong. One cache of modules for all packages could gain 93 s at most, and was not built. The rest is the tests' own work, and half of it had to go.

[Package `slow`](../internal/testing/slow/slow.go) lets a test be skipped, or be smaller, without the tag. `testpool` finds those tests by their source, so CI runs each at its old size.
`git grep 'slow\.\(Only\|Size\|Also\)'` lists them. **The plain command checks less than it did:** it has no rollout on real processes, a fifth of the seeds or fewer, and only the shorter tests of full disks.
Packages with grids also run four parallel tests at a time on 2 cores, since those mostly wait. What that gains by itself was not measured.

| single runs, from a fresh clone whose program had been built, on a busy machine | |
|---|---|
| with most of those tests marked | 11 min 20 s |
| with all of them | 10 min 32 s. One test failed, on two unrelated constants that were not listed among the limits |

**The aim is missed by half a minute.**

## With Go and nothing else

These are single runs on 2 cores of a busy machine, from a fresh clone. The build cache had only the program, as after the README's demo. All passed.

| commit | the machine has | |
|---|---|---|
| near b74ab758 | a C compiler, Rust, Node, Chromium and the other programs that CI installs | 11 min 31 s |
| 53b48a8c | the same | 10 min 57 s |
| a5123c65 | only Go, Git and the shell's tools on its path. So there is no cgo, and 21 more tests and subtests skip themselves | **9 min 44 s** |

Between the first two, the simulation became about a tenth cheaper, and three tests of `gateway` and `admin` that mostly wait got `t.Parallel`. Those two packages went from 70 s to 54.

In the first run the grids' nodes and commands took 314 s of CPU, and the simulation 239. Compiling, linking and vet took 285, compiling modules 70, and 109 were idle.
`TestEveryAddressOfACommandIsTried` takes 47 s, but waits for nearly all of them, while other tests keep both cores busy. So shortening it would gain little.
