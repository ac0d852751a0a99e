# P810: a call that one release answered was out of fuel on the next

**How it showed.** A loop that counts leading zeros used 80% of its fuel on d62a20c, and ran out on a3ed2929.

**The cause.** The [detours](../miscompiles.md) around the compiler's faults take longer than the instructions that they replace, so their prices were raised. The limit stayed.

**The fix** ([`rewrite/fuel.go`](../../internal/sandbox/rewrite/fuel.go)). Every instruction has its earlier price again. What a detour takes beyond that is a surcharge, which is paid from a credit of three times the run's fuel, and from the fuel only after that.
Surcharges count in what a run has used, so shares and quotas are as fair as before. Remainders and unsigned conversions need none: their earlier prices cover their time.

**Options.** With the earlier prices alone, a chain of `clz` would run for 15 cycles a unit, about half a second, and be charged for 20 ms. A larger limit would let every handler hold up its group for longer.
The real instruction, on processors where it is compiled rightly, would give a module two rewritten forms.

**What it costs.** A handler made only of such instructions can run four times as long as before. In `BenchmarkDetours` on a busy machine that took up to 156 ms, where a chain of float additions took 59. Each of them also takes a few instructions for its payment.

**What it doesn't cover.** A handler near its limit with over one `clz` for each five units of fuel. Printing, which the upgrade steps name, and [moving a stack pointer](../cheaper-metering.md) also cost more than on d62a20c, while loads near that pointer cost less.

**The tests.** `TestACallThatFittedItsFuelWithoutDetoursStillFits` and `TestDetoursTakeFuelOnceTheirCreditIsUsedUp`.

**Found by** a model that tested rollouts and had written none of the code, on real processes.
