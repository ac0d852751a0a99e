# S4104: six restarted processes of seven served nothing

**How it showed.** All seven replicas of a group were killed, and six were started on their own disks. Calls and queries got 503 until the seventh started.

**The cause.** No start could show that its disk was current, so each counted as a power cut.

**The fix, and what it costs.** A page in the machine's memory vouches for the log that the last process left. See [restarts that keep their memory](../restarts-that-keep-their-memory.md).
After a real power cut the group still waits for all its replicas or for an operator. Without that, old disks could lose confirmed calls.

**The tests.** `TestAKilledProcessCountsAgainOnlyWithItsPageAndItsLog` (`internal/replica/consensus`), `TestKilledProcessesServeWithoutTheirMinorityUnlessTheirDisksAreOld` (`internal/testing/sim`)
and `TestRestartedProcessesServeBesideADeadMachine` (`internal/testing/e2e`).

**Found by** a model that tested recovery on real processes and had written none of the code.
