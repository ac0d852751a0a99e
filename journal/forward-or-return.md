# Forwarding a misrouted message, or returning it

**The problem.** When a move commits, the old owner has the calls that it held during the freeze, and more are on their way to it.
It forwards them. The choice had [only been argued](quiet-moves.md), and the closest real system sends them back, so that was built too.

**Options.**

1. *Forward* (`08fe89c`). The old owner sends the message to the new one, with its higher epoch.
2. *Return* (`ce0e290`, since reverted). It sends the message to the sender's group with the new route, and that group sends it on.
   Neither rejects a call. It is about 60 lines, and passed 400 seeds of the simulation.

**Figures.** `stall.toml` at half its rate (50,000 calls/s) for 30 s, with states of at most 2 MiB and one of 32 MiB: 91 moves of the
busiest services. 4 groups of 7, each replica on a virtual machine of 3 cores. The two took turns, each run on a new grid, and every
run is here, in order. All passed.

| round trip between groups | | median stall, ms | p99 stall, ms | p99 of all calls, ms | µs a call |
|---|---|---|---|---|---|
| about 1 ms | **forward** | 21, 23, 28, 30 | 25, 89, 37, 51 | 18, 18, 21, 23 | 150, 146, 154, 168 |
| | return | 28, 28, 40 | 38, 35, 53 | 20, 20, 32 | 151, 156, 161 |
| 20 ms, to the registry too | **forward** | 78, 88, 96, 94 | 82, 104, 111, 106 | 44, 48, 55, 71 | 166, 181, 184, 194 |
| | return | 115, 119, 139, 143 | 136, 132, 150, 160 | 58, 58, 80, 77 | 172, 178, 185, 196 |

The machines grew slower as the runs went on, so compare runs that are near each other in that order.

**The choice: forward.** At 20 ms every run that returned stalled longer than every run that forwarded, by about 40 ms. With no
delay the difference is within the noise, and the worst p99 was one of forwarding. CPU is the same, as few calls are ever misrouted.
The sender gains nothing from the route that comes back: the registry sends it the same row when it tells the old owner.

**Wrong guesses.**

- I had expected a second queue at each caller. None is needed: order doesn't depend on routes, so a returned call just goes on.
- I expected the extra hop to cost half a round trip and a commit, about 15 ms. It cost more than twice that. Ordinary calls and
  freezes were also slower in those runs (p50 37 to 47 ms against 33 to 41, longest freeze 55 to 73 ms against 41 to 53), and I
  didn't find why. So some of the 40 ms may be the machines.

**What returning does better.** It goes round a broken link between the old owner and the new. `TestNoCallIsDroppedToKeepOrder` showed that
by failing at its premise: it cuts that link to make calls overtake each other, and none did. In `ce0e290` it cuts the link to the caller's
group instead, which is what returning depends on.
