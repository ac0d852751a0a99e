# S561: a service was frozen on the word of a registry that was far behind

**How it showed.** With [140 groups](../many-groups.md) on three cores, 2 and 15 of 5,000 moves were aborted with no fault: their sources had frozen the services, and then could not reach the registry.
Each of those services was frozen for 6 s.

**The cause.** A freeze begins only if the registry has been heard in the last 300 ms, and the seal waits until it is heard again. A registry whose queue is many seconds long answers each group once in so long.
Each such answer counted as fresh, so the freeze began just when the next was furthest away. This was found by reading, and reproduced in the simulation. The 140 groups were not run again.

**The fix.** An answer that took longer than a freeze may last doesn't count. The leader asks again, and the service runs until an answer comes in time.
A registry that stays so far behind for two minutes still has the move aborted, but then no caller has waited.

**The test.** `TestNoServiceIsFrozenOnTheWordOfARegistryThatIsFarBehind` (`sim`), which fails without the fix.
