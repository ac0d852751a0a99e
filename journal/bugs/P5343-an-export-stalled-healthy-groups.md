# P5343: a class's export stalled healthy groups for a slow one, and failed

**Found by** a model that tested the latest fixes on real processes, and had written none of the code.

**How it showed.** A class was on two groups, one with slow flushes. Its export made calls on the other wait again and again. With the slower disks it then failed.

**The cause.** In [L4015](L4015-a-classs-export-was-of-no-moment.md)'s fix all groups stood still together, for 2 s at first, however slow one was. Tries that could not succeed used up the 30 s that all of them shared.

**The fix** ([`admin/export_class.go`](../../internal/gateway/admin/export_class.go)). The gateway first times the pinning of an image in each group, with no standstill, and allows four times that. A try that has begun runs to its end.
The proof needs only that every first mark is read before any second one. So slower groups stand still and pin first, in waves, and each group goes on once it has its own second mark.

| delay of a flush | the export before | longest wait on the healthy group | the export now | longest wait |
|---|---|---|---|---|
| 0.8 s | 18 s | 5.5 s | 9 s | under 0.1 s |
| 1.5 s | failed | 8 s | 20 s | 0.4 s |
| 2.5 s | failed | 5 s | 31 s | 0.1 s |

Each number of now is from one run, on a busy machine. One standstill for all, sized beforehand, would have let the export succeed, but held up the healthy group for three of the slow one's steps.

**What it costs.** An image is pinned twice in each group. If the gateway dies meanwhile, a group's partitions wait for four times what was timed: 2 s at least, and a minute at most.

**The test** is `TestAClassesExportHoldsUpNoHealthyGroupForASlowOne` in `e2e`.
