# S1570: hundreds of small writers outrun a slow disk

**Open.** No answer is wrong. It is what [S965](S965-calls-wait-for-a-slow-checkpoint.md) has left.

**How it shows.** In the simulation each step of a checkpoint takes 6 s, the cache has 4 MiB, and each writer stores 4 kB a second. With 100 writers, a service that writes next to nothing waits 7 ms. With 300 it waits 6 to 8 s.

**The cause,** by reading. The price of writes holds each service to a rate, and nothing bounds their sum. The highest price still allows 4 KiB a second, and a write is charged only afterwards. Once the room is gone, a replica applies nothing.

**What was tried.** Higher prices, and a longer memory of each service's writes (`writeMemory`, which is 4). None was kept. These are single runs of the marked test, in a later build:

| `MaxWritePrice` | other changes | the quiet service waits | S965's two tests |
|---|---|---|---|
| 64, as it is | | 10.2 s | pass |
| 256 | | 7.8 s | pass |
| 1,024 | | 11.5 s | pass |
| 16,384 | | 14.8 s | pass |
| 256 | a memory of 64 | 6.2 s | pass |
| 4,096 | that, and `WriteRoomBytes` of 1 GiB | 16.7 s | fail, with waits of 2.8 and 3.0 s |

By reading, no price stops many first writes, and a high one also holds up the quiet service for the little that it writes.

**A way to mend it.** The leader could log the room that is left, and the host undo and put off a handler that writes more than its share of that. That changes how every kind of handler may end, and was not built.

**The test.** `TestHundredsOfSmallWritersDoNotStallAGroupWithSlowDisks`, in `sim`, is expected to fail.

**Found by** the developer who fixed S965, by reasoning.
