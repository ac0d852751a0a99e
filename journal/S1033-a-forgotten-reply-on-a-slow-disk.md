# S1033: a forgotten reply hardly ages while every entry is late

**How it shows.** While each of a group's entries is late, and not for work, a `Defer` that is never answered doesn't end after its 2 minutes. A very slow disk can do that. It ends once the fault has. It has been shown only in a test of the host.

**The cause** is [L18's last fix](L18-deferred-reply-runs-out-in-an-outage.md#pauses-of-the-services-own-group). Such entries look like pauses, which now count for nothing. Before, pauses could turn a reply into "no reply". That is a wrong answer, and this is a wait, so the fix stays.

**Open.** The leader could log for how long it was awake. That is not built, since it would bring L18 back. A leader is just as awake while its disk stalls, or most of its followers are paused.

**The test,** which is expected to fail, is `TestAForgottenReplyEndsThoughEveryPulseIsLate`, in `host`.

**Found by** a model that checked changed tests and had written none of them. That test had been given another workload to suit the fix.
