# The work budget of an entry

**The problem.** On separate machines, the hot group of `four-groups` queued calls for a second and refused them as soon as its moves began, while its replicas used one or two of their four cores.

**How it was found.** A build logged each second's entries on a leader: their time, the handlers' part of it, and their budget. This is group 0 of `four-groups` with one replica a group,
at 0.6 of its rate, on four crowded cores.

| | entries | of those, left a backlog | ms in entries | ms in rounds | budget, ms | fuel spent, ms |
|---|---|---|---|---|---|---|
| the second before the order | 247 | 2 | 445 | 388 | 3 | 389 |
| the first after it | 29 | 24 | 740 | 245 | 3 | 82 |
| the second | 68 | 68 | 742 | 561 | 3 | 227 |
| the third | 59 | 59 | 785 | 580 | 3 | 191 |

Calls need 390 ms of fuel a second. The moves made entries long, and so few, and each still gave its handlers 3 ms: **a group's capacity was 3 ms times its rate of entries**, whatever its cores.
The leader raised the budget only while the lane was under 80% busy and entries were shorter than two commits. So it never did when that was needed, and a longer entry only lowered it.
Three ms over seven shards is also too little to spread. On the separate machines a helper began 0.25 ms after it was woken at the median, and 0.8 ms on one that was denied half of its CPU time.

**The choice** is in `replica/budget.go`. Handlers get a span of the lane's time: 3 ms, the gap, the cost of a commit, or twice what the rest of an entry takes, whichever is longest. In a backlog it is also as long as the entry has had to wait for a commit. The budget
is the fuel that they have lately spent in so long. So it is four times as large when four cores share the work, and 3 ms when one service hogs one core.

| not chosen | |
|---|---|
| a larger fixed budget | A neighbour of one busy service would wait that long for each entry, and so would each step of a move |
| the old rule, watching only the handlers' share of the lane | When followers are slower than their leader its lane is idle whatever the budget, which then runs to its limit |
| a budget for each shard | It is right on four cores, and seven times too long on one |

**What else was on the lane.** In the five seconds after the order, on separate machines, the seven replicas spent 9.8 s there outside handlers:

| | s | now |
|---|---|---|
| sweeping a full cache, for the arriving copies | 2.8 | it asks for the index's cells ahead, and keeps nothing of a space that has been dropped |
| writing back the records of mirrored services, in each entry | 1.7 | their memory is asked for ahead |
| writing back records for a checkpoint | 1.3 | that too, and the shards do it side by side |

**Wrong guesses.** The service with 20,000 calls/s takes a tenth of a core, so it was not the limit. No overtime was logged. The median before the order is not the host's at all: `light` had nearly the same.
The leader whose lane was 94% busy in a trace ran on a virtual machine that was denied 1.6 cores while it used 1.4.

**What is left.** In the next series on separate machines, whose hosts lost up to 2.2 cores, `four-groups` still refused 3.5% and 1.0% of its calls, and its control 1.5%. The longest waits were still in mailboxes.
In one run of `throughput` a group that had just changed its leader kept calls there for a second, while its replicas used half a core. Two causes fit, and neither is proven. A new leader knows no cost of a commit, so slow commits
would starve its handlers: hence the last clause of the rule. Or a pause of the machine was taken for a service's overtime, and that service rested: the leader now logs that.

## Later: long entries in a backlog of long calls

For [leaders with many peers](packets-of-a-leader.md), an entry in a backlog was given twice the usual gap. The stall of `hot-group` then rose from under 430 ms to over 500. Its entries took 33 ms, and each step of a move waits for several.
The other suspect was the gateways' warm-up. These ran in turn on 32 cores, with the surge at 3 s, the order at 8, and the end at 16:

| | stall, ms | the order, s | cooled, s |
|---|---|---|---|
| as it was | 696, 507, 771 | 2.5, 1.8, 1.9 | 3, 2, 2 |
| with no warm-up (a third run met my time limit) | 758, 755 | 1.5, 1.3 | 2, 2 |
| without those two gaps | 315, 353, 447 | 1.2, 1.3, 1.3 | 1, 1, 1 |
| **with less of them, the longer a step is;** on another such machine | 356, 442, 335 | 1.1, 1.3, 1.2 | 1, 1, 1 |

A step of `hot-group` takes 76 µs of fuel, and one of `throughput` or `eight-groups` under 8. So up to 12 µs nothing has changed. Short entries refuse a little more: 60,600 to 66,700 calls, against 57,600 to 66,800.
