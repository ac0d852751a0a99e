# One view of the followers, and one ranking

**The problem.** Ten places gave up the lead, and each chose its successor by its own tests. Two of them could pass the lead back and forth
(as in [S530](bugs/S530-the-lead-is-offered-to-a-replica-left-behind.md)), and each pair had been mended by itself. Two protocols asked followers whom they reached: the pings of [a slow leader](slow-leaders.md), and a canvass of six steps.

## Options

| | |
|---|---|
| A score: each shortcoming is worth some milliseconds | A missing state or link has no price in time, and weights would need tuning. |
| Keep the branches, and share their tests of a successor | Their order would still be the only thing that keeps one from undoing another. |
| **Each replica has a set of flaws, in one order of gravity** | Chosen: [`rank.go`](../internal/replica/handover/rank.go). Sets compare as numbers, so while flaws stay with their replicas the lead moves once. |

A flaw of the leader's counts as a follower's too, until that one has shown otherwise. So dead replicas, which no leader would reach, move no lead.
An answer to a ping now says whom its sender reaches, which replaces the canvass. Such an answer may be 0.85 s old, so a leader lacks space for a second before it gives way for that.

A successor's lag was bounded at 384 entries. That is 0.4 s in one group, and 8 s in a full one that makes an entry every 20 ms. It is now bounded at 500 ms.

## A follower that would be as overloaded

On [the full grid](the-full-grid.md) the longest waits began when a full leader gave way "for lack of CPU time". Its ticks were late because of its load, and a follower's were on time only until it led.
Now, while a leader has entries to run for over half of the time, a follower is taken to have its late ticks too, scaled by how much faster it runs the same entries. So it must be three times as fast.
`TestAnOverloadedLeaderDoesNotGiveWayToAFollowerThatWouldBeToo` fails without that. It has not been tried on the full grid.

The price: a full leader whose neighbours take half of its core stays, though a follower would do better. The process's own CPU time [now tells](denied-or-full.md) the two apart, if it is left under a quarter.

## What was not merged

- **The dampers.** Flaws that follow the lead around need patience, and the promises give them different times: a cut link must be left in 3 s, while the third slow leader waits for 51.
  So slowness keeps its backoff, and links, space and zones share `LeastTenure`.
- **`checkProgress`** stays in consensus, as a last resort that needs no reports.
- **The wait for stragglers.** Without it the test of [P1901](bugs/P1901-moves-wait-for-a-straggler.md) passes. But its follower is then 14 moves behind after 24, and losing ground, and a follower that has restarted is not ready in 25 s.
  No view of the followers can mend both that and [S1280](bugs/S1280-a-slow-follower-is-never-ready-amid-moves.md): if a follower can't carry the moves, either they wait or it falls behind.
- **The rest of [S176](bugs/S176-a-leader-hears-too-few-roomy-disks.md).** No replica that the leader hears would lead better, so no ranking helps.
