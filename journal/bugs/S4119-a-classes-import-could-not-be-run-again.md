# S4119: a class's import could not be run again once an instance had changed

**Found by** a model that tested classes on real processes, and had written none of the code.

**How it showed.** After an interrupted import, or a revival from an older backup, some partitions were open and others waited. Once a client had changed an open one, every run failed with `it is open already, and has changed since`, and the others stayed closed.

**The cause.** The command loaded every partition again, and began no other after the first that failed.

**The fix.** It passes over a partition that is open and has changed. The deploy has already shown that the class began with this export. It fails only if no partition was waiting, which `Inspect` now says of any service that is being imported.

**The test** is `TestAClassesImportGoesOnBesidePartitionsThatHaveChanged` in `e2e`.
