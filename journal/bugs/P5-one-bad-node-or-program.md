# P5: a local grid was at the mercy of one bad program or replica

**How it showed.** `restart --binary` with a program that can't run left a replica down, and every later `restart` failed. With one replica that
couldn't start, `up` killed the others, and `replace` then refused because nothing ran. With a node's folder lost, even `down` failed.

**The cause.** The grid's only copy of its program was overwritten first. `up` took any failure for the failure of all, and every command
began by reading every node's folder.

**The fix.** The old program is kept until the first node is ready with the new one. Otherwise it is put back, and that node is started again.
`up` installs its own program only if no node runs, and puts the old one back if no replica starts. If some nodes fail it leaves the others
running, and says which: with `--detach` it then exits with 1. A node whose folder can't be read is known from the plan, so it can be replaced.

**The tests.** In `internal/testing/e2e`: `TestARestartWithAProgramThatCannotRunIsUndone`, `TestARestartWithAProgramThatFailsOnlyAsANodeIsUndone`,
`TestALocalGridStartsDespiteOneBrokenReplica` and `TestANodeWhoseFolderIsLostCanBeReplaced`.

**What it costs.** An `up` that fails may leave processes running, until `down`. It waits up to 15 s for the other nodes after one has failed.

**Attacked.** A program that names the right formats and then hangs was taken back, both at the timeout and at Ctrl-C, and left no process behind.

**Found by** the independent reviews of `f65167d`.
