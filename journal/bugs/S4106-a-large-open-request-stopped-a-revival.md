# S4106: a large open request stopped a revival, and all later backups

**Found by** a model that tested revivals on real processes, and had written none of the code.

**How it showed.** The backup had an open request with 1 MiB of body and a URL of 1,200 bytes. `revive` retired the group, and then every run ended with `a page has at most 1049600 bytes`.

**The cause.** A request's record has its head beside its body, and so has a response that waits for a retry. The gateway allowed a page only 1 KiB beyond a body, and the dry run didn't know of that limit.

**The fix.** `grid.MaxPageBytes` allows 64 KiB beyond a body, where a head has at most 16 KiB. The code that makes the pages checks the same limit. So if any record is ever too large, `revive` says so before it retires the group.

**The test** is `TestTheLargestOpenRequestIsRevived` in `e2e`.
