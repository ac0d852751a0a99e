# S1280: a follower whose copies are slow is never ready while moves keep arriving

**Open.** No answer is wrong, and the group serves. But it has a replica less to spare until the moves stop.

**Found by** a model that [took an allowance out of the seeds](strict-checks.md), and had written none of the code.

**How it shows.** In wide seed 58000260, at `6696d0ab`, two followers of five were never ready at once in a minute. At the end they were 900 entries behind, and one had waited 9 s for a single copy.

**The cause.** A move [doesn't wait](leaving-replicas-behind.md) for a replica that its group can spare, and a replica isn't ready while it waits at a takeover. Since [S641](S641-moves-outpace-a-slow-follower.md) it begins
its copies early. But if each takes it longer than the time between two moves, it still goes from one takeover to the next.

**What was tried.** A [straggler](S531-a-replica-left-behind-lost-ground.md) is waited for only while it applies entries. I let the bytes that it copies count as progress too.
With a move each second and a follower 200 ms away, this is the share of a minute in which all replicas were ready:

| each service | as it is | with that change |
|---|---|---|
| 16 KiB | 48% | 48% |
| 48 KiB | 13% | 15% |
| 100 KiB | 8% | 10% |

The seed then took another course and passed, but the test below still failed, so the change was undone. Why it gained so little was not traced. Probably that follower is known to be slow, and such a replica is never waited for.
To wait for those too was not tried. One slow machine would then set the pace of every move to its group.

**The test.** `sim`: `TestAFollowerWhoseCopiesTakeManySecondsBecomesReadyAmidMoves`, with the tag `slow`, is expected to fail. A rare wide seed may fail so too, in the trials "divergences" and "old disks".

Wide seeds 310019 and 310179, at `e09a5528`, end in a like state: replicas still fetch states or copies after a minute, while moves arrive. They have not been traced.
