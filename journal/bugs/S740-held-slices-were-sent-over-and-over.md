# S740: what many groups had held for one was sent to it over and over

**How it showed.** [The full grid with faults](../the-full-grid.md#the-fifth-question) had waits of over 150 s. After the traffic had ended, the hot group's machines stayed full for 80 s, and it made about three entries a second.
Its new leaders lost elections within a second of taking office.

**The cause.** A leader queues 16 MiB of inputs, and drops further slices. As soon as a quarter of that was free, it asked every peer for what it had missed, and each sent its whole stream again, about 2 MiB.
[With a few peers](../after-an-outage.md#2-slices-that-had-no-room-were-forgotten) that wastes little. With 47 it is 94 MiB for 4 MiB of room, on a machine where 30 MB/s cost a fifth of a core. A new leader got the same 94 MiB at once.

**Wrong guesses.** The gateways' resends, their garbage, and [P642](P642-sessions-crawl-after-an-outage.md). The gateways were full too, but with explaining the long waits.

| option | |
|---|---|
| The receiver grants windows | Exact, but a new field in every frame, and a grant that is lost or late stops a stream. |
| Always divide the window among the peers | In a grid of 48 that is 87 KiB. A move's burst would then take several round trips, while its service is frozen. |
| Ask the peers one after another | Does nothing for a new leader, to whom all send unasked. |
| **A slow start after a loss or a new leader** | Chosen. The sender begins with its share of one window, and adds what has lately been acknowledged, until its backlog has gone. A healthy stream is untouched. |

Only the last was built (`pacing.SlowStart`). At first the registry counted as a sender, which halved the first window of two groups. One size in a test of two full groups then ran into [S29](S29-two-full-groups-wait-for-each-other.md), as one size in five does.

**The test.** In `TestWhatManyGroupsHaveHeldForOneIsNotSentOverAndOver` (`sim`), twelve peers sent 9.2 times what they had held. Now they send 1.24 times.
