# L921: a restore on a machine with a slow clock let a lost call run again

**How it showed.** With the restoring machine's clock minutes behind, the resend of a call that the backup lacked ran a second time.

**The cause.** That clock alone said up to which stamp calls were the old grid's.

**The fix.** Each group also counts all stamps up to the moment at which it began, by its own clocks. `restore` has waited a minute by then, which needs no right clock.

**What it costs.** That moment is kept in steady time, so that it follows a correction of the clocks. It therefore also moves on while the group is down. In the first ten minutes after a restore, a call that has waited for a group to start may be told `expired`.

**The tests.** `sim`: `TestALostCallExpiresThoughTheRestoringMachinesClockIsSlow`.

**Found by** a model that tested the operator's tools and had written none of the code.
