# P4306: each Destroy read all timers of its partition

**Found by** a model that tested classes at their documented sizes, and had written none of the code.

**How it showed.** Among 100,000 instances with a timer each, 43 to 107 `Destroy`s ran in a second, and a neighbour waited 2.2 s.

**The cause.** Nothing indexed a partition's timers by instance.

**The fix.** [L4018](L4018-a-neighbour-reordered-an-instances-timers.md) brought that index. The case that showed the bug then ran 14,700 a second, against 21,700 among 5,000 instances, in one run on a busy machine.

**What is left.** `forgetInstance` still walks the partition's unanswered calls, retries and deferred replies, if the instance holds any record.

**The test** is `TestDestroyCostsTheSameAmongAnyNumberOfOthersTimers` in `host`.
