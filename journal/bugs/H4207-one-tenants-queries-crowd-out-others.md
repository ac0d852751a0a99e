# H4207: one tenant's queries to a class got other tenants' queries refused

**Found by** a model that tested tenants and their limits on real processes, and had written none of the code.

**How it showed.** 400 clients sent queries of 7 ms to random instances. Up to 67% of another tenant's queries were refused, and their median wait was up to 411 ms.

**The cause.** Queries took turns by service, and each partition is one.

**The fix.** Tenants take turns first. In the same trial none was refused, and the median wait was 18 ms. See [the design](../taking-turns.md).

**What is left.** A tenant doesn't rest as a whole, so many partitions can keep the lane of queries busy. That costs entries time where cores are short.

**Tested by** `TestTenantsTakeTurnsAtQueriesHoweverManyServicesTheyHave` in `sim`.
