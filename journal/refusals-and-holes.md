# When a call may be called refused, and what a client does with the hole

All of this was reasoned, and is held by scripted tests in `internal/gateway/router` and `client`. Nothing here was measured.

**The problem.** A refusal promises that a call didn't run and won't. But the router resends, and a group's "busy"
or "gap" speaks of one attempt only.

**In the router.** Each attempt has an id, which a refusal repeats. A call keeps the ids that are open, and is reported
as refused only when each has been turned away by name. Any other refusal only teaches the route. The ids come from a
counter that starts at random, so an earlier life's don't match. They cost up to 5 bytes in a call, and 1 in an outcome.

**What failed.** At first refusals named no attempt, and the router counted them. It remembered timed-out calls, so
that a late refusal of theirs would not be counted for a resend, and we thought that enough. Then the check of real
processes found, after a power cut, 1 call in 144,975 that was refused as a gap and had run. A count is also fooled by
the refusal of an attempt from the gateway's last life, and by one that a new leader gives again as it applies the same
entry. Remembering more could cure neither.

On a network that repeats frames, the twin of a refused attempt has the same id and may still run. TCP doesn't repeat,
but the simulation does, so there `Config.Repeats` makes the router refuse only what it never sent. The simulation
therefore doesn't test refusals, which is why it missed this bug.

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
