# L821: the example of `delete` loses confirmed calls

**Found by** a model that tested the commands and had written none of the code.

**How it showed.** `export visits FILE && delete visits` exited with 0 while a client was calling. The file had 897 of 988 confirmed calls.

**The cause.** A deletion had no condition, and nothing lets an operator be sure that all callers have stopped.

**The fix.** `delete --export FILE` sends the export's digest with the deletion. The service's group compares it, and deletes the service in the same step, or refuses. It also refuses if
timers, calls or replies are under way. The registry waits for that answer as it does for a migration's.

Making the service reject calls before the export was rejected: a command that died in between would leave it shut, and that state would have to be saved, moved and revived.
The request names the address inside its condition, so an older gateway or registry, which drops the field, deletes nothing.

**What it costs.** A service that is written to all the time is not deleted until its callers stop. One that is staged loses its copy even if the deletion is refused.

**The test.** `TestADeleteWithAnExportLosesNoConfirmedCall` in `e2e`, `TestAnExportedServiceIsDeletedOnlyIfTheExportHasAllOfIt` in `host`, and `TestTheOwnerDecidesTheDeletionOfAnExportedService` in `registry`.
