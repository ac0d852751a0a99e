# P2190: deploys on a planned heir made a revival fail

**Found by** a model that attacked a fix of [P2153](P2153-a-revival-chose-the-fullest-group.md) and had written none of the code, on real processes.

**How it showed.** The lost group had one service. Two services were deployed with `--group` every 5 s, and `revive` exited with 1, as in [P2041](P2041-deploys-kept-a-revival-from-ending.md).

**The cause.** That fix passed over a planned heir that had become fuller than another group by more than the lost one's services.

**The fix.** It was undone. An uneven revival is the lesser harm.

**The test.** `TestDeploysOnAPlannedHeirDoNotChangeIt`, in `registry`.
