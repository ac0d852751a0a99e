# P15: a backup of `authority/` was not enough for `replace`, and `up` printed the operator's token into a pipe

Older commits call this P8.

**How it showed.** `replace` on the backup that deploy.md asks for failed with "open operator.token: no such file". And `up` printed the console's
address, which holds a token for five years, into whatever log took its output.

**The cause.** The plan needed `operator.token`, which lies outside `authority/`, to speak to the grid and to configure a replica. `up` didn't look where it wrote.

**The fix.** The plan signs a token of its own, and the replicas' secret is in `authority/`. `up` prints the address only on a terminal, and otherwise
names `meridian console`. `up --json` still prints all of `grid.json`, for the programs that ask for it.

**The tests.** `TestABackupOfTheAuthorityIsEnoughToReplaceAMachine` and `TestACounterGoesOnCounting`, in `internal/testing/e2e`.

**What it costs.** Nothing.

**Attacked.** `up` put no token into a pipe. A backup of `authority/` could repeat an unchecked replacement: see [L11](L11-plan-without-lock-or-check.md).

**Found by** the independent reviews of `f65167d`.
