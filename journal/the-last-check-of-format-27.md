# The last check of format 27

A model that had written none of the code listed [the promises](../docs/guarantees.md), recorded what clients sent and got on real processes while nodes failed under load, and judged each record against them.

**No call was lost, run twice or out of order, no query was stale, and no event was wrong or skipped.** One query had the wrong code: [P3120](bugs/P3120-a-query-was-told-busy.md), which is fixed.
The runs were on six commits from 04398d35 to 113a296c. The last four were on 113a296c. Those four were repeated on c16c412e, after which only tests and documents changed, and every rule held again.

## The method

It extends an earlier recorder, which shares no code with [the check from outside](../internal/testing/blackbox/README.md) and is not in this repository. Each node has its own network namespace and ext4 image,
so a cut drops real packets, and a power cut loses all that was not flushed. The images were in memory. Every handler appends a line to a hash chain in its service. At the end the chains are read back,
and every answer must be a receipt for them. For the new features:

| | how the record shows it |
|---|---|
| instances | six have chains of their own, and are judged like services. Their class is upgraded with a new migration every few seconds |
| `Destroy` | 300 more instances destroy themselves, and send each handler's line to another service. Old calls are resent afterwards. The Go client leases its sessions to them |
| queries | each gives a position, its hash and ten values, which must be those of the chain at that position. They go by POST, GET, the API and the Go client |
| events | each line of a chain is published, also by handlers that then fail. 27 listeners stay connected, hang up and resume, or use the Go client or a user's token |
| `Fetch` | three servers of the recorder's own answer, fail, stall, or break off. One has the secret, and one is not allowed. Each request names its handler's line and a random number |
| users | some sessions use tokens that live from 2 s, while keys are rotated. Expired tokens and those of removed keys are mixed in |
| restores | the restored grid is written to, past the backup. The old grid's listeners then resume from ids on both sides of it, and old calls are resent |

| run | grid | what happens, besides moves |
|---|---|---|
| storm, 90 to 100 s | 3 groups of 3 | two faults at once, of 51 kinds: kills, power cuts, pauses, cuts, and old, empty, damaged, slow and full disks. Upgrades, exports, deletions, backups and a restore. A group of 5 is added and a group retired. Gateways come and go. The autopilot is on |
| rollout, 75 to 90 s | 2 of 3 | begins on 4810e2f4 with modules of its SDK, is rolled out amid faults, takes up the new features, and is rolled out again to equal formats. A backup of each release is restored |
| catch-up, 60 s | 2 of 5; once 2 of 7, for 150 s | a minority returns with an empty or old disk, or far behind, over a narrow link. While it fetches a state, the power is cut of it, a peer, the leader, a majority or the group, or it gets an older disk again |
| timed, 50 to 55 s | 3 of 3 | one fault at a time, under a light load. At the end a group is destroyed and revived, with listeners connected |
| odd, 130 s, once | 3 of 3 | disks that are wiped, damaged or replaced under a running process, power cuts on full disks, `trust-disks`, and replicas' clocks that are up to a day wrong |

## The record

18 runs, four of each kind with the group of 7 and the odd one beside them, on five cores of a crowded machine. Four trial runs of the recorder on 409739d9 are not counted.

| | |
|---|---|
| clients' calls | 263,717, in 294,941 requests, of which 32,364 were users' |
| calls between services; `Destroy` | 62,353; 3,533 |
| queries; events that listeners got; requests to the outside | 59,573; 620,741; 15,883 |
| moves | 1,873 done and 106 aborted. The autopilot ordered 15 |
| backups; restores; revivals; rollouts | 74; 13; 4; 8, of which 4 were from 4810e2f4 |
| groups added, and retired; gateways added, and removed | 4 each; 15 each |
| faults | 329 |
| of those, catch-ups | 50. While a replica was not yet ready it got 20 old disks and 18 power cuts, and 34 more power cuts hit its peers, its leader or its whole group |

## Each promise

A rule often covers only part of its promise. Waits are judged only in the timed run.

| promise | result |
|---|---|
| B1 to B10, B14 to B16, D1, D3, D5 to D13, D15 to D23, D25 to D28 | held, for services and instances. D2: no outcome was dropped early, but no run lasted 5 minutes |
| D29 to D35, D37, D81 | held. D29: only that every move ends. D37: with faults at random times only |
| D40, D41 | held, also in the catch-ups. Every replica became ready within 90 s of the faults' end |
| D43, D47, D48 | held |
| D44 | held: the longest wait was 0.38 s, in 20 losses of a leader |
| D45; D46; D86 | held: 0.89 s; 1.2 s; 0.77 s, each the longest of four. D46: only for a leader that is cut off from the gateways |
| D50, D51, D57 to D61, D63, D70 to D72, D80 | held. D50 and D59: only that no node diverged, panicked or ended. D58: only `Retry-After`. D60: only for dead and cut-off replicas |
| D65, D66, D68, D69 | held. The autopilot's rules rest on its 15 moves |
| D74 to D76, D97, D100 | held, for calls. D100: only usage |
| D87, D88, D95 | held, in that the other rules held through rollouts, and on the restored backups of 4810e2f4 |
| D92 to D94, D96 | held. D94: only that listed backups verify and restore |
| D120 | held |
| D130, D131 | held. D131: only for secrets and restores |
| D140, D141 | held, but for P3120, which was seen once. D141: only that a query changes nothing, and needs its grant |
| D150, D151 | held. D151: only that moves and elections close nothing, and that a subscription ends with its token |
| D160, D161 | held, for EdDSA keys. D161: only for sessions |

