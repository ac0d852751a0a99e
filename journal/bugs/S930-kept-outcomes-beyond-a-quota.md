# S930: outcomes that were kept beyond a quota kept each other waiting

**How it showed.** Eight outcomes of 1 MB met a handler that panicked, in a tenant with a quota of 4 MiB. An upgrade mended it, with a handler that sent two messages. None of the eight ever ran.

**The cause** was [H804's fix](H804-kept-outcomes-escaped-the-quota.md). It refused every call but an outcome's first while the kept bodies were over the quota, and so stopped the only handlers that could free them.

**The fix** ([`host/rules.go`](../../internal/statemachine/host/rules.go)). A `Send` has no outcome to keep, and is never refused for that. A retry may make as many calls as small replies fit in the body that it frees.
Sparing retries altogether was weighed: a handler that fails at each first try and then makes two calls would grow without regard to the quota.

**What is left.** Small outcomes that add up to four times the quota, and whose handlers each make several calls, wait until the quota is raised.

**The test.** `TestKeptOutcomesFarBeyondTheQuotaDoNotKeepEachOtherWaiting`, in `host`.

**Found by** a model that tested the core and had written none of the code, on real processes.
