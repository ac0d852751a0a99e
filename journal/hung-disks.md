# A replica whose disk hangs

**The problem.** With one follower's flushes held for an hour, `status`, `--check` and `/readyz` called its group healthy for the whole minute that they were watched.
`replace` then ended a sound replica, and the group of three stopped. Readiness meant "trusted, and hears a leader", and heartbeats need no disk.

## Options

| | |
|---|---|
| Call a follower unready when it is far behind | An idle group has nothing to be behind on, and that is when operators do maintenance. |
| Time the writes that are made anyway (Pebble's `WithDiskHealthChecks`) | Blind in an idle group too. It also misses the log, which is written past that layer. |
| Have the leader log empty entries | Tests the log's disk alone, and wakes all replicas' state machines. |
| **Write a block to each folder's disk every 2 s** | Chosen ([`replica/diskprobe.go`](../internal/replica/datadir/probe.go)). One write of 4 KiB and one `fdatasync` a second, in all. |

The file is overwritten in place, so it needs no space, and it has no name, so nothing that lists a folder meets it. The age of the log's own flush counts too.
So does a store that has applied nothing for 5 s while its group went on, since one file can hang while the probe passes.

## What a timeout alone missed

- For the first 5 s of a hang the replica is still ready. So `replace` and `restart` ask for a *proof*: an answer that is given only after a write that began after the question.
- `/readyz` read the last health that the control lane had published. If that lane itself waited for the disk, the last word stayed "ready" for good. It now asks the lane.

A group whose majority hangs is now `down`, with each disk named, where it was `stalled`.
