# How much garbage a node may keep

Go collects when the heap has doubled. A replica's live heap can be as small as 15 MiB while every frame is a fresh
buffer, so a busy leader collects several times a second. A large fixed allowance would stop that, but every idle replica
would fill it in time, and 343 of them have to fit on one machine. So the allowance follows the load.

Measured with the traffic of `smoke.toml` raised and its moves left out, for 8 s, with `GODEBUG=gctrace=1`, twice each. The
machine was badly overloaded by other work (load 80 to 130 on 32 cores), so only counts and memory mean anything: CPU for
a call varied by a quarter between runs of one setting, and p99 by ten times.

| | 40,000 small calls/s: collections at the leader, at a follower | largest replica | 20,000 calls/s of 2 KiB: collections | largest replica |
|---|---|---|---|---|
| Go's default | 22–24, 13–14 | 95–100 MiB | 65–72, 25–28 | 93–108 MiB |
| double the slack when collections are under 0.5 s apart (commit 818fcca) | not told apart; 4 at one replica | 162–165 MiB | not run | |
| scale it by the last cycle's length (not committed) | 13–14, 4 | 143–145 MiB | 20, 15–16 | 153 MiB |
| **chosen**: half a second's allocation, averaged over 2 s or more | 21–23, 12–13 | 95–96 MiB | 38–40, 26–28 | 134–139 MiB |

The first two look good for the wrong reason. Compiling a module makes three or four collections in 0.2 s; they took that
for a load, raised the slack to its limit, and the replica then filled it with ordinary garbage: 50 to 70 MiB for nothing.
The chosen rule is Go's default until a node allocates more than its live heap every half second.

It was expected that the default would collect dozens of times a second, and cost CPU that shows. At these rates it
reached about 8 a second, and **no saving of CPU was measurable**. The rule is kept for higher rates, where that remains to
be shown on a quiet machine. `GOGC=100` switches it off.

**The most that a replica may keep** was 96 MiB, and is 40. With that, and with the registry's 48 copies of a module shared among its streams, the
largest replica of `grid-on-one.toml` went from about 370 MiB to 285. That one is a quarter cache, and two fifths heap.

**A large heap may not double.** Beyond 192 MiB it may grow by that much, or by half. Only a backlog makes a heap so large, and doubling
doubled every limit on memory: see [hostile-services](hostile-services.md). What the further collections cost in CPU was not measured.

The allowance then became [two seconds' allocation, within 80 MiB](packets-of-a-leader.md), and later [four](tracing-an-order.md).
