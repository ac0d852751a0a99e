# P2042: a revival piled services on one group

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** A lost group had six services, each with its own module. Three groups were empty, and one of them got all six.

**The cause.** The services are placed module by module, and the count of what each group had been given began again with each module.

**The fix.** That count lasts for the whole command. A deploy has one module, so it places as before.

**What it costs.** Nothing.

**The test.** `TestRevivedServicesAreSpreadThoughTheirModulesDiffer`, in `registry`.
