# L1442: a paused `revive` puts the backup's code on a live service

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** A service was upgraded after the backup. `revive --yes` was paused while it sent that service's data. The operator ran `revive` again, resumed, and repeated the upgrade with its migration. The first run then went on and exited with 0. The service ran the old code on migrated data, in 2 of 2 runs.

**Cause.** `Service.Send` asks for the upgrade after the data. `ask` reads the registry's sequence only then, so the upgrade counts as the latest. The registry takes a revival's upgrade whether or not the service still awaits its backup.

**Fix.** `revival.load` reads the sequence before the step that says `loading`, and sends it with the upgrade. That costs one read of the registry for each service.

**Test.** `TestAPausedRevivalDoesNotUndoALaterUpgrade` in `e2e`. The case that showed it was run again, and the service kept its new code.
