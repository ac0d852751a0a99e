# L825: a call that never ran was `Lost`, because its callee had once been revived

**How it showed.** Long after a bank's revival, a transfer to it was lost with another group. It ended as `Lost`, and so was not refunded.

**The cause.** A service that had ever been revived took every call for one that its lost incarnation might have run.

**The fix.** A caller notes with each call how many revivals of the callee its group knew of, and an inquiry passes that on. A call that knew of the latest can't have gone to an earlier incarnation.
With [L822](L822-lost-calls-ran-after-their-caller-was-told.md) that makes one rule: the callee's record proves that a call has not run only if neither end has been revived since the call was made.

**What else was weighed.** The callee could go by whether it has run any call of that caller since. That needs no new field, but it forgets an idle caller after 30 s.

**What it costs.** Nothing for a callee that was never revived: the bytes are the same. A call that was open during the rollout counts as older than any revival.

**The tests.** `host`: `TestOnlyCallsFromBeforeTheirCalleesRevivalAreInDoubt`.

**Found by** a model that tested backups and had written none of the code.
