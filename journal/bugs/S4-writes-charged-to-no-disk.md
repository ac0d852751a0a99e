# S4: waiting calls, modules and mirrors were charged to no disk

**How it showed.** A group with full disks stopped for good, and could then neither delete nor answer a read, after any of these: ten seconds of large
calls from another group; a few upgrades to modules of 15 MiB; a paused move of a service that others kept calling.

**The cause.** Only handlers' writes were held to a rank. These three went into the reserve until a checkpoint was refused on a majority. The log
then takes no entries, and without entries nothing drains and nothing is deleted.

**The fix.** Every writer now has a rank, or is held to the *room* (`Usage.Room`): an eighth of the reserve, and a quarter of what services may still grow by.

| writer | held to | beyond that |
|---|---|---|
| handlers' writes, timers, clients' calls and replies | their ranks, as before | rejected, put off, or `busy` |
| the log, checkpoints, compactions, copies, catch-ups | their ranks, as before | they wait |
| an arriving service's writes | `Growth`, charged | the move is aborted (S3) |
| a module | `Growth`, charged | the group refuses it, and the deploy, upgrade or move fails with that reason |
| calls in mailboxes, parked, or copied for a move | the room, as a smaller pool | callers are told `full`, clients `busy`, and the rest is shed |
| streams to other groups | the room, divided among them | `ErrNoRoom` for calls and large replies; a mirror sends one batch at a time |
| mirrors' backlogs | the room, charged | the move with the longest is aborted |
| increments of a move in rounds | the room, if it is paused or the group is below `LargeReply` | they are forgotten, and the service is copied again |
| outcomes from other groups | `Outcome` | the leader leaves the slice in its stream |
| callers' records, and what is left of shed calls | `Message` | likewise |
| the second copy of all that waits, in the next checkpoint | counted with the next compaction | growth and writes stop that much sooner |
| the registry's modules and services; its orders and upgrades | `Growth`; `ClientCall` | refused (S22) |
| rows of the table, and the steps of moves | `Essential`. The rows are bounded by the number of addresses | |
| the cache of compiled modules | free space only, like another program, and 128 modules | the module is compiled without it |

Messages may also be there before the disks fill, and be more than the reserve. A checkpoint that has been cut can't shrink, so a replica now puts off
the cut while only they keep it from fitting (`applier.crowded`), and goes on with the entries that drain them.

**The tests.** In `e2e/fulldisk`: `TestCallsThatWaitDoNotStopAGroupWithFullDisks`, `TestModulesDoNotStopAGroupWithFullDisks`,
`TestRepliesFromAnotherGroupDoNotStopAGroupWithFullDisks`. In `sim`: `TestTheMirrorOfAPausedMoveDoesNotStopAFullSource`,
`TestTheMirrorOfAPausedMoveDoesNotFillItsSource`, `TestCallsThatWaitedBeforeTheDisksFilledDoNotStopTheirGroupForGood`. In `host`:
`TestWhatWaitsOnFullDisksFitsTheirReserve`, `TestAModuleIsStoredOnlyIfServicesMayGrowByAsMuchAndIsFreedOnRequest`. In `registry`:
`TestWhatWaitsForAModuleFailsIfItsGroupRefusesThat`.

**What it costs.** With under 768 MiB to grow by, fewer calls may wait, so accepted calls are shed sooner, with a reason that names the disks. A group
that may not grow can't be given new code. A stream that waits holds up all that is behind it, but for what a move away needs.
It changes what entries do (`entryFormat`), and adds two control messages (the protocol).

**What is left.** See [S31](S31-a-backlog-for-a-dead-group-stops-a-full-one.md).

**Attacked.** Broken in three ways. [S29](S29-two-full-groups-wait-for-each-other.md) and [S30](S30-a-reply-holds-up-a-full-groups-move.md) are mended, and [S31](S31-a-backlog-for-a-dead-group-stops-a-full-one.md)
nearly. On real processes a group with no free byte, and a third of its reserve waiting behind a cut link, answered 4,700 reads in 40 s, took a delete, and restarted. The simulation's disks get nothing
back from compactions, so it can't say how long a full group lasts.

**Found by** the independent reviews of `f65167d`.
