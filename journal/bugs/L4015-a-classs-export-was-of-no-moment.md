# L4015: the export of a class held a state that the class never had

**Found by** a model that tested exports on real processes, and had written none of the code. The manual had admitted it.

**How it showed.** One client added 1 to eight instances in turn. Their export had the totals 69, 47, 50, 25, 46, 36, 84, 78.

**The cause.** The command exported one partition after another, each from a checkpoint of its own.

**The fix** ([`admin/export_class.go`](../../internal/gateway/admin/export_class.go)). One request exports the class, from one image in each group. The gateway reads a mark of each group's partitions, pins the images, and reads the marks again.
If none has changed, all partitions had those states at one moment. So that a busy class passes, the first question also has its partitions stand still, for 2 s at most, and the gateway lets them go once it has the marks.
Safety rests only on the marks: a standstill that lapses, a move or a new leader costs another try, with twice the time. [P5343](P5343-an-export-stalled-healthy-groups.md) has since changed those times.

| option | why not |
|---|---|
| Read at a backup's cut | A cut holds the answers of the whole grid, and a tenant may export |
| Compare the marks, and refuse a class that has changed | No class in use could be exported |
| Pin all images at once, with no marks | It narrows the window, and proves nothing |

**What it costs.** The class's calls wait while its groups write a checkpoint. Other services don't. The case that showed the bug now takes three exports and imports in about 5 s.

**The tests** are `TestTheExportOfABusyClassIsOfOneMoment` in `e2e`, and `TestAServiceStandsStillUntilItIsLetGoOrItsTimeIsUp` in `host`.
