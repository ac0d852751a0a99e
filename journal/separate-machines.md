# Climbing from 3 groups to 48

Machines are paid by the minute, so the grid ran at 3 groups, then 8, then 48, at the same mean load for each group.
[performance-grid.md](earlier-full-grid.md) has the results. This is what was chosen on the way, and what was guessed wrong.

## Keep the hot spots when shrinking

Dividing the whole workload by six would have left a service of 640 MiB, and none above 3,400 calls/s. `eight-groups.toml` keeps the hot
services and the order at full size, and shrinks only the even load. That found these at a tenth of the cost. All on 2 cores:

| commit | p99 | p99 stall | 4 GB moved in | found |
|---|---|---|---|---|
| `1fb65ea` | 4.0 s | 2.3 s | 81 s | the 4 GB service stalled 16 s. Any slowing of a writer left it one message an entry, as its credit was capped at zero |
| `ce09ca9` | 684 ms | 1.5 s | 107 s | half of the time in disk reads went to index blocks of 256 KiB that the cache couldn't hold |
| `3f92d75`, 256 MiB of block cache | 766 ms | 5.3 s | 111 s | the first seconds' p99 was 186 ms, where waits had reached 4.6 s; the rest was worse |
| `c432c30`, the same cache | 498 ms | 1.2 s | 127 s | gentler copies had made the move too long |

**The mistake:** that workload's traffic lasts 120 s, and from the second row on the 4 GB move ended after it. So the end of
that move was never again seen under load until the full grid, where it stalled for 91 s. An unmeasured stall should have
been taken for a failed rehearsal, and the traffic made longer.

## Four cores, not two

With 2 cores even the control had a p99 of 397 ms. The first guess was that the hosts paused the machines: a real-time thread
on all 65 saw no gap above 40 ms in 45 s. The leaders' machines were simply full, over half of it outside the replica's
process. The same commit on 4 cores had a p99 of 164 ms with moves. Three cores were not tried, nor two at full size.

## Links that are made on demand

At full size 15% of the calls hung from the first second. One gateway in six had failed tunnels, which fitted that share, so it
was left out. The next run hung just the same: a drive call waits for 16 callees, so 1% of the streams is enough. `meridian status`
then named the streams, all of three leaders whose tunnels were missing. Reading it first would have saved a run.

Having each leader contact the others during loading gave two clean starts out of three. The grid itself does nothing about a
leader that its followers hear and other groups don't.

## Not done

Starting 361 machines took 13 minutes, and 19 were left. The run with faults was cut to 100 s of traffic, and no control was completed at full size.
