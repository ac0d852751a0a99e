# S5041: `up` met the foundings of a killed `up`

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** The first `up` was killed while it founded replicas. A second, run at once, exited with `another process is using the data`.

**The cause.** The `node --init` children outlived their command, and so its lock on the grid.

**The fix.** On Linux a founding ends with its command. Before a start looks at a node's disk, it waits up to 10 s for the lock on that, and it sets no locked disk aside.

**The test** is `TestAStartWaitsForTheLastProcessToLetGoOfTheData` in `node/localgrid`. No test in the repository shows that a founding ends with its command.
