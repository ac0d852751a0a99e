# Two ways in which a disk's mark kept a node down after a rollout

**Who found them.** A model that tested rollouts, and had written none of the code. It saw the first once, and found the second by reading.

**How they showed.** A replica whose data was put back from before two rollouts exited, and asked for the build that wrote it. And `up` refused a mended build, if the ordered one had died before it marked the disks.

**The cause.** A node took over only the formats that its last order had left. A local grid judged a program by the disks' marks alone.

**The fix.** Once a node's mark names this build, data of any earlier one is an old disk: the replica finds that it has missed its group's halt, and fetches a state. A local grid accepts a program with the formats that its nodes have been told to start.

**What it costs.** Nothing.

**The tests.** `TestADiskFromBeforeSeveralRolloutsCatchesUp` (`e2e/upgrade`) and `TestAMendedBuildTakesThePlaceOfOneThatCouldNotRun` (`node/rollout`).
