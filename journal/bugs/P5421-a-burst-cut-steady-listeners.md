# P5421: a burst of events cut listeners that read steadily

**Found by** a model that attacked [H4212's fix](H4212-listeners-that-dont-read-fill-sockets.md), and had written none of the code. No release had it.

**How it showed.** 1,500 listeners read at 20 KB/s each, and their topic got 10 events of 60 KB. 941 streams broke off.

**The cause.** With small sockets their writes blocked. Each was charged in full toward the tenant's 64 MiB, though all held the same bytes.

**The fix.** A text that listeners share counts once. Judging by progress was rejected by reasoning: a slow reader's window opens only every few seconds, so for one second it looks like a client that doesn't read.

**What it costs.** Listeners of one topic that don't read now mostly get the whole 30 s. Each one's socket holds about 190 KiB meanwhile, as it could before without a write that blocks.

**Tested by** `TestEventsThatListenersShareCountOnce` in `gateway`.
