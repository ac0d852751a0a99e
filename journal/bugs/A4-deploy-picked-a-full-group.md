# A4: `deploy` picked a full group

**Found by** a model that tried other systems' public bug reports on release 4810e2f4, and had written none of the code.

**How it showed.** One large service had filled a group. Five new services went there, and could store nothing.

**The cause.** The registry counted services, and knew nothing else.

**The fix.** The planner tells it which groups are full, and which to choose last. See [one planner](../one-planner.md).

**The tests.** `TestNewServicesShunFullAndTroubledGroups`, in `balance`, and `TestNewServicesGoToAnAvoidedGroupOnlyIfNoOtherHasRoom`, in `registry`.
