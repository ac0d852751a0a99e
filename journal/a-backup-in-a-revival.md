# A schedule pruned the backup from which services were being revived

## How it showed

On real processes, a group with 119 MiB was killed, and `revive` was stopped once it had retired the group. `backup --keep 1` then succeeded, with 4.7 MiB,
and removed the earlier backup. `backup verify` called the new one whole. The services' data was gone for good.

It takes no mistake. A schedule fails while the group is down, and tries again each minute, so it runs in the first minute of every revival.
With a larger `--keep`, that backup was still the newest, which `restore` and the next `revive` take by default.

## The cause

A revived service begins empty, and a backup took it as it was.

## The fix

| option | |
|---|---|
| The new backup names the old one, and a prune spares that | Every backup would no longer be restorable by itself |
| **No backup until all revived services are loaded** | Chosen. None could be taken while the group was down either |

Each group's snapshot lists its services that are not loaded. An heir may not have heard of its services yet, so each also counts the revivals in its table, and must have as many as the registry.

That first missed one case: an unloaded service that is moved, if the cut comes after its source has heard of the commit and before its destination has.
Now a destination that awaits the commit for a revived service counts as one that has yet to hear, and the backup tries again.

## The test

`TestNoBackupIsTakenUntilARevivedServiceIsLoaded`, in the simulation.
