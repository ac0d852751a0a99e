# L16: a retired group that came back swallowed outcomes

**How it showed.** A group was down while another was retired as dead. Both came back, and heard the registry last. The first sent outcomes by its old table, the retired one
acknowledged them, and their callers waited for ever.

**The cause.** `retire --dead` took a group that didn't answer for one that had the latest table. And a caller inquired only once: the answers could be swallowed too, and
later calls were named by no inquiry.

**The fix.** `retire --dead` refuses while a group that owns services is behind and silent. That check can race, and a group without services can still forward, so the hosts no
longer depend on it. An inquiry waits at the callee's group until that knows the caller's route. And each group, when it hears of the retirement, has its services ask their
callers to inquire again. An outcome that was swallowed all the same ends as `Lost`.

**The tests.** `TestAnOutcomeIsNotLostInARetiredGroupThatComesBack` and `TestALaterCallIsNotLeftWaitingByARetiredGroupThatComesBack` in `sim`, which has no check in front of
the registry; `TestAnOutcomeIsNotSwallowedByARetiredGroupThatComesBack` on real processes.

**What it costs.** With two groups down, the operator brings the other back, or deletes its services, before retiring one. A retirement sends one more message for each
caller that a service remembers. Messages have changed: `entryFormat` and the protocol's version.

**Attacked.** It held, in its own tests and in some thousands of seeds of the simulation. A reading of the orders in which a retirement, a move and an inquiry can be heard found no other
way to swallow an outcome.
It also held on real processes. A callee's group, cut off from the registry, sent a reply to the paused group that its caller had left: the retirement was refused until the cut was healed, and the caller got the real reply.
In another run the dead group held 30 calls, and came back after its retirement while the registry was paused. Those, and 30 later calls that waited behind them, were all rejected, and none ran. The runbook's table now says
that a call which waits behind a lost one counts as not run.

**Found by** the independent reviews of `f65167d`.
