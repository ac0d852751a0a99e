# S2045: a revival from a backup that a restore had left behind never ended

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** After `restore --id 1`, a group was lost, and revived with `--id 2` in spite of the warning. In that backup a service waited for a call to one that is newer than backup 1.
The group was retired, every run then failed with "not a page of an exported service", and no backup could be taken.

**The cause.** The call names its callee by a number that the restored grid has not given out, so the heir refused the page. The check before the retirement didn't look at calls.

**The fix, its cost and its test** are those of [L2081](L2081-a-revived-call-got-another-calls-outcome.md): such a backup is refused before anything is changed.
