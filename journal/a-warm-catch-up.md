# A catch-up that leaves the cache warm

## The problem

A write needs the sum of the pair that it replaces, and a miss costs more than the rest of a call. A [delta](catching-up-by-a-delta.md) and a rollback both emptied the cache.
An install filled it again only if the whole state was under half of the cache's 512 MiB, and only for services that had changed. The prefetcher reads nothing while the cache is full.

That showed on [eight groups](eight-groups.md#the-same-victims), whose hot group has about 570 MiB. One of its followers had taken a delta while the services were loaded, 36 s before the traffic.

| s of CPU time in 20 s, from second 25; from second 50 | that follower | three of its peers |
|---|---|---|
| reading replaced pairs from Pebble | 5.0; 6.6 | 0.2 at most |
| all of its process | 23; 23 | 14 to 17; 19 to 20 |

So it was still cold nearly two minutes later. It was elected when three replicas were killed, and calls waited for 6.6 s.
In the next run four of the seven were cold at once, one of them after a rollback. The group needed one of those or a starved one, and calls waited for 21 s.

**The wrong guess** was that the follower's machine was slow: it had used 1.4 cores where its peers used 0.8, before any fault. Only its profile showed otherwise.

## Options

| | |
|---|---|
| A miss also summarizes the keys that follow | It doubles the cost of a miss just when a follower is behind, and the next delta would undo it. Not built. |
| The prefetcher makes summaries when the cache is full | It reads one service at a time, after many misses in one checkpoint, and most of these misses were spread over hundreds. Not built. |
| Pass through every state, whatever its size | 4 GB would be read for a few changes. Not built. |
| **Keep what is clean** | A record that has not been written since the last checkpoint is what the disk has. A delta's second round already kept those right. |
| **Pass through as much as the changes pay for** | A restarted replica has nothing to keep. It may pass through half of the cache's size, as before, and 8 KiB more for each changed key, whose block it reads anyway. |

Only services' spaces are kept, since a delta checks their totals. A replica that runs its log again because its state differs from a peer's still forgets everything, as does one whose install fails.
A changed key's value now takes the room of another value if it must, and leaves a summary when it is evicted.

## What it gains

One run each, on the same machines. The build had the two rules for deltas, and not yet that for rollbacks, whose gain is not measured. What each rule gains by itself is not known.

| the hot group's three returned replicas | before: seed 8 | seed 9 | after: seed 8 | seed 9 |
|---|---|---|---|---|
| their deltas | 5 | 3, and one by a peer | 3 | 3 |
| from the last delta's end until it was admitted | 0.3 s | 1.4 to 12 s | 0.3, 0.5 and 9 s | 0.3 to 0.4 s |
| the longest wait from their return on | 1.8 s | 21 s | 0.44 s | 0.41 s |

The hosts denied other replicas time in each run, so that is weak evidence. Their deltas still took 13 to 35 s, at 10 to 20 MiB/s. The receivers were mostly idle then, so the senders set that.

## What is left

- A restart that needs no delta begins with an empty cache, and so does a service that arrives when it is idle.
- A restarted replica doesn't pass through a service that has not changed.
