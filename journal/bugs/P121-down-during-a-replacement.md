# P121: `down` during a `replace` left a node running

**How it showed.** `down` said that it had stopped the grid, and the replacement's node ran on.

**The cause.** Every command that starts a node holds the lock of the grid's folder, but `down` didn't take it. Nor did the Ctrl-C of an `up` in the foreground.

**The fix.** `down` takes the lock and reads the plan again, and is refused like the others while another program has it. Ctrl-C stops what it can in any case, but then fails, and says that a node may still run.

**The test.** `TestDownIsRefusedWhileTheGridIsBeingChanged`, in `internal/testing/e2e`.

**What it costs.** A command that is stuck has to be interrupted, or to time out, before `down` works.

**Attacked.** `down` was refused in 10 of 10 replacements, each of which finished, and a later `down` stopped all nodes. Six times, `down` and at once `up --detach` beside an `up` in the foreground left the new grid running. Ctrl-C during a replacement was only read.

**Found by** a model that had written none of the code, on real processes.
