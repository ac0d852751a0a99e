# P9: the demo said PASS though the waits had not fallen

**How it showed.** On 2 cores the waits were 6 s when overloaded and 4.7 s at the end, and 3,787 calls were rejected. The verdict was PASS, and the README said that the waits fall.

**The cause.** The verdict looked only at the promises. And moves add no cores: three groups, the gateway and the load share the two.

**The fix.** PASS now also takes waits that end at a tenth of their peak or less, all moves done, and no reject. Otherwise the verdict is "SAFE, BUT NOT SMOOTH", with a line for each miss.
The exit status is still 0 then, since no promise was broken.

Another run on 2 cores had waits of 9 ms when calm, 3.1 s at the peak and 1.2 s at the end. All 15 moves were done in 0.4 s, and 1,137 of 73,404 calls were rejected.

**The test.** `TestTheDemoPassesOnlyIfItShowedWhatItSetOutTo`, in `internal/cli`.

**What it costs.** Nothing.

**Attacked.** On 2 cores the demo ended with waits of 2.7 s and 1,598 rejects, and its verdict named both. It held.
