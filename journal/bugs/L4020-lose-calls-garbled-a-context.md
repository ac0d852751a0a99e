# L4020: `revive --lose-calls` garbled the context of a call to an instance

**Found by** a model that tested restores and revivals on real processes, and had written none of the code.

**How it showed.** A handler got `Lost` with the context `order-7alice\x00\x05`, where it had given `order-7`.

**The cause.** A call keeps the keys of its ends behind its context if either end is a partition. A revival from another history replaces a callee that this grid lacks with the caller itself. Neither end was then a partition, so nothing took the keys off.

**The fix.** The backup's addresses say which callees were partitions, deleted classes included. `ForeignCalls.Rewrite` drops the keys when a plain caller takes such a callee's place.

**The test** is `TestAForeignCallToAnInstanceKeepsItsContext` in `host`.
