# P1824: a withdrawal was refused for the quota of CPU

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** While a tenant was at its quota, a TypeScript call took its whole timeout, and ended as `outcome_unknown`.

**The cause.** That client confirms a refusal by withdrawing the call. The withdrawal was refused too, though it runs no handler.

**The fix, its cost and its test** are those of [L1863](L1863-calls-to-many-services-expired-behind-a-quota.md).
