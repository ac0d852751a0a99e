# S560: a held copy stayed held while its source was cut from the registry

**How it showed.** The outside check's scenario `flip-last` cuts a source from the registry during a copy, and waits for that copy to end. In one run (seed 5391) it stood still at 22 of 67 MB,
2.4 s after the cut, and 30 s later the move was aborted: "waited 30s for group 0, which doesn't answer". No answer was wrong.

**The cause.** The scheduler holds a large copy while a much better move needs either of its groups, and the check's operators were ordering such moves all the time. A held move waits for room like
one that has not begun, and none is given to a move whose source is silent. But a copy needs only its destination to hear that it may go on.
The run's log doesn't record holds, so this is inferred from the times. The test shows that it happens.

**The fix.** A silent source no longer keeps back a copy that has begun. While the source is silent, being held and let go doesn't restart the move's timeout; only progress does.
Otherwise a stream of hot moves would keep a copy from a dead group alive for ever.

Never holding a copy that names a rate would have mended the scenario too. But a slow one would then keep a busy large service from its room for hours.
It is now held only for such a service: in another run, three small moves a second kept a copy of 64 MiB from ending in three minutes.

**The test.** `TestAHeldCopyGoesOnThoughTheRegistryCannotReachItsSource` (`registry`), which fails without either half of the fix.

**Found by** the outside check.
