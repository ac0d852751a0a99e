# The grid on separate machines

343 replicas on 343 virtual machines answered 1.5 million calls a second and moved 500 services, and in both runs that
were completed every answer was right. **The targets for waits and stalls were missed, and so was that for the 4 GB
service**, near the end of whose move calls waited a minute and a half. It took 4 cores a replica, not 2.

Each figure is of one run. The reports are in [runs/](runs), without their lists of moves and probes.
The code has changed since, as the [limits](#what-limits-it-next) say. **Neither the run of 48 groups nor that of 8 has been repeated** on separate machines.

## Full size

Commit `db36377`, [`full-grid.toml`](../workloads/full-grid.toml): 48 groups of 7 and the registry, 30,000 services, 12 GiB.

| target | | measured |
|---|---|---|
| 1.5 million calls/s, every answer checked | met, but see the next rows | 300,000,000 of 300,000,000 answered, none rejected, no promise broken |
| 99% on time, p99 under 100 ms | **missed** | 85.9% within 100 ms; p50 68 ms, p99 52 s. Until second 110 the rate held, and a typical second had a p99 of 91 to 97 ms |
| 500 moves done, 499 within 60 s | met | all done; 498 within 6.4 s, 499 within 14.6 s |
| the 4 GB service within 120 s | **missed** | 148 s |
| no disk fills | met, narrowly | 6.9 of 8 GiB, on its destination |
| p99 stall at most 50 ms above the control | **missed** | 1.8 s, over the 313 moves that were measured. There is no control, see below |
| the same for the service with 20,000 calls/s | **missed** | 4.4 s; its freeze was 20 ms |
| the same for the 4 GB service | **missed** | 91 s; its freeze was 98 ms |
| with faults: no promise broken, no abort, no stall above 2 s | met for 312 measured moves, **not shown for the 4 GB service** | 150,000,000 of 150,000,000 answered, 500 of 500 done, longest stall 1.5 s, longest wait 1.8 s |
| CPU for a call at 48 groups within 1.3× that at 8 | met | 94.5 µs against 112.3 µs: 0.84×. The run of 8 is of an earlier commit |

**What held:** the full size at the full rate, for 110 s in one run and all 100 s in another. No lower rate was tried. The backlog began
at second 111, about when the 4 GB copy will have ended, and stopped growing when that move was done. So it is put down to the move's
last phase, though no profile of it was taken at this size.

**The run with faults** ([report](runs/grid-48-faults.json)) had only 100 s of traffic, so the 4 GB move ended after it, in
128 s, and its stall is unmeasured. Its p99 was 373 ms, with 96.2% on time. The order was at second 30.

| second | fault | until |
|---|---|---|
| 32 | 3 of 7 lose power in each of 8 groups and the registry; one of them was a leader | 43 |
| 33 | 3 of 7 are cut off in each of 8 other groups; three were leaders | 53 |
| 36 | 3 of one group, and 1 of the 4 GB service's source, are destroyed | `meridian replace`ments start at 46 |

All groups were whole again by second 190, when they were last looked at. The report says `"faults": 0`, since the faults came from outside `bench`.

**Three runs were not completed**, and have no verdict.

- The first two were stopped after 52 s and 80 s. From their start some 15% of the calls hung, for 20 s to over a minute. These
  machines make a tunnel to a peer when they first send to it, and tunnels were reported missing; in the second run
  `meridian status` named the streams of exactly those three leaders. After that each leader fetched the others' `/healthz`
  during loading. One gateway of six, whose tunnels had failed, was left out.
- **The control**, of the run with faults, fell behind from its first seconds to waits of 70 s, with no move or fault. The machines had to be given
  back before it had drained. It looked like the first two, and one registry replica lacked tunnels, but the cause was not established.

### The machines

AMD EPYC virtual machines, whose speed differs by up to 2×, with an 8 GiB data disk. Their traffic goes through tunnels
that use their own cores, so a packet costs far more than on a real network. Replicas had `--block-cache-bytes 268435456`.

| | cores, memory | load from outside, second 45 to 75 | the process, second 0 to 100 |
|---|---|---|---|
| 343 replicas | 4, 16 GiB | the median machine 21%, the busiest leaders 76% | a follower 0.2 to 0.9 cores, a leader 0.5 to 1.1 |
| 5 gateways | 6, 24 GiB | under 73% | 0.75 to 1.0 cores |
| 8 generators | 4, 16 GiB | up to 82% | 1.0 cores |

Most replicas peaked near 0.8 GiB of memory, and those that received the 4 GB service at 3.4 GiB. A call cost 26 µs on leaders,
65 µs on followers and 3 µs on gateways.

### The commands

Each run had a new grid, provisioned with `--block-cache-bytes 268435456`. Loading took 30 s, and reading back 33 s. These runs were made stage by
stage, with commands that [`prepare` and `play`](../docs/bench.md#on-separate-machines) have since replaced. Now, with eight hosts for generators:

```sh
meridian bench prepare full-grid.toml --hosts-file hosts --out series
meridian bench play series --host NAME --data DIR    # on each machine
```

## Eight groups

Commit `c432c30`, [`eight-groups.toml`](../workloads/eight-groups.toml): 250,000 calls/s, with the full grid's hot services
and its 500 moves. All were done, and no promise was broken. The 4 GB move outlasted the traffic.

| cores a replica | p50 | p99 | on time | p99 stall | 4 GB moved in | CPU a call |
|---|---|---|---|---|---|---|
| [2](runs/grid-8-on-2-cores.json) | 41 ms | 498 ms | 88.6% | 1.2 s | 127 s | 96 µs |
| 2, the control | 44 ms | 397 ms | 84.8% | 556 ms | | 84 µs |
| [4](runs/grid-8-on-4-cores.json) | 18 ms | 164 ms | 97.6% | 273 ms | 113 s | 112 µs |

Two cores carry the rate but not the waits, even with no move. In an earlier run on them a leader's process took 0.6 to 0.8
cores, yet its machine was 91 to 97% busy from outside.

## Three groups

Commit `8e7457e`, 2 cores a replica, [`three-groups.toml`](../workloads/three-groups.toml): 31,250 calls/s into and out of each
group, and 32 moves. The runs with power cuts and slow disks lasted 70 s. In every run all calls were answered, and no promise was broken.

| | |
|---|---|
| [no fault](runs/grid-3.json) | p50 17 ms, p99 49 ms. p99 stall 103 ms, and 124 ms in the control. From outside: leaders 92 to 94% busy, the median machine 46% |
| [power cuts](runs/grid-3-power.json) of a whole group, of another amid the moves, then of all 28 replicas | Nothing was lost. Each came amid a stream of replies, and a file written without fsync before the first was gone on all 7. They served again 3, 8 and 7 s after the restart |
| [the whole source and 3 of the destination destroyed](runs/grid-3-last-move.json), its leader too | Killed and wiped 45 to 68 ms after the move was done. All 256 MiB were whole, and the longest wait was 115 ms. [`last-move.toml`](../workloads/last-move.toml) has only clients' calls |
| [a slow disk](runs/grid-3-slow-disk.json), 20 operations a second, on a follower for 26 s | Calls went on, but the order took 11.6 s and not 1.1 s. When the disk came back, the p99 was up to 1.7 s for 3 s |
| the same on a leader, for 18 s | **It kept the lead, and waits grew to 13 s.** Since `5d1b826` such a leader hands over; that was not tried again on these machines |

| round trip between groups | p50 | p99 stall | above the control |
|---|---|---|---|
| [20 ms](runs/grid-3-20ms.json) | 43 ms | 187 ms: 9.3 round trips | 100 ms: 5.0 round trips |
| [80 ms](runs/grid-3-80ms.json) | 110 ms | 336 ms: 4.2 round trips | 152 ms: 1.9 round trips |

Above the control, those two fit one round trip and about 80 ms that don't depend on distance. At 80 ms one replica had not started, in the
run and in its control, and the run's first 4 s had a p99 of up to 3.6 s.

## What limits it next

1. **Following a large service that is being written.** What changed during the copy, by estimate 170,000 values of 2 KiB, goes through
   both groups' logs, and each value is a read from disk on both. At 8 groups, before index blocks were made smaller, those reads were 53% of the source leader's CPU and
   37% of the destination's. At 48 the phase took 36 s with no traffic at all. A second bulk copy, of the changed keys, would keep them out of the logs.
   Since these runs a slowed writer pays only for keys that lengthen its journal, which was [one cause of the stall](quiet-moves.md).
2. **Packets.** A leader has 47 streams, and the more it has, the more it batches. The p50 is 18 ms at 8 groups and 62 ms at 48, so
   a p99 of 100 ms leaves no room for a checkpoint or a move.
3. **Lost links between groups.** In these runs a leader that some groups couldn't reach kept the lead, and calls between them waited. Since `2310c98`
   it [gives way](../internal/replica/reach.go) to a follower that can reach them. That is shown in the simulation only, where the call waits under 3 s.
4. **One service runs on one core.** In these runs one lane applied all of a group's entries, and was 72% busy at 83,000 calls/s. Since `4dcb85c` a group's
   services run [side by side](crews.md).

**Ten times the load** is reasoned here, not measured. With one lane a group topped out near 100,000 calls/s, so 15 million would need some 300 groups
with room to spare. How many fewer will do now was not measured. With 300 groups a leader's streams would carry a call or two a frame,
so they would have to go through relays, or services be placed beside those they call. Gateways and generators only need more machines.
