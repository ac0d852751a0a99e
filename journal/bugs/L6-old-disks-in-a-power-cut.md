# L6: by default, a power cut and two old disks of seven lost confirmed calls

**How it showed.** Four of seven confirmed a call. The power failed, two of the four came back with old disks, and the other two were 2 s late. The five
went on without the call, overwrote the late ones, and were healthy. No operator was asked.

**The cause.** `OldDisks` was 1 wherever a grid was made: in `provision`, in local grids and in the simulation.

**The fix.** It is a whole minority, unless an operator gives `--old-disks` to `provision` or `up`. The default is in one place, `provision.Create`. What is enough
has not changed. No cleverer rule would do: six restarted replicas of which three may be old can't be told from six sound ones.

**What that broke.** All replicas must now hold a fence after a power cut, and one whose log was full kept the group waiting, with nothing said. A full log now takes
empty entries, which fences are. That leaves a replica that is behind and has lost its reserve too. It is like a dead one, and the leader's status advises `trust-disks`
(`TestAFullReplicaDoesNotKeepItsGroupWaitingAfterAPowerCut`).

**Tests.** `sim`: `TestAMinorityOfOldDisksLosesNoCallInAPowerCut` and `TestAfterAPowerCutAGroupWaitsForAllItsReplicasOrAnOperator`. `e2e`:
`TestAPowerCutAndAMinorityOfOldDisksLoseNoConfirmedCall`. `provision`: `TestAGroupToleratesAMinorityOfOldDisksUnlessItsOperatorChoosesFewer`. The model is also
searched with the new default, and the check from outside has the fault `last-holder-last`. Half of the seeds have the default, and their power cuts spoil up to a whole minority.

The other half run as an operator who chose 1, and so do nine stories. Six of those need a group to go on without a replica after a power cut. Three test that
the rule for that is not used too widely, and would pass for no reason with the default.

**What it costs.** After most of a group of 4 or more has restarted, it serves only when all of its replicas are back, or after `trust-disks`. Before, five of seven
were enough, after 2 s. One dead machine, or one whose log can take no entry, now makes a power cut wait for an operator, in every group that it has a replica of. A
restart also takes as long as the slowest replica needs to read its log. No format changes.

**Attacked.** It held in the seeds of L2's attack. The stories with one old disk run as all stories did before, and `tolerates` only allows more faults than it did.
A replica with a full log that is needed for a commit still writes a vote at each change of leader, so days of that could use up its last space. That was not run, and would lose nothing.

**Found by** the independent reviews of `f65167d`.
