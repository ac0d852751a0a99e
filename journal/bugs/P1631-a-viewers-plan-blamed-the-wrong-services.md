# P1631: a viewer's plan blamed the wrong services

**Found by** a model that attacked these fixes and had written none of the code, on real processes.

**The cause** was [P1506's fix](P1506-a-second-rebalance-overfilled.md). A fresh reading shares a group's load among the services that are listed, and only an operator sees all.

**The fix.** A fresh reading now changes only a destination's total, and no service's load.

**The test.** `TestAViewersPlanDoesNotBlameItsServicesForATenantsLoad`, in `admin`. With the old reading its plan moves two idle services.
