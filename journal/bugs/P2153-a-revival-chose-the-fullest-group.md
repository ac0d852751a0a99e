# P2153: a revival that had lost its planned heir chose the fullest group

**Found by** a model that attacked [P2041's fix](P2041-deploys-kept-a-revival-from-ending.md) and had written none of the code, on real processes. That fix has caused it, and the bug that it mends was worse.

**How it showed.** The planned heir was drained during a revival. All 8 services then went to a group with 40, though two others had about 10.

**The cause.** Any group that had the module counted as a planned heir.

**What was tried.** A group didn't count if another would still be emptier after taking all of the lost group's services. That mended this case, and [brought back P2041](P2190-deploys-on-an-heir-stopped-a-revival.md), so it was undone.

**The fix.** The registry saves which groups it has chosen as heirs, and prefers only those.

**The test.** `TestAFullGroupDoesNotInheritBecauseItHasTheModule`, in `registry`.
