# Runs of the outside check

All runs of [the check from outside](../internal/testing/blackbox/README.md) that were recorded, newest first. "This page" below means that description, of which this record was a part.

## The runs of `2e4c6c6a`

Someone who had written none of the product ran the whole check in four parts, each on 3 groups of 7 and 5 cores, and four further runs. Two of those shared the parts' cores. All had new seeds, a tmpfs, and
`--slack 3 --rate 100 --largest 16`. Each was run once, to its end. **All eight passed. In 1,385,221 calls and 20,327 moves no answer was wrong, and no confirmed call was lost.**

| seed | what | calls | moves |
|---|---|---|---|
| 9402 | part 0 | 224,788 | 3,007 |
| 9411 | part 1, with `--autopilot` | 296,620 | 6,657 |
| 9423 | part 2 | 243,596 | 2,607 |
| 9434 | part 3 | 313,837 | 4,453 |
| 9451 | the seven scenarios of full disks, 2 groups of 3 | 114,988 | 1,274 |
| 9481 | three of those, 2 groups of 7 | 35,828 | 492 |
| 9463 | the build of `--carriers`, 2 groups of 5, 4 minutes of faults | 74,567 | 869 |
| 9472 | 4 minutes of faults, 3 groups of 7 | 80,997 | 968 |

**Two limits were kept only with the slack.** A call ended 16 s after `restart-loaded`, and one 24 s after `restart-two`, where D43 promises 10 ([P642](bugs/P642-sessions-crawl-after-an-outage.md)). In the timed scenarios a lost leader cost 0.81 s at most, a cut link 1.3 s and a restart 2.0 s.
On a tmpfs a flush costs nothing, so these runs say nothing of slow disks.

## Between `a6524238` and `2e4c6c6a`

These had a tmpfs, 4 cores that were always full, 100 calls a second and `--slack 3`. Two often shared those cores. *Carrying* is the build of `--carriers`. **None is the whole check. No answer was wrong in any.**

| commit | seed | groups | what | result |
|---|---|---|---|---|
| a6524238 | 8101 | 2 of 3 | carrying: `autopilot-stages`, `migrations`, `flip-last` | **Failed,** by the check's mistake: it didn't know that the new method defers its reply, which a later owner may then give |
| a6524238 | 8102 | 2 of 3 | carrying, with the race detector, and pages' memory cleared when it is given back; slack 10 | It found [S730](bugs/S730-first-runtimes-raced.md), and no other race. **Failed:** no backup of that slow build ended between the drill's faults |
| 08ff911f | 8103 | 3 of 7 | carrying: the two new drills, loaded restarts, and 150 s of faults with the autopilot | The drills held. **Failed:** calls ended up to 173 s after the restarts. That was P642, before its fix |
| 08ff911f | 8104 | 2 of 3 | a build in which each flush of a table takes 0.4 s | **Failed,** as it was meant to: see below |
| 448a3488 | 8106 | 3 of 7 | `bystanders`, `restore`, `minority-stays-down`, `holders-wiped`, `flip-minority-down` | **Failed:** a replica that had been down for 33 s was not ready 3 minutes later. It fetched a state twice, and then stayed 1,000 entries behind while moves kept arriving, as in [S641](bugs/S641-moves-outpace-a-slow-follower.md) |
| 13856d27 | 8108 | 3 of 7 | `edges`, `overload`, `tenants`, `move-written`, `restart-loaded`, `flip-minority-down`, `revive`, `rollout` | Those held, `restart-loaded` with 24 s of its 30. **Failed:** a call ended 45 s after two loaded restarts at once |
| 53b48a8c | 8109 | 2 of 3 | all seven scenarios of full disks | held: 140,282 calls, 1,321 moves |
| ed9f1cc1 | 8111 | 2 of 3 | `overload`, `restart-two`, and `restore` from a backup with patches | held: 64,675 calls, 665 moves |
| e5c7a65e | 8113 | 3 of 7 | five drills, `restart-arriving`, `restart-two`, `holders-cut`, `retire-dead` | held: 144,388 calls, 3,165 moves. `restart-two` took 16 s |

By hand, 33 backups were taken with up to 30 writes between them and `--keep 1`, and others were killed beside a prune. Three times a small file was damaged or removed. `verify` and `restore` refused it, and the next backup was whole. All six restores had the source's state.

### Whose fault the findings of `fb27ab3b` were

Seed 8104 had the small caches of an even seed, logs that flush at once, and only its tables slow. That was enough to bring back the symptoms: writing 64 MiB took 11 minutes, a leader gave way for applying entries slowly,
a probe took 4.3 s in `pause-leader`, and 313 of 749 moves were aborted while frozen. With a cache of 1 MiB, a replica applies nothing while its checkpoint waits for the disk.

| finding | at fault |
|---|---|
| `restart-two`, `restart-loaded` | The product: P642 |
| `pause-leader`, `move-written`, the refused probes | The way the check was run: seed 7302's small caches on an overloaded disk. The product did as D29 and D58 say. In 8104 `move-written` itself held, and no probe was refused |
| the later deadlines of that run, and `one-outcome` | The check. It took a refused probe for a call that never ended. Refused probes are now one finding, which still fails the run |
| `flip-last` | The check. It paused the move, cut the destination off, and only then resumed it, so a copy that was not yet complete stayed paused. It no longer pauses, and held in 8104 |
| `flip-early` | Probably that disk too. Its seed was odd, so 8104 doesn't show it |

## The runs of `fb27ab3b`

Someone who had written none of the code ran the whole check in three parts, and two further runs. Each had 4 cores, 100 calls a second and `--slack 3`. They shared their disk with a run of CI, and at times their cores with builds and tests.
Each was run once, to its end. **In 1,160,951 calls and 12,634 moves no answer was wrong, and no confirmed call was lost. But all three parts failed.**

| seed | what | calls | moves | result |
|---|---|---|---|---|
| 7301 | part 0 | 311,749 | 3,239 | **Failed:** a call ended 148 s after `restart-two`, against 30 |
| 7303 | part 1 | 304,783 | 2,198 | **Failed:** the move of `flip-early` took over 90 s. `flip-last` missed its case |
| 7302 | part 2 | 421,587 | 5,801 | **Failed:** a call ended 106 s after `restart-loaded`. A probe took 5.4 s in `pause-leader`, against 3. `move-written` was aborted. 1,923 calls of the Go probes were refused |
| 7305 | four scenarios of full disks, 2 groups of 3 | 85,201 | 963 | held |
| 7304 | `--carriers`, 2 groups, 3 minutes of faults | 37,631 | 433 | held |

| finding | cause |
|---|---|
| `restart-two`, `restart-loaded` | The product's: [P642](bugs/P642-sessions-crawl-after-an-outage.md) |
| The refused probes | Their group took almost 7 minutes to write 64 MiB, with the small caches of an even seed. Calls waited up to 13 s, mostly for checkpoints, and all seven replicas' writers stood in the kernel's queue for the disk. The Go client returned `overloaded`, which the judge takes for a call that never ends. So each later deadline failed too, and `one-outcome`. It lists only ten findings of a kind, so the record was judged again with those calls as refusals: they had hidden no other |
| `flip-early` | The copy was so slow that five replicas came to the damage only after 61 s. They fetched it again, and the move was done |
| `flip-last` | The drill cut the destination from the registry while the move was still copying, and it was aborted after 30 s. Probably the slow copy had been paused before its end |
| `move-written` | The destination took over 3 s to save the last changes. Why was not seen |
| `pause-leader` | There was a new leader after 0.16 s. It gave way 2 s later, for applying entries slowly |

The cores were over 90% busy whenever they were looked at, and some thread waited for the disk up to 90% of the time. To find the cause, those last four scenarios were run alone on a tmpfs, with seed 7302 and 4 cores.
They held: `flip-early` healed in 16 s, and the probe took 0.35 s. That points to the machine, and the failures stand. `tenants` held with its new check of the quota (seed 7307, 2 groups of 3).

## Since the first release

Each had 3 groups of 7 and `--slack 3` unless it says otherwise, on a machine that was busy with other work.

| commit | seed | what | result |
|---|---|---|---|
| 000ee26f | 5391 | the whole check | **Failed,** with no wrong answer. All 12 findings were `flip-last`, which missed its case: its copy stood still at a third while the source was cut off from the registry, and was aborted after 30 s. That was the product's fault: [S560](bugs/S560-a-held-copy-stayed-held.md). One recovery from `damage` took 108 s, beside a run of CI, and was not traced |
| 610bd599 | 6203 | the whole check, on 4 cores | Stopped after 6 minutes, in the fifth drill, with no finding until then and no ledger judged. At 1,000 calls a second the cores were full, and `edges` alone took 224 s |
| 610bd599 | 6205 | the whole check at 100 calls a second, on those cores, often beside a second grid | **Failed,** and was stopped after 47 minutes, at `flip-minority-down`, so no ledger was judged. The drills held. `flip-verified` and `flip-last` missed their cases as in S560. In `flip-late` the copy was held for the operators' small moves: it needed 101 s for 85%, and 90 s after the flip it had not ended, and a replica was not ready. After `restart-loaded` and `restart-two`, calls still waited at the limit of 30 s, which was not traced |

The rest had 2 groups, 60 or 100 calls a second, and shared those 4 cores with another run. **None is the whole check.**

| commit | seed | replicas | what | result |
|---|---|---|---|---|
| 610bd599, 04a285ff | 1 to 4 | 3 | five runs, while [the new drills](what-checks-each-promise.md) were written | All failed, for the check's own mistakes or its flood's dear calls. They showed backups of 50 MiB that took 45 s, after which the wait before a cut was shortened |
| 04a285ff | 5 | 3 | `revive`, slack 5 | held |
| fbe3b038 | 6207 | 7 | `overload`, `restart-loaded`, `holders-wiped`, `flip-late`, `flip-verified`, `flip-last` | **Failed:** `holders-wiped` missed its case, since its group took only about 4 MiB of calls a second, and the log was not outrun in 90 s. All else held |
| fbe3b038 | 6208 | 3 | `restore`, and 2 minutes of faults, slack 5 | held: 49,956 calls, 597 moves. `--autopilot` ordered no move |
| 65645049 | 6210 | 7 | the five new drills, and lost and slow leaders | held: 83,331 calls, 1,577 moves |
| 65645049 | 6212 | 7 | `--carriers`: leaders, links and disks, for 4 minutes | held: 38,623 calls, 390 moves |
| ba4fb1c7 | 6214 | 7 | `--carriers`: `staged`, `holders-wiped` with the short log of an even seed, `flip-late`, wiped disks | held: 63,051 calls, 558 moves |
| 69f8c1fa | 6217 | 3 | two lost leaders, to try `--parts`, slack 5 | held |
| 69f8c1fa | 6215 | 3 | `full-faults`, `full-retried`, `full-restarts`, `full-arrival` | held: 70,039 calls, 764 moves |
| 76c4bb06 | 6219 | 5 | 100 s of the faults that overlap | held: 31,263 calls, 410 moves |
| 76c4bb06 | 6221 | 3 | `overload`, `restart-loaded`, `restart-two` | held: 22,922 calls, 291 moves |

By hand, restores and revivals held beside staged and paused moves, a drained group, tenants and a rollout. Two messages were wrong, and are mended: the export of a revived service spoke of an import,
and an order that finished a staged move counted its time from the staging. A burst took a tenant to 351 KiB of a quota of 200, as the 0.2 s between groups allow.
While services are being upgraded, `revive` often says that an upgrade has overtaken its own. It then succeeds when it is run again.

