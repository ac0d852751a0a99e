# A leader that is denied CPU time, and one that is full

**The problem.** A throttled leader cost its callers 0.2 s if its followers missed it, and otherwise 1.3 s. And a leader that was merely full still gave way.
Both came from one measure, late ticks, which can't tell who has taken the time.

## Why it took 0.8 s

A quota of under half of each 100 ms makes every tick 50 ms late. Three waits followed each other:

1. The mean over a second, less its worst sample, reached 30 ms at the fourth tick. Only then were followers pinged, and each needed two pings to say that it reaches a majority.
2. The leader then had to be slow for 200 ms.
3. A leader that has had entries to run for half of the last second counts as [overloaded](ranking-leaders.md), and needs a follower that runs them three times as fast. By means over a second, that showed only after most of a second.

The third is why the simulation's idle groups had done better than real ones.

## Options

| | |
|---|---|
| Shorter windows for all measures | A crowded machine would hand over at every hitch. |
| Followers campaign against a leader that is silent again and again | An election passes no backoff on, so under a quota that only leaders use up the lead would go round for ever. |
| The watchdog's record of when the process was stopped | It is exact, but its timer and the tick wake in any order, and the simulation has none. |
| **Read the process's CPU time at each tick** | Chosen: [`denial.go`](../internal/replica/handover/denial.go). It costs twenty system calls a second. |

Two ticks in a row that are 40 ms late, while the process used under a quarter of its cores, are a *denial*. It counts in full and from its start, whatever the load. Pings begin at its first tick,
and a follower answers again as soon as it has heard from a majority. A follower offers no better than its own last tick, so a throttle on all of them moves nothing. The backoff is as before.

| `sick-leader`, cut to 14 s, on 32 cores that waited for their host a tenth to a quarter of the time | longest wait |
|---|---|
| b4b881b5 | 1,386 ms |
| with denials | 250 ms; and 245, in which the followers missed it first |

## The lead went round under a steady load

`TestReturningFollowersDoNotStallALeaderWithLittleToSpare` failed for 3 of 24 shifts of its timing. The return had nothing to do with it. Sending takes four fifths of that leader's time, so its ticks are 10 ms late.
It gave way in the first seconds, its successor 3 s later, and the next when their unrest had been forgotten, after 30 s: sometimes inside the part that the test watches.

Now the lateness of a tick around which the process has used three fifths of its cores is its load's doing, and is added to each follower's figures. None of 20 shifts then had any hand-over.

Two wrong guesses came first:

- To call such a leader overloaded changed nothing. The time for which it has entries to run is measured on the lane that sends, so every follower seemed three times as fast.
- With its late ticks left out, it gave way "for its disk". The same lane times the flushes and the pings.

**What it costs.** A leader that uses most of its cores stays, though a neighbour takes the rest, unless it applies entries four times as slowly as a follower.

## Stale round trips

When all links became slow at once, the leader gave way for its network in 3 of 8 shifts. Followers pinged each other every 500 ms, and so offered a round trip from before. They now ping every 200 ms while their leader
is in trouble, and a ping that is unanswered counts with its age. None of 12 shifts failed.
