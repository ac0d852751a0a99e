# Ordinary code was compiled wrongly

## The problem

With `if taken&(1<<seat) > 0 || seat >= 60`, a Go service on a real grid sold one seat twice. All replicas agreed, since all run the same compiler, so no comparison of
states could see it. wazero 1.12.0's compiler has these faults, and its interpreter none of them:

| instruction | where | what goes wrong | detour | fuel, before and now |
|---|---|---|---|---|
| a comparison of order, between 0 and an `and` | both | It tests the flags of the `and`, as if the 0 were on the right. | add 0 to the right side | 1, 1 |
| the same, unsigned | arm64 | The flags mean something else. | the same | 1, 1 |
| `select` of floats | amd64 | Fetching one operand from the frame overwrites the other. | choose between bits | 1, 10 |
| our own `select` that replaces a NaN | amd64 | The same, so the processor's NaN got through. | the same | 10, 10 |
| `copysign` | amd64 | The sign is lost when registers run out. | mask the bits | 10 (1 for `f64`), 10 |
| `convert_i64_u` | amd64 | The halving is lost likewise. | halve, convert, double | 10, 16 |
| `rem` | arm64 | The quotient is lost likewise. | a − a/b·b | 30, 34 |
| `clz`, `ctz` | amd64 without BMI | A value is moved on only one of two paths. | count ones | 1; 16 and 5 |
| `i32.popcnt` | arm64 | It counts all 64 bits. | extend first | 1, 1 |

## Options

| option | why not |
|---|---|
| A newer engine | There is none. |
| A fork of the engine | A compiler to keep, for a few lines. |
| The interpreter | Not measured here. It would slow every instruction, for the sake of a few. |
| Detours only on the processor that needs them | A module would have two rewritten forms, with two frame sizes, and those decide outcomes. |
| **Detours in the rewriter, on every processor** | Chosen. |

## The search

The generator makes functions that lean on patterns which the compiler merges, and on more live values than it has registers. Each runs on 8 inputs: interpreted as it is,
and rewritten and compiled. Results, traps, memory and globals must agree, and fuel too with the rewritten form's in the interpreter. A failure is shrunk.

| generator | rewriter | differed |
|---|---|---|
| the first | no detours | 63 of 40,000 |
| the first | the first eight | 0 of 100,000 |
| with all 188 instructions | no detours | 2 of 5,000 |
| with all 188 instructions | the first eight | **3 of 1,610,000**; without BMI 0 of 190,000; on arm64 0 of 90,000 |
| and with dead values in registers, and more tests of bits | no detours | 29 of 8,000, before the last change below |
| the same | the first eight | 3 of 1,000 |
| the same | all | **0 of 2,010,000**; without BMI 0 of 240,000; on arm64 0 of 208,000 |

arm64 ran under qemu-user, never on a real processor.

**A wrong guess:** that the `select` which replaces a NaN was safe, since its operand had just been compared and so was in a register. But a value that is live through a loop
keeps its register in the function's last block, even once it is dead. Fifteen of those leave one register for everything else.
A first try at making that state, with a branch before the last block, found 0 of 8,000. With a plain `end` there, the fault went from one seed in 500,000 to one in 300.
So a count of seeds says little by itself. Each rare find should be made common, since other faults may need the same state. No other did.

Real programs, in Go, and in C and Rust at three levels of optimisation each, use their libraries' mathematics, formatting, parsing and sorting. All seven agreed with the interpreter on 1,000 inputs each, and on 30 each on arm64.
Without detours only the Go program fails, on 10 inputs on amd64.
The specification's own scripts pass too: 38,560 commands that apply to our subset.

## What it costs

One handler in the sandbox, on an otherwise idle AMD EPYC: the range of four runs each, in turn. The later build also has a small change to the SDK.

| handler | before | after |
|---|---|---|
| empty | 0.96 to 1.46 µs | 1.29 to 1.54 µs |
| typical | 2.18 to 2.44 µs | 1.88 to 2.49 µs |
| allocating | 5.0 to 6.0 µs | 5.1 to 5.8 µs |
| computing | 2.67 to 3.03 ms | 2.69 to 3.63 ms |
| JSON | 0.75 to 1.04 ms | 0.62 to 0.97 ms |
| a template | 14.4 to 21.8 ms | 18.5 to 20.7 ms |
| SHA-256 | 12.8 to 13.8 ms | 12.2 to 13.8 ms |
| 2,000 dependent `f64.add` | 4.5 to 5.4 µs | **10.0 to 10.6 µs** |

All the ranges overlap but the last, so a cost of a tenth could hide in the others.

Without new prices, a chain of `i64.clz` took 388 ms to use up a message's fuel, against 43 ms for a chain of multiplications, which has no detour. These are single runs of `BenchmarkDetours` on a busy machine:

| chain | old price | new price |
|---|---|---|
| `i64.clz` | 388 ms | 28 ms |
| `i64.ctz` | 86 ms | 19 ms |
| `select` of `f64` | 110 ms | 39 ms |
| `f64.copysign` | 137 ms | 44 ms |
| `f64.convert_i64_u` | 44 ms | 29 ms |

The fuel of the tests' Go handlers, from an empty one to JSON, templates and SHA-256, rose by at most 0.1%.

A chain of dependent `f64.add` is slower since each result now passes through an integer register. Its price stays, so that handlers which fit their fuel still do.
Not built: leaving a NaN as it is where the next instruction is arithmetic or a comparison, which can't see its bits. That would win back the time within an expression, though not for a running sum.

## Keeping a format's meaning

Such a change alters what an entry does, and nothing checked that the format rose with it. A test now holds a record for each entry format: the engine's version, a digest of the rewriter's output,
the sandbox's limits and prices, the fuel of each import, and the defaults of `limits.Shared`. A hash of the source would fail at every comment. One digest of everything wouldn't say what had changed,
and any two branches would conflict. So the record has a line for each item. It doesn't cover the rest of the state machine's logic. [A wrong build](a-wrong-build.md) tells what happens if one gets through.
