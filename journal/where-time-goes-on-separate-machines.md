# Where the time goes on separate machines

## The first question

[The last run](four-groups-after-the-redesign.md) left a guess: the hot group queues calls while it uses one core of four, and no profile covers the seconds after the order.
On 32 cores 28 replicas take each other's CPU time, so there a waiting lane can't be told from a starved one, and no hop has a round trip. `draw haul` and `draw crowd` have not run on the redesign at all.

What do the leaders and followers of `four-groups` do just before and after its order, where does a call of `light` wait, and how far are those two draws from their controls?

The smallest cluster for those workloads is again 28 machines of 4 cores, two of 8 and one of 2. It is held for one series, with profiles and execution traces.

One run of each, at 6d9f239c. The round trip was 3 ms, and hosts were denied up to 2.5 cores in single seconds. Every promise held.

| run | result |
|---|---|
| `four-groups`, cut to 36 s, under the profiler and tracer | p50 43 ms. 2.0% refused, in the third and fourth second after the order. The moves took 26.7 s. The stall was 1,233 ms, of which 997 in a mailbox of the hot group, whose leader used under 2 cores. All four groups changed their leader |
| `light`, under the profiler | p50 19.1 ms, p99 42.5 |
| `draw crowd 53101`, cut to 25 s | a stall of 126 ms, against 51 in the control; bystanders 1.14 |
| `draw haul 53101`, cut to 25 s | 418 MiB in 21.7 s; a stall of 136 ms, against 41; bystanders 2.83 |

A first try at the two draws failed to start: hosts that had finished one folder began the next while the first host was still on the last. Play one folder in a command.

## The second question

On one machine, the mailbox wait was traced to the budget of an entry, and the long mirrors to checkpoints and waves. Both are mended.
Two settings can't be chosen there, since they trade waits against packets that cost nothing on one machine. How many bytes of small moves should run at once, 32 MiB or 12?
How short should the gap between entries be, and should all followers get each entry at once? And does `four-groups` now hold?

One run of each, at d09ecf01, with a round trip of 2 ms. **These machines were worse:** six or seven were denied a core or more on average for a whole run, so even the control had calls refused. Every promise held.

| run | result |
|---|---|
| `four-groups`, cut to 36 s, with 32 MiB, under the profiler | 3.5% refused. Nine tenths of the moves took 9 s, and the last 25.7 s. The stall was 827 ms, and the longest mirror 6.4 s |
| its control | 1.5% refused, and waits of up to 855 ms, of which 727 in a mailbox of a group that is not the hot one |
| the same with 12 MiB | 1.0% refused. Nine tenths took 14 s, and the last 20.8 s. The stall was 963 ms, and the longest mirror 1.8 s |
| `throughput` for 20 s, at 120,000 calls/s a group | 97,000 answered, at 97 µs a call. Three fifths of the refusals were in the first four seconds |

So the series did not show the gain that one machine had. It showed that the worst waits are now those of a leader whose machine is denied CPU time.

## The third question

Since then admission, the seal, the choice of a leader and the pace of copies have changed, each judged on one machine. Do the targets for separate machines hold now, and if not, by how much are they missed?
That takes `four-groups` at full length with its control, `throughput`, `light`, and one new seed each of `draw crowd` and `draw haul`.

One run of each, at 0b5281fd, built with the profile, and with a round trip of 2 ms. At most five hosts in a run were denied over 0.75 cores on average. These machines were better than the last, so part of the gain is theirs. Every promise held.

| run | result | target |
|---|---|---|
| `four-groups` | none refused; p50 20 ms, p99 101 | none: met |
| | a stall of 145 ms, and 145 in the control. The longest freeze was 128 ms, and the longest mirror 1.9 s. Bystanders' p99 doubled | within 25 ms: met |
| | 470 of the moves were done in 10 s, and the last after 17.1 s | 10 s: **missed** |
| `throughput` for 20 s, at 120,000 calls/s a group | 1.9% refused, all in the first two seconds. p99 190 ms; 72 µs a call | 120,000: met only from the third second |
| `light` | p50 18.6 ms between groups, and 6.3 from a client; p99 59 | 20 ms: met |
| `draw crowd 53103`, cut to 30 s | a stall of 89 ms, and 98 in the control; bystanders 1.16 | within 15 ms, at the median of six seeds: met by this one |
| `draw haul 53102`, cut to 30 s | 126 MiB in 3.8 s; a stall of 127 ms, and 43 in the control; bystanders 0.86 | the same: **missed** by this one |

The stall of `haul` came 2 s after the move had ended, and its largest part was a leader that waited for CPU time. A stall and its control are each one worst wait, on machines whose neighbours come and go,
so one pair can't resolve 15 or 25 ms. In `four-groups` the median wait rose from 20 ms to between 29 and 40 while the moves ran: callers can still measure an order, though no single wait stands out.
The first seed that was drawn for `crowd`, 53102, has five groups and did not fit the machines.

