# A compiler of our own, and what else might make a handler cheaper

**The problem.** Every replica runs both handlers of a call. `perf` on real processes (two groups of 3 on 4 cores, 50,000 calls/s) gave 3.1 to 3.3 µs of guest code
on each replica, and about 1.6 for entering, imports and the reset. The roofline assumes 2.5 for all of that. Go's profiler sees none of the guest's code.

wazero's machine code shows why. Each load, store, mark and tag has five instructions for its bounds. The fuel is in memory. Each of Go's blocks is a target of its
dispatch, so the compiler moves all variables there and forgets what it has tested. Each import makes the processor mispredict the returns that follow.

## What each change gained

`BenchmarkHandlers` runs the two handlers with a host that does nothing. These are the best and the median of 60 short runs, side by side on a busy EPYC.
Medians differ by a fifth between repeats, so the best is the steadier figure.

| µs | one module | 100 modules | machine code, MB | |
|---|---|---|---|---|
| before | 1.98; 2.54 | 3.56; 5.06 | 8.4 | |
| the SDK finds a handler by one word of its name, and rare messages leave its entry | 1.78; 2.16 | 3.45; 4.46 | 8.4 | **kept** |
| and Go's functions have a direct form | 1.64; 1.97 | 3.09; 4.61 | 14.4 | commit 9669118a |
| a compiler of our own, with the SDK as it was | 0.89; 1.30 | 2.27; 3.07 | 2.0 | commit 568e6a21; **kept** at the second try |

**Scans** (kept). The SDK allocated twice for each key. Small entries now share an allocation, and the bound is reused. A scan of 100 values of 128 bytes
took 89 to 94 µs in the sandbox, and takes 30 to 33.

**Direct forms.** A call always begins at a function's first block, so a second form can do without the dispatch, and hand a resumed goroutine to the original.
It gains under a tenth of a handler, which is about 1 µs of a call. Its code is 72% larger, and that is compiled at each deploy and hashed at each restart.

**Rare blocks last** (commit f7e70d2c). `native.Compact` moved the growing of stacks, panics and the ways in from the dispatch to a function's end, and the rewriter
tested for the first case before the table. The guess was that cold code suffers most from taken branches. In six pairs of runs the best times were 1.64 to 2.25 µs against 1.64 to 2.37, and with
100 modules 2.76 to 3.36 against 2.75 to 3.37. No gain was shown, because those modules shared one file. It was [taken up later](cold-modules.md).

**Several messages for one entry** were only reasoned about. Memory must be put back between them, and the host must see each one's effects before the next.
wazero's entry itself is about 0.3 µs of a call on each replica.

## The compiler

It takes the rewritten module, and emits amd64 for Linux in one pass.

- Nothing tests bounds. Each instance reserves all that 32 bits can name, and a handler of SIGSEGV before Go's turns a fault there into the trap.
- The fuel, the memory and the meters each have a register. The rewriter names its idioms, and each has code of its own.
- The stack, marks and tags belong to a thread and not to an instance, so many modules share them in the processor's caches.
- An import is an ordinary call of a Go function.

Results, traps, fuel and stack traces were the same as wazero's for the specification's scripts, real Go, C and Rust, and the hostile modules. None of 60,000 generated
calculations differed, of the 2,000,000 that a change of engine asks for.

On real processes as above, one run each, guest code fell from 3.3 to 1.7 µs on each replica, and a call from 65.7 to 60.2 µs over all nodes. With 7 replicas that would be about 14 µs.

`throughput` on 32 cores was offered 325,000 calls/s for 6 s, alternately. **The machine was denied about half of its CPU time,** and both builds were overloaded, which overstates a gain.
Three runs with 101 modules were ended by a time limit.

| | wazero | our own |
|---|---|---|
| one module: µs for each answered call | 307; 285; 245 | 186; 184; 177 |
| calls/s | 47,000; 54,000; 67,000 | 80,000; 87,000; 85,000 |
| 101 modules: µs | 348 | 226; 234 |
| calls/s | 53,000 | 72,000; 73,000 |

**It was taken out at first.** It gained about a tenth of a call. For that we would own 3,000 lines that compile hostile code, in which one wrong belief that a register's upper half is zero lets a guest out,
and which nobody but their author had read. wazero would stay, to validate and for other systems, so two compilers would have to agree for ever, and each meter would be written twice.

## Why it is back

Since then [every replica runs every call](pacing-entries.md), and the host's path has become shorter. On a full core, entries' fixed costs are a twentieth of a follower's time, and no line of the host has more than 1.4%.
Guest code, with entering and resetting it, was half. Nothing else on the list could give a third more calls.

| The objection | What answers it |
|---|---|
| One wrong belief lets a guest out. | Confinement rests on no belief. The instruction before each access cuts its address to 32 bits. `x64/verify.go` decodes the finished code of every module, and refuses it unless that holds, the reserved registers and return addresses can't change, and each jump and call has a proper target. |
| 3,000 lines must be right. | For confinement, only the verifier and its decoder (360 lines), the fixed routines (500) and the entry and fault handler (400). A mistake elsewhere gives a wrong result or a refused module. Those parts were reviewed by a model that wrote none of it. |
| Two compilers must agree. | They still must. The rewriter's tests, the specification's scripts and real programs run on both, and compare results, traps and fuel. Replicas that disagree are caught by their hashes. |
| There is no way back. | `MERIDIAN_COMPILER=wazero` on any node, which may share a group with the others. |

