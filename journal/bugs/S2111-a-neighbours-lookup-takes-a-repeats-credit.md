# S2111: a neighbour's lookup makes an undone handler wait for its quota again

Open. No answer is wrong. It is what is left of [S2061](S2061-moves-kept-an-undone-handler-from-ending.md).

**Found by** a model that attacked that fix and had written none of the code, on real processes.

**How it showed.** 12 tenants each had one call that was worth 3.6 s of their quota of CPU, and named an unknown address. Busy neighbours did so too, and the services were moved once a second.
In three runs, 1 to 5 of the calls had no outcome after 40 s. Before S2061's fix none had one. The same with withdrawals in place of moves was [S2110](S2110-a-reject-gave-away-a-calls-turn.md).

**The cause.** A repeat may go ahead of the quota only while the group's last answer is its own, and under a second old. If its service gets no turn in that time, it waits, and a move drops the answer.

**What was tried.** A build that accepted any later answer too ended all 12 calls within 0.4 s. It was not kept: a handler that is never repeated would keep its service ahead of the tenant's others for as long as any neighbour asks.
Each lookup would need a saved time of its own, which was not built.

**The test.** `TestAnUndoneHandlerDoesNotWaitForTheQuotaAgainThoughANeighbourHasAsked`, in `host`, is expected to fail.
