# The last check of format 26

These ran on one crowded machine, and fixes followed them. So none of them vouches for the final code.

| what | commit | result |
|---|---|---|
| the mutants | 74e9c836 | all 69 were caught |
| 1,500 wide seeds from 600000 | 22c3a71f | two failed: [S1920](bugs/S1920-a-returning-holder-was-asked-late.md), and the one below |
| 3,307 seeds from 610000 | 22c3a71f | one failed: [S1921](bugs/S1921-a-slowed-service-was-never-frozen.md) |
| 500 seeds with rollouts, from 520000 | 74e9c836 | all passed. 520350 takes 151 s |
| 1,000 seeds from 720000 | b11da193 | all passed |
| 200 wide seeds from 730000, and 200 with rollouts from 740000 | 6f1ba742 | all passed |
| a soak of an hour | 22c3a71f | no call was lost, repeated or reordered. See below for what was late |

**Wide seed 600540 still fails, and its check is unchanged.** It drew a `HoldUp` of 20 ms, and its handlers went on taking up to 0.8 s after the faults had ended. So a service rested three times in a row, as the manual says it may, and its calls waited for over the seed's minute.

**The soak** had three groups of 3 on real processes and ext4, on three cores that other tests used too. There were 536,238 calls, 4,589 moves, 85 backups, two restores, and 352 kills, stops and power cuts. Its checker judged 145 rules, and three broke:

- Once in 44 times, a restarted follower was not ready in time. It stayed about 1,000 entries behind for two minutes amid moves, and then caught up. That is like [S1280](bugs/S1280-a-slow-follower-is-never-ready-amid-moves.md), and was not traced.
- Two of 122,869 calls that no fault should have touched were late: one took 4.5 s, and one timed out after 2 s. Both met a fault of the registry. They were not traced.
- The checker expects a repeated upgrade to migrate again, which L807's fix has ended.
