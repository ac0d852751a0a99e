# S261: after a move, a service with calls to a down group couldn't call healthy ones

**How it showed.** A service had 26 MB of calls waiting for a group that was down, and could still call others ([S15](S15-calls-to-a-down-group-fill-the-records.md)). Once it had moved, all its calls got `ErrNoRoom`.

**The cause.** Calls counted as stranded only if their caller's *present* group had a stalled stream to the callee's. They stay on the stream of the group that sent them, and an empty stream never stalls.
The same happened with no move, if the callee's group had taken the calls before it went down. And an arrival had no stranded calls until the next count, up to a second later.

**The fix** (`host/memory.go`). Each count sends an empty message to every group that owes outcomes, if the stream to it is empty. So a group that is down has stalled by the next count.
Until then, an arrival's calls to other groups are presumed to be stranded. On the finder's script no call is refused, after any of five moves.

**The tests.** `sim`: `TestAServiceWithCallsToADownGroupCallsOthersAfterAMove`, which fails without either half. `host`: `TestCallsThatAGroupTookBeforeItWentDownAreStranded`.

**What it costs.** While a sixteenth of the records' pool is used: a look at all callees and at most one small message to each other group, once a second and at each arrival with over 16 KiB of calls.
For a second after a move, or while such arrivals follow each other within a second, a service may make another share of calls. A destination's bound on the records that it adopts still holds. It changes what an entry does (`entryFormat`), and nothing that is saved.

**What is left.** Calls to a healthy group that are held on the stream of a former owner, which is down, count against their caller's share like any that are long unanswered.

**Attacked.** It held on real processes: the first script had no call refused after five moves. Two services that kept calling a down group were moved 18 times while replicas restarted; no call to a healthy service was refused, their stranded calls stopped growing, and all were answered in the end. Just after the dead group is retired, an idle service has its calls to healthy ones refused for about 40 ms, with or without a move. That was [S1223](S1223-calls-refused-as-a-dead-group-is-retired.md).

**Found by** a model that had written none of the code, on real processes.
