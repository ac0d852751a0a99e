# S271: each stall of its destination renewed a heavy writer's credit, so its move never caught up

**How it showed.** Under faults on an overloaded machine, two moves of small services were aborted: "did not catch up within 2m". Neither service had been slowed. Nothing was lost. That these two had this cause is an inference; a story shows that it is enough.

**The cause.** A service may write 32 MiB ahead of what is sent before it is slowed. So that an outage of the destination would not hold up its callers, it got all of that anew whenever the destination had been silent for a second.

**The fix.** It is not slowed during a stall, and ends one with no debt, but it gets no new credit.

**The test.** `TestAHeavyWriterMovesToAGroupThatKeepsStalling`, in `internal/testing/sim`.

**What it costs.** A service that has written over 32 MiB during an outage is slowed as soon as that is over, until its changes have been sent. Before, it could write 32 MiB more first. What an entry does changes (`entryFormat`).

**Attacked.** A heavy writer moved while its destination was paused for 1.3 s at a time: both moves that met a stall ended, and no call took over 1.3 s. With a faster writer and the destination paused 70 to 90% of the time, two moves slowed their service and were still aborted at the documented 512 MiB. All 12,189 calls ran once.

**Found by** a model that had written none of the code, as a lead, and a developer who followed it.
