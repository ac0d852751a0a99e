# P952: a rollout stopped a group until its compactions had ended

**How it showed.** Just after 500 MB of writes, a rollout across formats made calls wait for 3 to 21 s. With the tables at rest it was 0.7 s.

**The cause.** Pebble's `Close` waits for a running compaction. All replicas compact together, and their group has halted by then.

**The fix** ([`store/space.go`](../../internal/storage/store/space.go)). Once the store is closing, a compaction's next write cancels it.

**What it costs.** That compaction is done again. The old build does the closing, so the one rollout from a3ed2929 still waits: docs/upgrading.md says so.

**The test.** `TestClosingGivesUpACompaction`, in `store`.

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.
