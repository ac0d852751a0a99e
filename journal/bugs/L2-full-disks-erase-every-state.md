# L2: with full disks, restarts alone made every replica erase its state

**How it showed.** The disks of a group could take no checkpoint, and its replicas were restarted. Five seconds later all seven erased
their states, "which the group no longer needs". No disk had been lost, and the group's data was gone for good.

**The cause.** A starved replica erased its state once that was older than the stable index. That index is a memory of what a majority could
replay. After a restart the very replicas that made it are behind it, while they replay, or for good if the last commit was not on
any disk. Each took it that the others had the state.

**The fix.** A replica only asks (`replica/erase.go`). The leader agrees when a majority of the replicas, which are in touch and are not asking
themselves, have reported since the request that they have applied and flushed the stable index. A request is a random number that lasts 5 s, and
the answer names it. So no answer is old, or meant for another life, and no two replicas erase on each other's account.

Every other place that gives up a state:

| the replica | its state goes |
|---|---|
| is behind the leader's log, on a low disk | It erased at once, on the word of one message. It now asks in the same way. After 5 s with no leave it does as in the next row |
| is behind the leader's log | when the first page of a newer state has come, from a peer whose witnesses confirm it. That need not be a majority's: one dead replica and one laggard would stop a group of three for good. No log continues this state, and its replica is not one of those that made the index stable |
| has diverged, or can't apply a transcript | likewise when a peer's first page has come. The state is known to be wrong |
| finds its state damaged | aside, until a peer is sending another |
| runs out of space in a catch-up, or begins it again | It has only a part of a peer's state by then |
| lacks the copy of a service that has moved in | see L14 |

**Rejected.** Taking the stable index as committed, so that no state stays one entry behind it. The index comes with no term, and a deposed
leader may have another entry there.

**Tests.** In `internal/testing/sim`: `TestReplicasWithFullDisksKeepTheirStatesWhileTheyReplay`, `TestReplicasWithFullDisksKeepTheirStatesThroughStaggeredRestarts`,
`TestAStarvedReplicaKeepsItsStateUntilAMajorityWithANewerOneIsInTouch` and `TestAFullReplicaThatIsBehindTheLogKeepsItsStateUntilItIsSentAnother`.
The mutant is `erase-on-the-stable-index-alone`.

**What it costs.** An erasure comes up to a second later. While no majority with states is in touch, a starved replica stays full until it is given space.
A standing has two new fields, which changes the protocol.

**Attacked.** It held, in 200 seeds of 40 s that were changed to have mostly full disks, with cuts, power cuts and bad disks, a third of which last to the end. The state that is replaced at
one peer's first page is no loss: the log has been given a new base by then, so nothing could continue that state. Two of the stories catch the mutant. The ordinary seeds 1 to 455 don't; [wide ones](../wide-seeds.md) do.
Another 99 stories filled disks at random in groups of 3, 5 and 7, among restarts, cuts, pauses and slow replays, and wiped a disk right after each erasure. No step left a state that a minority could have lost.

**Found by** the independent reviews of `f65167d`.
