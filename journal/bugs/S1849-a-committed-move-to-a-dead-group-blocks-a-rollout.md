# S1849: a committed move to a dead group blocks `rollout --majority`

**Who found it.** A model that tested the operator's commands, and had written none of the code.

**How it showed.** A group died while services moved to it. The rollout held moves and backups until its timeout, and then failed without naming a move or a group.

**The cause.** The registry orders no rollout while a move is under way, since builds of different formats can't copy from each other. A committed move can't be aborted, and ends only when its destination has checked the state.

**The fix.** It is partial. After the moves' 20 s, and before it aborts those that are copying, the command looks for a committed move to a group that has not answered in this run. It names that move, and withdraws. Of other committed moves it tells every 20 s.

**What stays open.** The rollout still needs that group back. The rule is the running registry's, so no new program can lift it for a released grid. Lifting it for later builds was not tried: a destination that returns may need the source's copy, which would by then be in other formats.

**What it costs.** A rollout no longer outwaits such a group's outage. It has to be run again.

**The test.** `TestARolloutNamesACommittedMoveToADeadGroupAndGivesUp` and `TestARolloutWaitsForACommittedMoveWhoseGroupHasComeBack` (`node/rollout`). `TestARolloutPassesOverADeadGroupThatAMoveIsCommittedTo` is marked as open. All three use a scripted grid.
