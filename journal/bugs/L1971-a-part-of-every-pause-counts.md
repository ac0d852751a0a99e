# L1971: a part of every short pause counts against a deferred reply

**Fixed** in format 27: [a deferred reply has no time limit](../deferred-replies.md). The rest of this page is about the rule before that.

**Open, as a case of [L18](L18-deferred-reply-runs-out-in-an-outage.md#pauses-of-other-groups).** Found by a model that attacked L1642's fix and had written none of the code, on real processes.

**How it shows.** Another group was paused for 100 ms in each 140. "No reply" came when it had been up for 51 s. With 150 ms in each 350 that was 94 s (one run each). The known issues had named only pauses of under 62 ms.

**The cause.** A pause is seen only by a pulse that it makes over 62 ms late. So on average that much of each counts.

**What was tried.** The group that calls the roll gave back twice the time of each hitch that it heard of. In the simulation, with 150 s of pauses in all (one run each):

| paused; up | all groups were up for | as it is | with twice the time |
|---|---|---|---|
| another group, 200; 130 ms | 98 s | ended after 75 s | still open, and 63 s counted |
| another group, 150; 100 ms | 100 s | ended after 75 s | still open, and 62 s counted |
| another group, 100; 40 ms | 60 s | ended after 52 s | still open, and 68 s counted |
| another group, 80; 40 ms | 75 s | ended after 49 s | ended after 61 s |
| its own group, 150; 100 ms | 100 s | ended after 73 s | the same |
| another group, 300; 100 ms | 50 s | 53 s counted | 6 s counted |

**Why it was not kept.** It mends only a band of pauses, and breaks the other half of the promise for all longer ones: time in which everything ran no longer counts.
Where hitches take half of the time, a forgotten reply no longer ended in its 4 minutes (`TestTimeInSeveralGroupsHitchesIsGivenBackOnce`). No factor covers pauses just over 62 ms, and L18's page shows that no rule can be exact.

**The test** is L18's.
