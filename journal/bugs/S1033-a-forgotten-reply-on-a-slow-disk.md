# S1033: a forgotten reply hardly ages while every entry is late

**Fixed** in format 27: [a deferred reply has no time limit](../deferred-replies.md). The rest of this page is about the rule before that.

**How it shows.** While each of a group's entries is late, and not for work, a `Defer` that is never answered doesn't end after its 2 minutes. A very slow disk can do that. It ends once the fault has. It has been shown only in a test of the host.

**The cause** is [L18's last fix](L18-deferred-reply-runs-out-in-an-outage.md#pauses-of-the-services-own-group). Such entries look like pauses, which now count for nothing. Before, pauses could turn a reply into "no reply". That is a wrong answer, and this is a wait, so the fix stays.

**Why it stayed open.** The leader could log for how long it was awake. That is not built, since it would bring L18 back. A leader is just as awake while its disk stalls, or most of its followers are paused.

**An attempt that failed.** Each late pulse was made to count for a least time:

| it counts for | a forgotten reply ends within 2,080 late entries | a reply outlasts 3,000 pauses |
|---|---|---|
| 62 ms | yes | no |
| 47 ms | no | no |
| 31 ms | no | yes |

The first test needs 58 ms or more, and the second under 40 ms. Any such time ends a reply after enough pauses, and a disk that takes a second for each write is a pause of a second after each entry. So none was kept.

Such a group also names its late pulses to the others, as [hitches](L18-deferred-reply-runs-out-in-an-outage.md#pauses-of-other-groups). Their forgotten replies then take up to 16 times as long.

**The test,** which is expected to fail, is `TestAForgottenReplyEndsThoughEveryPulseIsLate`, in `host`.

**Found by** a model that checked changed tests and had written none of them. That test had been given another workload to suit the fix.
