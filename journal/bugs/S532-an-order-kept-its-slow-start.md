# S532: an order kept its slow start to the end

**How it showed.** While one move of a group was paused, a later order ran two moves at a time, where there was room for sixteen.

**The cause.** A leader names its [slowdown](../short-mirrors.md) when its first move begins, and then only when that changes. The registry forgot it after 2 s in which no move of that group had or wanted room,
and assumed the slowest. But the leader counts a paused move too, so on a calm group it never spoke again. A registry that had been down for 2 s forgot in the same way, in the middle of an order.

**The fix.** The registry keeps a group's word for as long as the group has a move that has begun. Having leaders repeat it would have cost a message a second for as long as a move is paused.

On real processes, 400 moves with the whole registry paused for 4 s took 17.3 s before and 10.2 s after. With no fault they took 6.5 s (one run each, on a busy machine).

**The test.** `TestAGroupsWordOnItsCallersLastsAsLongAsItHasAMove` (`registry`), which fails without the fix.

**Found by** reading.