One group of 3, with one core for each replica, at 65,000 calls/s on a busy Xeon. These are thousandths of a follower's core by `perf`, one run each.

| | all | guest | entering, imports | reset and prefetch | µs a call | p50, ms |
|---|---|---|---|---|---|---|
| wazero, with footprints | 832 | 252 | 135 | 44 | 42 | 23 |
| the compiler as it was taken out | 677 | 110 | 105 | 32 | 35 | 10 |
| the address cut each time, and a list of marked blocks in place of a scan | 626 | 102 | 97 | 12 | 32 | 10 |

The guess was that cutting each address would cost something. It can't be seen. The test module's compiled file fell from 10.3 to 4.1 MB.

On a quiet machine of 32 cores, `throughput` was offered 250,000 calls/s for 7 s, and for 5 s with one core for each replica. Each build had three runs, alternately. A star marks a run that was denied over a core.
The new build also had two [small changes](cost-of-an-entry.md#two-that-gained-too-little) that were then dropped.

| | | b4b881b5 | with the compiler |
|---|---|---|---|
| by default | µs a call | 110, 105\*, 103\* | 93, 93\*, 93 |
| | p99, ms | 561, 414\*, 422\* | 72, 79\*, 99 |
| one core each | µs a call | 103, 101, 98 | 85, 86, 84 |
| | p99, ms | 397, 403, 309 | 154, 136, 106 |

Only the first old run with one core refused calls, 7.6% of them. One run of the new build at 300,000 calls/s refused none, at 82 µs and a p99 of 152 ms. So a core carries about a fifth more, and the aim of a third is missed.

**What the review asked for.**

- The handler of faults writes to the guest's stack. With that exactly full, the process died. The meter keeps 8 MiB free, but the verifier doesn't check meters, so the handler now tests for room.
- Tenants share stacks, so the generated calculations run on a poisoned one. Without the clearing of frames 282 of 500 fail, and without that of registers 80.
- None of 2,000,000 such calculations differed from the interpreter, on one Xeon. They were not run again for wazero or arm64.
- A group of real processes runs with both compilers, and needs both for each answer.
- An instance takes 4 mappings, where it took 2. The most modules that a group may have take about 32,000 of Linux's 65,530, and 18 of its 128 TiB of addresses.
- 4,889 functions, of Go, of C and tiny ones, count for just the stack that they did in 4810e2f4, and eight Go handlers use the same fuel. Two exceptions are in the changelog: this compiler really clears locals, and really has a slot for each operand.

**What it costs.** Each instance reserves 4 GiB of addresses, so a process with a limit on those falls back to wazero. Growing a memory is a system call.
Where wazero serves, as on arm64, it has lost the [footprints and the reordering](cold-modules.md), which would have been a third set of machine-code tools to keep.

The routines for marks and look-ups are a third of what is left of the guest's time. Putting them inline made no difference.

**Sharing code between modules** was not tried. The benchmark's modules differ by one function that nothing calls, so sharing equal code would make them one.
Real Go modules have the same runtime, but with other addresses in its constants.

## A second review

A model that had written none of the code read all of `x64`, `wasm`, `rewrite`, `meter` and `native`, and the host's side of them. It found no way out of the sandbox, no read of what another tenant had left, and no wrong calculation.
It found two ways around the fuel, and both are mended:

- [H2970](bugs/H2970-returning-calls-ran-without-fuel.md): calls that returned ran on without fuel, with either compiler.
- [H2971](bugs/H2971-a-reject-made-a-deep-stack-cheap.md): a reject made a deep stack cheap. With the largest frames, the two compilers also gave different outcomes.

| Suspected | Tried | Result |
|---|---|---|
| The generator makes trees, so it never branches over spare operands. | A second one, `walk_test.go`, which takes whatever is on the stack. 8,000 calculations on a poisoned stack. | None differed. A planted fault in such branches failed its first seed, and passed 200 of the trees. |
| Imports, empty entries and equal signatures in the table, and indices that wrap. | `TestCallsThroughTheTable` | Right, and alike on both compilers. |
| A damaged module panics, or only one compiler accepts it. | 10,149 small modules with changed bytes, of which 1,607 loaded. That test was not kept. | Both gave the same errors, outcomes and fuel. |
| Compiling is quadratic somewhere. | Seven shapes, such as 12,000 nested loops, 100,000 functions and tables of 500,000 branches. | Six took 0.3 to 5 s on a busy machine. One was refused at 1 GiB. |

**What remains.** Calls with 64 arguments and results made 47 MB of machine code from a module of 57 KB. A deploy now [refuses that](bugs/H3080-a-small-module-made-much-machine-code.md).
The verifier proves confinement and no more. It would pass a division that ends the process, or a read of a stale slot, so those rest on the tests. Nothing was run on arm64.
