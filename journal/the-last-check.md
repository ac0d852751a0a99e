# The last check before the release

fb27ab3b lacks the last two fixes, L650 and S630. 7e114c03 has them.

| what | commit | result |
|---|---|---|
| the whole check from outside | fb27ab3b | [failed on progress](runs-of-the-outside-check.md), with no wrong answer |
| five minutes of its overlapping faults, on 2 groups with disks in memory, seed 7411 | 7e114c03 | every promise held |
| 3,368 seeds from 7000000 | fb27ab3b | one failed, see below |
| 7,000 seeds from 7200000, and 500 wide ones from 7100000 | 7e114c03 | all passed |
| the mutants | fb27ab3b | all 67 were caught |
| [the soak](many-groups.md#the-soak) of an hour, on a new seed | fb27ab3b | all 1,798 moves were done, and every answer was right. After 49 minutes no node had over 57 open files or 67 MiB. The sampling before that had failed |

**Seed 7000049 fails on both commits, and is not mended.** In a restored grid, one group never stops logging, so its followers are one entry behind whenever the seed looks.
With that seed's limits its services are made to rest again and again, and a resting service is known to make a group log. No answer is wrong.

**Seed 1062 ran in three ways:** 9 of 110 runs differed. They parted while a copy was being scrubbed in steps of 64 KiB, whose number depends on the tables that Pebble has compacted by then, in real time.
Seeds now draw no step under 512 KiB, and 120 of 120 runs agree. So seeds scrub in several steps less often, and a larger copy could still do the same.

**`TestACrowdOfLongHandlersDoesNotHoldUpANeighbour` failed once** in a whole run of the tests, beside the soak and the check from outside: a wait of 10.3 s, against 10.1. That was [S681](S681-a-crowd-outlasted-its-groups-wariness.md).
