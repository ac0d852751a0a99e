# Delays that copies don't cause

**The problem.** On [the full grid](the-full-grid.md#the-fifth-question) 445 of 500 moves ended in 10 s, the last small one after 22.6 s, the busy service of 256 MiB after 38 s, and the 4 GB after 142 s.

## What they waited for

| moves | evidence, from that run's report | cause | change |
|---|---|---|---|
| seven small ones, to two groups | mirrors of 8.8 to 10.4 s. Each of the two had a follower that was short of CPU time | A group waits 10 s for a [straggler](bugs/S531-a-replica-left-behind-lost-ground.md), whatever it is behind for. | A replica says when it waits at a takeover, and is a straggler only if a third of its time goes there. |
| the 150 out of the hot group | 12 started in a second, which is what the slowest room allows | Their group was delayed throughout. | The slowest is an eighth at first, as before, and a quarter after 3 s. |
| the 4 GB | Its mean was the least rate, 32 MiB/s. **It took 47 s more after the traffic had ended.** | By reading: entries with no call in them counted as delayed. | A group with no calls is calm. |
| | Single means of a group with no moves vary threefold (from the run below). | By reading: the usual wait fell quickly with each short mean, and rose 128 times as slowly. | The usual is a median, and the bound is above nine tenths of the usual means. |
| | Two of its six senders were denied 0.6 cores. | By reading: two senders take turns, so the slower sets the speed, and it was left only after 500 ms of silence. | A sender is replaced when its pages take twice as long as the other's. In the simulation a slow one sent 5.0 MB of 21 before, and sends under 2.1 now. |

**The same rule erred the other way on a quiet machine.** The usual wait went on being learnt during a copy, which keeps the waits near their bound, so the bound rose for as long as the copy lasted.
Now it is learnt only before moves, and rises only while delays go on at the least rate. The wait that goes unnoticed was 4 ms, which is four times a quiet machine's usual. With the spread allowed for, it is 2.

What each of these gains by itself was not measured on real machines.

## Results

`eight-groups`, cut to 80 s, on a machine of 2 cores for each replica, under the profiler. One run of each, on other machines each time. The last had the table's changes, but a slowest of a fifth from the start, and 4 ms.
Its time limit ended it while its values were read back, so **it has no verdict,** and its figures are from its logs.

| | 498 small moves, s | 256 MiB, s | 4 GB, s |
|---|---|---|---|
| [two earlier builds](orders-on-small-machines.md) | 19.9; 9.8 | 43; 38 | 110; 80 |
| the full grid, at 7e114c03 | 22.6 | 38 | 142 |
| 164fbd26 | 13 | 16 | about 76 |

A copy now logs where its time goes. For the 4 GB, at a usual follower:

| | MiB/s | what it waited for |
|---|---|---|
| the first 10 s, beside the small moves | 24 | its rate: both groups were delayed |
| the next 10 s | 48 | its rate: the destination was |
| from then on | 65 | writing its tables, for seven tenths of the time |

Of a receiver's CPU time for the copy, 70% was in `write`: 2.7 ms for each MiB, where reading the same bytes back took 0.08. I take that for the first touch of a virtual machine's memory, as its page cache grows.

**Callers noticed that run's first two seconds.** The hot group's entries took up to 170 ms in place of 8, and a second's p99 reached 811 ms. So an order again starts at an eighth.

## Not built

| | |
|---|---|
| Drop a copy's tables from the page cache once they are read back | The reading after the takeover would then pay for the same memory, and for the disk, while a checkpoint waits for it. |
| Fetch each page once, and share it inside the destination | A source sends seven copies, which with three replicas dead took 0.8 cores of each sender. This would cut that to one or two, but one bad page would then reach every replica. |

**A wrong guess.** I suspected the larger writes of a copy's tables for the bystanders of `four-gigabytes`. Cut to 1,200 MiB, on 32 cores, one run each:

| writes; unnoticed wait | the move, s | bystanders' p99 | stall, ms |
|---|---|---|---|
| 512 KiB; 4 ms | 8.8 | 2.0× | 31 |
| 128 KiB; 4 ms | 7.1 | 1.7× | 30 |
| 512 KiB; 1 ms | 5.8 | 6.2× | 91 |
| 128 KiB; 1 ms | 7.7 | 1.9× | 42 |

No stall there was a flush. Three were a wait for the source's followers to apply an entry, a second or less before the commit, and one such pause is enough to set the p99 of so short a move.
