# A revival gave new code old data

## How it showed

A service was backed up, and then upgraded with a migration that renames its key. Its group was lost. `revive` gave it the backup's data and the registry's module,
so it counted from zero again, with no error.

## The cause

A migration makes code and data one unit. The revival took them from two moments.

## The fix

| option | |
|---|---|
| Name such services, and tell the operator to upgrade them back | Tried first. `--yes --resume` still gave the wrong answer, and the registry may have forgotten the old module |
| Go back only across a migration, and keep plain upgrades | The registry would have to remember when each service last migrated. And new code may change what its data means with no migration |
| Run the migrations again | Their modules may be gone, and their calls would be sent twice |
| **The code comes from the backup too** | Chosen. One rule: a service is as it was. The price is that a fix in a later upgrade is undone, so `revive` names those services |

The command reads the module from the backup, and makes an ordinary upgrade before the last page. The group refuses that page unless the service has the backup's module,
so an upgrade that races with the command can't join them wrongly either.

## The tests

`TestARevivalBringsBackTheCodeThatItsDataNeeds` on real processes, and `TestARevivedServiceIsLoadedOnlyWithItsBackupsCode` in the simulation.
