# L5040: a timer was told "unknown address" of a service whose deploy had returned

**Found by** a model that tested the operator's tools on real processes, and had written none of the code. [It had been suspected](../suspicions-about-services.md).

**How it showed.** A timer of a tenant with 0.001 cores called an address that didn't exist. The registry answered late, so the repeat waited for the quota. The group was then cut off from the registry, and the address was deployed.
The timer ran 8 s after the deploy had returned, by its own clock, and got `ErrUnknownAddress`.

**The cause.** An [answer](../unknown-addresses.md) spoke for the undone handler at any age. That is right for a message, which was sent before the question. A timer has no sender, and only the time that it sees.

**The fix.** A timer believes only an answer that was asked for within 2 s of that time, and a deploy waits that long for a silent group. The group asks again while the timer waits, so the handler is not undone and charged again ([S2061](S2061-moves-kept-an-undone-handler-from-ending.md)). If the registry is silent, the timer gets `ErrNoRoom`.

**The tests.** `TestATimerThatHasWaitedForItsQuotaBelievesNoOldAnswer` in `host`. `TestAWithdrawalDoesNotMakeAWaitingCallLookItsAddressUpAgain` demanded that a timer's group asks only once. It now demands what that stood for, that the handler is undone only once.
