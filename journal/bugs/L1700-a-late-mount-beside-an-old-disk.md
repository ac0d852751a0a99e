# L1700: a late mount beside an old disk lost calls

**How it showed.** One replica of three had been down for 50 calls. After a power cut the second started before its mount, and the third on an old snapshot. Both knew that they were old, but the group served without those calls.

**The cause.** The rule that mended S1620 let an old log make up a majority, though there was a later one to wait for.

**The fix.** While any log is astray, no old one counts toward that majority.

**The cost.** Such a group waits for the mount, or for `trust-disks`, also if its one current disk has every call.

**Found by** a model that attacked that fix and had written none of the code, on real processes. The last release loses these calls too.

**The test.** `TestAGroupWaitsForALateMountBesideADiskThatIsKnownToBeOld`, in `consensus`.
