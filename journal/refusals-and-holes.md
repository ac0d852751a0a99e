# When a call may be called refused, and what a client does with the hole

All of this was reasoned, and is held by scripted tests in `internal/router` and `client`. Nothing here was measured.

**The problem.** A refusal promises that a call didn't run and won't. But the router resends, and a group's "busy"
or "gap" speaks of one attempt, and doesn't say which.

**In the router.** It counts attempts, and reports a refusal only when each has been turned away. Two things break
the count. A late refusal of an attempt from before a timeout could pass for that of a resend, so timed-out identities
are remembered for a minute or two and never reported as refused. And on a network that repeats frames, the twin of a
refused attempt may still run, which numbering the attempts would not cure. TCP doesn't repeat, but the simulation
does, so there `Config.Repeats` makes the router refuse only what it never sent. The simulation therefore doesn't
test the count.

A leader that has been silent for 3 s is sent nothing more. So later calls to a dead group end as clean refusals,
and not as doubts.

**In the client.** A service runs a session's numbers in order, so a call that is given up leaves a hole. The options:

1. *Begin a new session at once.* A stray attempt at the old call could then run after the new calls, which breaks
   the order for exactly the calls whose outcome is in doubt.
2. *Fill the hole with a call that does nothing.* The service would need a new kind of call, and it races with the
   stray attempt, so it needs resending just as the call did.
3. *Never drop a call that may have run.* Tell its caller that the outcome is unknown, and go on resending until it
   has an outcome or is too old to run.

We took the third. Its price is that a cancelled call may still run, which "outcome unknown" allows. A call that was
cleanly refused is dropped, and its hole becomes useful: nothing behind it can have run, so those calls are safely
renumbered under a new session, once the calls before the hole have ended.

**Wrong guess.** At first a flow stopped sending as soon as one call had outlasted the client's timeout. But a
service may put off a reply until a later call from the same caller, which would then never be sent. It now stops at 16.
