# Hundreds of small moves that callers don't notice

**The problem.** On separate machines the 500 moves of `four-groups` took 17.5 and 26.7 s. Callers waited up to 1.2 s, some were refused, and the longest mirror lasted 16 s.
A small move is mirrored from its start, and a [wave](admitting-moves.md#waves) of 256 MiB started together so as to share a checkpoint. So each mirror lasted for the copies of its whole wave.

## What an order cost

From the profiles of five followers of the hot group, in the 5 s after the order. Their CPU time rose from 0.9 to 1.7 cores.

| | cores |
|---|---|
| on the lane that applies entries: sweeping the cache for arriving copies | 0.07 |
| there too: saving mirrored services, and starting mirrors | 0.05 |
| there too: opening copies, tasks, cuts | 0.05 |
| serving pages | 0.20 |
| building tables, reading them back, more compaction | 0.23 |

No item stood out, and the lane that applies entries was half idle. **My wrong guess** was that its work for the mirrors made the stall. The stall comes from the sum: on a machine with little to spare,
another 0.8 cores makes every step two or three times as slow, and a backlog forms. So what counts is how much runs at once, and above all in the first half second.

## A copy with no checkpoint

| option | |
|---|---|
| Copy a wave from a checkpoint, and mirror each service for a last round | Every tracked service has a table of its own in each checkpoint, and each copy lands twice. The last round needs another checkpoint. Not built. |
| Smaller waves | A checkpoint of the whole group for each, on all followers at once. Not built. |
| **Lay the service's unwritten records over the last checkpoint** | Chosen: `store/unwritten.go`. The cache already lists each space's changes. |

A page may be of any index, so the model of rounds is unchanged. The last round of a large move is served the same way. Beyond 8 MiB of records, or after a restart, a checkpoint is written as before.

## Few at a time

With no checkpoint to share, the registry refills a room of 32 MiB move by move. `four-groups` on separate machines, one run each. The hosts of the last two were starved, and even the control had calls refused.

| | mirror of a `busy` service: median; longest | nine tenths done | refused | stall |
|---|---|---|---|---|
| waves | 3.6; 16.1 s | | 89,208 | 1,233 ms |
| a room of 32 MiB | 0.63; 2.1 s | 9 s | 156,472 | 827 ms, and 569 in the control |
| a room of 12 MiB | 0.36; 1.2 s | 14 s | 46,552 | 963 ms |

So short mirrors alone did not mend the waits. A copy under a mirror keeps 128 MiB/s, and nothing made small moves give way to calls. Now the room follows the callers' waits (`replica/slowdown.go`).
One run each on 32 cores, shortened:

| | a fixed room | one that follows the waits |
|---|---|---|
| `storm`: the order; the stall; refused | 11.4 s; 6.2 s; 145,692 | 7.3 s; 3.4 s; 53,549 |
| `draw crowd 53103`: the stall; the median freeze | 310; 107 ms | 275; 33 ms |
| `drain` | 10.9 s | 10.6 s |

I had expected the order to take longer. It took less, because a host that is not overloaded answers each of a move's fourteen messages sooner.
What was left of both stalls came in the first 0.4 s, before any leader had spoken. `storm` without its faults still stalled for 2.9 s at a fixed room. So an order now starts with an eighth of the room.
On four cores of a busy machine, 300 moves among three groups of three stalled for 411 ms with a fixed room, 316 with one that follows the waits, and 161 with the slow start too.
The order took 7.5, 10.9 and 8.5 s (one run each).

The leaders at first saw no delay at all in a short run: the usual wait had been learnt while the services were loaded. It now falls quickly.

On separate machines, one run each, with all of this and with other changes to calls and copies:

| | the order | refused | stall; control | bystanders' p99 | longest mirror |
|---|---|---|---|---|---|
| `four-groups` | 17.1 s, **missing 10**; the 499 small moves took 11.9 | none | 145; 145 ms | 2.0×, **missing 1.5** | 1.0 s; 1.9 for the large service |
| `draw crowd` | 4.2 s | none | 89; 98 ms | 1.16× | 0.7 s |

## Smaller causes

What each gains by itself was not measured, unless a figure is given.

- A leader's review searched each replica's lists for each move, at every status: over 100 ms in each 100 at 200 moves. The registry asked what each of 10,000 queued moves waits for, twice in each entry.
  With those and the changes above, `drain` fell from 22 s to 11.
- A copy's verification, and its reading after the takeover, queued behind a running checkpoint. A checkpoint still waits for that reading, but only for the takeovers that it contains.
- A replica fetched the copies with the best relief first, so those that kept coming passed a larger one for up to 14 s. Mirrored copies now go in turn, and the registry ranks an order's busy services.
- A copy of up to 1 MiB comes in one page, and so needs one table. One fetch for many services was again not built: the frames cost little beside the tables.
- The seal waited for a majority's statuses to say that they had frozen the same state ([L19](bugs/L19-diverged-leader-changes-a-moving-service.md)). Since results wait for a majority's hashes, that only cost a round trip.
- A hot move that had stopped getting on held every large copy at its groups until it was aborted, after 30 s. Now it does for one.

## Not built

- Starting the mirror at `Begin`, and sending its writes before the copy is made. That would save four of the fourteen messages, but a replica that lacks a copy would be the usual case, which the rules of holders take for trouble.
- Letting the machine run on while an entry's tasks wait for its commit. A group that is behind has the commit already.

## What is left

- A replica that is [left behind](leaving-replicas-behind.md) makes one after another the copies that its peers made side by side. Moves now wait for it, but [not in every case](bugs/S531-a-replica-left-behind-lost-ground.md).
- An order that can't learn its services' sizes in 150 ms is not known to be urgent, so its destinations start slowly.
