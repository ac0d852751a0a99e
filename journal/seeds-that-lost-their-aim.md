# Seeds that had lost their aim

**The problem.** After the redesign, 20 mutants were [put to named tests](which-runs-count.md#the-mutants), and nobody knew whether seeds still caught them. A named test holds one course of events.
If seeds no longer reach a state, they find no new bug in it either.

**How it was measured.** One mutant takes hundreds of seeds of 2 to 4 s. So several were built into one program, which ran 250 to 300 seeds, and each seed that failed was then replayed with each mutant alone, and with none.
That works for mutants that rarely strike. Each figure below is the first seed that was seen to fail, in one hunt, and any change to the core deals the seeds anew.

| mutant | before | change | then |
|---|---|---|---|
| `release-before-the-takeover-is-stable` | not in 120. Nor in 120 at d62a20c | a new trial | wide 11, and all 7 of that trial's seeds |
| `truncate-beyond-the-stable-index` | not in 120 | the same | wide 11, and 5 of 7 |
| `rebase-at-the-commit` | not in 300 | a replica that returns in that trial | wide 50, and 8 of 30 |
| `take-over-with-a-wrong-copy` | not in 300 | wrong pages from a sound replica | 7 |
| `rows-undo-a-migration` | not in 300 | the registry hears late of a migration | 39 |
| `rely-on-old-disks-without-a-power-cut` | not in 400 | hunted by wide seeds | wide 161 |
| `a-full-window-is-never-polled`, `tag-copies-by-epoch`, `keep-the-code-of-a-failed-migration` | 12, 16, 64 | | |
| `jump-on-the-replicas-word-alone`, `leader-needs-no-witnesses`, `judge-a-deadline-by-the-calendar` | 138, 138, 185 | | |
| `wall-time-never-goes-back`, `expire-calls-by-an-unsettled-clock` | 385, 471 | | |
| `delete-nothing-that-is-in-a-move`, `charge-arriving-writes-to-nothing`, `give-up-a-state-at-the-takeover` | wide 7, 30, 48 | | |
| `lead-on-with-too-few-copiers`, `erase-on-the-stable-index-alone` | wide 183, 250 | | |

`leader-ignores-its-followers-commit` was not hunted again: it has survived thousands of seeds since before the first release.

## Why they had been missed

- **The holders.** Ordinary seeds leave holders behind, and then mend everything. But a replica that lacks the copy now gets it from a peer within a second, and nothing leaves a group until a majority has run the takeover.
  So an early release or an early cut of the log leaves a state that can still be rebuilt, as long as the source is up. The new trial takes the source and the leader away, and demands reads.
- **The wrong copy** came from a replica that had diverged. Every replica now compares its hash with the log at once, so that one stopped serving before its first page. Seven times in ten its pages are now wrong while its state is sound.
- **The migration.** Its new rows came within 100 ms of the order, mostly before the module had been compiled.

A wrong guess: that `release-before-the-takeover-is-stable` was lost in the redesign. The journal's "seed 1" was from an earlier commit, before peers lent copies.

## The surge

It had been kept away from tenants, because a quota of CPU might take minutes to pay for it. Since its calls are sized by the seed's limits, that takes 18 s. It now strikes any service, and one without a quota for up to 2 s, not 0.5.
100 seeds with tenants passed. Its calls stay sized by `Host.DefaultWork`: with a fixed size, a seed whose entries may run for a microsecond would need hours.

## Revival

A wide trial backs the grid up, destroys a group at some phase of a move, and revives its services while calls, moves, migrations and faults go on. It found no fault in the product. Two failures were its own:
calls that overloaded a service for good under tiny limits, and pages larger than a drawn limit on a handler's writes.

The witness numbers its calls from its own state, so a revived one used numbers again. At first the audit let each callee see them go back once, and checked those calls no further. Revival seeds drew no deadlines, and restored grids checked none.
Now the simulation tells the witness where its numbers begin, and remembers that by the handler's seed, so that a replay gets the same. All four exceptions are gone, and the first 200 seeds found [L600](bugs/L600-a-lost-call-ran-after-the-revived-ones.md).

## Three excuses that were taken back

| excuse | why it was made | now |
|---|---|---|
| A move may be aborted if a majority of its source can write no checkpoint, for the tables written since its disks filled | A simulated disk never freed a table. In one seed a checkpoint every 15 ms used up a reserve of 1 MiB, with a state of 12 KiB. | Gone. A seed's disks are compacted. |
| No read is demanded of a group whose reserves are used up | The same | Gone |
| A deploy may be refused for want of room for its module, once the seed has lowered any budget | That refusal is right | It must name a group of that deploy, whose budget was low while the command was under way. |

Counting what Pebble's own compactions free would end exact replays. So a seed reads the store's live size, and frees the rest of the tables. It waits with that until the disk refuses clients' calls, so that
seeds still reach the ranks above that. It frees nothing where a real compaction would have had no space. 2 of the first 99 seeds of that trial came so far.

## The hunt, side by side

The mutants were hunted one after another, each with all workers. So each cost at least a seed for every worker, and the wait for the slowest, though half of them are caught by their first three seeds.
Now they take turns at the workers, and a wide mutant gets only the seeds of its own trial, which are one in 13. A seed that also fails without the mutant is an error, where it used to count as a catch.

That hunt found two that had lost their aim:

| mutant | before | why | then |
|---|---|---|---|
| `lead-on-without-commits` | not in 300 seeds of its trial, nor by its own scenario | Since entries run before their commit, such a leader rolls back for a checkpoint after 34 s, and hands over for that reason. Both allowed a minute. | Both demand the times of D85. The scenario catches it, and the 29th seed. |
| `keep-the-code-of-a-failed-migration` | 205 | The registry heard of the failure at once, and its row put the old code back. | It hears late of a failure too, while the service is called: 57 |

## Replicas that moves outpace

Two trials waited a minute for all replicas to be ready at once, while the operator kept moving services. Wide seeds 1000204 and 1201017 failed there at `610bd599`, 2 of 700. Every unready replica had drawn
pages of 128 bytes, and needed many seconds for each copy. Moves [don't wait for such a one](bugs/S531-a-replica-left-behind-lost-ground.md), by design, since it would cost each of them 10 s. So the demand was more than is promised.
It stands as it was, unless each unready replica has passed one late takeover in that minute and is late again. Then the operator rests, and they have another minute.

## Rests that fill a wait

One wide seed in about 4,000 had lowered `Host.HoldUp` to 20 ms, and gave a service two handlers of nearly a second. It rested for 37 and 30 s, as that limit says, where the default gives 7.
A wait now counts from the end of such a rest, if that is over 10 s and the seed has drawn the limit. The simulation works the rest out from the handler's length, and doesn't ask the host.

## A leap that never came

In seed 1702086 a service could save one outcome, so 207 calls waited for the simulation to let their records' lifetime pass. That waited for all replicas to be ready. But a follower that could have one entry of one call in flight
never caught up with the resends of those calls. Once the faults have ended, the leap now waits 20 s at most. No demand has changed.

## Two seeds that had not been traced

Wide seeds 21 and 24 had failed on builds that were never kept. At `a32aa662` they draw a revival, and 163 limits, which fits what was noted of them. So each was run there with its setup as drawn, and up to 100 different courses of events.

| | |
|---|---|
| 21, promise 1 | 4 of the first 81 runs. Each time a revived service had said `expired`, rightly, 2 to 16 ms before the simulated operator learnt which services were revived. `e9dc6429` had since mended the check. |
| 21, other failures | 3 took a refused export for an empty one, which `5535d9ba` had mended. 2 were [S603](bugs/S603-a-diverged-leaders-seal.md). |
| 24, slow moves | None of 100 runs failed, and the longest took 47 s. Its slowest move took 15 s, of which 11 were the copy, with 17 of the limits on transfers lowered. |

## A staged copy that was given up

In wide seed 1901160 a source kept 6 bytes of changes, so a replica with pages of 128 bytes had to begin its staged copy three times, and gave it up for a minute, as designed. Its group had only a bare majority left.
After half of the wait, the operator now finishes such a move though it isn't ready. It must still end within the wait.

This allowance, and those for outpaced replicas and for rests, were [narrowed by their second reader](checking-changed-tests.md#the-seeds-new-allowances-and-a-second-reading-of-the-rest). All have since been [taken out](strict-checks.md).
