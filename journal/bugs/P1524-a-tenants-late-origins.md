# P1524: a tenant's late change of origins undid its next

**Found by** a model that tested the clients and had written none of the code, on real processes.

**The cause.** Only an operator's change left its index, so that a tenant couldn't shut operators out. Nothing ordered a tenant's own changes.

**The fix.** They have an index of their own, which only the tenant's commands must pass. It costs one number in each tenant's record.

**The test.** `TestATenantsLateChangeOfOriginsDoesNotUndoItsNext`, in `registry`.
