# What checks each promise on real processes

**The problem.** [The check from outside](../internal/testing/blackbox/README.md) was written for the first release. The documents have since promised rollouts, backups, tenants, staged moves and more.
Someone who wrote none of the product listed today's promises, and compared them with what is checked. For D87 to D100 no client's record was judged while processes failed:
the simulation held them, and tests on real processes that each try one case. A restored grid had never been compared with ledgers, and no drill made a gateway refuse for overload.

## The list

*Record* means that the check from outside judges what clients saw, under load and faults. *Test* is a test on real processes, with the tag `slow`. *Simulation* means that nothing on real processes checks it.

| | the promise | checked by |
|---|---|---|
| B1 to B16, D1 to D80 | those of the requirements and the first release | record, as [its table](../internal/testing/blackbox/README.md#the-check-of-each-promise) says for each. D50 (divergence) and unflushed writes: simulation. D55 and D59 (shares, memory): tests in `e2e/hostile` |
| B1 to B5 | they hold while followers carry a leader's frames, as in a busy grid of over 24 groups | record: **`--carriers`**, a build in which four lines are changed. The fourth makes groups gather turns and fetch footprints, as among many modules |
| D7, D13, D58 | a call that is refused for overload never runs, also among resends of calls in doubt; the backlog drains | record: **`overload`** |
| D20 | `DeferUntil` keeps a reply until its timeout's handler has run | record: **`migrations`**; test: `TestATimeoutGivesItsReplyAfterAMoveARestartAndAnUpgrade` |
| D25 | `CallerTenant` and `CallerSubject` are true | test: `TestThePagesCommandsWork` runs the example in tenants.md |
| D26 | a migration changes code and data together or not at all, and runs once | record: **`migrations`**; test: `TestCodeAndDataChangeTogetherOrNotAtAll` |
| D47 | a grid on three zones can lose one | record: `minority-stays-down`; test: `TestAnOperatorSeesWhichZonesTheGridCanLose`. A leaders' zone: simulation |
| D65 | the autopilot keeps its budget, and stages copies | record: `autopilot`, **`autopilot-stages`**. The ten minutes after which it drops a copy: nothing |
| D81 | a staged service runs on its source until an order finishes the move | record: every run, and `staged` |
| D82 | a staged copy is kept fresh through faults, and a wrong one is never called ready | record: `staged`. A wrong copy: simulation |
| D83 | a staged copy gives way to a cancel, an order, an upgrade, a delete, a drain and a low disk | record: every run, and `staged`. A low disk, and the log: simulation |
| D84 | a slow leader gives way | record: **`slow-some`**, for the answers. The handover: `TestAThrottledLeaderGivesWayAndStatusNamesIt` |
| D85 | a leader with no majority steps down | record: `cut-leader`, `strand-leader`, `cut-one-way`. One that can't commit, or hears too few copiers: simulation |
| D86 | the Go client leaves a paused gateway | record: `gateway`, for the answers. The time: a test of `client` |
| D87 | every promise holds through a rollout, and no call fails | record: **`rollout`**. From d62a20c, with kills at each step: tests in `e2e/upgrade` |
| D88 | all that the release before has stored opens whole | test: `TestAllThatTheReleaseStoredOpensAfterACrash` |
| D89 | a switch is no restart | test: `TestTheLastReleasesReplicasThatAreKilledAtEachStepAreDoneWithout` |
| D90 | a node that was down follows | record: **`rollout`**; test: `TestNodesAndGroupsThatWereDownFollowWhenTheyReturn` |
| D91 | no move is under way at the switch, and queued ones start afterwards | record: **`rollout`**, in which every move must end; tests in `node/rollout` |
| D92 | a backup is a state that the whole grid could have had, with every call that was confirmed before it | record: **`restore`** |
| D93 | a later call's resend doesn't run after a restore | record: **`restore`**; with a clock ahead: `TestALostCallWhoseStampIsAheadDoesNotRunAfterARestore` |
| D94 | an interrupted backup is never listed, a damaged one never restored, and each stands alone | record: **`restore`** kills backups, and restores one whose parents are pruned. Damage, and pruning beside a backup: tests of `backup`, without processes |
| D95 | a later release restores an earlier one's backup | simulation. No release with backups has a successor yet |
| D96 | a revival takes back only the lost group's services, and a call that may have run is `Lost` | record: **`revive`** |
| D97 | a tenant's services are unknown to others until it opens them | record: **`tenants`**, for clients' calls. Every other door: `TestTenantsTryEveryDoorOnEachOther` |
| D98 | a tenant's token is no wider than its maker's | tests of `gateway`; `TestThePagesCommandsWork` |
| D99 | a busy group's time is divided equally among tenants | a test of `host`, without processes |
| D100 | quotas hold over all groups, cost no call, and are named; usage counts a call once | record: **`tenants`** |

The names in bold were added for this list.

## How the new drills judge

**A restored grid is judged by the same code as the original.** Its record is the original's, in which every response after the backup's beginning is turned into doubt, and every request after its end is left out.
So a cut that has a call's effect and not its cause shows as a call "which its caller never sent".

**Tenants and revived services have a record of their own,** with the usual clients and operators. In the main record each would have needed an excuse, such as "rejected for a quota" or "may be lost", which would have weakened it for all other services.

**Wrong guesses.** The flood's calls first took 3 million steps each. On 4 cores that were shared by 45 processes a call then lasted 0.2 s, and the accepted calls needed 54 s and 137 s to end, in two runs. That is
[P100](bugs/P100-a-backlog-on-few-cores-outlasts-ten-seconds.md), and not what the drill is for, so its calls now take a sixth of that, and its pace rises until one is refused.
`revive` first failed to read its services back: for a minute they tell a call without an era `expired`, as the manual says.
