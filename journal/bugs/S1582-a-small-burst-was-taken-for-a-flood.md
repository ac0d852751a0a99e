# S1582: a small burst was taken for a flood

No answer was wrong.

**Found by** reading the traces of [S1580](S1580-acknowledgements-counted-as-a-backlog.md).

**How it showed.** A starved client's 30 calls reached a slow service within 0.4 s. Its group then counted as overloaded, so the calls that the gateway held could be refused. Had they come all at once, none would have been.

**The cause.** Three rises of four calls each were enough to show that a queue keeps growing.

**The fix** (`admission/controller.go`). A queue of under 64 calls must still be rising 0.8 s after its first rise.

**What it costs.** A flood with an excess of under 200 calls a second is refused up to 0.6 s later.

**What is left.** A burst that takes longer than that to arrive still looks like a flood.

**The test.** `TestASmallBurstIsNoOverloadThoughItComesBitByBit`, in `router`.
