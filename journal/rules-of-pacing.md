# The rules that paced moves in 4810e2f4

These are the rules of 4810e2f4. [One budget of time](one-budget.md) has since replaced its rates, its slowdown and its verdicts.

The manual once had all of these. [It now has](../docs/pacing.md) only what an operator needs.

## Which moves run

The registry's [scheduler](../internal/statemachine/registry/moves/schedule/schedule.go) starts a move when its source and its destination both have room for it ([why](admitting-moves.md)).
For each of four classes, a group has room for 512 moves and 256 MiB to leave, or for one move of any size. It has as much for moves that arrive.

| class | its moves |
|---|---|
| express | of up to 32 MiB, whose service uses 0.5% of a core or more; and staged moves that are being finished, of any size |
| spare | of up to 32 MiB, and only being staged |
| small | all others of up to 32 MiB |
| large | the rest |

- Older orders go first. An order's large copies start at once. Among its other moves, those go first that take the most load off their source for what they cost.
- A move of up to 32 MiB is mirrored for as long as it runs, which costs its calls time. So only 32 MiB of each such class are copied at once, and each move that ends lets another start.
  A move that has stopped making progress, or whose order names a rate, doesn't count toward those 32 MiB.
- An order starts slowly ([why](orders-on-small-machines.md)). At first a batch of 4 MiB starts every 150 ms, or sooner if the last has ended, and about four batches run at once. A move counts for more than its bytes here, to allow for its messages. Every 100 ms each group raises a batch's size by a quarter, or lowers it by a quarter if its callers are [delayed](#how-fast-they-go).
  After they have been delayed once, it rises half as fast. A batch's least size grows to 8 MiB in the first 3 s. Moves out of an overloaded group have the whole 32 MiB at once, as do those by which the autopilot relieves a hot one.
- A destination has its room back only when it has checked such a move's state after the commit. So moves arrive no faster than it can check them.
- A large copy waits for a better move at either of its groups. That is one which takes away over four times as much load for each byte, is making progress, and is large too or relieves an overloaded group. A copy whose order names a rate waits only for large ones. A large copy that is only being staged is held back for any large or busy move.
- A move that is paused, or staged and verified, takes no room.

## How fast they go

Copies go as fast as they can without delaying calls ([why](one-rate.md)). Each leader times its entries, from the proposal until the results may leave.
Its callers are *delayed* if the mean over 100 ms is 1.5 times the usual, at least 2 ms longer, and higher than nine in ten of the usual means. They are also delayed if every entry of those 100 ms has left calls waiting.
The usual means are those of the 5 s before the moves. They rise slowly if delays go on when copies are at their slowest ([why](delays-that-copies-do-not-cause.md)). A group that has had no call for a second is not delayed.

Each replica of the destination keeps one rate for the source and one for its own group, and copies at the lower:

- It starts at 32 MiB/s. Every 100 ms it falls by a quarter or more if that group's callers are delayed. Otherwise it rises by a quarter, if at least half of it is being used.
- It stays above 32 MiB/s, so that every move ends. It stays above 128 MiB/s for a copy whose mirror has started, or that relieves an overloaded group, since callers suffer until it ends.
- Unless it is only being staged, a copy goes at least four times as fast as its service writes, so that its rounds shrink.
- A copy out of a group that was overloaded before its moves began doesn't slow down for that group's callers, unless it is only being staged.
- If the order names a rate, the copy goes at that instead. `copy_bytes_per_second` in `node.json` sets a ceiling; by default there is none.
- A service that keeps appending could make a round last for ever. So the rate doubles when a round reaches twice its expected size, again at three times that size, and so on, up to the ceiling.

Every 5 s each replica of the destination logs `copying`, with the `mib` that it has fetched in those `ms`. If `ms_by_rate` is most of that time, the copy is giving way to calls, or is at its operator's rate. If `ms_writing` is, that replica's disk or CPU is the limit. If neither is, its senders or links are.

