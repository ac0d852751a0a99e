# H5420: a busy tenant got a light tenant's queries to a class refused

**Found by** a model that attacked [H4207's fix](H4207-one-tenants-queries-crowd-out-others.md), and had written none of the code. No release had it.

**How it showed.** One tenant kept 12 services busy with queries of 8 ms. Another read one key from random instances of a class, 500 times a second. Up to 56% of those were refused, and events came up to 16 s late.

**The cause.** A tenant's turn was one service's, whatever that cost. So each partition's query of microseconds waited for one of 8 ms.

**The fix.** A turn is charged its time, by the clock or by fuel, and the tenant that has used least goes next. See [the design](../taking-turns.md).

**Tested by** `TestATenantsShortQueriesDoNotEachWaitForAnothersLongOne` in `sim`, and `TestHoldersGetEqualTimeAndSaveNoneUp` in `admission`.
