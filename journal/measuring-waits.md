# Measuring waits without adding to them

**Pacing.** A wait counts from when its call was due, so the generator's lateness is charged to the grid, and the aim for
a stall is 10 ms. `BenchmarkPacing`, waits of up to 2 ms, one run on a busy 32-core machine:

| | late at p50 | at p90 |
|---|---|---|
| Go's timers | 632 µs | 1,040 µs |
| `select` in the kernel, for at least 100 µs | 86 µs | 134 µs |

Spinning was not tried: it would take one of two cores from the grid. The lateness is in every report.

**Figures that depend on who moved.** A stall, the bystanders and relief all need to know which services moved and
when, and two of them need it *before* the order. Deciding the movers in advance from the seed was the first plan. It fails
when moves are cancelled and a later order picks from what is left, and for the autopilot. So the recorder keeps enough to answer
afterwards: each movable service's longest wait in each 10 ms, which is exact and at most 128 MiB, and a trace of bursts,
sampled only past 192 MiB. The control is then the same computation with another run's list of moves.

**Stretching a freeze from outside**, for the test that a longer freeze shows in the stall. Pausing the registry for 1 s
once a move was copying gave a freeze of 732 ms and a stall 724 ms above the control, but only because the copy happened to end in
time. Pausing the move through the API to catch it at the right phase hung the test: a paused move isn't admitted. What
works on any machine is to let the destination and the registry run only by turns, with 200 ms between: the freeze has to
span such a gap. That gave a freeze of 304 ms and a stall of 399 ms, against 14 ms in the control. A group paused for
1 s gave a stall of 1.0 s, against 33 ms.

**Calibrating work.** The loop runs at 125 rounds a µs in the sandbox, at best. The benchmark uses the best rate, so a
grid never gets less work than was asked for. On a machine whose cores were several times oversubscribed, that left the
demo overloaded even after its moves, so the demo alone uses the sustained rate.
