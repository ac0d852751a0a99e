# P11: a frozen service waited for a registry that was down

**How it showed.** The registry went down as a move froze its service. The service ran no call until the registry was back, though both ends were sound.

**The cause.** Once the seal is out, the silent registry may have committed the move, or may not. And the seal went out if the registry had been heard in the 300 ms *before* the freeze, which is far longer than a freeze lasts.

**The fix, of a part.** The source's leader lets the seal go only once it has heard from the registry's leader after the freeze. It asks while it waits for its followers. The source's state says whether a seal has been sent. Without
one no commit is possible, so after 6 s the source thaws the service by itself, and has the move aborted. What is left is a registry that goes down between that answer and the arrival of its decision.

**Since [waves](../waves-of-moves.md)** the leader asks before the freeze, which then goes with the seal. The same moments strand a service, and no other freezes it, so nothing thaws by itself any more.

**Open: no fix is possible for that**, with the promise that at every version of the registry exactly one group may run a service. Whatever the protocol, one entry of the registry changes the owner. The source can't know when that
is committed, so it must have stopped before. Now let the registry go down just before that entry in one history, and just after it, with nothing sent, in another. All other groups see the same in both. If the source goes on, then in the
second it runs a service that the registry has given away. If the destination does, then in the first it runs one that it doesn't own. So neither may. The model of moves finds both, in 9 and 7 steps (`TestEachRuleOfMovesIsNeeded`).

**What was tried.** A build gave that promise up, and let the source decide. On `Prepared` the registry only granted the move, and sent the new row to the source. The source passed it on to the destination, or aborted after a
timeout, and the registry recorded the commit on the word of either end. The test below passed. But a destination then runs the service under an epoch that no version has, and the wait only moves to the source:

| the source goes down after the seal | now | in that build |
|---|---|---|
| the service | runs on its destination | runs nowhere |
| the calls that it held | run there | wait |
| if the source is destroyed | it is retired, and nothing of the service is lost | the move never ends and the group can't be retired, since nobody knows if it had thawed the service |

17 tests of the simulation failed with it, some only because their plots expect the old order of messages. `TestCopiedCallsOutliveTheirSource` and `TestCallsThatADeadGroupHeldEndWhenItIsRetired` failed for these reasons. So did 5 of
200 seeds, all by aborts from its timeout, which could have been tuned. It was not kept. A vote among all three groups could outlast any one of them, but would break the same promise.

An end could also pass on a decision that only it has heard. That was not built: one stolen key of the other end could then make two owners.

**The tests.** `sim`: `TestAServiceIsNotFrozenJustAfterTheRegistryWentDown`; and, expected to fail, `TestAFrozenServiceDoesNotWaitForARegistryThatIsDown`.

**What it costs.** A freeze waits for a round trip from the source to the registry, if that is longer than the one to its followers. A move whose source can't hear the registry just then is aborted, where it used to be committed.
The host's saved state has one more field, and what an entry does has changed.

**Attacked.** In 80 stories the registry was down or cut off from just before the freeze until about the moment of the thaw, while clients and two other groups kept calling. Either end's leader was killed, paused or cut off, or its group lost power.
Held calls had been copied in all of them. 22 thawed by themselves and 58 were committed, each service then moved twice more, and no promise was broken.

**Found by** the independent reviews of `f65167d`.
