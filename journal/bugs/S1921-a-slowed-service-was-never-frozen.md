# S1921: a slowed service was never frozen, and never ran again

**Found by** seed 610483 of the simulation, which had drawn batches of 2 bytes and a window of 1 KiB. With the default limits a service's two last records fit in one batch.

**How it showed.** A move of a tenant's service was verified, and then stood still for the rest of the seed. The service answered no call.

**The cause.** Getting ready to freeze writes the service's head and its usage. The first of those batches took the stream's last room, so the second was left over, and the freeze was put off. That happened at each try, and used up the service's credit for writes.

**The fix** ([`host/departure.go`](../../internal/statemachine/host/departure/departure.go)). If the service is out of credit and has written nothing else in that entry, those batches need no room. **It costs** at most those bytes beyond the window.

**The test.** `TestASlowedServiceIsFrozenThoughItsLastWritesFillBatches`, in `host`.
