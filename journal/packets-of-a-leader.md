# The packets of a leader with 47 peers

**The problem.** On 343 machines of 2 cores, 610bd599 refused 24% of the calls of `full-grid`, with a median of 211 ms. A usual leader's process took 0.72 cores and its tunnel 0.75, and the machine was denied 0.25.
Its followers' machines used 0.58. It sent and received 17,000 packets a second. On those machines a packet costs 50 to 75 µs, and a lone one 160, with the hypervisor's part, which comes out of the same 2 cores.

The other runs on separate machines are of a stand-in: a hot and a usual group with a machine for each replica, and 46 light groups with one machine each. Each row is one run. **The light groups' crowded machines set its p99.**

| | refused | p50, ms | hot leader: packets/s; MB/s sent; its machine's cores | usual leader |
|---|---|---|---|---|
| fixed rounds, one packet from a follower, gateways in rounds | 1.2% | 55 to 90 | 13,700; 63; 1.53 | 12,100; 37; 1.32 |
| and carriers, gateways clocked by answers, a budget of three gaps | none | 57 | 7,400; 63; 1.44 | 8,600; 37; 1.20 |
| and relayed entries | none | 56 | 6,500; 37; 1.32 | 7,100; 21; 1.16 |

The p99 was 204 and 206 ms in the last two. The run that would have told carriers from the other two changes of their row did not start.

## The causes, and what was done

| cause | now | by itself |
|---|---|---|
| The pause between rounds was [eight times the time of a send](pacing-streams.md). Through a tunnel a send only queues the packet | 300 µs for each frame | a usual leader had about 17,000 packets a second at 150 µs, 15,000 at 220 and 12,500 at 420 |
| An entry's handlers had one gap. A leader that was short of CPU left a backlog, whose entries have no gap, and so had more packets | three gaps, and two in a backlog | with three times the budget the median fell by 43%, with a standard error of 23. For a backlog, single runs of `throughput --scale 1.2` on one machine gave 160,000 and 249,000 calls/s, though the first was denied more CPU time |
| Each gateway sent a frame for nearly every call, and TCP acknowledged every second | a frame waits for the group's next answers (`router/frames.go`) | not measured. Rounds of frames came first, and saved little where a gateway's load was uneven |
| A follower's acknowledgement and hash were two packets, which drew a third | the first waits for the second, if that is near | 2% of the hot leader's machine, with an error of 1 |
| Followers that were taking entries got heartbeats too | none | about 500 packets a second, by counting |
| A leader exchanged 94 packets with its peers for each entry | three followers [carry](../internal/replica/carriers/parcel.go) them | most of the second row, by counting |
| It sent each entry six times | three followers [pass it on](../internal/replica/consensus/relays.go) | the third row |
| It copied each entry for each follower, and collected its garbage two to five times a second | one buffer; a collection every 2 s, within 80 MiB | those copies were 27% of a hot leader's allocation. The slack costs 45 MiB, and its gain was within the noise of a busy machine |

The errors are from `experiment/many-peers-sweep`, which draws every setting anew each 2 s. It showed no gain from not spreading on two cores, from helpers that yield between shards, from the kernel's usual time slices,
from a shorter `BusyGap`, or from batching large entries. Its hot group was overloaded, so only large effects on the waits could show. A late entry now lets the next be early, which it could not show either: that is kept by reasoning.

## Carriers

[An earlier design](who-carries-streams.md) had followers only send, so the leader still received from every peer, and gained nothing. Now both directions pass through the same pair of followers, and each carrier gathers what comes for up to 4 ms.
The stream's protocol is unchanged. A path is used only while stamps come back by it within 100 ms, so a failed carrier costs about that long, and then one resend.

**What it costs.** Each crossing has two more hops: a call spent 12 ms between groups, where it had spent 5 or 6. Two more machines can delay it. So a leader has carriers only from 24 peers in a round.

| not built | |
|---|---|
| Routing through other leaders, in rows and columns | Each waits for a further round, and the busiest machines do the work |
| Gateways as hubs | No packet of its own at a leader, but calls between services would depend on gateways |
| Making all groups' entries in phase | The slowest of a burst's callees would usually miss its beat |

The number of carriers, the time to gather and the pause with carriers were not searched. `experiment/carriers-sweep` is for that, and has not run on separate machines.

## One machine

`groups-4` on 3 cores and `groups-48` on 32, at half their rates for 7 s, three runs of each, alternately.

| | 610bd599 | with carriers | with none on the leader's machine |
|---|---|---|---|
| 4 groups: µs a call | 339, 325, 327 | 329, 324, 327 | |
| 48 groups: µs a call | 299, 292, 309 | 371, 408, 364 | 279, 279, 288 |
| 48 groups: p50, ms | 489, 471, 696 | 868, 1,900, 1,200 | 251, 255, 319 |

The last column is from a second series, in which 610bd599 had 335, 288 and 295 µs, and was denied more CPU time. Each build also has other changes than these.

**A wrong guess:** that carriers could do no harm there. They relieve nobody on a shared machine, so a follower on its leader's machine is never one.
A call costs less than 1.3 times as much at 48 groups as at 4. But 147 replicas saturate that machine and its disk, and so batch far more: it is weak evidence.
