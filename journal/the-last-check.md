# The last check before the release

The product's code has not changed since 2e4c6c6a. The other rows are of earlier tries, and the soak was not repeated.

| what | commit | result |
|---|---|---|
| the whole check from outside | 2e4c6c6a | [held](runs-of-the-outside-check.md), with its time limits tripled and its disks in memory |
| 10,000 seeds from 11000000, and 500 wide ones from 11100000 | 2e4c6c6a | all passed |
| the mutants | 2e4c6c6a | all 68 were caught |
| the whole check from outside | fb27ab3b | [failed on progress](runs-of-the-outside-check.md), with no wrong answer |
| five minutes of its overlapping faults, on 2 groups with disks in memory, seed 7411 | 7e114c03 | every promise held |
| 3,368 seeds from 7000000 | fb27ab3b | one failed, see below |
| 7,000 seeds from 7200000, and 500 wide ones from 7100000 | 7e114c03 | all passed |
| the mutants | fb27ab3b | all 67 were caught |
| [the soak](many-groups.md#the-soak) of an hour, on a new seed | fb27ab3b | all 1,798 moves were done, and every answer was right. After 49 minutes no node had over 57 open files or 67 MiB. The sampling before that had failed |

**Seed 7000049 failed on both commits, and its check was wrong.** In a restored grid, one group's followers were an entry behind whenever the seed looked, for a minute.
The backup held deferred replies that would never be given, and no client waited for them. The seed had drawn a `ReplyTick` of 100 ms, so three services made 32 entries a second. After their two minutes the replies ended, and the group logged nothing for the next five.
In just that case the followers must now keep up within 250 ms, and be level once those replies have had their time (`awaitFollowers`).

The first guess was that a resting service kept the group logging. That was a bug too ([S690](bugs/S690-a-resting-service-kept-its-group-logging.md)), and with its fix the seed passed, but only by taking another course. With the fix in the restored grid alone, it failed as before.

**Seed 1062 ran in three ways:** 9 of 110 runs differed. They parted while a copy was being scrubbed, since the number of steps depended on the tables that Pebble had compacted by then.
Drawing no step under 512 KiB only hid that. See [replays](replays.md).

**`TestACrowdOfLongHandlersDoesNotHoldUpANeighbour` failed once** in a whole run of the tests, beside the soak and the check from outside: a wait of 10.3 s, against 10.1. That was [S681](bugs/S681-a-crowd-outlasted-its-groups-wariness.md).

**Two searches that found nothing.**

- *Does an idle group stop logging?* 173 seeds from 9000000 were run on after their end. 171 fell silent within 130 s. In two, a service looked at its sessions or its history once in each `OutcomeTTL`, as it is meant to, and that was drawn at 4 s.
- *Does the allowance for rests (`noteRest`) hide anything?* It applies to wide seeds that have long handlers and a lowered `HoldUp`: 129 of 8,000 from 9100000. All passed, and no wait was seen to need it. It stays, since two rests of 40 s are rightly longer than a wait.
