# P5565: `drain` called a group safe to retire after `drain --undo` had returned

**Found by** `TestADrainThatWaitsDoesNotUndoItsUndoing`, which failed once on busy cores.

**The cause.** The gateway read that the group was closed, and then waited for the other groups' answers, for over a second if one was silent. An undo in that time went unseen. `retire` would still have refused.

**The fix.** Before it says so, the gateway reads again that the group is closed. That costs a drain one more query.

**The test.** `TestADrainThatIsUndoneDuringItsChecksIsNotSafe`, in `admin`.
