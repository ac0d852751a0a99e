# P951: a restore that was interrupted in its wait left its data

**How it showed.** After Ctrl-C at "Waiting 59s", the next try needed room for a second copy.

**The cause.** The states were removed only if writing them failed, and the wait came after that. The next try set them aside.

**The fix.** The wait is part of `node.Restore`, and its failure removes them too.

**What is left.** A restore that is killed outright still leaves them, and the next keeps them in `set-aside`, which only an operator empties.

**The test.** `e2e`: `TestARestoreThatIsInterruptedInItsWaitLeavesNoData`.

**Found by** a model that tested the operator's tools and had written none of the code.
