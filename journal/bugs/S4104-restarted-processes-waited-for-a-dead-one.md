# S4104: six restarted processes of seven served nothing

**How it showed.** All seven replicas of a group were killed, and six were started on their own disks. Calls and queries got 503 until the seventh started.

**The cause.** No start could show that its disk was current, so each counted as a power cut.

**Still open.** A fix let a page in the machine's memory vouch for the log that the last process had left. It lost confirmed calls ([L5360](L5360-pages-vouched-for-old-disks.md)), and was undone.
[Restarts that keep their memory](../restarts-that-keep-their-memory.md) has that design, and the two that are left to try. Until then the group waits for all its replicas, or for `trust-disks`.

**The test.** `TestKilledProcessesServeWithoutTheirMinority` (`internal/testing/sim`) is expected to fail.

**Found by** a model that tested recovery on real processes and had written none of the code.
