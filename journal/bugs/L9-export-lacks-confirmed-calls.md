# L9: an export after a change of leader lacked confirmed calls

**How it showed.** A call was confirmed, its leader died, and `export` exited with 0 and a file without that call. So did an
export through a gateway that had been paused with a deposed leader, and one just after a power cut. `export && delete` lost the call.

**The cause.** A replica answered every question from whatever it had applied. A new leader applies its predecessor's last
entries only when one of its own is committed, and a deposed one doesn't know that it is.

The same held for other answers:

- The registry's "no such address", which a gateway takes as certain, and passes on to a client as the outcome of its call.
- The lists of services, moves, groups, tokens and the audit trail, dry runs and plans.
- What `drain` and `retire` go by: the registry's survey, and whether a group still holds calls or has sent some. A new
  leader lists no streams until it has taken them over.

**The fix.** A question can be `confirmed` (`replica/confirm.go`). Only a leader answers it, once it has applied an entry that
it made after the question came. Every export begins so, and all of the above ask so. Raft's read index would save the
entry, but it would need its own argument about replicas that have restarted, and an entry needs none.

Those who ask again and again still go outside the log: `status`, `top`'s loads, a wait for changes of moves, the autopilot (whose order the registry checks),
the poll of revoked tokens, which can only add, and a lookup that finds its row in the first group that it asks.

**The tests.** `TestAnExportHoldsEveryCallThatWasConfirmedBeforeItBegan`, `TestAnExportHasEveryCallThatWasConfirmedBeforeItBegan` and
`TestADeposedLeaderOfTheRegistryListsNothing` in `e2e`; `TestAnExportAfterAPowerCutHoldsTheLastConfirmedCall`,
`TestADeposedLeaderBeginsNoExport` and `TestADeposedLeaderOfTheRegistryDeniesNoAddress` in `sim`. The case of `drain` was found by
reading, and no test stages it. With one caller in a loop, 24 exports right after a kill or a pause of the leader each had every confirmed call.

**What it costs.** One entry for each export, list, or batch of lookups of unknown addresses; those that come together share it. A group
that can't commit can't be exported, and a registry that can't commit lists nothing. The protocol has a new field, which an older replica would ignore.

**Attacked.** It held. 294 exports were made under load, while the service kept moving and the leaders of both groups and of the registry were killed and paused. None failed, and the 147 that
were imported again had every confirmed call. `drain` now has a test, which fails without the entry: `TestAGroupIsSafeToRetireOnlyIfItsLogConfirmsThat`.

**Found by** the independent reviews of `f65167d`.
