# S1620: a group waits though all are back and one disk is current

**Open.** Nothing is lost. It came with [L1461's fix](L1461-two-logs-with-one-number.md), which is kept because that bug lost calls.

**How it shows.** Of three replicas one has its current disk, one an empty one, and one a copy from before its last start. The group waits, and `trust-disks` doesn't help. Release 25 served.

**The cause.** A superseded log counts like an empty one, and a majority must be neither.

**A way to mend it.** No fix has been tried. With all replicas present, a whole superseded log could count as restarted. But the one log that is not superseded may be a laggard's, and then calls are lost. So change the model first. `trust-disks` could also vouch for such a log.

**The test.** `TestAGroupThatIsAllBackServesFromItsOneCurrentDisk`, in `replica`, is expected to fail.

**Found by** a model that attacked L1461's fix and had written none of the code, on real processes.
