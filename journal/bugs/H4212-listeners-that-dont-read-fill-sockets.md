# H4212: listeners that didn't read filled the gateway's sockets

**Found by** a model that tested tenants and their limits on real processes, and had written none of the code.

**How it showed.** 100 such listeners held 191 MiB in the kernel, and 2,000 held 4.4 GiB.

**The cause.** The gateway counts only the bytes of a write that blocks, and a socket took up to 4 MiB before that. Only pipelines limited their unsent bytes.

**The fix.** A subscription's connection has that limit too. The 100 now hold 18 MiB. At first every connection had it, which caused [P5422](P5422-large-replies-were-dropped.md).

**Tested by** `TestAListenersSocketShowsASlowReadersProgress` and `TestASocketTakesAWholeReplyButLittleOfAStream` in `gateway`.
