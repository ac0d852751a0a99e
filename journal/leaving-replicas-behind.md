# Leaving replicas behind in a move

**The problem.** A move went at the speed of its slowest replica, for up to 10 s at each of two stages. In `haul 8509` six replicas had their copies after 7 s, and the seventh,
which was denied CPU time, made the mirror last 34 s. The reason for waiting is real: a replica without the copy applies nothing from the takeover on.

| option | |
|---|---|
| Go on with any majority | No slack: the next hiccup of any of four machines stops the group. |
| Go on with a majority and one more, for each move by itself | Two moves that leave two different replicas each stop the group until a copy arrives. |
| Judge a copy's speed, and stop waiting for one that is far slower | A threshold to tune, and a replica at half the speed still doubles the move. |
| Let a replica without the copy run the other services | The root fix, but it could not give the group's hash, which covers the mover's calls. Hashes for each service would cost every call. Not built. |
| **Go on after 25 ms if a majority and one more are left, counted over all moves** | Chosen: `replica/grace.go`. |

Those that are left must include the leader, and must not all be in its zone. Otherwise the old graces apply. The last step before a freeze now waits 10 s, not 0.5, if it
would leave no majority. The rule only decides when a leader logs what it could already log with a bare majority, so the model of holders is unchanged.

**Figures,** from the simulation, for a service of 100 KiB that is copied in rounds to a group of seven.

| | before | now |
|---|---|---|
| replicas that can't reach the source: from the order to the end of the move | over 10 s | 0.3 s |
| two moves, two different replicas cut off from each source for 3 s: a bystander's longest wait | | under 100 ms; 2.9 s if each move counts by itself |

**What it costs.** A group of three has nobody to spare, and waits as before. A replica that is left behind stops at the takeover until it has the copy, and if the source has
freed that by then, it fetches a whole state. Settling a move doesn't wait for such a replica, but does wait 0.5 s for one that is only slow: the source would else keep its copy for 35 s.

**A wrong guess.** I expected the scenarios in which only the leader gets past two takeovers to go on as before. They could no longer set up their case: while the second move waited,
the replicas fetched the first copy from their peers. They now block that too.