The three series took 59 core-hours together.

## The fourth question

Three targets are set for separate machines and have never been measured there: `light` with two replicas of seven 80 ms away, and six seeds each of `draw haul` and `draw crowd`. One machine has no round trips, and there a copy takes its bystanders' CPUs.
Does the present build meet them? And does it still carry `four-groups` and 120,000 calls/s a group, now that followers carry frames? Four groups are the fewest that those workloads have, and `haul` needs three.

One run of each at 474f16e9, built with the profile, at full length but for `throughput`. The round trip was 2 ms. Every answer was right, and no call was refused.
The hosts grew busier as the series went on: they denied a machine 0.3 cores on average in the first runs, 0.5 in most of `crowd`, and 0.7 in `haul`. It took 77 core-hours.

| | result | target |
|---|---|---|
| `throughput` for 20 s, at 120,000 calls/s a group | none refused; p99 151 ms; 77 µs a call | 120,000: met |
| `light`, the median between groups | 25.3 ms | 20 ms: **missed** |
| with two replicas of seven 80 ms away | 36.6 ms | within a fifth: **missed** |
| `four-groups` | 483 moves in 10 s, and all in 15.6 | 10 s: **missed** |
| | a stall of 220 ms, and 146 in the control; bystanders 2.0 | within 25 ms: **missed** |

No call of `light` waited for a distant replica as a rule: all leaders were near, and a call's three commits would have added 240 ms. Flushes, queues and acknowledgements each took 1.5 to 3 ms longer.
The two runs were seven minutes apart, with 0.3 and 0.5 cores denied, so they can't tell the distance from the noise. The earlier 18.6 ms was on other machines.

| seed | MiB moved | order, s | stall, ms | the control's | bystanders | the stall's largest part |
|---|---|---|---|---|---|---|
| `crowd 55001` | 365 | 6.4 | 135 | 74 | 1.22 | 76 ms held or resent at the gateway, as its move ended |
| 55004 | 335 | 11.7 | 100 | 162 | 1.46 | none over 25 ms |
| 55007 | 304 | 8.4 | 117 | 126 | 1.15 | 29 ms for the source's followers |
| 55012 | 341 | 11.3 | 209 | 109 | 1.66 | 38 ms from the gateway to a group, 3 s after its move |
| 55014 | 353 | 8.7 | 183 | 118 | 1.43 | 115 ms held or resent at the gateway, as its move ended |
| 55016 | 386 | 8.2 | 102 | 112 | 1.20 | 50 ms for the source's followers |
| `haul 55001` | 202 | 6.6 | 198 | 84 | 1.04 | 42 ms while the destination's leader took in frames |
| 55002 | 239 | 11.6 | 182 | 71 | 1.54 | 58 ms for the source's followers |
| 55003 | 1,442 | 51.7 | 250 | 556 | 0.67 | 112 ms, the same |
| 55004 | 126 | 5.9 | 65 | 90 | 0.82 | none over 25 ms |
| 55005 | 1,187 | 44.7 | 393 | 83 | 1.21 | 258 ms for the source's followers |
| 55006 | 874 | 26.7 | 281 | 141 | 1.25 | 207 ms, the same |

The seeds of `crowd` are the first six from 55001 that have four groups; the others have five or six. The moves of 55003 and 55005 outlasted their traffic, so those stalls leave out the freeze.

At the median the stall is 26 ms above the control's in `crowd`, and 113 ms in `haul`. The target is 15, so **both miss.** Bystanders stayed within 1.5 times in ten runs of twelve.
A freeze lasted up to 102 ms in `crowd`, and 45 in `haul`. In `haul` the long waits come during the copy, when a majority of the source is late in applying an entry. Those followers also send the copy, and write its checkpoints; which of the two holds them up is not known.
The large copies went at about their least rate, 32 MiB/s.

## The fifth question

Was it the distance or the noise that slowed `light`? Three runs with the distance and three without, in turn on the same machines, answer that.

At 2e4c6c6a, in the order of the columns. Every answer was right, and no call was refused. It took 8 core-hours.

| | near | 80 ms | 80 ms | near | near | 80 ms |
|---|---|---|---|---|---|---|
| the median between groups, ms | 20.5 | 40.7 | 29.4 | 25.2 | 38.1 | 25.2 |
| cores denied to a machine | 0.32 | 0.41 | 0.39 | 0.45 | 0.48 | 0.36 |

The medians are 25.2 and 29.4 ms, which is within a fifth. But runs of one kind differ by more than the kinds do, each in the order of the time that they were denied. No run met 20 ms, as 0b5281fd once did. Whether the build has a part in that is not known.
