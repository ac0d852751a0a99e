# A catch-up that outlives its sender

A replica with an empty, old or damaged disk needs its group's whole state, and needs it from one moment. It used to read one
pinned checkpoint of one peer. If that peer died, it waited 15 s for it and began again from nothing. A move's copy had no
such limit. A state of 4 GB takes tens of seconds to fetch, and a group that has just lost one machine is the likeliest
to lose another.

## Options

| option | what it costs | |
|---|---|---|
| Begin again | 15 s, and all that had been fetched | the old behaviour |
| Bring a half-read image up to date with the tables of later checkpoints, as a move's rounds do | Every peer must keep all its checkpoints' tables in advance, for all spaces, since any of them may become the sender. Copies that are arriving are ingested outside checkpoints, and a dropped space leaves no pairs, so neither fits | considered, not built |
| **All followers pin the same index** | one entry, one checkpoint on each follower at the same moment, and its files for the length of the catch-up | chosen |

Replicas cut their checkpoints at random moments on purpose, so no two have one of the same index. But they can be told to.
The replica that needs a state says so in its standing, the leader puts `pin_image` in an entry, and each sound follower cuts
after exactly that entry. If it is still writing an earlier checkpoint, it applies nothing until that is done. The leader takes
no part, because its callers would wait.

## What had to be got right

- **Images of one index are not quite equal.** Each replica fetches its own copy of an arriving service, and the saved state
  says how far its verification is. So the sender may change at any key only inside a space that the host lists as identical.
  Anywhere else the receiver erases back to the start of that space, or of the saved state, in one step with the change of sender.
- **The list is of the spaces that agree, not of those that differ.** The first design listed the moves that were arriving at
  the image's index. But an image is pinned after its checkpoint is written, and by then it may hold pages of a move that began later.
- **The saved state may come from one peer and a copy from another.** So a saved "verified" is no longer believed after any
  restart. Only the copy's own record counts, and a copy without one is read back again.
- **An image is named by its index and its trace.** Two sides of a partition can each have a state
  [confirmed](disputed-states.md), so the index alone could join the halves of two different states. With the trace, the second
  sender needs no confirmation of its own, which also saves a round trip to all peers.
- **A slow sender is not a dead one.** Changing senders is free inside an identical space, and is done at the first timeout or
  lost connection. Elsewhere it repeats pages, and a lossy link could keep a large space from ever being finished. There the receiver
  waits 2 s, and gives every second fetch to the old sender.
- **No recovery may depend on a commit.** A group may be unable to commit until this replica is back. After 1 s it takes one
  peer's own checkpoint, as before. A follower whose disk is full takes no part either, since it must keep applying the entries that free it.
- **The receiver asks the leader, not the peer that it fetches from.** Then the peers keep nothing for any one receiver but a lease,
  which the receiver renews on all of them each second.

## Figures

In the simulation (`TestCatchUpGoesOnWhenItsSendersDie`), a state of 3.8 MB is fetched exactly once although two senders are
killed, lose power or are cut off. With `pin_image` ignored, which is the old behaviour, each of these begins again. With no
renewals they do too.

On real processes: a group of five, one service of 3,815 MiB in values of 2 KiB, and 3,000 scattered writes a second. A follower
is wiped 12 s into the traffic, and its sender is killed halfway.

    go test ./internal/testing/bench -v -run TestCatchUpOutlivesItsSender -catch-up-mib 3815

All five replicas shared one disk, on a machine of 32 cores that was busy with other work. There were two runs, and no control.
Times count from the wiped replica's start.

| | first run | second run |
|---|---|---|
| the machine's load average, at the start and the end | 126, 67 | 49, 16 |
| first page | 0.2 s | 0.4 s |
| sender killed | 18.2 s, at 1,910 MiB | 13.3 s, at 1,913 MiB |
| another sender seen, by a health report that is renewed at each tick | 0.21 s later | 0.15 s later |
| has the state | 40.5 s | 25.9 s |
| has replayed the log, and is ready | 58.8 s, after the traffic had ended | 32.7 s |
| **fetched, for 3,816 MiB of values and their keys** | **3,854 MiB** | **3,854 MiB** |
| callers' p99, and longest wait | 170 ms, 348 ms | 12 ms, 43 ms |
| calls answered, none wrongly | 180,000 of 180,000 | 225,000 of 225,000 |

The first run failed, by a mistake of the test: it kept the killed sender down until the catch-up was ready, and the benchmark's last
check took that for a crash. The second run restarted the sender as soon as another had taken over. The test now keeps it down until
the state has been fetched. The first run's long waits came in the
last seconds of the fetch and during the replay, and were spent applying and flushing on the leader. Whether the catch-up or
the machine's other work caused them is not known. In the second run the longest wait came 15 s after the catch-up had ended.

Random seeds have a fault that kills a catch-up's sender. All of 600 seeds passed, and then all of 400 with every limit drawn. In 39
and 19 of them a catch-up changed its sender, in 10 and 4 it was rewound, and in 37 and 75 it took an unshared image.

## What is left

- A group of three has one follower to read from, so it gains nothing.
- It fetched 95 and 150 MiB/s, far below its allowance, with one page in flight. What bounds it was not looked into. It now has [several](pages-in-flight.md).
- A sender that restarts has lost its image, though its last checkpoint may be that very one.
- The followers' images stay pinned for the 40 s of their lease after the catch-up has ended.
