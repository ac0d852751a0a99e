# L1971: a part of every short pause counts against a deferred reply

**Open, as a case of [L18](L18-deferred-reply-runs-out-in-an-outage.md#pauses-of-other-groups).** Found by a model that attacked L1642's fix and had written none of the code, on real processes.

**How it shows.** Another group was paused for 100 ms in each 140. "No reply" came when it had been up for 51 s. With 150 ms in each 350 that was 94 s (one run each). The known issues had named only pauses of under 62 ms.

**The cause.** A pause is seen only by a pulse that it makes over 62 ms late. So on average that much of each counts.

**Why it is open.** To give back twice the time for each pause that is seen would cover those of over 124 ms, and double every delay of "no reply". No factor covers those just over 62 ms. L18's page shows that no rule can be exact. This was not built.

**The test** is L18's.
