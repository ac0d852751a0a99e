# Waiting for a follower that is behind

## The problem

A group that loses a minority [stands until the rest are level](bugs/S2751-a-needed-follower-is-behind.md). Nothing here was kept, so that bug stays open.

A trace had one group of five at 12,000 calls a second, and a follower that ran for 10 ms in each 100. Its delta took 3 to 5 s, since it was also taking in 350 entries a second. So it was 1,500 entries behind when two others
were killed, and it replayed those for 10 s. No peer had a later checkpoint, and none could write one: its state was eight entries past the last that was verified.

## A peer runs its log again

Commit `a473c91f` has this, and `68b02048` took it out.

A follower that counts, and has 2 s of replay while nothing is committed, says so in its ask. A peer whose checkpoint has waited 200 ms to be verified compares that with its own time for the same entries.
If it is over twice as quick, it goes back to its last checkpoint, stops at the last verified entry, and offers that state.

| the longest wait | without | with |
|---|---|---|
| simulation: a follower that is 20 times as slow, six seeds | 15.7 to 17.0 s | 2.1 to 2.4 s |
| simulation: the test of S2751, eight seeds, with a first form of the rule | 6.6 to 7.3 s | 3.7 to 4.3 s |
| `weak-majority` on 32 cores, three alternating pairs | 9.5, 8.2, 10.0 s | 9.2, 8.2, 9.3 s |
| one group on shared cores, with a cache that outlives a delta; one run | 8.4 s, and it stood for 4.3 | 8.0 s, and it stood for 3.6 |

The wrong guess was that the peer's replay would be the long step. The follower had its offer after 0.7 to 1.3 s. But it then needed 3.1 to 3.8 s for 10 to 17 MiB, and opened its state anew. The simulation charges next to nothing for that.
It could also do harm. A delta brings all that has changed since the follower's own checkpoint, however little it lacks. On separate machines one took 14 s, in place of a replay that was put at 9.

It would be worth building again if a delta cost its receiver a fifth of what it does.

## Other options

| | |
|---|---|
| A follower that loses ground asks once its replay would take 2 s, and not only at a lag of 2 s | With the peer's replay, the test of S2751 waited for 2.8 to 4.2 s in twelve seeds. It would add deltas on every crowded machine. Not kept. |
| The needed follower puts off its checkpoints and compactions | In profiles of two of such a group's three replicas, applying entries was 64 and 71% of the time, and no background work showed. Not built. |
| Entries are sized by the needed follower's time | They took it 400 to 500 ms each, and up to eight wait. Smaller ones might shorten the later calls' waits of 2 to 3 s, but not the longest. If its cost is for each entry, they would shrink without end. Not built. |
| A replica campaigns later for the time that its host steals | On separate machines an election chose a hot group's slowest machine. But that one was denied only 7% before it led. It differed in its CPU time for the same entries, 1.1 cores against 0.8, which only the lost leader could have compared. Not built. |
| Such a leader gives way sooner | It led for 4 s. It was the third in 30 s, and so had a patience of 1.6 s ([S630](bugs/S630-a-hand-over-swamped-its-leader.md)), after a window of 1 s. Not changed. |

## After a whole group's outage

On separate machines a power cut of 1.5 s [cost waits of 5 to 6.5 s](eight-groups.md#power-cuts), and the first leader's hand-over was blamed. A group of three on shared cores, killed twice for 1.5 s, waited for 4.1 and 3.5 s with no hand-over at all.

| the first of those | |
|---|---|
| down, and starting | 1.9 s |
| until a majority had replayed its logs | 1.3 s |
| until the calls of those 3.2 s had been served | about 1.3 s |

Services take turns, so the oldest call may wait for nearly all three. The replay is bounded by [the checkpoints](restarting.md), at 2 s with the files in the page cache, which a power cut empties. So the hand-over is probably a small part, and nothing was changed.
