# H4213: another tenant wrote its own text into a private service's metrics

**Found by** a model that tested tenants and their limits on real processes, and had written none of the code.

**How it showed.** A stranger called invented methods with a timeout of 1 ms. They took all 8 places for methods that have never replied.

**The cause.** A stranger was known only by the code of its refusal. A request that ends during its lookup is `unavailable`. The others counted too, as `(other)`.

**The fix.** A request counts if it is an operator's or its service's tenant's. Another tenant's count from the first that has run, until one is turned away.

**What is left.** A gateway doesn't count an admitted tenant's failures before that first one.

**Tested by** `TestAnotherTenantCountsOnlyOnceItHasBeenLetIn` in `methods`.
