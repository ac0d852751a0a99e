# S1570: hundreds of small writers outrun a slow disk

**Open.** No answer is wrong. It is what [S965](S965-calls-wait-for-a-slow-checkpoint.md) has left.

**How it shows.** In the simulation each step of a checkpoint takes 6 s, the cache has 4 MiB, and each writer stores 4 kB a second. With 100 writers, a service that writes next to nothing waits 7 ms. With 300 it waits 6 to 8 s.

**The cause,** by reading. The price of writes holds each service to a rate, and nothing bounds their sum. The highest price still allows 4 KiB a second, and a write is charged only afterwards. Once the room is gone, a replica applies nothing.

**A way to mend it.** No fix has been tried. The leader could log the room that is left, and the host undo and put off a handler that writes more than its share of that. A higher price alone would not stop many first writes.

**The test.** `TestHundredsOfSmallWritersDoNotStallAGroupWithSlowDisks`, in `sim`, is expected to fail.

**Found by** the developer who fixed S965, by reasoning.
