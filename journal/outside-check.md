# Checking the promises from outside

**The problem.** The simulation and the benchmark were written by people who know the design, and so share its blind spots.
[The outside check](../internal/testing/blackbox/README.md) knows only the documents, and has to judge 150,000 calls under faults from what
clients saw.

**Options.** Porcupine for everything was only reasoned about: its search grows with the calls in doubt, of which a fault
leaves many, and it can't see calls between services or timers. A service that keeps a chained ledger needs no search,
since the ledger *is* the order, and each reply proves which history it came from. So witnesses do most of the work, and
Porcupine checks the example counter, which has no ledger.

Each request carries its attempt's number into the ledger. Without that, "a refused request never runs" can't be checked for
a call that is resent, as some request for it always runs in the end.

**What it found,** with 3 groups of 7:

| seed, commit | fault | |
|---|---|---|
| 4, f2e93bf | `blackout` | Replicas never caught up. Each missed a move's copy while it was rebuilding, and so rebuilt again, every 5 to 10 s |
| 7, f0ee037 | `last-holder` | Confirmed calls were lost with only three bad disks: two rewound replicas and three laggards elected a laggard while the last holder was paused. Streams into that group then stopped for good |
| 7, f0ee037 | `stop-leader`, after that | A replica stayed unready, and didn't say what for |
| 4, 5b058d4 | `blackout` | A request was refused with `gap`, and ran: 1 of 144,975 calls |

`forget-writes`, the attack that the design had in mind, passed eight times running on the code that `last-holder` broke. It
leaves a holder in touch.

**Wrong guesses.** At first any gateway could fail, and a wait for one can't be told from a wait for a leader, so most lost
leaders had no figure. Now one gateway is spared, and the probes use it. And the check first gave up everything when one replica
didn't recover, which buried that finding under calls with no outcome. Now it only ends the faults.

**It can fail.** `--faults rewind-all` breaks the tolerance on purpose, and is reported as lost calls, forked reads, an
illegal history and a table that contradicts its receipts.

**Keeping the data level.** In 29 minutes the ledgers grew fivefold, and the disks with them, which showed nothing of the grid. A
ledger that is a ring loses the evidence. So in a steady run the check moves the entries into its own record, and the chain proves that
none was lost on the way. Its reads have no identity, or each page would be kept for five minutes as an outcome.

With level data a few recoveries still took 20 to 30 s. The replicas' logs showed two causes, both in [bugs.md](bugs.md): a check of
digests that was never repeated, and 3 s of patience with each peer that had no state to give. Neither was `imagePatience`, which had
been suspected. One of four runs since has still had recoveries of 19 to 22 s. Those replicas were fetching a state at some 15 MiB/s, or
replaying their logs, on a machine that was short of cores.
