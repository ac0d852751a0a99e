# S2133: a closed pipe or SIGHUP left a rollout prepared

**Found by** a model that tested the operator's tools and had written none of the code, by reading. Another showed it on real processes.

**How it showed.** `rollout 2>&1 | head -1` died of SIGPIPE before its order. So did a rollout that got SIGHUP while it waited for a move. No move or backup could start until it was run again.

**The cause.** The command caught only SIGINT and SIGTERM.

**The fix.** It goes on if its notes can't be written. It takes SIGHUP for an interruption, and so withdraws, unless it runs under `nohup`. It costs nothing.

**The tests.** `node/rollout`: `TestARolloutGoesOnThoughNobodyReadsItsNotes` and `TestARolloutWhoseTerminalHangsUpIsWithdrawn`.
