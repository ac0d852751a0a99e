# P5203: deltas followed each other on a slow link

**Found by** `TestAReturningFollowerCatchesUpWhateverBecomesOfItsHelper`, in its case of a slow link. It failed at 4 of 30 shifts, and at none with 409739d9.

**The cause** came with [S4103](S4103-a-delta-kept-its-follower-unadmitted.md)'s fix: the log now shares the link with a delta.

- A second round is meant to be far shorter than the first. Here each was longer, 0.5, 1.9 and 2.9 s, and all three were fetched.
- After a delta the follower waited 3 s for entries that its new state already had. Its gauge took that for the time of one entry, forecast a replay of six minutes, and began another delta.

**The fix** (`catchup/fetching.go`, `gauge.go`). A round that is no shorter than the one before is the last. The gauge measures nothing until the log has reached the state. I didn't try each alone.

**The test** is unchanged, and passes at 100 of 100 shifts.
