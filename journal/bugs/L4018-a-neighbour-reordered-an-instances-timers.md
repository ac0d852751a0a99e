# L4018: one instance's backlog made other instances' timers run out of order

**Found by** a model that tested classes on real processes, and had written none of the code.

**How it showed.** One instance set 1,000 timers for past times. While those ran, its neighbours each set one for a minute ago and one for the present, and ran the later one first.

**The cause.** The [list of names that have passed a due timer](P1507-a-past-timer-goes-behind-those-due.md) belonged to the partition, and so did the question whether a timer was due.

**The fix** ([`timers/instances.go`](../../internal/statemachine/host/timers/instances.go)). A partition orders its timers in two levels. Each instance's are in the order that a service's would have, with a list of its own.
Instances take turns by when their first timers could run.

| option | why not |
|---|---|
| A list for each instance, in the partition's one order | An instance that polls at the time 0 would always be first, and blocks all later timers until the next entry. Its neighbours would get one timer in about 16 entries |
| The same, with "is one due" asked of the partition | An instance with no due timer of its own would keep its list while a neighbour is behind, and so have a timer queued that a service would not |

A list is now also emptied when the last due timer runs, so a partition keeps lists only for instances that have timers. `sdktest` does the same.

**The tests** are in `host/instance_timers_test.go`.
