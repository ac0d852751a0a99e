# S641: moves outpace a follower whose copies take many seconds

No answer was wrong, but the group had one replica less to spare until the moves stopped.

**How it showed.** Wide seeds 1000204 and 1201017 failed at `610bd599`: a replica with pages of 128 bytes was not ready after a minute in which moves kept arriving.
The seeds were [given an excuse](../seeds-that-lost-their-aim.md#replicas-that-moves-outpace), and then no test showed the fault.

**The cause** is that of [S531](S531-a-replica-left-behind-lost-ground.md): a replica that was left behind makes its copies one after another. That fix waits for it only while it gets on, and one that needs over 5 s for a copy seems to stand still.

How far a follower fell behind in the simulation, at ten moves a second:

| its latency | 100 moves | 200 moves |
|---|---|---|
| 0.8 s | 9.2 s | 10.1 s |
| 1.5 s | 18.2 s | 27.3 s |

**The fix** (`replica/readahead.go`). While its machine waits at a takeover, a replica reads on in the committed log, and begins the copies of the moves whose mirrors start there.
With 1.5 s and 200 moves the follower now falls 3.8 s behind. In the case of S531 it falls 0.4 s behind, where it fell 3.5.
To wait for such a replica instead would have cost every move 10 s.

**What it costs.** Such a replica reads those entries twice. It holds up to 256 copies early, in at most half of the disk space that copies may use.

**My wrong guess** was that a copy's space always follows from the move's number. Among many modules it depended on the state (`placeByModule`). Wide seed 393 showed a copy in the wrong space, which then failed its digest.
`TestAFollowerAmongManyModulesFetchesNoCopyIntoTheWrongSpace` now guards that.

**Among many modules** such a replica therefore still fell behind. An arriving service is now always placed by its move's number, and only new services by their module.
So a group of 24 modules or more loses [that gain](../many-modules.md#what-cold-code-costs) for the services that have moved in: at most 8% of its memory, and about 4% of its CPU time, by the earlier figures.
The registry could choose the shard and name it in `Expect`. That was not built, since it would have to count each group's services by module.

**What is left.** A replica whose link or disk can't carry the moves' bytes still falls behind. It is not ready meanwhile.

**The tests.** `sim`: `TestAFollowerWhoseCopiesTakeManySecondsDoesNotLoseGround`, `TestAFollowerAmongManyModulesWhoseCopiesTakeManySecondsDoesNotLoseGround` and `TestAReturningFollowerCatchesUpWhileMovesKeepComing`, all with the tag `slow`.
