# S641: moves outpace a follower whose copies take many seconds

Open. No answer is wrong, but the group has one replica less to spare until the moves stop.

**How it showed.** Wide seeds 1000204 and 1201017 failed at `610bd599`: a replica with pages of 128 bytes was not ready after a minute in which moves kept arriving.
The seeds were [given an excuse](seeds-that-lost-their-aim.md#replicas-that-moves-outpace), and then no test showed the fault.

**The cause** is that of [S531](S531-a-replica-left-behind-lost-ground.md): a replica that was left behind makes its copies one after another. That fix waits for it only while it gets on, and one that needs over 5 s for a copy seems to stand still.

How far a follower fell behind in the simulation, at ten moves a second:

| its latency | 100 moves | 200 moves |
|---|---|---|
| 0.8 s | 9.2 s | 10.1 s |
| 1.5 s | 18.2 s | 27.3 s |

**What would mend it** is to read the log ahead of the machine, and begin those copies side by side. That was not built. To wait for such a replica would cost every move 10 s.

**The test.** `TestAFollowerWhoseCopiesTakeManySecondsDoesNotLoseGround` (`sim`, tag `slow`) is expected to fail. When it passes, `awaitReadyAmidMoves` can go.