These also bound a move:

| | measures | changes | where |
|---|---|---|---|
| **Windows** | the pages in flight | a replica fetches four copies at a time, or up to 48 small ones, best first, with 12 pages ahead from each of two senders. A sender whose pages take 100 ms, and twice as long as the other's, is replaced | [`transfer/window.go`](../internal/replica/transfer/window.go) |
| **One buffer in flight** | how long an SSTable's last 128 KiB, or a copy's 512, took to reach the disk | its writer waits for that, and a compaction then rests 16 times as long | [`disk/disk.go`](../internal/storage/disk/disk.go) |
| **The pace of SSTables** | what checkpoints have lately written | checkpoints go at four times that plus 96 MiB/s, and compactions at four times that or at least 12 MiB/s. Neither is held back while the log is idle or the disk is low | the same |
| **Postponed compactions** | whether nearly all of the store is leaving | compactions wait, for up to 24 checkpoints | [`store/space.go`](../internal/storage/store/space.go) |
| **Turns**, on one or two cores | whether an entry is being applied | copies and checkpoints work in idle time, or else get a ninth of a core. A compaction may take a third, and so may sending a copy that relieves an overloaded group or has a mirror ([why](background-turns.md)) | [`process/turns.go`](../internal/platform/process/turns.go) |
| **Background threads** | nothing | copies, checkpoints and compactions never interrupt a thread that runs calls | [`process/background_linux.go`](../internal/platform/process/background_linux.go) |
| **Starting mirrors** | the records that an entry has saved for new mirrors | after 8,192 records, further mirrors start in later entries | [`host/departure.go`](../internal/statemachine/host/departure/departure.go) |
| **The mirror's rate** | what the service has just written, and its *backlog*: the recorded writes that are not yet sent | a move sends 1.5 times what its service writes. The group also sends its backlogs, at a rate that would empty them in 2 s, but from 6 to 48 KiB/ms | the same |
| **The mirror's window** | the bytes that the destination has not acknowledged | sending pauses at 2 MiB for each 12 ms of round trip, and at 16 MiB at most | the same |
| **The writer's credit** | how far the service's writes are ahead of what is sent | beyond 32 MiB the service is slowed, and the group then sends backlogs at the full 48 KiB/ms | the same |
| **Freeing slowly** | the size of the files to delete | they shrink by a hundredth in each 100 ms, unless the disk is low | [`disk/reaper.go`](../internal/storage/disk/reaper.go) |

## How they affect each other

- A copy goes at the lowest of its rate, its two links, and what the disk leaves it. A move [doesn't wait](leaving-replicas-behind.md) for replicas that its destination can spare: two of seven, or one of five, over all of that group's moves. It waits up to 10 s for any others, and once more for a last round.
  If a large move has waited 2 s only for the leader's copy, the leader gives way to a follower that has one, provided that the group can spare it.
  If a replica has been behind for 1.25 s, has spent a third of that waiting for copies, and is making progress, further moves wait up to 10 s for it to [catch up](bugs/S531-a-replica-left-behind-lost-ground.md).
- The mirror starts when the rest of the copy should take 100 ms. A round costs the source a checkpoint only if over 8 MiB of the service are unwritten. If a service writes nearly as fast as it is copied, its rounds stop shrinking and the mirror starts anyway. Its backlog may then use up the writer's credit.
- A copy's SSTables and the compactions share the disk with the log. A slow flush widens the gap between entries ([`replica/pacing`](../internal/replica/pacing/pacing.go)), which makes every call wait longer.
- Only the steps of a freeze get entries and frames of their own. A move's other messages travel with the calls.
- The small copies that end together at a replica share their flushes. So more of them at once cost less in all, but each is mirrored for longer.
- A replica fetches the copies whose mirrors run before any others, and in the order of their moves, unless they relieve an overloaded group.
