# L806: a damaged file of compiled code reached running services

**How it showed.** After a restart and some compactions, a write to a file in the cache of compiled code waited for 45 s, and then appeared in running code. A wrong result was confirmed.

**The cause.** Mapped code is guarded by a lease, which has Linux signal the file's owner before a write. `F_SETLEASE` makes the calling thread the owner. A replay opens modules on any thread, and compactions end threads.

**The fix** ([`native/lease_linux.go`](../../internal/sandbox/native/lease_linux.go)). The process is made the owner first.

**What it costs.** One system call for each module that is mapped.

**The test.** `TestMappedCodeOutlastsDamageThoughTheThreadThatOpenedItHasEnded`.

**Found by** a model that tested the sandbox and had written none of the code, on real processes.
