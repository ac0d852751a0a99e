# An order on machines of two cores

**The problem.** `eight-groups`, cut to 80 s, ran on a machine of 2 cores for each replica. Its 498 small moves took 20 s, the service of 256 MiB with 20,000 calls/s 43 s, and that of 4 GB 110 s.
The stall was 2 s. The hot group's leader had a quarter of a core to spare, and its machine spent more than half a core on packets.

Unless a figure is given, what a change gains by itself was not measured.

## Small moves

They cost the hot group's followers only a tenth of a core. But each took over half a second, nearly all of it waiting for messages, so [the slowest room](short-mirrors.md) of 4 MiB let through 7 MiB/s.

| one run each | small moves done | stall |
|---|---|---|
| a room of 4 MiB | 20 s | 2.0 s |
| 4 MiB start in each 150 ms, the busiest first; with cheaper senders, and turns on two cores | 9.7 s | **3.3 s** |

**My wrong guess** was that messages are cheap. Ninety tiny moves left the hot group in 0.8 s, and each of their messages got an entry and a frame of its own. Such an entry also had
[the least fuel](entry-budget.md), so it left a backlog, whose entries had that too. So now:

- Only the steps of a freeze are hurried (`control/haste.go`).
- A slowed move counts as 768 KiB more than it is, so about four tiny ones start at once, and only four such batches run. When moves take longer than that, fewer start.
- An overload that began with the order slows copies. It used to raise them to 128 MiB/s. An operator's order is urgent only if its source fails to keep up, and not when that is merely hot.
- A copy's rate starts at its least.

## Large copies

I had blamed the scheduler for starting the busy service late. It did hold it for any hot small move, and now does so only for urgent ones. But a trace of each replica's rounds showed larger causes.

| cause | evidence | change |
|---|---|---|
| The destination's leader has the least idle time, and was waited for twice | a follower was near the end after 10 s; the move took 37, with a mirror of 15 | It gives way after 2 s to a follower that has the copy. That costs its callers a change of leader, so it isn't done sooner. |
| A later round looked up each changed key in the copy's tables | 8 MiB took 0.4 to 0.8 s | The copy's cache is asked first. [That had been rejected](verify-first.md), as a large service doesn't fit. Its summaries do. |
| A round asked for a checkpoint if the *group* had 8 MiB unwritten | by reading: a busy one always has | Only the service's own writes count. |
| A sender opened every table for each page, and searched for each stripe's end bit by bit | 6.4 of its 9.5 s | Tables stay open, and a stripe is first tried as wide as the last. In `BenchmarkServing` the first alone gave 831 MB/s for 640, in one run on a busy machine. |
| Each page was garbage at both ends | a sender's collector ran four times as long | Pages are used again (`platform/bulk`). |
| A copy had 128 KiB in flight to the disk | | 512 KiB. Three replicas' writes of tables took 0.7 s of CPU time in 6 s, in place of 1.4. |
| On two cores a hurried [turn](background-turns.md) had no rest, since a yield returns at once | a hot leader compacted for 1.2 s of 10 | It waits up to 4 ms for an entry to end. |

## Results

On 32 cores, four groups of three with two cores each, a large service of 1 GiB, and traffic for 16 s after the order. Three runs each, alternately; the host starved the old build's first.
The new build was that of the second row above, so it lacked the four points below that, and the first two changes of the table.

| | before | after |
|---|---|---|
| half of the 300 busy services have moved, s | 12.1, 3.7, 3.5 | 1.3, 1.4, 1.4 |
| all small moves, s | 23.0, 8.8, 8.7 | 6.0, 6.7, 6.0 |
| the busy large one, s | 29.0, 18.9, 19.3 | 17.9, 17.6, 17.7 |
| 1 GiB, s | 37.4, 21.1, 21.8 | 19.5, 17.5, 19.0 |
| stall, ms | 4,068, 270, 287 | 233, 274, 250 |

`storm`, cut to 14 s, with all of this page and with other changes to entries and frames. The host starved the old build's first run.

| | before | after |
|---|---|---|
| the order, s | 14.5, 7.9, 8.2 | 8.4, 7.8, **12.7** |
| stall, s | 2.9, 1.5, 2.4 | 1.6, 1.7, 1.8 |
| calls refused | 37,050; 4,893; none | 4,798; none; none |

## What is left

- In that run of 12.7 s, over a tenth of the moves were mirrored for 8 to 10 s. That is as long as a group waits for a [straggler](bugs/S531-a-replica-left-behind-lost-ground.md), which it now does sooner. It was not traced.
- A destination's leader on two cores takes in 30 to 60 MiB/s, in the time between its entries, while its rate would allow three times that.
- Every replica sends its leader a status whenever its tasks change, also at a source, where nothing waits for it.
