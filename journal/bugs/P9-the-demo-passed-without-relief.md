# P9: the demo said PASS though the waits had not fallen

**How it showed.** On 2 cores the waits were 6 s when overloaded and 4.7 s at the end, and 3,787 calls were rejected. The verdict was PASS, and the README said that the waits fall.

**The cause.** The verdict looked only at the promises. And moves add no cores: three groups, the gateway and the load share the two.

**The fix.** PASS now also takes waits that end at a tenth of their peak or less, all moves done, and no reject. Otherwise the verdict is "SAFE, BUT NOT SMOOTH", with a line for each miss.
The exit status is still 0 then, since no promise was broken.

Another run on 2 cores had waits of 9 ms when calm, 3.1 s at the peak and 1.2 s at the end. All 15 moves were done in 0.4 s, and 1,137 of 73,404 calls were rejected.

**The test.** `TestTheDemoPassesOnlyIfItShowedWhatItSetOutTo`, in `internal/cli`.

**What it costs.** Nothing.

**Attacked.** On 2 cores the demo ended with waits of 2.7 s and 1,598 rejects, and its verdict named both. It held.

But PASS could hardly be had. The demo overloads a group on purpose, the gateway then refuses calls, as it should, and so even 32 quiet cores gave "NOT SMOOTH". A verdict that is always the same tells nothing.
Now the demo says when and why calls were rejected. If all were refused as `overloaded`, between the start of the overload and 4 s after the order, the verdict is "PASS, with 324 calls refused during the overload".
Any other reject still spoils it (`TestTheDemoCountsEveryRejectAndExcusesOnlyThoseOfItsOwnOverload`). The load is unchanged. A move that isn't done now makes the command fail.

| cores, on a machine with other work | peak | at the end | rejected of 73,404 | verdict |
|---|---|---|---|---|
| 2 | 2.1 s | 124 ms | 324, from 8 to 12 s | PASS |
| 2 | 2.7 s | 136 ms | 869, from 7 to 13 s | PASS |
| 2 | 3.6 s | 2.7 s | 1,940, from 7 to 26 s | not smooth |
| 2 | 7.7 s | 4.9 s | 4,803, from 7 to 28 s | not smooth |
| 1 | 13.1 s | 8.6 s | 23,368, from 6 to 33 s | not smooth |

So two cores are just enough at times, and the README promises no fall.

**Found by** the independent reviews of `f65167d`.
