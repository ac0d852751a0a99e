# S1280: a follower whose copies are slow is never ready while moves keep arriving

**Open in part.** No answer is wrong, and the group serves. But it has a replica less to spare until the moves stop.

**Found by** a model that [took an allowance out of the seeds](../strict-checks.md), and had written none of the code.

**How it shows.** In wide seed 58000260, at `6696d0ab`, two followers of five were never ready at once in a minute. Wide seeds 310019 and 310179 failed so at `af76898f`. Those two were traced, and pass since [S1900](S1900-an-awaited-copy-was-read-back-in-short-steps.md) was fixed.

**The cause.** A move [doesn't wait](../leaving-replicas-behind.md) for a replica that its group can spare, and a replica isn't ready while it waits at a takeover. Since [S641](S641-moves-outpace-a-slow-follower.md) it begins
its copies early. But if each takes it longer than the time between two moves, it still goes from one takeover to the next. The wait for [stragglers](S531-a-replica-left-behind-lost-ground.md) doesn't prevent that:

1. Only entries count as progress. In 310179 a follower read its copies back for 6 s, and seemed to stand still. Moves passed it meanwhile.
2. The wait ends as soon as the replica has passed the old takeovers. So the moves that have waited go on without it, half a second later, and it is behind again.
3. A replica that is not yet admitted, or is known to be slow, is never waited for. In 310019 one missed a copy, fetched a state, and then went from takeover to takeover.

**What was tried.** The table has the seconds of a minute in which all replicas were ready, with a move each second and a follower 200 ms away.
Its last column is the time of a move that follows a single larger one.

| | only far away | with a slow disk | restarted | with a tenth of its CPU time | the next move |
|---|---|---|---|---|---|
| As it is | 8 | 0 | 7 | 0 | under 1 s |
| Fetched bytes count as progress | 9 | not run | not run | not run | not run |
| So do bytes that are read back, and any live replica is waited for (1 and 3) | 11 | 10 | 11 | 0 | 4.8 s |
| And it stays a straggler for a minute after it has caught up (`92f1767a`) | 58 | over 40 | over 40 | 0 | 6 to 7.5 s |

The last mended both traced seeds. It was undone, because one slow machine then set the pace of every move to its group: [P1640](P1640-moves-waited-for-one-slow-follower.md).
To wait for over 10 s, as the follower that lacks CPU time would need, has the same fault.

**What a fix needs.** While a replica stops at a takeover whose copy it lacks, either the move waits for it or it is not ready. To have neither, it would have to apply the other services' entries meanwhile. That has not been tried.

**What has changed since.** The first three followers kept up: they were under 5 s behind, which is what the manual calls ready. They were called unready for each moment at a takeover, where one that was as far behind for want of CPU time was not.
Now the one rule of `replica/trail.go` holds for takeovers too, but one wait for a copy makes a replica unready after 1.5 s. So those followers are no quicker than before: only the report has changed.
A follower that falls further behind [takes a delta](../catching-up-by-a-delta.md#amid-moves). What is left is one that can't carry the moves' bytes at all. Moves [must not wait](P1901-moves-wait-for-a-straggler.md) for it, so it can only fall behind.

**Seen again** in wide seed 47 at c2daa80d, in the trial "divergences". Three followers had pages of 128 B, so each delta took 5 to 29 s. By then the moves' old copies were gone, and they were stuck again.
Sending a small service whole when its changes outweigh it gained nothing. With a longer outline in each fetch the seed passed, but deltas still took up to 12 s, so that was luck. Neither was kept.
That build had [other draws](../packages-of-host-and-replica.md#limits) of the limits. They are undone, and **that mends nothing.**

**The tests.** `sim`: the four `…BecomesReadyAmid…` of `slow_copier_test.go`, with the tag `slow`. That of the follower which can't carry the moves is expected to fail. A rare wide seed may fail so too, in the trials "divergences" and "old disks".
