# S1540: an operator's import spoiled a revival for good

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** An `import` that was run again during `revive` left keys in the service. Its digest never matched the backup's, and all backups waited for that revival.

**The cause.** A revival sent its data as an import does. [The earlier fix](../suspicions-about-backups.md) kept out only the pages of those who are not operators.

**The fix.** All of a revival's pages go by `$revive`, and a service that awaits its backup takes no other. So a revival's late page can't reach a service that has since begun to await its import, either.

**The cost.** The last release's program can't load a service on this one's grid. A service that the last release has spoiled is not mended.

**The test.** `TestAnOperatorsImportDoesNotSpoilARevival`, in `host`.