## The last runs

These are the last before the first release, d62a20c: the whole check on `3c0e5cd`. Up to eleven grids ran at a time, each on 2 to 6 of the 32 cores, and those without a tmpfs shared one disk. That was too much for it: for two minutes, while a grid of 47 groups ran, the cores of the others on it waited for it over half of the time.
*The check* is this page's, at a rate of 40 to 80, with a largest service of 4 or 8 MiB. *Recorder* is a new checker of the kind that is [described below](#the-runs-of-52ab8fa), and is not in this repository. It deals faults to all groups, the registry and the gateways at once.
Each was run once, and none was cut short. *Calls* are clients', and *moves* include the aborted ones.
**In 658,856 calls, 227,692 calls between services, 9,497 moves and 652 faults, no answer was wrong, no confirmed call was lost, and no node diverged or panicked. Eight of the 24 runs failed:
four broke D43, D45, D46 or D58 on the overloaded machine, one showed that W1, W5 and W10 are still so, and three failed by the recorder's own mistakes.** A ninth missed D43 within its slack.

| seed | by | groups | faults | calls | moves | verdict |
|---|---|---|---|---|---|---|
| 98001, 98002 | the check, slack 2 | 3 of 3 | 14 drills, `retire-dead`, and a few that overlap | 159,895 | 2,100 | held. A dead group's backlog reached 32.1 MiB, which is over D49 as worded |
| 98003, 98004 | the check, slack 2 | 2 of 5, 2 of 3 | `full-faults`, and the six scenarios of full disks | 120,850 | 1,296 | held. `full-arrival` missed its aim: its move was aborted for the *source's* room (W15) |
| 98024, 98026 | the check, slack 2 | 2 of 5, 2 of 3 | damaged and lost copies, `foreign-disk` | 121,956 | 1,116 | held |
| 98006 | the check, slack 1 | 2 of 7 | scenarios of leaders, links and restarts, `old-disks`, `deposed-export`, and those that overlap, 100 s | 60,763 | 656 | **failed** `progress` 7 times: D43 (42.4, 17.3 and 13.7 s), D45 (3.2 s), D46 (4.6, 7.0 and 15.3 s). All else held. A lost leader cost 0.39 s at most |
| 98007 | the check, slack 2 | 2 of 3 | clocks | 39,775 | 797 | held |
| 98008 | the check, slack 2 | 2 of 3 | `long-pause`, `long-freeze`, `old-calls` | 80,526 | 1,202 | passed, but **missed** D43 within its slack: 19.6 s after `long-pause` |
| 98011, 98012, 98013 | recorder | 3 of 3, 2 of 5, 2 of 7 | processes, links, old and empty disks, deletions, exports and upgrades, and in turn drains, full disks and clocks, 2 min | 20,318 | 659 | held |
| 98019, 98021, 98030 | recorder | 2 or 3 of 3 | large replies and outages of 25 s; groups that are retired while dead; full disks, also the registry's | 22,731 | 658 | held |
| 98017 | recorder | 47 of 3 | processes, old and empty disks, 45 s | 1,204 | 37 | held, with little load |
| 98025 | recorder | 3 of 3 | processes, links, and outages of up to 190 s, 5 min | 6,142 | 95 | **failed** D43: 14.4 s, on 2 cores. Answers held |
| 98028, 98037 | recorder | 3 of 3, 3 of 5 | processes, links, disks, and groups that are retired while dead | 17,547 | 566 | **failed**, by the recorder's mistake: it timed the healing while it still had a group cut off or dead. All calls had ended 0.3 s after that was retired. Answers held |
| 98023 | recorder | 3 of 3 | processes, deletions, and full disks that replicas share | 7,149 | 315 | **failed**, by the recorder's mistake: it didn't expect a reject for the end of fuel. That handler compared 2 MB byte by byte, and runs out of fuel with the same seed and value in a sandbox alone. All else held |
| 98015, 98035 | recorder, aimed | 2 of 3 | a flood of one service, with one move and with three | | | **failed** D58: 56,639 and 16,980 calls timed out, where they should have been refused |
| 98014 | recorder, aimed | 2 of 3 | where the documents weakened the requirements | | | **failed**: W1, W5 and W10 are still so. D2, D42, D60 and D80 held |
| 98016 | recorder, aimed | 2 of 3 | a move of 1 GiB under writes, with both leaders killed | | | held: the freeze took 14 ms |

**The misses of time stand as failures.** That of 98008 and five of the seven of 98006 fell in those two minutes, in which a replica of 98006 also took 70 s to fetch a state. The other two followed `restart-loaded`. 98025 worked off 833 calls without a stall, on cores that were busy or waiting for the disk
(compare [P100](bugs/P100-a-backlog-on-few-cores-outlasts-ten-seconds.md)). None was run again on a quiet machine, so the load is only the probable cause.

**So do the two of D58.** The floods shared 2 cores with another grid, and the service did about 100 to 500 calls a second. The gateway took 68,000 and 28,000 calls before it began to refuse, which was over a minute's work. No move made those backlogs grow, so [P164](bugs/P164-a-move-lifted-the-ceiling.md) stayed mended.
To find the cause, 98015 was run on 6 cores of its own, and so was `40f2a42`. Both did about 3,000 calls a second, and no call timed out.

