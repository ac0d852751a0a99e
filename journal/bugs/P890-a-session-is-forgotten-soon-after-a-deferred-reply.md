# P890: a session was forgotten soon after a long deferred reply

**Found by** a model that tested clients and had written none of the code.

**How it showed.** A reply was deferred for 330 s. The session's next number came 345 s after it, and got `unknown_session`.

**The cause.** The 10 idle minutes counted from when the last call began.

**The fix.** They count from its deferred reply. The argument for eras needs only that this time is no earlier than before.

**The cost.** Such a session's record stays longer. Entries have a new meaning, in format 26.

**The test.** `TestASessionIsIdleOnlyFromItsLastReply`, in `internal/statemachine/host`.