**Late, and not judged.** In one storm, one of 659 calls that no fault should have touched took 3.04 s. In a trial beside another grid, five of 746 were late, from 5 s after a catch-up's faults. Neither was traced.

**The recorder's own mistakes.** It took a new gateway's port for the next one, but a removed gateway's number is used again. That failed the first storm, as did a rule that expected no reject from a full disk.
In the trials it also didn't expect `gap` after a refusal, `stale_era` after a revival, or a request that had timed out in its group. Its earlier rule that `inspect` counts exactly a service's keys now only sets a lower bound, since events count too.

## Can the rules fail?

- **In a record.** A good record was spoiled in 64 ways, 40 of them for the new features. Each was noticed by the rule that is meant for it.
- **In the product.** Two builds of 04398d35 had 17 faults planted in their source, and each had one storm. 14 were noticed. The faults ran together, so each is credited by the rule that broke.

| planted | noticed |
|---|---|
| a query takes the earliest log for its floor; and ignores its floor | yes, together: 2 of 2,869 were stale |
| a query, or a call, passes an instance's migration | yes: 1 of 1,608; 92 of 466 |
| `Destroy` keeps timers and tickets | yes: 237 |
| events keep their ids through `Destroy` and restores | yes: 2,378 |
| `Idempotency-Key` is cut short; `AtMostOnce` is sent again; a secret goes to any host; a restored grid sends at once | yes: 783; 15; 48; 27 |
| a removed key stays; a token lives a minute longer; a grant covers every address | yes: 25; 3 subscriptions; 82 |
| the autopilot moves to a smaller group | yes: 1 of 7 moves |
| the autopilot moves pinned services | **no.** None of its 7 moves was of one |
| a query shows a state that is not committed | **no.** That needs a leader to be lost with the very entry that was shown. The simulation has this mutant |
| the sender ignores the list of allowed hosts | **no,** and rightly: the dialer checks it again, so nothing was sent |

## What no record covers

- **Scale.** The load was a few hundred calls a second, and no service had over about 20 MiB. So nothing here speaks of B11 to B13, D39, D49, D55, D56, D77 or D99, or of catch-ups with gigabytes.
- **Long times:** D2's 5 minutes, D4 and D36.
- **Not aimed at:** D14, D24, D38, D42, D52 to D54, D62, D64, D67, D73, D78, D79, D82 to D85, D89 to D91 and D98. Some of their cases came up by chance, and cost no answer.
- **Of the new features:** slow listeners and a full gateway, a gap from falling behind, a server that floods, hosts by name, ES256 and RS256, users' limits, exports of a class, failing migrations of a class, the TypeScript client and the Rust SDK.
- Gateways' clocks were right, and no real disk lost its power.

## Seeds, mutants and soaks

These ran side by side on one crowded machine.

| what | commit | result |
|---|---|---|
| 5,000 seeds, 500 wide ones and 500 with rollouts. Half began at 4,500,000, and half at 1,004,500,000, where groups differ in size | c16c412e | all passed |
| 100 each with classes, requests and topics, from 1,004,300,000 | 5a7bc2ee | all passed |
| CI's 200 wide seeds | c2daa80d | seed 47 met [S1280](bugs/S1280-a-slow-follower-is-never-ready-amid-moves.md). That build drew its limits otherwise |
| the mutants | 51 at 89033e1a, and 80 at c16c412e | all but two were caught. The few quick seeds of requests no longer reached `grant-a-second-claim` and `reject-after-a-silence`, so each is now put to a test of the host |
| the scripts of 109 earlier bugs | c16c412e | 108 held. One could not make its group hot, and held when it was run again |
| a soak of an hour: 1,088,381 calls and 5,243 moves | b1aae7cf | no call was lost, repeated or reordered. **One rule broke:** 61 probes were refused as `overloaded` |
| a soak of 27 minutes: 725,041 calls and 3,132 moves | c16c412e | every promise held |

**The soaks** were the check from outside, with `--steady --autopilot --replicas 3 --rate 300 --largest 16 --slack 5`. The first shared its four cores with other grids.
59 of its refusals came in the two seconds after a loaded restart, as in [S963](bugs/S963-a-loaded-restart-outlasts-ten-seconds.md). The other two were not traced.

| the median of each third, MiB | an hour | 27 minutes |
|---|---|---|
| all replicas' disks; at the end | 853, 1,076, 1,327; 1,002 | 742, 1,016, 1,258; 813 |
| the largest replica's memory | 215, 241, 276 | 184, 183, 193 |

**The disks did not stay level,** though the services' data did. They grew as much in the shorter run, which had as many deploys, so it doesn't go with time. That was not traced.

**106,000 moves** of services of 4 to 64 KiB, on three groups of 3 at 2,000 calls a second, took 330 s at c16c412e. All were done, and every answer was right.

| the largest, in each 50 s, MiB | memory | disk |
|---|---|---|
| a group's replica | 392, 545, 714, 752, 754, 759, 762 | 244, 313, 327, 329, 287, 314, 343 |
| the registry's | 120, 136, 149, 165, 182, 199, 206 | 30, 36, 44, 53, 59, 67, 69 |

The groups are level from about the 50,000th move on. The registry keeps its last 100,000 moves, so the run ended just as it should have stopped growing.

**A sweep's memory.** 600 seeds in one process reached 40 GB. Nothing leaked: under a limit its live heap stayed at 2 GB. `meridian sim` now sets such a limit.