**Not checked in these runs:** 47 groups under real load or with cut links, services of over 1 GiB, real power loss, two different builds, the alerts, the benchmark, shares of memory and hostile services (D55, D59), W7 and W11 to W14, and [all that the check never does](../internal/testing/blackbox/README.md#what-it-doesnt-check).
`restart-two` and `clocks-stay-ahead` were not run. Most scenarios ran on one size of group only. No run was aimed at the README's [known issues](../docs/known-issues.md), nor at the bugs that were mended since `40f2a42`, but for P164. Those rest on their own tests, and on the attacks that their pages record.

### The last workloads

Each was run once, at its full rate, with [`meridian bench`](../docs/bench.md). `late-copies` ran at `19da451` on 13 busy cores, and the others at `7756bd6` on 32 quiet ones. `storm` is in [performance.md](earlier-figures.md#what-the-fixes-cost).

| workload | seed | calls | rejected | healed, s | |
|---|---|---|---|---|---|
| `late-copies` | 97201 | 126,000 | 0 | 0.04 | every answer right |
| `late-copies` | 97202 | 126,000 | 0 | 0.16 | every answer right |
| `late-copies` | 97203 | 126,000 | 0 | 0.03 | every answer right |
| `two-down` | its own | 870,000 | 4,004 | **11.0** | every answer right |
| `blip` | its own | 8,400,000 | 4,990,856 | **47.9** | every answer right |
| `noisy-neighbour` | its own | 580,004 | 360,350 |  | every answer right |
| `draw outage` | 98101 | 694,546 | 0 | 4.6 | every answer right |
| `draw outage` | 98102 | 1,771,074 | 0 | 5.5 | every answer right |
| `draw outage` | 98103 | 1,178,448 | 0 | 7.9 | every answer right |
| `draw outage` | 98104 | 1,358,284 | 0 | 5.8 | every answer right |
| `draw outage` | 98105 | 1,582,916 | 0 | 9.7 | every answer right |
| `draw outage` | 98106 | | | | not run, for lack of time |

**`two-down` and `blip` broke D43.** `blip` offers 210,000 calls a second, which one machine [no longer carries](earlier-figures.md#what-the-fixes-cost), so its backlog had no spare CPU ([P100](bugs/P100-a-backlog-on-few-cores-outlasts-ten-seconds.md)). The cause in `two-down` was not looked for.
The two failures of D58 above are [P165](bugs/P165-a-great-flood-is-admitted-at-first.md), which is mended since.

### Two stalls that are unexplained

Each was seen once, in other tests, on a very loaded machine. Nothing was lost.

- At the end of a soak on `40f2a42`, a replica had been fetching a small state for 81 s. It didn't happen again in 808 forced restores.
- A move copied nothing for 32 s, after the one before it had been cancelled with a table removed. It didn't happen again in 40 similar moves.

### The runs of `40f2a42`

These 36 runs had the same check and recorder, and much the same faults. Up to six grids shared 8 cores, so times say little.
**In 740,822 calls, 307,044 calls between services, 11,565 moves and 1,012 faults, no answer was wrong, and no confirmed call was lost. D58 was broken ([P164](bugs/P164-a-move-lifted-the-ceiling.md), mended since), and so were D43 and D45, on busy cores.**

| seed | by | what | verdict |
|---|---|---|---|
| 97001 to 97004, 97007, 97008, 97024, 97026 | the check, slack 2 | drills, full disks, clocks, long outages, damaged and lost copies | held. A dead group's backlog reached 32.3 MiB (D49), and W15 was seen |
| 97006 | the check, slack 1 | leaders, links and restarts, on groups of 7 | **failed** D45 (3.3 s) and D43 (63 s, with later faults on top). Answers held |
| 97006 again | the same | two of its restarts with the cores to itself, to find the cause | held: 1.5 and 7.3 s. It doesn't cancel the failure |
| 97005 | the check, slack 2 | lost and damaged copies, on groups of 5 | **failed** on starved cores: three missed aims, and a replica that was not ready in 60 s. It was interrupted by hand, and **not judged** |
| 97005 again | the same | `holders-wiped` alone, to find the cause | held: it healed in 13.7 s |
| 97011 to 97013, 97017, 97021, 97023, 97025, 97028, 97038, 97137 | recorder | all its faults, on groups of 3, 5 and 7. 97017 had 47 groups, and little load | held |
| 97016 | recorder, aimed | a move of 1 GiB | held |
| 97019, twice | recorder | large replies, outages of 25 s | **failed** D43 (23.5 s) on saturated cores, for a cause that was not shown. With the cores to itself it **failed** for a reject at the end of fuel, very probably the handler's own, which the recorder has since allowed in such runs |
| 97030, twice | recorder | full disks, also the registry's | the first passed, but a call was open 39 s after the healing, which was not yet judged. Its record was not kept, and the cause was very probably that of 97034. The second held |
| 97034, twice | recorder | the same | **failed**, by its service's mistake: it didn't repeat a call back that full disks had rejected. With that mended, it held |
| 97015, 97033, 97035 | recorder, aimed | a flood, with moves | **broke** D58: 16,106, 63,517 and 89,284 calls timed out. The first passed, as that was not yet judged |
| 97031, 97032 | recorder, aimed | the same with no move, and with one | no call timed out. The move took the backlog from 53,000 calls to 85,000 |
| 97014 | recorder, aimed | where the documents weakened the requirements | **failed**: W1, W5 and W10 were still so |
| 97010 | recorder | violations that were planted | they were caught |

Aimed tests of that commit broke more, all mended since: B14, D23, D38, D43, D60, D61 and D63. [The list](results-by-promise.md) names the bugs.

**Not checked in these runs:** what the last runs didn't check, nor receipts' digests (D35), nor shedding at 192 MiB (D56). Of the known issues, only P100 was aimed at.

### The runs of `95a9e25`

These are the whole check on `95a9e25`, with the second judge and the recorder that are [described below](#the-runs-of-52ab8fa). Up to eight grids under load ran at a time, each on 2 to 7 of the 32 cores, with the aimed cases and the end of a test suite beside them.
The check had a rate of 100 and a largest service of 8 MiB (60 and 4 MiB in 96005 and 96006). Each was run once, and none was cut short. *Moves* include the aborted ones.
**In 888,425 calls and 12,994 moves, no answer was wrong, no confirmed call was lost, and no node diverged or panicked. All eleven runs passed. Aimed cases show that W1, W5 and W10 are still so.**

| seed | by | groups | faults | calls | moves | verdict |
|---|---|---|---|---|---|---|
| 96001 | the check, slack 2 | 3 of 3 | the drills but `full-faults`, `retire-dead`, and some that overlap, 90 s | 275,452 | 5,675 | held. A dead group's backlog reached 32.1 MiB, which is over D49 as worded |
| 96002 | the check, slack 2 | 2 of 5 | `full-faults`, the six scenarios of full disks, `old-disks` | 152,172 | 1,309 | held |
| 96003 | the check, slack 2 | 2 of 5 | the eight scenarios of lost and damaged copies | 184,674 | 993 | held |
| 96004 | the check, slack 1 | 2 of 7 | scenarios of leaders, links and restarts, `old-disks`, `deposed-export`, and those that overlap, 2 min | 85,590 | 1,088 | held. A lost leader cost 0.35 s at most, a cut 1.44 s, a restart 1.28 s |
| 96005 | the check, slack 2 | 2 of 3 | clocks | 59,584 | 1,464 | held |
| 96006 | the check, slack 2 | 2 of 3 | `long-pause`, `long-freeze` | 30,853 | 145 | held |
| 96011 | recorder | 3 of 3 | processes, links, old, empty, damaged and full disks, clocks, deletions, 150 s | 14,230 | 404 | held |
| 96012 | recorder | 2 of 5 | the same but for clocks | 13,976 | 269 | held |
| 96013 | recorder | 2 of 7 | processes, links, old and empty disks, deletions, 150 s | 10,550 | 250 | held |
| 96014 | recorder | 2 of 3 | as 96013, with 1,500 calls a second offered, 60 s | 32,473 | 51 | held |
| 96015 | recorder | 4 of 3 | four outages of 135 s: a dead group, and three kinds of cut | 28,871 | 1,346 | held |

The slack was not needed for D43: the slowest outcome after a healing took 9.05 s (`long-freeze`). The second judge found no violation. Every reject that it listed was a service's own, or for a missed deadline, the end of fuel, a deleted callee, full disks (96002)
or a group that was retired while dead (35, in 96001). No outcome was `Lost`. Handlers were told `ErrNoRoom` 6,079 times, mostly during the restarts of 96004, and 8 clients got that as their call's reject. `full-arrival` missed its aim: its move was aborted for the *source's* room (W15).

Cases that were aimed by hand:

- **W3 held where `52ab8fa` broke it.** The reply that comes round a ring arrived after a pause of 135 s, a kill of 135 s, and a pause of 100 s.
- W1 is **still so**: a forgotten reply ended as `no_reply`, after 160 s, as another group was down for part of that time.
- W5 is **still so**: of 31 outcomes with rising stamps, 30 of them of 1 MB, the newest 16 were kept after 375 s, and the rest were `expired`.
- W10 is **still so**: a group of 3 with one replica dead and another restarted waited, said why, and went on after `trust-disks`.
- **The script's test of D60 failed,** and again in a run to find the cause. It demands that a sound group be called healthy while another is down. Status called it `degraded`, for 8 bytes that waited for the dead group, which are very probably
  [L251](bugs/L251-a-call-back-through-an-outage.md)'s roll call. That is new since `52ab8fa`. D60 forbids only the opposite error, and the dead group was reported rightly. It is mended since ([P140](bugs/P140-degraded-for-a-roll-call.md)).
- D35 (the size only), D78 (a node doesn't start with another's key) and D80 held.

**Not checked in these runs:** more than 4 groups, services of over 8 MiB, outages of over about 140 s, real power loss, two different builds, the alerts, the benchmark, shares and limits of memory (D55, D59), W7 and W11 to W14, and [all that the check never does](../internal/testing/blackbox/README.md#what-it-doesnt-check).
Most scenarios ran on one size of group only. No run was aimed at the README's [known issues](../docs/known-issues.md), nor at L250, S271, S280 or S281, which rest on their own tests.

### The runs of `52ab8fa`

Two to five grids at a time shared 7 cores, at first also with a test suite. *The check* is this page's, at a rate of 60 or 100. Its records were also read by a second judge, which excuses nothing. *Recorder* is another checker with its own service, load and faults, which it deals
without waiting for recoveries. It replays each ledger on a model of the store, timers, open calls and deferred replies, and caught 6 of 6 planted violations. Neither of those two is in this repository.
**In 1,070,805 calls, 17,955 moves and 1,542 faults, no confirmed call was lost, run twice, reordered or answered stale, and no node diverged. An aimed case broke W3 ([L251](bugs/L251-a-call-back-through-an-outage.md), mended since), and five runs missed limits of time on busy cores.**

| seed | by | groups | faults | calls | moves | verdict |
|---|---|---|---|---|---|---|
| 95001 | the check, slack 3 | 3 of 3 | the drills, `long-pause`, `long-freeze`, `retire-dead`, and some that overlap, 90 s | 321,025 | 6,149 | held |
| 95002 | the check, slack 2 | 2 of 5 | full disks but for `full-retried`, copies, `old-disks` | 237,054 | 2,289 | held |
| 95003 | the check, slack 1 | 2 of 7 | scenarios of leaders, links and restarts, and those that overlap, 2 min | 66,303 | 672 | **failed** `progress` 7 times, beside three other grids: D43 (50.7 and 44.8 s), D44 (1.35 and 1.69 s), D45 (3.2 to 5.5 s). All else held |
| 95007 | the check, slack 1 | 2 of 7 | five of those scenarios, to find the cause | 19,371 | 218 | **failed** `progress` 5 times, on cores 93% busy: D43 (21.9 and 11.4 s), D45 (3.3 and 3.6 s) |
| 95009 | the check, slack 1 | 2 of 7 | the three restarts, with the cores to itself | 19,782 | 129 | held: 5.4 s, and 1.1 to 1.9 s. It doesn't cancel the two failures |
| 95005 | the check, slack 2 | 2 of 3 | clocks | 77,455 | 1,662 | held |
| 95008 | the check, slack 3 | 2 of 5 | those that overlap, 4 min, with the autopilot | 75,229 | 622 | held |
| 95101, 95102, 95106 | recorder | 2 or 3 of 3 | processes, links, old and empty disks, deletions. In the last two full disks; in the last also damage and clocks | 41,694 | 1,206 | held |
| 95109 | recorder | 2 of 5 | those but for clocks | 20,297 | 435 | held |
| 95107, 95114 | recorder | 2 of 7 | as 95101, and as 95106 | 29,514 | 738 | held |
| 95103 | recorder | 2 of 5 | as 95106, with no full disks | 10,322 | 99 | answers held. **Missed** D43: 19.5 s |
| 95110 | recorder | 10 of 3 | as 95101 | 10,454 | 347 | answers held. **Missed** D43: 14.3 s |
| 95111 | recorder | 2 of 3 | as 95101, in overload | 56,742 | 149 | answers held. **Missed** D43: 14.0 s |
| 95104, 95113 | recorder | 4 and 3 of 3 | nine outages of 135 s: groups, links, the registry, the gateways, full disks | 57,663 | 2,563 | held |
| 95105 | recorder | 3 of 3 | a pause of a group for 11 min | 1,486 | 56 | held, but **missed its aim**: it ended before the pause |
| 95108 | recorder | 2 of 3 | the same | 13,248 | 294 | **failed**, by the recorder's own mistake: it resent a final `unknown_session` for ever. The ledgers were not read |
| 95112 | recorder | 2 of 3 | the same, with that mended | 13,166 | 327 | held. But 103 calls that never ran got `expired`, and 55 `unknown_session`, as D4 and D10 allow |

Cases that were aimed by hand:

- **W3 was broken,** 3 times of 3. A deferred reply was to come round a ring of three services, and the third's group was paused or dead for 135 s. The client got `no_reply` after 121 s. After a pause of 100 s it got its reply.
- W1, W5 and W10 were as [the list](results-by-promise.md#where-the-documents-weakened-the-requirements) says. For W5, 14 of 30 outcomes of 1 MB were `expired` after 375 s. That of the last call was among them, since all 30 had the same stamp, and the newest are kept by their stamps.
- The script for these also called D35 broken, twice, by its own mistake: it compared a receipt's digest with an export's, which covers less.

A dead group's backlog reached 32.1 MiB, which is over the 32 of D49 as worded.

### The runs of `9f1dafe`

These are the whole check on `9f1dafe`, with a slack of 1, a rate of 200 and a largest service of 16 MiB. Three ran at a time, each on 9 or 10 cores of its own, and *busy* is the median of those cores' use. Each was run once.
**Every promise held in all five runs of the check: no answer was wrong, no confirmed call was lost, and no node diverged or panicked. Two runs of the benchmark on few cores missed the 10 s of D43 ([P100](bugs/P100-a-backlog-on-few-cores-outlasts-ten-seconds.md)).**

| seed | groups | faults | busy | calls | moves done | verdict |
|---|---|---|---|---|---|---|
| 94101 | 2 of 7 | scenarios of leaders, links, restarts and copies, `old-disks`, `deposed-export`, `retire-dead`, and those that overlap, 3 min | 66% | 267,607 | 1,300 | every promise held |
| 94104 | 2 of 5 | 11 scenarios of disks and copies, `old-disks` and `full-faults`, on disks of 1 GiB | 71% | 256,869 | 1,063 | every promise held |
| 94105 | 3 of 5 | those that overlap, with stepped clocks, 4 min, with the autopilot | 55% | 139,116 | 874 | every promise held |
| 94108 | 3 of 3 | the 15 other drills, scenarios of leaders and links, `long-pause`, `long-freeze`, `retire-dead`, and those that overlap, 90 s | 45% | 420,226 | 5,291 | every promise held |
| 94109 | 2 of 3 | the six scenarios of clocks | 50% | 118,511 | 1,455 | every promise held |

Every drill and timed scenario ran, but most on only one size of group, and none with more than 3 groups beside one that is added. `edges` held, where it had found P86; it is that bug's own test that shows the fix, as the drill meets the case only by chance.
`full-arrival` met its aim: the move was aborted because the destination's disks had filled. A dead group's backlog reached 32.4 MiB, which is over the 32 of D49, and within what [guarantees.md](../docs/guarantees.md#bounds) adds for the first second.

These are runs of [`meridian bench`](../docs/bench.md), all but the last on the same program. All passed its own check, which accepts a reject for any reason and has no limit for healing. *Busy* is here the most in any 5 s. The last six rows were run to find why the third missed its limit, and why 94022 had [before](#the-runs-up-to-50b41f7).

| workload | seed | scale | cores | busy | calls | rejected | healed, s |
|---|---|---|---|---|---|---|---|
| `late-copies`, with 12,730 moves and 417 faults | 94102 | 1 | 10 | 85% | 126,000 | 0 | 0.05 |
| `draw outage` † | 94106 | 0.1 | 9 | 90% | 108,979 | 0 | 2.2 |
| `two-down` | 94107 | 0.35 | 9 | 91% | 304,504 | 5,420 | **13.8** |
| `draw outage` † | 94022 | 0.2 | 7 | 99% | 308,310 | 5,430 | **17.7** |
| `draw outage` † | 94022 | 0.6 | 28 | 76% | 924,922 | 0 | 3.5 |
| `draw outage` † | 94022 | 1 | 28 | 89% | 1,541,542 | 0 | 6.2 |
| `two-down` † | 94107 | 0.35 | 28 | 80% | 304,504 | 0 | 5.2 |
| `two-down` † | 94107 | 1 | 28 | 72% | 870,000 | 936 | 8.4 |
| `two-down`, on `f65167d` | 94107 | 0.35 | 9 | 93% | 304,504 | 640 | 7.0 |

† Built with no limit on the number of reasons that the report names, and otherwise the same.

**The two misses stand as failures. Both are backlogs on cores that were too few for them.** Each had over 100,000 calls waiting, and worked them off without a stall. With 28 cores the same faults healed in time, also at the full rate. But `f65167d` healed that `two-down` in 7.0 s on the same 9 cores, with 1,060 µs of CPU a call against 1,280, so **the fixes since may have caused the miss.** One pair of runs doesn't prove it, and the older program had the machine to itself, where the newer had two grids on the other cores.

The report names only the first 20 reasons for rejects, and the gateways' refusals use those up, as each gives a service and a time. With all named, 94022 had two kinds: 5,414 "no room for another unanswered call", which is `ErrNoRoom` in the caller's handler,
and 939 `overloaded` from gateways, probes included. So its earlier "other reasons" were very probably the first kind. Neither kind was accepted or ran. The 936 of `two-down` at its full rate were "no room" too, 4 s after the last fault had ended,
where [at `4df648b`](earlier-figures.md#after-an-outage) it had none. `f65167d` gave 640 on 9 cores. Which of the [limits](../docs/overload.md) refused them was not found out.

`blip`, `storm` and `noisy-neighbour` were not run on this program.

### The runs up to `50b41f7`

These had a slack of 1, a rate of 200 and a largest service of 16 MiB. One ran at a time, on 7 cores, and *busy* is the median of those cores' use. `0025be8` is before the last fixes, `d52bcfa` has most of them, and `50b41f7` also S120 and S121.
**No answer was wrong, no confirmed call was lost, and no node diverged or panicked. They found two new bugs, P85 and P86, which are both mended since.** They are not the whole check: they left out the timed scenarios of leaders, links, restarts and clocks, `long-pause`, `long-freeze` and `old-calls`.

| seed | program | groups | faults | busy | calls | moves done | verdict |
|---|---|---|---|---|---|---|---|
| 93004 | `0025be8` | 2 of 5 | the six scenarios of full disks | 88% | 150,224 | 365 | every promise held. But `status --json`, run by hand, panicked ([P85](bugs/P85-json-of-a-refused-service.md)) |
| 94002 | `0025be8` | 2 of 5 | 9 scenarios of disks and copies, and `old-disks` | 82% | | | **not judged**: a new part of the check itself panicked, and the record was lost |
| 94002 | `0025be8` | 2 of 5 | the same, with that mended | 82% | 170,774 | 660 | **failed** `commands` (P85). All else held |
| 94003 | `0025be8` | 2 of 5 | `full-faults` | 71% | 52,807 | 288 | **failed** `commands` (P85). All else held |
| 93004 | `d52bcfa` | 2 of 5 | five scenarios of full disks, `holders-cut` and `retire-dead` | 90% | 146,690 | 232 | every promise held |
| 94004 | `d52bcfa` | 3 of 3 | `bystanders`, `tokens`, `full-faults`, `drain`, and 15 that overlap, 3 min | 58% | 229,406 | 1,671 | every promise held |
| 94005 | `d52bcfa` | 2 of 7 | those that overlap, 3 min | 61% | 58,958 | 283 | every promise held |
| 94006 | `d52bcfa` | 3 of 3 | 12 other drills | 76% | 164,563 | 3,124 | **failed** `limits`: an early call was refused after 18 s, not 5, as its service kept moving ([P86](bugs/P86-each-move-renews-an-early-calls-wait.md), mended since). All else held |
| 94007 | `50b41f7` | 2 of 5 | `full-faults`, `full-disk`, `full-minority`, `full-restarts` | 74% | 97,219 | 332 | every promise held |

The first was watched in `full-retried`, as that had failed before. The leader's store made no compaction with 200 MiB free, and had 2,409 tables after 100 s, where its healthy peers had 99 (S58, which `d52bcfa` mends). So a majority refused growth
before one of the small disks had starved. That replica kept up for 80 s, and status rightly said only that it had too little for services to grow. This is probably also why status "never said" more in the second 93004 below, but that is not proved.

`full-arrival` did less than it describes, in the first two of its three runs. Its move was aborted because the *source* had no room for the writes that waited to be sent (W15), while the destination had as much free as at the start.

These runs of [`meridian bench`](../docs/bench.md) had the same 7 cores. **All but `late-copies` had their rates scaled down,** and kept their groups of 7 and their states. All passed its own check, which accepts a reject for any reason and has no limit for healing.

| workload | seed | program | scale | busy | calls | rejected | healed, s |
|---|---|---|---|---|---|---|---|
| `late-copies`, with 9,674 moves and 417 faults | 94010 | `0025be8` | 1 | 86% | 126,000 | 0 | 0.2 |
| `two-down` | 94011 | `d52bcfa` | 0.25 | 73% | 217,504 | 0 | 7.3 |
| `blip` | 94012 | `d52bcfa` | 0.08 | 93% | 672,000 | 0 | 1.4 |
| `noisy-neighbour` | 94013 | `d52bcfa` | 0.5 | 61% | 289,998 | 178,347, all to the flooded services | |
| `draw outage` | 94022 | `d52bcfa` | 0.2 | 90% | 308,310 | 7,589 | **15.5** |
| `draw outage` | 94024 | `d52bcfa` | 0.2 | 89% | 351,556 | 18,683 | **24.4** |
| `draw outage` | 94022 | `d52bcfa` | 0.05 | 65% | 77,080 | 0 | 2.9 |

**Two outages missed the 10 s of D43.** In both, over 130,000 calls were waiting, and were worked off on cores that were 90 to 98% busy. The last row was run to find the cause: with a quarter of the load the same faults healed in 2.9 s.
The rejects of 94024 were mostly for "no room", in the callers' handlers. The report lists most of 94022's under "other reasons", which [a later run](#the-runs-of-9f1dafe) explains. In `noisy-neighbour` the quiet services had a p99 of 83 and 114 ms, and the target is 50.
A first start of `two-down`, on `0025be8`, was stopped by hand within a minute.

### The runs of `5dc9ce1`

These are the whole check on `5dc9ce1`, which has all fixes but L57 and S57, with a slack of 1, a rate of 200 and a largest service of 16 MiB. Four ran at a time, on 3 to 6 cores each, which were 85 to 100% busy when that was looked at.
**No confirmed call was lost, none ran twice, and no node diverged or panicked. One answer was wrong, and four of the eight runs failed.**

| seed | groups | faults | calls | moves done | verdict |
|---|---|---|---|---|---|
| 93001 | 2 of 7 | 20 scenarios of leaders, links, restarts and clocks | 135,568 | 1,299 | **failed** `progress`: 67 calls still waited 10 s after `restart-loaded`. The last took 28.6 s, in which `restart-two` killed its group again. All other limits held |
| 93002 | 3 of 7 | all that overlap, 6 min, with the autopilot | 99,859 | 618 | every promise held |
| 93003 | 2 of 7 | every drill but `flood-mover`, and `retire-dead` | 235,233 | 2,414 | **failed** `progress`: the drill `autopilot` missed its aim, as `rebalance` proposed nothing in 30 s. All else held |
| 93004 | 2 of 5 | 15 scenarios of disks and copies, and `old-disks` | 341,782 | 1,369 | **failed** `one-outcome`: one resend was told `expired` ([L57](bugs/L57-a-resend-joins-a-call-with-another-stamp.md)). All else held |
| 93005 | 12 of 3 | 4 drills, and 30 s of 3 faults | 127,964 | 1,984 | every promise held |
| 93006 | 3 of 3 | every drill but `old-calls`, with `retire-dead`, `long-pause` and `long-freeze` | 266,516 | 1,827 | **failed** `progress`: a call took 11.1 s after `large-replies`. All else held |
| 93007 | 2 of 5 | all that overlap, 4 min | 76,447 | 436 | every promise held |
| 93009 | 3 of 3 | all that overlap, 4 min | 79,080 | 576 | every promise held |

**L57 is mended in `70e2e6d`.** The race came up once in these runs, so it is the router's test that shows the fix, and not the second 93004 below, which ended before it came that far. Two stamps that are under 5 minutes apart are still taken for one call at a gateway, so if
the older is over 5 minutes old, both may be told `expired`. That takes a client which gives one number two stamps, and [http.md](../docs/http.md#identities) forbids it.

**The three failures of `progress` look like a want of cores, and they stand as failures.** In 93001 and 93006 heavy calls were answered in every 2 s of the wait, so neither was a stall. In 93003 the other group was probably too busy to be given
anything under the drill's `--hot 0.2`, but the loads were not recorded. The autopilot did move a service afterwards. These runs were made to find the causes, with the same slack, rate and sizes:

| seed | program | groups, cores | faults | calls | verdict, and the longest wait after each fault |
|---|---|---|---|---|---|
| 93011 | `7c6faa3` | 2 of 7, 6 | `restart-loaded`, three times | 22,183 | 4.8, 5.1 and 5.6 s. **Failed** `progress`, as once no stream had filled |
| 93011 | `5dc9ce1` | 2 of 7, 6 | the same | 19,359 | 7.2, 7.6 and 7.8 s. Every promise held |
| 93012 | `7c6faa3` | 3 of 3, 3 | `large-replies`, three times | 27,982 | 2.1, 5.1 and 3.4 s. Every promise held |
| 93012 | `5dc9ce1` | 3 of 3, 3 | the same | 23,522 | 5.9, 6.0 and 4.6 s. Every promise held |
| 93001 | `70e2e6d` | 2 of 7, 10 | `restart-loaded` and `restart-two` | 14,296 | 2.1 and 6.0 s. Every promise held |
| 93006 | `70e2e6d` | 3 of 3, 10 | `large-replies` | 16,460 | 3.9 s. Every promise held |
| 93003 | `70e2e6d` | 2 of 7, 10 | `autopilot` | 13,639 | every promise held |

So on few cores **the fixes since `7c6faa3` seem to make such a backlog take about half as long again.** That is one pair of runs for each fault, on a machine that was doing other work.

Two more ran on `70e2e6d`, and **one found a new bug**:

| seed | groups, cores | faults | calls | moves done | verdict |
|---|---|---|---|---|---|
| 93014 | 3 of 5, 10 | all that overlap, 4 min | 128,584 | 761 | every promise held |
| 93004 | 2 of 5, 8 | as the first 93004, but it ended in its fifth scenario | 235,240 | 129 | **failed** `honest-status` in `full-retried`, and `recovery` in `full-restarts`. So also `progress`, `copies-freed`, and `one-outcome` for calls that never ended |

In `full-retried`, two replicas had under 1 MiB free, and for 3 minutes status never said that they waited for space. The cause is not known. In those minutes the leader's store grew to 4,275 tables, of which 3,411 were under 4 KiB, where its peers
had 76 at most. Then that replica stopped with "too many open files", at a limit of 20,000, and **did so again each time that it was opened,** also with space to spare. So when `full-restarts` had restarted all five, the group waited for it.
After 8 minutes `trust-disks` was given by hand, and the group went on. All ledgers were then read, and had every confirmed call. Whether older builds do the same is not known.

These came before, on `6fe6ca8`, with a slack of 3, a rate of 100 and a largest service of 4 MiB. Three at a time shared 4 cores.

| seed | groups | faults | calls | moves done | verdict |
|---|---|---|---|---|---|
| 93101 | 3 of 3 | 19 that overlap, 10 min, with `old-calls` and `retire-dead` | 105,011 | 797 | every promise held |
| 93102 | 2 of 7 | all that overlap, 6 min | 21,984 | 132 | every promise held |
| 93103 | 2 of 3 | `bystanders`, `full-disk` | 23,141 | 105 | every promise held |
| 93104 | 2 of 5 | all that overlap, 5 min | 32,615 | 166 | every promise held |
| 93105 | 2 of 3 | 14 scenarios of disks and copies, and `old-disks` | | | **failed** `recovery`, by [the check's mistake](checking-changed-tests.md#the-check-from-outside-once-more): an upgrade was rightly refused, as its group was cut off from the registry. Stopped by hand after 17 minutes, so its record was not judged |
| 93106 | 2 of 3 | 4 drills and 5 faults, on a trial merge of the later fixes | | | stopped by hand after 2 minutes, and not judged |

### The first runs with the drills

These were the first with [the drills](../internal/testing/blackbox/README.md#the-drills). Each was run once, with a slack of 3, a rate of 100 and a largest service of 4 MiB, on 2 to 5 cores that other runs often shared.
So their times say little. **No answer was wrong, no confirmed call was lost, and no node diverged or panicked.**

| seed | program | groups | faults | calls | moves done | verdict |
|---|---|---|---|---|---|---|
| 92011 | `a9434d1` | 3 of 3 | every drill but `old-calls`, and `retire-dead` | 224,583 | 4,804 | every promise held |
| 92010 | `f0961b6` | 3 of 3 | `restart-loaded`, `restart-two`, `holders-*` | 103,811 | 247 | every promise held. Calls took 27 s after `restart-loaded`, with three grids on 5 cores |
| 92009 | `f0961b6` | 2 of 3 | `bystanders`, `import`, `plans` | 25,683 | 337 | every promise held |
| 92007 | `f0961b6` | 2 of 7 | 15 drills, `restart-two` and `retire-dead` | 132,678 | 3,003 | **failed** `no-needless-reject`, by the check's mistake: in `bystanders` a bank was refused 20 calls, all to the dead group, as is promised. All else held |
| 92005 | `f0961b6` | 12 of 3 | 5 drills, `retire-dead`, and 30 s | 205,585 | 3,542 | every promise held |
| 92004 | `7c6faa3` | 3 of 5 | every drill, `long-pause`, `retire-dead`, and 30 s | 277,984 | 3,155 | every promise held |
| 92002 | `7c6faa3` | 6 of 3 | 6 drills, and `retire-dead` | 111,434 | 1,453 | **failed** `recovery`, by the check's mistake: an upgrade was rightly refused, as its group had been dead for 20 s. All else held |
| 92001 | `7c6faa3` | 2 of 3 | 13 drills | 114,778 | 1,400 | every promise held |

Two things broke no promise, and are worth knowing. While other services moved, `retire` was refused up to nine times in a row after `drain` had said "safe to retire", since some group had
yet to hear of the latest table. And in 92004 six sessions that had been idle for 9 minutes were forgotten, as their group was then paused past the tenth: their next calls never ran, and got `unknown_session`.

**The drills find the old bugs.** These ran on `f65167d`, and **failed**, as they should. All but 92017 were stopped by hand once they had.

| seed | groups | drills | what broke, beside late copies of upgrades |
|---|---|---|---|
| 92019 | 2 of 7 | `old-disks` | `saved`: another call had the place of a confirmed one ([L6](bugs/L6-old-disks-in-a-power-cut.md)). The last replica never became ready |
| 92015 | 2 of 5 | `old-disks` | `recovery`: the group went on without its last replica, and then stuck. The drill did not yet read the ledger at once |
| 92017 | 2 of 7 | `deposed-export` | `never-stale`, after the cut and after the pause ([L9](bugs/L9-export-lacks-confirmed-calls.md)). Also `one-outcome`, for handlers that had trapped |
| 92021 | 2 of 3 | `edges`, `large-replies`, `exit-codes`, `plans`, `tokens` | a refused order moved its service when its key came again, `token revoke` left a token valid, and two roles could do too much. The other three drills had found nothing by then |

**Why a call took 37 s in 91013,** below: its cores were too few. Seed 92013 dealt only `restart-loaded`, overlapping, for 60 s to 2 groups of 7 of `7c6faa3`, at a rate of 150. Both runs of it held, with a slack of 3.
On 3 cores the last call took 20.6 s. Those cores were 98% busy or more until it ended, and idle at once afterwards. The two heavy services ran calls in every 2 s of that time, and all other
services' calls had ended after 8 s. On 5 cores the same seed took 5.6 s. So it is a backlog that is worked off, and no stall. That 91013 itself was the same is inferred, as its program and timing differed.

### The runs up to `7c6faa3`

These checked the fixes of [the known bugs](README.md#bugs) as they came in. Each was run once, on a new seed except for the second 91013, and but for 91041 with a slack of 3, a rate of 150 or 200 and a largest service of 4 to 16 MiB.
91041 had a quiet machine and a slack of 1. The others had only 2 to 10 cores of a machine whose load was 35 to 105, so their times say little. **No answer was wrong, no confirmed call was lost, and no node diverged or panicked.**
Only 91011 had every scenario but `holders-cut-early`, which came later. [promise-list.md](results-by-promise.md) has the result for each promise.

| seed | program | groups | faults | calls | moves done | verdict |
|---|---|---|---|---|---|---|
| 91041 | `7c6faa3` | 3 of 7 | all that overlap, 4 min, and no timed scenario | 201,367 | 1,000 | every promise held |
| 91031 | `6a89ef9` | 2 of 7 | 9 scenarios of disks and copies, with `holders-cut-early`, and 30 s | 235,743 | 755 | every promise held |
| 91013 | `6a89ef9` | 2 of 7 | as the failed run below, on 10 cores | 152,177 | 796 | every promise held |
| 91026 | `6a89ef9` | 3 of 5 | all that overlap, 130 s | 73,160 | 523 | every promise held |
| 91025 | `6a89ef9` | 2 of 7 | `restart-loaded` and `gateway`, overlapping, 75 s | 23,846 | 33 | every promise held |
| 91024 | `39e7113` | 2 of 7 | all that overlap, 9 min | 141,876 | 749 | every promise held |
| 91023 | `39e7113` | 2 of 3 | all that overlap, 9 min | 134,740 | 766 | every promise held |
| 91022 | `39e7113` | 2 of 5 | 9 scenarios, with `long-pause` and `long-freeze` | 167,907 | 403 | every promise held |
| 91021 | `39e7113` | 2 of 7 | 11 scenarios, with full disks, `flip-last` and `foreign-disk` | 169,953 | 892 | every promise held |
| 91013 | `23d1b2f` | 2 of 7 | all that overlap, 7 min | 71,472 | 327 | **failed** `progress`: a call took 37 s after the last fault, and the limit was 30 |
| 91012 | `23d1b2f` | 2 of 5 | all that overlap, 7 min | 88,926 | 397 | **failed** `no-needless-reject`, by the check's mistake: the witness's `spin` trapped. Without those 239 calls the record passes |
| 91011 | `23d1b2f` | 3 of 3 | every scenario, and 3 min | 781,692 | 4,703 | **failed** `recovery`, by the check's mistake: it took a replica that was being added for one that had ended. All else held |
| 91006 | `6218c01` with `1428f86` | 2 of 3 | 8 scenarios of disks and copies, and 1 min | 167,020 | 663 | every promise held |
| 91004 | `241e527` | 2 of 3 | `long-pause`, `long-freeze`, 3 more, and 1 min | 104,276 | 312 | every promise held |
| 91003 | `241e527` | 2 of 3 | 7 scenarios, and 40 s | 126,453 | 625 | **failed** `no-needless-reject`, as a handler that checks 1 MiB no longer fitted its fuel, which `1428f86` mended. And `recovery`, by the check's mistake: an upgrade was rightly refused for full disks |
| 91002 | `f25dccb` | 2 of 3 | the older ones that overlap, 3 min, with no † and no `no-alarm` | 66,717 | 422 | every promise held |

**In 91013** the last faults were `restart-loaded` on both groups at once, with 24 processes on 3 cores. The late calls were the heavy ones of that fault. Calls were answered throughout, and the status never said
that all was well. That looks like a backlog on too few cores: 91025 dealt the same two faults at once on 9 cores, and its calls took 2.6 s after the last.
But the two runs differ in their timing and their program, and no older build was compared, so it is not proved. The same seed on 10 cores ended on other faults, so it doesn't prove it either.

In 91003 `RetireGroup` with `dead` was also refused with "group 2 is not down", though it was, whenever the request's deadline was under the 5 s for which the grid watches the group. That was [P17](bugs/P17-a-check-cut-short-refuses.md), and has been mended since.

Two runs of [`meridian bench`](../docs/bench.md), which has a checker of its own and reads the nodes' logs too, paused minorities during many small moves. Both passed, and both were overloaded.

| seed | program | workload | calls | moves done | faults |
|---|---|---|---|---|---|
| 91101 | `23d1b2f` | 3 groups of 5. Every 8 s, 500 of 600 services are ordered to swap, while leaders are killed too | 270,000 | 3,510 | 138 |
| 91102 | `3452845` | [`late-copies.toml`](../workloads/late-copies.toml) | 126,000 | 4,829 | 417 |

To see the new requests find something, seed 91015 ran for 70 s on `f65167d`, which has none of those fixes. It **failed**, as it should: timers and outcomes whose handlers had trapped were lost, late copies of upgrades
were done again, and services were told that deployed addresses were unknown. Its 118 exports showed no stale one, so that check is known to work only on planted records. Nor did `old-minority` lose a call, since the check gives any build today's default for old disks.

### The runs of `dd5a962`

These checked `dd5a962`, with every scenario, 3 groups of 7, and `--duration 2m --disk 1024 --largest 32 --rate 500 --slack 1`. Each was run once.
Seed 75511 had failed on [`ad1183d`](#the-runs-of-ad1183d), and 81364 is new. They ran side by side for 15 minutes, alone on 32 cores. The load had a median of 51, and reached 74.

| seed | calls | moves done, aborted | verdict |
|---|---|---|---|
| 75511 | 879,544 | 5,534, 1,786 | every promise held |
| 81364 | 919,690 | 5,696, 1,849 | every promise held |

**The faults of the earlier failure came again in 75511, but the disks did not fill.** One group again had three replicas down in `flip-minority-down` and then in `clock-behind`.
From the first minute on, each disk's free space was sampled once a second. A disk is low, and released copies are freed, with under 256 MiB free beside its reserve. Services may not grow with under 128.
Both bounds are higher while compactions are behind. During those faults and the 35 s after them, the median disk of the fullest group never had under 264 MiB.
In 81364 a group's median disk was low several times, and never had under 236 MiB. These figures leave out disks that the check had made smaller.

That is what the mend should give. But a seed doesn't fix the timing, and the logs don't say when a copy is freed early, so these runs don't show that the mend made the difference.
Only `TestALowDiskKeepsOnlyTheOldCopiesThatADestinationMayDependOn` tests the rule directly.

| in seconds | limit | 75511 | 81364 |
|---|---|---|---|
| a leader is killed, paused, cut off | 1 | 0.12, 0.36, 0.30 | 0.12, 0.34, 0.35 |
| a restarted group serves, at worst | 3 | 0.5 | 0.6 |
| every call ends after `restart-loaded`, `restart-two` | 10 | 5.3, 5.3 | 5.0, 1.6 |
| healed after `holders-wiped`, `holders-cut` | 30 | 4.5, 3.2 | 8.9, 5.0 |
| after `flip-early`, `flip-late`, `flip-verified` | 30 | 18.4, 15.0, 5.3 | 17.3, 13.4, 4.6 |
| after `flip-minority-down` | 30 | 12.8 | 16.5 |
| after `full-minority`, `full-retried` | 30 | 5.4, 0.5 | 5.7, 6.0 |
| after `clocks-days-ahead` | 30 | 0.3 | 0.4 |

Three scenarios did less than they describe. In both runs the move of `holders-cut` was aborted before its commit, and the copy of `restart-arriving` was already complete
when its group was killed. In 81364 `restart-two` did not fill a stream toward its first group.

### The runs of `ad1183d`

These checked `ad1183d`, with every scenario, 3 groups of 7, and `--duration 2m --disk 1024 --largest 32 --rate 500 --slack 1`. Each was run once, on a new seed.
They ran side by side for 15 minutes, alone on 32 cores. The load had a median of 53, and reached 78.

| seed | calls | moves done, aborted | verdict |
|---|---|---|---|
| 75511 | 882,646 | 5,597, 1,822 | **failed** `no-needless-reject`. All else held |
| 75512 | 895,146 | 5,697, 1,959 | every promise held |

No answer was wrong, and no limit of time was missed.

**In 75511 a group rejected 233 clients' calls within 1.9 s, as its disks were nearly full, though the check had not filled them.** Old copies had. A source keeps a service's old copy for 35 s
if some replica of the destination has not taken over, and it does so however full its own disks are. Another group had three replicas down, in `flip-minority-down` and then in `clock-behind`.
The 51 moves to it in those times left about 300 MiB of old copies, four of them of the same service, beside about 300 MiB of live services. A disk of 1,024 MiB must keep 256 free for services to grow, and more while compactions are behind.
The rejects ended at 479.1 s, which is 35 s after the oldest large copy was left. These sizes are from the record of moves, since the disks were not measured then.
Such a copy only saves a late replica time, so it should give way before a call is rejected, as the kept log does. `dd5a962` frees it at once when the disks are low. [Its runs](#the-runs-of-dd5a962) had no such reject, but don't prove that mend.

| in seconds | limit | 75511 | 75512 |
|---|---|---|---|
| a leader is killed, paused, cut off | 1 | 0.13, 0.31, 0.30 | 0.13, 0.32, 0.35 |
| a restarted group serves, at worst | 3 | 0.5 | 0.6 |
| every call ends after `restart-loaded`, `restart-two` | 10 | 2.9, 2.0 | 5.3, 5.6 |
| healed after `holders-wiped`, `holders-cut` | 30 | 8.0, 2.3 | 8.7, 2.6 |
| after `flip-early`, `flip-late`, `flip-verified` | 30 | 16.7, 14.7, 5.1 | 14.3, 11.9, 4.6 |
| after `flip-minority-down` | 30 | 12.9 | 14.8 |
| after `full-minority`, `full-retried` | 30 | 4.4, 0.6 | 3.5, 0.8 |
| after `clocks-days-ahead` | 30 | 0.5 | 0.4 |

Three scenarios did less than they describe. In both runs the destination of `holders-cut` had the move aborted before its commit, since too few of its replicas had the copy. In both, the copy of
`restart-arriving` was already complete when its group was killed. And in 75512 the move of `shrink-disk` was done, and not aborted.

### The runs up to `77a8e7d`

These had every scenario, 3 groups of 7, and `--duration 2m --disk 1024 --largest 32 --rate 500 --slack 1`. Each was run once, on a new seed.
The first two ran side by side on 12 cores, which other work used too, at a load of 75 to 180. The third had those cores with no second grid of its size, at a load of about 70.
Only the third had calls with deadlines, the API's `Call`, `ask-all-gateways` and `flip-minority-down`.

| seed | program | calls | verdict |
|---|---|---|---|
| 61017 | `80266fb` | 669,755 | **failed** `progress` four times and `honest-status` once. All else held |
| 61018 | `80266fb` | 673,741 | **failed** `progress` five times and `honest-status` once. All else held |
| 61035 | `77a8e7d` | 849,253 | every promise held |

No answer was wrong. These are the limits that were missed, in seconds:

| | limit | 61017 | 61018 | 61035 |
|---|---|---|---|---|
| `kill-leader`, `cut-leader` | 1 | 0.8, 0.5 | **1.2, 1.6** | 0.2, 0.3 |
| the two groups of `restart-two` serve | 3 | **3.9, 3.3** | **4.2**, 3.0 | 1.1, 1.1 |
| every call ends after `restart-loaded` | 10 | **36.7** | **51.1** | 7.3 |
| every call ends after `restart-two` | 10 | **13.0** | **29.8** | 2.2 |
| a call waits while `status` says that all is well | 10 | **10.3** | **20.6** | within it |

All of them fell in the first three minutes, at a load of 95 to 180. The ledgers show no stall: each restarted service worked through its backlog without a pause, but slowly. The calls that were
late after `restart-loaded` then met `restart-two` as well. Too little CPU is the likely cause. To look for a regression, those two scenarios alone were run against `af9ff86` and `80266fb` side by side, on 6 cores each
at a load of about 40, with seeds 61031 and 61033. All four runs held. Groups served after 1.1 to 2.1 s and 1.2 to 2.3 s, and calls ended within 7.4 and 6.3 s.
**The silence of `status` is a fault at any load:** it called the grid healthy while an overloaded service's calls waited that long. It now reports such waits as `calls_slow` ([why](health.md#calls-that-wait-long)).

| healed within, in seconds | 61017 | 61018 | 61035 |
|---|---|---|---|
| `holders-wiped`, `holders-cut` | 7.8, 5.4 | 9.2, 1.1 | 8.3, 5.9 |
| `flip-early`, `flip-late`, `flip-verified` | 18.2, 15.5, 2.4 | 22.3, 19.3, 5.1 | 14.4, 16.8, 4.1 |
| `flip-minority-down` | | | 16.6 |
| `full-minority`, `full-retried` | 5.7, 2.6 | 5.6, 1.6 | 6.0, 5.0 |
| `clocks-days-ahead` | 1.1 | 5.5 | 5.7 |

Three scenarios did less than they describe. In all three runs the move of `holders-cut` was aborted before its commit, so the last part of that scenario had no committed move.
In three of the four restarts against `80266fb` in the comparison, no stream came to hold 5 MiB within the 10 s that the check waits for that. Against `af9ff86` all four did, as did those of the three whole runs.
And in 61035 the move of `shrink-disk` was done, and not aborted for lack of space.

The newest checks were also run with seed 61021 on 2 groups of 3. `80266fb` passed them, with a slack of 10. `af9ff86`, with no slack, failed each: 18 calls were late at one of their gateways,
calls through the API began after their deadlines, and the group with a dead minority stopped until that returned.

### The runs up to `a63357f`

These had every scenario, 3 groups of 7, and `--duration 2m --disk 2048 --largest 32 --rate 500 --slack 3`. Each was run once, on a new seed, and took 22 minutes
on 8 cores of a machine that other work kept at a load of 100 to 250.

| seed | program | calls | verdict |
|---|---|---|---|
| 52731 | `fbd084a`, with the changes to clocks that followed it | 926,162 | **failed** `no-needless-reject`. All else held |
| 52732 | `a9fcdd6` | 899,465 | **failed** likewise. All else held |

After a group had restarted under load, calls between services that had been accepted were rejected, 3,827 in the first run, because their callee had "reached its share of its
group's memory". The other groups may hold more for a group that is down than one service's share, which is 38 MiB, and it all arrives at once. No answer was wrong.
Memory is now [lent](../docs/overload.md#when-an-accepted-call-is-rejected) for such calls, and none was shed in the three runs since. Those had `--disk 1024`, and each had a machine of 8 cores.

| seed | program | `--slack` | calls | verdict |
|---|---|---|---|---|
| 52733 | `cfe9bb2` | 2 | 878,964 | every promise held |
| 52734 | `852247b` | 1 | 827,488 | **failed** `progress` once (11.2 s after `restart-two`, against 10) and `honest-status` twice |
| 52735 | `a63357f` | 1 | 818,843 | **failed** `no-needless-reject` |

No answer was wrong in these either, and every scenario below healed within 21 s. In 52734 two calls waited 11 to 14 s during `full-minority` while `status` said that all
was well. Each had an attempt that timed out after 8 s, and the next was answered at once. A smaller run that failed in the same ways showed why: the reply had gone to another gateway that had the
same call. That [is mended](backlog-at-the-gateway.md#replies-that-miss-their-gateway). In 52735 six transfers were refused with "no room for another unanswered call"
during `shrink-disk`, as their group's disks were filled. A full group may refuse such calls, but that reason was wrong, so the check stayed as it was.
The reject now says that the disks are full (`e2e/fulldisk`: `TestACallThatFullDisksRefuseSaysSo`).

| healed within, in seconds | 52731 | 52732 |
|---|---|---|
| `holders-wiped`, `holders-cut` | 11.6, 5.3 | 11.6, 2.2 |
| `flip-early`, `flip-late`, `flip-verified` | 20.9, 17.9, 4.1 | 24.7, 23.4, 4.9 |
| `full-minority`, `full-retried` | 7.3, 5.5 | 7.3, 4.6 |
| `clocks-days-ahead` | 6.1 | 4.2 |

So these kept their 30 s without the slack. The first two flips include fetching the copy again at 8 MiB a second. Some older limits did need the slack: in the first run restarted
groups served after up to 4.9 s, and calls ended up to 23 s after `restart-two`. In the second, a call ended 13.5 s after the last fault.

### The runs at `4df648b`

These checked that program, with 3 groups of 7, `--largest 256`, no slack, and a machine of 32 cores. Each was run once, on a seed
that had not been used. The first had its disks in memory, and the others one real disk for all.

| flags | calls | moves done, aborted | verdict |
|---|---|---|---|
| `--seed 48611 --duration 3m --disk 8192` | 763,824 | 4,145, 1,702 | all held |
| `--seed 48613 --duration 0 --faults restart-loaded,restart-two` | 26,716 | 121, 42 | all held. The three groups served after 1.1 to 1.9 s |
| `--seed 48614 --rounds 0 --duration 45s --faults laggards-first,power-cut,hurt-some,replace` | 43,736 | 198, 93 | all held |

The third run has the faults that the first did not draw, or dealt only to the registry. These are the slowest calls of the first run's scenarios:

| | slowest | limit |
|---|---|---|
| a lost leader | 0.40 s | 1 s |
| a cut link, of any kind | 1.2 s | 3 s |
| a group that has restarted | 0.85 s | 3 s |
| any call, while a minority stays down | 7.6 s | 10 s |
| any call, after a fault | 7.0 s | 10 s |
| any call, after most clocks were wrong for 30 s | 20.6 s | 60 s |

The 7.0 and 7.6 s are of calls that may have waited behind one that a client holds back for 6 s. Among the faults that overlap, replicas took up
to 20 s to be ready again, and the cause was not looked into.

### Earlier runs

These had 3 groups of 7, `--largest 256`, and a quiet machine of 32 cores. The first had its disks in memory, and the others one real disk for all.

| flags | commit | calls | verdict |
|---|---|---|---|
| `--seed 7 --duration 3m --disk 8192` | `182ca7e` | 607,644 | all held, over 4,499 moves. Restarted groups served after 0.6 to 1.0 s |
| `--duration 0 --rounds 2 --faults restart-loaded,restart-two` | `0576c0d` | | **failed**: two of six restarted groups served after more than 3 s, the later after 3.8 ([why](restarting.md)) |
| the same, once [the steps of a start overlapped](restarting.md#overlapping-the-steps-of-a-start) | `5c4fe57` | 52,269 | all held. The six groups served after 1.1 to 1.4 s |

These had the same grid, and a machine of 32 cores that was overloaded by other work, at a load of about 120.

| flags | commit | calls | verdict |
|---|---|---|---|
| `--seed 4 --rounds 0 --duration 2m --slack 3` | `1e86f91` | 132,029 | all held. Two recoveries from damaged disks took 49 and 66 s, and the cause was not looked into |
| `--seed 7 --duration 0`, with all scenarios but those of disks and of clocks that stay wrong | `15f8678` | 155,524 | **failed**: three restarted groups served after 3.3 to 4.0 s, not 3. All else held |
| `--seed 7 --duration 0 --disk 8192 --faults full-disk,shrink-disk` | `9c1ea03` | 124,743 | all held |

A grid of 2 groups of 3 went through every scenario and then 75 s of overlapping faults at `6ecace2`, and all held, in 168,347 calls
(`--seed 8 --duration 75s --groups 2 --replicas 3 --rate 200 --largest 32 --disk 1536 --slack 2`). Its restarted groups served after 1.4 to 1.6 s.

The runs of the next table are from before the check had scenarios, proxies and limits of time.
Each is `go run ./internal/testing/blackbox/check` with all its faults and 3 groups of 7, alone on a virtual machine of 8 cores, but for the two of
30 minutes. "Leader lost" is the longest wait over the five faults of a leader.

| flags | commit | calls | moves done, aborted | faults | leader lost | copies freed | verdict |
|---|---|---|---|---|---|---|---|
| `--seed 5202 --duration 6m` | `602955a` | 274,199 | 1,425, 559 | 120 | 443 ms | 34 s | all held |
| `--seed 5203 --duration 6m` | `602955a` | 294,827 | 1,519, 547 | 136 | 420 ms | 26 s | all held |
| `--seed 5204 --duration 6m --autopilot` | `602955a` | 271,090 | 1,240, 542 | 106 | 575 ms | 31 s | all held |
| `--seed 4127 --duration 30m --autopilot --steady` | `602955a` | 1,428,734 | 7,406, 2,857 | 712 | 701 ms | 33 s | all held |
| `--seed 5302 --duration 6m` | `a18cb50` | 282,063 | 1,449, 575 | 125 | 426 ms | 33 s | all held |
| `--seed 5303 --duration 6m` | `a18cb50` | 310,712 | 1,648, 748 | 126 | 630 ms | 33 s | all held |
| `--seed 5305 --duration 6m --autopilot` | `a18cb50` | 297,505 | 1,616, 641 | 134 | 416 ms | 34 s | all held |
| `--seed 4129 --duration 21m --autopilot --steady` | `a18cb50` | 1,027,777 | 5,376, 2,054 | 474 | 496 ms | 22 s | all held |
| `--seed 5233 --duration 30m --autopilot --steady` | `5c960b2` | 1,484,867 | 8,341, 3,189 | 674 | 746 ms | 34 s | all held |
| `--seed 5402 --duration 6m` | `22410a0` | 262,309 | 1,395, 637 | 103 | 690 ms | within 35 s | all held |
| `--seed 5405 --duration 6m --autopilot` | `22410a0` | 253,862 | 1,255, 648 | 83 | 518 ms | within 35 s | **failed**: a replacement was refused |
| `--seed 4131 --duration 15m --autopilot --steady` | `22410a0` | 703,059 | 4,012, 1,525 | 272 | 528 ms | within 35 s | all held |
| `--seed 5405 --duration 6m --autopilot` | `eb007aa` | 300,171 | 1,515, 680 | 98 | 490 ms | within 35 s | all held |
| `--seed 5406 --duration 6m` | `eb007aa` | 252,968 | 1,221, 480 | 88 | 910 ms | within 35 s | all held |

The refusal came in the middle of an election, and harmed nothing. `eb007aa` fixes it, and is the last change to the code. The race is rare, so it is
`TestAReplacementWaitsOutAnElection` that shows the fix, and not the runs after it.

**The simulation found what these runs did not.** `meridian sim --first 700001 --seeds 10000` failed one seed at `602955a`, whose cause
`a18cb50` fixes, and another at `a18cb50`. In each a group never recovered by itself, and no answer was wrong: the
[journal](simulation.md#runs) has both. `22410a0` fixes the second, and passes those seeds and 20,000 others.

## What it finds in a build with known faults

`367d431` passed every run above, and had the faults in this table. Each row is the check against that build's program, or for the
clocks against `a620815`, which adds only the means to step them. [The journal](checking-progress.md) has the runs.

| the fault in the grid | found by | as |
|---|---|---|
| a stream stays stuck after its group restarts under load | `restart-loaded` | 573 calls without an outcome after 30 s |
| a full disk makes replicas crash in a loop | `full-disk`, with `--disk 8192` | two of three replicas end by themselves, and the move away is aborted |
| a copy runs on when its destination's disks shrink | `shrink-disk` | the group answers no read for over 20 s |
| a brief step of most clocks stops all clients | `clocks-ahead` | 22,264 `expired`, to the end of the run; status names no clock |
| a cut link to a gateway; Go clients stay on that gateway | `cut-gateway-link`, `cut-gateway-group` | calls wait until the cut ends |
| a group is slow to serve after a restart | `restart-arriving`, `restart-two` | 3.1 and 3.5 s, with 240 MiB on a busy machine, which is weak evidence |
| status calls a grid healthy whose calls wait | `clocks-ahead` | a call waits for 24 s of healthy statuses |
| a group of seven waits for ever with six up | not found | it needs a leader to die between two particular messages |

`f5dafe7` passed every run above too. Each row is one run against its program, with 2 groups of 7, `--rate 300 --largest 16 --duration 0`, and `--disk 2048` where
disks are filled, on a machine at a load of 35 to 160.

| scenario | seed | what it found |
|---|---|---|
| `holders-wiped` | 9121 | 30 s later the replicas waited for a peer's state, the committed move had not ended, and 212 calls had no outcome |
| `holders-cut` | 9113 | the same, with 218 calls |
| `flip-early`, `flip-late` | 9103, 9111 | the same, with an uncommitted move, and 208 and 213 calls |
| `flip-verified` | 9115 | the move was done. The first reading of the damaged block then cost all seven their states, and got no reply in 3 minutes |
| `full-minority` | 9107 | two replicas stayed at 0 bytes free, and the group took no write for 30 s |
| `full-retried` | 9119 | **nothing**: it healed in 15 s. The retries had put the full replicas behind the log, which made them drop their states |
| `clocks-days-ahead` | 9109 | 30 s later the services' time was still two days ahead, on both groups, and status called the group healthy |
| `clocks-all-ahead` | 9123 | status called the group healthy while its services were ahead |

[The journal](checking-progress.md#aiming-at-a-moves-copy) has the versions of these scenarios that found nothing.

## Steady runs

These had [`--steady`](../internal/testing/blackbox/README.md#a-steady-run).

The run of 30 minutes at `602955a` had 32 cores, but not to itself: from its third minute a second check, and for a time a simulation, ran beside it, at a load
of 21 to 63. That probably lengthens its times.

| median, 90th percentile, most | first third | second | last |
|---|---|---|---|
| the services' data, MiB | 61, 65, 66 | 60, 61, 63 | 60, 61, 62 |
| all replicas' disks, MiB | 3,941, 4,661, 5,136 | 4,151, 5,183, 5,715 | 4,199, 4,825, 5,330 |
| memory of the largest replica, MiB | 448, 568, 738 | 430, 609, 727 | 429, 603, 680 |
| recovery, s | 0.2, 3.3, 7.5 | 0.3, 3.8, 6.5 | 0.4, 3.3, 9.4 |
| stall of a move, ms | 17, 2,208, 10,781 | 15, 1,719, 9,929 | 16, 2,190, 8,848 |
| the same, with no fault (51, 62 and 39 moves) | 8, 32, 174 | 7, 28, 112 | 8, 22, 65 |

**Memory and the stall stayed flat. The disks nearly did:** their median rose by 7%, most of it by the second third, and their peak fell again.

In the run of 21 minutes, memory stayed flat (medians of 483, 456 and 480 MiB), the disks did not grow (4,674, 4,712 and 4,138 MiB), and nor did
the stall with no fault (21, 9 and 7 ms). **Its stall under faults was not flat:** the medians were 40, 22 and 91 ms, and the longest 7.4, 8.1 and
15.2 s. That figure depends on which faults the moves meet, but the cause was not looked into.

The second run of 30 minutes (`5c960b2`) was the one beside the first. **Its medians of disk and memory were not flat:** 3,838, 4,413 and 4,896 MiB, and
428, 457 and 509 MiB. Their peaks rose by 8% and 3%, and the disks held 3,449 MiB once the old copies were freed. The stall was flat (17, 16 and 12 ms), but
for one of 6.5 s in a move that met no fault, which is unexplained. In the run of 15 minutes at `22410a0`, disks and memory peaked in the middle and ended
8% and 6% higher, and the stall fell (51, 50 and 30 ms). No run of 30 minutes was made after `5c960b2`.

## The verdicts, by check

They are those of [guarantees.md](../docs/guarantees.md), in bold, and of the other pages. The names are those of the check's report.
*Held* means in [the last runs](#the-last-runs), which also say which of them failed and why, and how the promises of progress fared. All other promises are [not checked here](../internal/testing/blackbox/README.md#what-it-doesnt-check).

| the promise | the check | name | result |
|---|---|---|---|
| **Every accepted call gets exactly one outcome** | Each client's call ends in an outcome, and all its resends get the same. Each call in a witness's ledger has one outcome there. The banks end with the money that they were given | `one-outcome` | held |
| **No call runs twice, even across a move** | No ledger has a call twice. A call too old to have a record never runs | `never-twice` | held |
| **One caller's calls to one service run in order** | Along a ledger each session's numbers rise, as do each calling service's, while either end moves | `in-order` | held |
| **At each version exactly one group may run a service** | A service's receipts form one chain of owners and epochs. `Where` agrees with it, on both sides of each commit. Each reply names the owner of its epoch. Epochs never fall, along the ledger or in real time | `one-owner` | held |
| **Its state continues exactly from the source's** | Each reply and read, by a client or a service, is a receipt for a part of the one final ledger, which has nothing that nobody sent | `one-history` | held |
| | Each block of ballast is whole, and as the ledger's last change left it | `whole-state` | held |
| **What is saved survives the loss of a minority**, and the death of all processes | Each call that was confirmed is in the final ledger. Each bank holds what its replies add up to | `saved` | held |
| **A freeze may delay a call;** a move rejects none | The only rejects are those that a service asked for | `no-needless-reject` | held. It **failed** in [a run of `ad1183d`](#the-runs-of-ad1183d), and in [earlier ones](#the-runs-up-to-a63357f) |
| **A move that can't finish aborts, and the source keeps the service** | Each move ends. An aborted one leaves the owner and the epoch as they were, and all the above still holds | `recovery`, `one-owner` | held |
| **A fault may cost time, never a right answer** | All the above, under the faults below. Also, no call or read comes before one that had ended when it was sent. For the counter, Porcupine checks that | `never-stale` | held |
| **A replica with an old, empty or damaged disk catches up before it votes or answers** | The directed faults would lose a confirmed call otherwise | `saved`, `one-history` | held |
| It does so with no operator | The check only starts processes, as an init system would. Each replica becomes ready, and none ends unless its disk was damaged | `recovery` | held. After full disks it **failed** once, in the second 93004, for a cause that is mended since |
| A reject had no effect; a refused request never runs, and its number is free; `outcome_unknown` is neither | The ledger has no rejected call and no refused request. A call in doubt is there once at most. `no_reply` is said only of a call that ran and whose service never meant to reply, or was deleted: no outage excuses it. Each error's kind, status and `retryable` are as in [http.md](../docs/http.md#errors) | `honest-errors` | held |
| An outcome is kept for 5 minutes, or until it is acknowledged, and moves with its service | No resend gets `expired` earlier. Resends come up to 20 s after the outcome, or after any fault's delay | `one-outcome` | held. It **failed** once, in 93004, for a cause that is mended since |
| An upgrade keeps the state. A deleted service rejects its queued and late calls | All these checks hold across upgrades. Calls to a deleted witness have one outcome, and a call that it answered is never rejected when resent | `one-history`, `one-outcome` | held |
| A call is rejected once its deadline has passed, and not before. The calls around it keep their order | Of clients' calls, over HTTP and the API, and of services' calls. No ledger has a call that began over 1 s after its deadline, and no such reject comes over 1 s before it. Those times are judged until a clock is first stepped. A call with no deadline never gets that reject | `call-deadlines`, `in-order`, `no-needless-reject` | held |
| The API's `Call` is the same call as over HTTP | One call's resends mix the two, and get one outcome. Each error's metadata is as in [http.md](../docs/http.md#the-api) | `one-outcome`, `honest-errors` | held |
| Senders take turns on a long stream, and each one's calls stay in order | The heavy traffic of `restart-loaded` and `restart-two` makes streams longer than the 2 MiB at which turns begin, while other witnesses use them | `in-order`, `one-outcome` | held |
| A frozen service's held calls run once and in order, whether the destination runs their copies, the source forwards them, or the move is aborted | Calls flow during every freeze, and a third of the orders are cancelled. It doesn't see which way a call took | `never-twice`, `in-order`, `one-outcome` | held |
| Rewriting a value that has left the cache, and a handler's failure after that, keep the state and its digest right | Even seeds shrink the caches. Ballast is rewritten and read back whole, and moves verify their digests | `whole-state`, `atomic` | held |
| Several pages of a copy are in flight at once, from one replica of the source or two, and it still resumes after a crash at either end | Each block of ballast is whole after all moves and catch-ups. It doesn't see how many senders a copy had | `whole-state` | held |
| A call with no identity runs at most once | Such calls are sent once, and the ledger has none twice | `never-twice` | held |
| Any gateway serves any request | Each request, and each resend, picks one at random | `one-outcome` | held |
| Cancelling is always safe | A third of the orders are cancelled, at any moment of their moves | `decisions-stand`, `one-history` | held |
| Tuning never changes an answer | All these checks, on even seeds | all | held |
| Shards that run side by side and batched followers change no answer | All these checks. A build that counted, in a run of 2 minutes, spread 771 rounds over cores and began 36,134 batches. Its load is light, so most rounds are too short to spread | all | held |
| A handler is atomic | Handlers that write, call and set a timer, and then fail or trap, leave nothing | `atomic` | held |
| A deferred reply survives restarts and moves | Witnesses reply from timers and from outcomes, two calls deep | `one-outcome`, `honest-errors` | held |
| A timer fires once, never early, and not if it is cancelled or replaced | The ledger | `timers` | held |
| † A timer or an outcome whose handler traps leaves nothing, and runs once when it no longer does | The ledger | `atomic`, `timers`, `one-outcome` | held |
| † An export is of one moment, and has every call that was confirmed before it began | Its entries lead up to its head, which is judged as a read | `whole-state`, `never-stale`, `one-history` | held |
| † A deployed address is known to every client and group | No call to it is refused | `honest-errors`, `no-needless-reject` | held |
| † A late copy of a command gets the first one's answer, and changes nothing | The answers, and the service's module | `decisions-stand` | held |
| † Only a call between services that was under way when a dead group was retired is rejected or `Lost` for that | One of its ends must have been on that group. For a reject it may instead have been moving just then, as the runbook says | `honest-errors`, `no-needless-reject` | held |
| † A write is rejected for full disks only if most of its group's are, or were 2 s before. So a full minority refuses nothing | Most of that group's disks were seen with under three eighths free. For calls between services, those of any group will do | `no-needless-reject` | held |
| † Timers fire in order, also if full disks have put them off | In no ledger does one pass an earlier one, unless that one's handler traps | `timers` | held |
| † A deletion excuses nothing before it, keeps the outcomes, and ends the service | A witness that is deleted has no ledger, so its receipts are compared with each other. No call to it is rejected or loses its reply before then, no outcome is dropped early, and no call that is sent after the confirmation runs | `one-history`, `never-stale`, `one-outcome`, `no-needless-reject` | held |
| † Every order's resend gets the first answer, and a swap is accepted whole or not at all | The moves in both answers | `decisions-stand` | held |
| † The commands that watch a grid work in any state | `status`, `top`, `slow`, `moves`, `services` and `audit` never crash, and print JSON if they are asked to | `commands` | held. It **failed** before [P85](bugs/P85-json-of-a-refused-service.md) was mended |
| No node panics or diverges, and no state is disputed | Every line of every node's log. A node may panic or end only while its disk is damaged | `no-alarm` | held |
| A service's clock never goes back | The ledger's times, across leaders and moves | `clock` | held |
| An order sent twice moves nothing twice. The registry's decisions stand | The second sending gets the first one's order. No accepted move is forgotten, no commit or abort is taken back, and the sequence never falls | `decisions-stand` | held |
| `Where` is never stale | It never gives an epoch below one that was seen before it was asked | `one-owner` | held |
| Old and partial copies are freed | `Status` comes to show none | `copies-freed` | held |
| A dead machine is replaced with one command, under load | The fault `replace` | `recovery` | held |

These promises are of progress, and their limits are part of the verdict. They need a machine that isn't overloaded, or `--slack`.

| the promise | the check | name |
|---|---|---|
| **When faults end, every accepted call has its outcome within 10 s** | After each scenario, and after the last of the faults that overlap. No new fault comes until then. A call that a client holds back for 6 s counts too, so the figure is often 3 to 6 s | `progress` |
| Losing a leader costs its callers at most 1 s | The HTTP probe's latency, while the leader is dead, paused, cut off or stopped | `progress` |
| Calls and moves finish while a minority stays down | With three replicas dead, the largest service moves, and no call takes over 10 s | `progress` |
| A leader that can't reach another group gives way within 3 s | The latency of a probe whose calls each wait for a call to that group | `progress` |
| Copies are freed within 60 s | Until `Status` shows none, from when the last move and the last call have both ended | `copies-freed` |
| A reply that was put off reaches every gateway that waits for it | In `ask-all-gateways`, each has the outcome within 3 s of the first. No document states this limit, but a gateway that was left out would take 8 s | `progress` |
| A group whose replicas have all restarted serves within 3 s, at any size and load, if its store's files are in the page cache and it has few different modules ([guarantees.md](../docs/guarantees.md#bounds)), though they take turns at checkpoints | The HTTP probe's latency, from when the last process exists | `progress` |
| A cut link between a leader and a gateway costs 3 s at most, and Go clients leave a gateway that can't reach a group as fast | The probes' latency, while the cut lasts | `progress` |
| A group serves while a minority with its leader can only send, or only receive | Likewise, with 3 s. No document states this limit: it is that of the other cuts | `progress` |
| A service moves while it is written | With no fault, the move of the largest one is done | `progress`, `whole-state` |
| A wrong clock costs time only, while it is wrong and for a minute after | The 10 s above end no sooner than that minute. Only until then may the Go client return `bad_stamp`. No answer may be worse: `expired` for a fresh call breaks `one-outcome` | `progress` |
| A brief step of most clocks, or one wrong clock among the live ones, costs nothing | The HTTP probe waits no more than 3 s meanwhile | `progress` |
| **One lost disk, or cut links, during a move cost the destination nothing,** however few of its replicas have the copy | Within 30 s of `holders-wiped` and `holders-cut`, the move has ended, all replicas are ready and every call has its outcome. The mover and the group's own services are read back whole | `recovery`, `progress`, `saved`, `whole-state` |
| **Damage to an arriving copy costs only that copy,** on any number of replicas | The same, within 30 s of `flip-early`, `flip-late` and `flip-verified`. The move may end either way | the same |
| That repair is no restart, so it works while a minority is down | Within 30 s of `flip-minority-down`, and before any dead replica returns, the move has ended and every call has its outcome | the same |
| A full minority catches up by itself once the group's state fits, also if a peer restarts. A wiped replica on a full disk waits | Within 30 s of `full-minority` and `full-retried`, the group takes writes, all replicas are ready and every call has its outcome. No process ends, and status says which replicas wait for space | `recovery`, `progress`, `honest-status` |
| A group takes no jump of time on its replicas' word alone | Every call has its outcome within 30 s of `clocks-days-ahead`. From then on, for 3 s, each witness's time is within 10 s of the true time | `clock`, `progress` |
| Status shows a group whose time is off | Throughout the run, it doesn't call a group healthy for 10 s in which the ledger of the probes' witness is off by over a minute | `honest-status` |
| A full group stays up, answers reads, and can give away and delete services | No replica ends, no read is rejected or takes over 10 s, the move is done, and writes are taken again within 60 s of the deletion. A write may be rejected for a full disk only while one is | `progress`, `recovery`, `no-needless-reject` |
| **A grid that calls itself healthy is advancing** | No call waits for 10 s during which every status has only healthy groups and lists nothing as waiting | `honest-status` |
| Status calls a group degraded whose calls wait for 5 s, though they advance | The same check, with its 10 s. It doesn't read which group or service is named | `honest-status` |
| Status calls a dead group down, and names a node whose clock is wrong | Within 10 s | `honest-status` |

Two more are figures in the report, and no part of its verdict.

| the promise | the figure |
|---|---|
| Losing a leader costs its callers at most 1 s while other faults overlap, and a planned stop hands over first | for each fault, the longest wait of a call to a service that stays on that group |
| Calls flow while the registry is down | the same, over the groups that have no fault of their own at the time |
