# L11: the plan had no lock, and was never checked against the registry

**How it showed.** Four ways. A backup of the plan gave out a generation twice, two machines ran as one replica, and a confirmed call was lost.
Two `replace` at once wiped a majority. An `add-group` during a `replace` was forgotten, and the next one wiped that group. And with
`MERIDIAN_ENDPOINT` set for one grid, `replace --dir` of another ended a replica of the first.

**The cause.** Each command took the plan that it had read at its start for the truth, and the registry took whatever it was told.

**The fix.**
- `up`, `provision`, `add-group`, `replace` and `restart` hold one lock on the grid's folder, and read the plan under it. A second command is refused.
- Before anything is issued, the plan catches up with the registry's directory (`Plan.CatchUp`). Refusing an old plan would have made the backup
  useless just when it is needed. A plan that *contradicts* the registry is refused.
- The registry refuses a generation that doesn't rise, and a known group on other machines. `add-group --hosts` reserves its
  number there before it issues credentials: two sets of founders would each have introduced themselves as that group, even before `--join`.
- These commands sign a token of their own with the plan's key. Only the plan's grid accepts that, whatever the environment or the flags say.
  And `--dir` beats the environment, as it does elsewhere.

**The tests.** In `internal/testing/e2e`: `TestAReplacementFromABackupOfThePlanEndsItsPredecessor`, `TestTwoReplacementsAtOnceLeaveTheirGroupAMajority`,
`TestAGroupThatIsAddedDuringAReplacementKeepsItsDisks`, `TestReplacingInOneGridLeavesAnotherAlone` and `TestAGroupsNumberIsNotTakenTwice`.
In `internal/node/provision`: `TestABackupOfThePlanGivesNothingOutAgain`.

**What it costs.** `add-group --hosts` needs the grid to answer. These commands ignore `--token`, so the audit trail names `operator`.
The registry's entries do something else (`entryFormat`).

**Attacked.** It broke after `--unchecked`. The registry knows nothing of such a replacement, so a *checked* `replace` from a backup gave out its generation again. The gateway
has met that machine, and now says so, and the command takes the next generation (`TestABackupOfThePlanDoesNotRepeatAnUncheckedReplacement`; `SetReplicaRequest` has a new field).
Of a folder that was written unchecked and has never run, only its own plan knows.
A later reading of the last mend, with no run, found nothing.

**Found by** the independent reviews of `f65167d`.
