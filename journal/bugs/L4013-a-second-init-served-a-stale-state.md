# L4013: a second `--init` from a read-only folder made a group serve a stale state

**How it showed.** One replica of three was behind. The other two lost their volumes, and got `--init` again. The counter read 1 after 10 had been confirmed, and `status --check` passed.

**The cause.** A read-only folder keeps its permit, and a founded disk counted as one that has its data. So all three seemed to be back from a power cut, and the longest log won.

**The fix, and what it costs.** A disk that is only founded is marked as empty once any peer knows of a leader. The group then waits, and says that one of three has its data. See [one life of a replica](../one-life-of-a-replica.md#a-disk-that-is-founded-again).

**The tests.** `TestDisksThatAreFoundedAgainMakeNoMajority` and the model (`internal/replica/consensus`), and `TestASecondInitOfAMajorityServesNoStaleState` (`internal/testing/e2e`).

**Found by** a model that tested the known limits on real processes and had written none of the code.
