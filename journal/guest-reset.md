# Putting a guest back, and what a message costs

A handler must not see what ran before it, and a call between groups runs 14 handlers. A new instance of a Go module
takes 13 ms here (it runs the runtime's start-up), so one instance is reused, and only what it wrote is copied back.

Figures are from `BenchmarkGoGuest` on a shared 32-core Xeon: the best of seven runs of 100 ms, with a host that does
nothing. Repeats differ by 10 to 15%, so smaller steps below are not proven. *Typical* is a get and two puts.

| step | empty | typical | 4 allocations | sort and hash |
|---|---|---|---|---|
| first version (4624b58) | 864 ns | 1,391 ns | 2,926 ns | 965 µs |
| the host's fuel is settled in batches, not through wazero's global at each import | 653 | 1,298 | 2,999 | 983 |
| the SDK finds a handler without a Go map | 507 | 936 | 2,679 | 942 |
| a mark covers `local + constant`, not only the same local | 488 | 974 | 2,499 | 905 |
| forward jumps skip Go's dispatch loop (6a51709) | 459 | 865 | 2,195 | 805 |

The C guest takes 254 ns for a message with one get. The host allocates nothing.

## Marks

One byte for each 512 bytes, set after the store, so the store's own bounds check protects it. A mark covers 128 bytes
more, which handles stores that straddle blocks and lets a frame's fields share one. Scanning them was the largest item
in the first profile, at 14%.

| block | empty | typical | 4 allocations |
|---|---|---|---|
| 256 B | 824 | 1,054 | 2,364 |
| **512 B** | 459 | 865 | 2,195 |
| 1 KiB | 468 | 1,000 | 2,775 |
| 2 KiB | 443 | 850 | 2,569 |

From 512 B up it is a tie, within the noise; 512 B was best for scattered writes. Only reasoned about: page protection
(a fault costs more than a whole message), and two levels of marks (they double the cost of every store).

wazero can't shrink a memory, but takes its length from our allocator. So the host "grows" it by a page and hands back
the image's length. That leans on wazero's insides: the code checks it each time, and tests cover it.

## Warming Go

Whatever the runtime does on first use, it does for every message. The SDK collects, grows the stack and opens a span
for each small size before the image is taken. Four allocations: 12.6 µs and 66,303 fuel without, 2.3 µs and 15,332
with. The larger memory adds 200 fuel of scanning to every message.

## Wrong guesses

- *Calls to the host are costly, so puts should be queued in the guest.* Only the guest's half was tried, as a lower
  bound, with the queue never read. Three alternating runs of typical: 856, 894 and 868 ns, against 998, 923 and 866 with
  direct calls. Copying in instrumented Go costs about what the crossing does, and the host would still have to parse
  it. Not built. What did stay: the message is written before entry, and the reply is the return value.
- *Sleeping can be a trap.* Go sleeps before it prints a panic, so every panic was reported as a sleep.
