# Catching up in spare time

**The problem.** In `lost-zone` calls waited for 3.7 to 4.3 s, when the killed zone *returned*.

## The cause

The report has each node's cores, second by second. The twelve replicas that came back took 1.0 to 1.3 cores each, which is more than a leader, for twelve seconds.
Nobody was waiting for them, but Linux gave each of their four threads as much as a leader's one. The worst calls' time was all in leaders' mailboxes.

By reading, a second rule made it worse. A replica [stops spreading its work](spreading.md) when other processes fill its machine, so a leader had one core just when it had a backlog.

The calls did not wait for the returning replicas' hashes, and none of those took the lead or fetched a whole state.

## Options

| | |
|---|---|
| A fixed pace, such as a quarter faster than the group | It would slow every catch-up on a machine of its own, where there is nobody to harm. Not tried. |
| Rest while the leader reports delays, as copies do | Its own leader is not the only one on the machine, and the news comes after the harm. Not tried. |
| Fetch a peer's state, and replay nothing | That is cheaper only for a small state, and loads the replicas that serve. Not tried. |
| **Threads with a low priority** | Chosen. The kernel gives them just the time that is left, and on a machine of its own that is all. |

Priorities were [rejected for copies](background-threads.md), because a starved thread holds up its process's garbage collector, and so its calls. This process has no calls.
Two things can still go wrong, and [`catchup.go`](../internal/replica/catchup.go) has a condition for each: the group may come to need the replica, and the machine may never have time to spare.

A thread can't raise its priority again without privileges, so the lane hands its entries to other threads. Those that decide whether to spread count the time of such threads as idle.

## Figures

`lost-zone` cut to 25 s, so with the kill only, on 32 cores. The two parts were not measured apart.

| | 610bd599 | with this |
|---|---|---|
| longest wait | 2.97 s | 1.01 s |
| seconds with a wait of over 100 ms after the return | 11 | 2 |
| until the last replica has caught up | 12.7 s | 16.2 s |

That is one pair of runs. In two more the host took away half of the cores, so the grid was overloaded from its first second. Their longest waits were 15.8 and 2.7 s before, and 3.8 and 5.6 s after.

Two groups on five cores, at 22,000 calls/s, waited for 1.7 s and refused 10,400 calls. They then waited for 0.7 and 1.1 s, and refused none. With the cut too, at 20,000, the longest wait was 1.15 s.

## What is left

The first second. A replica replays its own log at full priority, since it can't know yet whether it is needed. And a leader reads the entries that it lacks from the disk, on the
lane that also takes in calls: 0.2 s of waiting in a trace of that second.
