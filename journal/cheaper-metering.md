# Cheaper metering

**The problem.** Over all replicas, a call spent 21.7 µs in guest code, where it had spent 6.7 before [the models of caches](bugs/S2-handlers-that-outlast-their-fuel.md),
and 8.7 µs in entering and resetting the guest. All seven replicas now run every handler.

## Two tiers were planned, and not built

The plan was to run a handler without the models, and begin it again with them if it outlasted an allowance. That takes a second compilation, file and instance
for each module, and an undo of the first run's effects. And it gives up a promise: a *short* run that follows links would not pay for its misses, though an entry
may have thousands of those (`TestALoadThatMissesTheCacheCostsWhatItTakes`). So the models were made cheap instead.

## What each change gained

`BenchmarkHandlers` in `internal/testing/testservice` runs the two handlers of a call, with a host that does nothing. With 100 modules in turn, each finds the processor's
caches cold. These are the best and the median of 150 short runs, on a busy Xeon. Each row adds to the one above.

| µs | one module | 100 modules | fuel | a module's file, MB |
|---|---|---|---|---|
| before | 6.6; 8.1 | 25.0; 29.4 | 43,714 | 17.2 |
| anchors, smaller tags, and the model of code only after 50,000 fuel | 5.4; 6.6 | 20.6; 24.1 | 39,003 | 14.0 |
| traps out of line | 4.6; 5.7 | 13.9; 18.5 | 39,003 | 10.2 |
| marks scanned 256 at a time | 4.2; 5.5 | 13.4; 16.4 | 39,003 | |
| the SDK reads the message where it lies | 3.7; 5.0 | 12.7; 15.2 | 38,071 | |

On a quiet machine of 32 cores, `throughput` was offered 400,000 calls/s for 8 s, alternately with and without this page's changes and [the store's](cache-without-garbage.md). Both
builds were overloaded, and the CPU spent on refused calls is counted with the answered ones, so this overstates the gain at a rate that is carried.

| | calls/s | µs of CPU for each | the longest wait, s | the largest replica, MiB |
|---|---|---|---|---|
| without | 107,000; 123,000; 147,000 | 201; 200; 170 | 8.3; 2.2; 7.2 | 250; 225; 281 |
| with | 201,000; 196,000; 202,000 | 126; 129; 120 | 1.5; 1.8; 7.6 | 169; 168; 168 |

**Anchors** ([`rewrite/anchors.go`](../internal/sandbox/rewrite/anchors.go)). Loads near a stack pointer, and from the first 2,048 lines that are named by constants, skip the model.
Moving such a pointer pays instead. `TestAStackPointerThatRoamsPaysForItsMisses` follows links through one. An attacker gets eight adjacent lines for one look-up, where it got three.

**The model of code** has its two tiers within one compilation: a function skips it while the run has used little fuel. The first 682 functions of a run were free already, at the same price for each.

**Traps out of line** (`native/compact.go`, which went when [our own compiler](own-back-end.md) came). The wrong guess was that the models were most of the cost. Reading the machine code showed that wazero
follows every test of bounds with 39 bytes that report the trap, and takes a branch over them. A cold branch is guessed not taken, so a cold handler mispredicted at each load and store.
A fork of wazero would mend that at its source, and would have to be kept. Instead its output is decoded and laid out again, and no instruction but a jump is changed.
Code that is not understood is used as it was, and so is all of arm64's.

A slip there would be a wrong answer on which all replicas agree. So the generated calculations, the specification's scripts and the real Go, C and Rust all run compacted code,
and fail if it falls back. None of 200,000 calculations differed. Decoding each instruction added half to the time of compiling, so the decoder's answers are remembered.

## What is left

The roofline is 2.5 µs. Every load, store and mark still has five instructions to test its bounds, and Go's calls pass all of their arguments through memory. Guard pages would
remove the tests, but Go's runtime can't resume from a fault in foreign code. Merging those instructions into three would need to know which registers are live, and was not tried.
