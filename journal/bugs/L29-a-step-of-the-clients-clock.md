# L29: a step of the client's clock let a later call pass one in doubt

**How it showed.** Against a scripted gateway: with the client's clock ten minutes ahead for a moment, a session dropped a call that was in doubt, and sent its next under a
new name. A paused gateway might still have had the first.

**The cause.** The client judged by its own wall clock that a call was too old to run.

**The fix.** Only the grid's word ends a call in doubt: an outcome, or `expired`, which is permanent. No clock of the client's would do, not even a steady one, since the
grid compares the stamp with its own. A call that the token may not make is refused even if it was in doubt, as no attempt can have been let in.

**The tests.** `TestAStepOfTheClientsClockDoesNotLetALaterCallPassOneInDoubt`, `TestACallInDoubtThatItsTokenMayNotMakeIsRefused`.

**What it costs.** A call in doubt is resent, once a second at most, for as long as the grid can't say. If its address doesn't exist, or its stamp is far ahead, that session's
later calls to that address wait behind it, and time out, for longer than the 6 minutes of before. A new session is served at once. No format changes.

**Attacked.** `TestNoCallRunsTwiceOutOfOrderOrAfterItsRefusal` plays gateways and a service to the real client, with stray attempts, broken connections, refusals, expiries and leaps of its clock,
in random orders. It held for 100,000 seeds.

**Found by** the independent reviews of `f65167d`.
